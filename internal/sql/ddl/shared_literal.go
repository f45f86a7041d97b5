package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// splitSharedLiterals expands each BETWEEN and IN of tree whose subject is a session-dependent date or time literal.
// Each comparison can give the literal another type, and so needs its own copy to freeze.
func (s *statement) splitSharedLiterals(tree *pg_query.Node, compile func(*plan.Environment)) {
	var nodes []*pg_query.Node
	for _, node := range parse.ListNodes[*pg_query.Node](tree) {
		e := node.GetAExpr()
		literal := e.GetLexpr().GetAConst().GetSval()
		if literal == nil || e.Rexpr.GetList() == nil {
			continue
		}
		value, err := types.ParseText(&s.Context.Env, types.Timestamp, literal.Sval)
		if err == nil && dependsOnSession(literal.Sval, types.Timestamp, value) {
			nodes = append(nodes, node)
		}
	}
	isInList := func(node *pg_query.Node) bool { return node.GetAExpr().Kind == pg_query.A_Expr_Kind_AEXPR_IN }
	isVariable := map[*pg_query.Node]bool{}
	if slices.ContainsFunc(nodes, isInList) {
		// Only name resolution tells whether a subquery reads a column of the list's query. It precedes all
		// expansions, because GROUP BY and ORDER BY must match the select list.
		environment := *s.Environment
		environment.OnVariableListItem = func(item *pg_query.Node) { isVariable[item] = true }
		compile(&environment)
	}
	for _, node := range nodes {
		if isInList(node) {
			node.Node = expandInList(node.GetAExpr(), isVariable).Node
		} else {
			node.Node = expandBetween(node.GetAExpr()).Node
		}
	}
}

// expandInList leaves the items outside isVariable in one list, because those get a common type.
func expandInList(e *pg_query.A_Expr, isVariable map[*pg_query.Node]bool) *pg_query.Node {
	operator := getLastString(e.Name)
	var terms, constants []*pg_query.Node
	for _, item := range e.Rexpr.GetList().Items {
		if !isVariable[item] {
			constants = append(constants, item)
		} else {
			terms = append(terms, compareSubject(e, operator, item))
		}
	}
	if len(constants) > 0 {
		list := compareSubject(e, operator, pg_query.MakeListNode(constants))
		list.GetAExpr().Kind = e.Kind
		terms = append(terms, list)
	}
	switch {
	case len(terms) == 1:
		return terms[0]
	case operator == "=":
		return pg_query.MakeBoolExprNode(pg_query.BoolExprType_OR_EXPR, terms, e.Location)
	}
	return pg_query.MakeBoolExprNode(pg_query.BoolExprType_AND_EXPR, terms, e.Location)
}

func expandBetween(e *pg_query.A_Expr) *pg_query.Node {
	combineTerms := func(operator pg_query.BoolExprType, terms ...*pg_query.Node) *pg_query.Node {
		return pg_query.MakeBoolExprNode(operator, terms, e.Location)
	}
	compareBounds := func(low, high *pg_query.Node) *pg_query.Node {
		return combineTerms(pg_query.BoolExprType_AND_EXPR, compareSubject(e, ">=", low), compareSubject(e, "<=", high))
	}
	bounds, keywords := e.Rexpr.GetList().Items, getLastString(e.Name)
	result := compareBounds(bounds[0], bounds[1])
	if strings.HasSuffix(keywords, "SYMMETRIC") {
		reversed := compareBounds(proto.CloneOf(bounds[1]), proto.CloneOf(bounds[0]))
		result = combineTerms(pg_query.BoolExprType_OR_EXPR, result, reversed)
	}
	if strings.HasPrefix(keywords, "NOT") {
		result = combineTerms(pg_query.BoolExprType_NOT_EXPR, result)
	}
	return result
}

// compareSubject returns the comparison of a copy of the left operand of e with operand.
func compareSubject(e *pg_query.A_Expr, operator string, operand *pg_query.Node) *pg_query.Node {
	return pg_query.MakeAExprNode(pg_query.A_Expr_Kind_AEXPR_OP, []*pg_query.Node{pg_query.MakeStrNode(operator)},
		proto.CloneOf(e.Lexpr), operand, e.Location)
}
