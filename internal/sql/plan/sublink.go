package plan

import (
	"slices"
	"sync"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

func (s *Scope) bindSubLink(link *pg_query.SubLink) exec.Expr {
	q := s.bindTypedQuery(link.Subselect.GetSelectStmt())
	switch link.SubLinkType {
	case pg_query.SubLinkType_EXISTS_SUBLINK:
		return s.newExists(q, link)
	case pg_query.SubLinkType_ANY_SUBLINK, pg_query.SubLinkType_ALL_SUBLINK:
		return s.newQuantifiedComparison(s.bindTestOperands(link, q), q, link)
	}
	if len(q.columns) != 1 {
		s.raiseAt(link.Location, pgerrcode.SyntaxError, "subquery must return only one column")
	}
	t := q.columns[0].value.Type()
	if link.SubLinkType == pg_query.SubLinkType_ARRAY_SUBLINK {
		return s.cacheSubquery(s.newSubquery(exec.ArraySubquery, pgerror.Must(types.ArrayOf(t)), q, link))
	}
	return s.cacheSubquery(s.newSubquery(exec.ScalarSubquery, t, q, link))
}

func (s *Scope) newExists(q *query, link *pg_query.SubLink) exec.Expr {
	q.columns = nil
	return s.cacheSubquery(s.newSubquery(exec.ExistsSubquery, types.Bool, q, link))
}

func (s *Scope) newSubquery(
	kind exec.SubqueryKind, result types.Type, q *query, link *pg_query.SubLink,
) *exec.Subquery {
	var rowGoal exec.Expr
	switch kind {
	case exec.ExistsSubquery:
		rowGoal = newInteger(1)
	case exec.ScalarSubquery:
		rowGoal = newInteger(2)
	}
	subquery := &exec.Subquery{
		Operation: exec.NewOperation(result), Kind: kind, Plan: s.planQuery(q, rowGoal), Outputs: q.listOutputs(),
		OuterSlots: q.outerSlots, IsVolatile: q.hasSideEffects, Local: s.allocateLocal(),
		RunsOnce: len(q.outerSlots) == 0 || q.ignoresOuterRow && q.hasSideEffects, Owner: s.query,
		GetFingerprint: sync.OnceValue(func() string { return parse.ComputeFingerprint(link.Subselect) }),
	}
	if isCollatable(result) {
		s.setCollation(subquery, s.getCollation(q.columns[0].value))
	}
	return subquery
}

func (c *compiler) cacheSubquery(subquery *exec.Subquery) exec.Expr {
	if !subquery.RunsOnce {
		return subquery
	}
	return c.evalOnce(subquery)
}

// bindTestOperands returns the values on the left of IN, ANY or ALL, one for each column of q.
func (s *Scope) bindTestOperands(link *pg_query.SubLink, q *query) (operands []exec.Expr) {
	if link.Testexpr.GetRowExpr() != nil {
		operands = s.bindRowOperand(link.Testexpr)
	} else {
		operands = []exec.Expr{s.bindExpression(link.Testexpr)}
	}
	if len(operands) < len(q.columns) {
		s.raiseAt(link.Location, pgerrcode.SyntaxError, "subquery has too many columns")
	} else if len(operands) > len(q.columns) {
		s.raiseAt(link.Location, pgerrcode.SyntaxError, "subquery has too few columns")
	}
	return operands
}

func getTestOperator(link *pg_query.SubLink) string {
	if link.OperName == nil {
		return "="
	}
	return getBuiltinName(link.OperName)
}

var negatedOperators = map[string]string{"=": "<>", "<>": "=", "<": ">=", "<=": ">", ">": "<=", ">=": "<"}

// newQuantifiedComparison binds ANY, and ALL as NOT ANY of the negated test.
func (s *Scope) newQuantifiedComparison(operands []exec.Expr, q *query, link *pg_query.SubLink) exec.Expr {
	name, count, isComparison := getTestOperator(link), len(operands), true
	firstSlot, left, right := s.allocateSlots(2*count), make([]exec.Expr, count), make([]exec.Expr, count)
	for i := range operands {
		operator := s.resolveOperator(name, operands[i].Type(), q.columns[i].value.Type(), link.Location)
		converted := s.coerceArguments(operator, operands[i], q.columns[i].value)
		operands[i] = converted[0]
		q.columns[i].value = converted[1]
		isComparison = isComparison && operator.IsComparison
		left[i] = newTemporary(converted[0].Type(), firstSlot+i)
		right[i] = newTemporary(converted[1].Type(), firstSlot+count+i)
	}
	isAll := link.SubLinkType == pg_query.SubLinkType_ALL_SUBLINK
	if isAll && isComparison {
		name = negatedOperators[name]
	}
	subquery := s.newSubquery(exec.AnySubquery, types.Bool, q, link)
	subquery.Arguments = operands
	subquery.LeftSlot = firstSlot
	subquery.RightSlots = exec.NewSlotRange(firstSlot+count, count)
	subquery.Test = s.coerceClause(s.compareRows(name, left, right, link.Location), types.Bool, "ANY or ALL")
	switch {
	case isComparison && name == "=":
		subquery.Strategy = exec.KeepHashedRows
	case isComparison && count == 1:
		subquery.Strategy = exec.KeepExtremeRows
	case isAll && !isComparison:
		subquery.Test = s.newCall(notFunction, subquery.Test)
	}
	if isAll {
		return s.newCall(notFunction, subquery)
	}
	return subquery
}

// bindWhere adds the terms of a WHERE clause to graph: EXISTS, NOT EXISTS, IN and ANY as joins.
func (s *Scope) bindWhere(node *pg_query.Node, graph *joinGraph) {
	if node == nil {
		return
	}
	s = s.inClause("WHERE", 0)
	link, kind := node.GetSubLink(), exec.SemiJoin
	switch connective := node.GetBoolExpr(); connective.GetBoolop() {
	case pg_query.BoolExprType_AND_EXPR:
		for _, term := range connective.Args {
			s.bindWhere(term, graph)
		}
		return
	case pg_query.BoolExprType_NOT_EXPR:
		link, kind = connective.Args[0].GetSubLink(), exec.AntiJoin
	}
	switch linkType := link.GetSubLinkType(); {
	case linkType == pg_query.SubLinkType_EXISTS_SUBLINK:
		s.bindExistsTerm(link, kind, graph)
	case linkType == pg_query.SubLinkType_ANY_SUBLINK && kind == exec.SemiJoin:
		s.bindAnyTerm(link, graph)
	default:
		graph.addCondition(s.bindCondition(node, "WHERE"))
	}
}

func (s *Scope) bindExistsTerm(link *pg_query.SubLink, kind exec.JoinKind, graph *joinGraph) {
	q := s.bindTypedQuery(link.Subselect.GetSelectStmt())
	if q.hasSideEffects || !q.outerSlots.Overlaps(graph.listSlots()) {
		condition := s.newExists(q, link)
		if kind == exec.AntiJoin {
			condition = s.newCall(notFunction, condition)
		}
		graph.addCondition(condition)
		return
	}
	q.columns, q.outputProjections = nil, nil
	if count, ok := q.limit.(*exec.Constant); ok && q.offset == nil && count.Value.Int() > 0 {
		q.limit = nil
	}
	inner, _ := s.embedQuery(q, "", false)
	graph.join(kind, inner, nil)
}

func (s *Scope) bindAnyTerm(link *pg_query.SubLink, graph *joinGraph) {
	q := s.bindTypedQuery(link.Subselect.GetSelectStmt())
	operands := s.bindTestOperands(link, q)
	// An uncorrelated inequality is faster as an expression, which keeps only the extremes.
	// A join would repeat a volatile query whose outer references are folded away.
	// PostgreSQL hashes all rows for a constant operand. A join would leave those of a mutation unwritten until later.
	readsAllRows := len(s.statement.Mutations) > 0 && len(exec.CollectSlots(operands...)) == 0
	if slices.ContainsFunc(operands, exec.IsVolatile) ||
		(getTestOperator(link) != "=" || readsAllRows) && len(q.outerSlots) == 0 ||
		len(q.outerSlots) > 0 && q.ignoresOuterRow && q.hasSideEffects {
		graph.addCondition(s.newQuantifiedComparison(operands, q, link))
		return
	}
	inner, columns := s.embedQuery(q, "", false)
	graph.join(exec.SemiJoin, inner, s.coerceClause(s.compareRows(getTestOperator(link), operands, listValues(columns),
		link.Location), types.Bool, "ANY"))
}
