package parse

import (
	"math"
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// LiteralKind is the type that PostgreSQL gives a literal before it looks at the context.
type LiteralKind uint8

// The kinds of literal.
const (
	UnknownLiteral LiteralKind = iota
	Int4Literal
	Int8Literal
	NumericLiteral
)

// Literal is a constant that a Normalizer replaced with a parameter.
type Literal struct {
	Kind LiteralKind
	// Text is the value in its type's input format.
	Text string
}

// literalRole says what happens to one literal token of a shape.
type literalRole uint8

const (
	roleKept literalRole = iota
	roleParameter
	// roleNegatedParameter takes the minus sign before the token with it, as the grammar does.
	roleNegatedParameter
)

// Shape describes all statements that differ only in the values of their literals. The grammar
// does not look at those values, so each literal has the same place in all of their trees.
type Shape struct{ roles []literalRole }

// HasParameters reports whether any literal of the shape can be replaced.
func (s Shape) HasParameters() bool {
	return slices.ContainsFunc(s.roles, func(role literalRole) bool { return role != roleKept })
}

// KeepLiterals returns the shape in which the literals that s turns into parameters, numbered from 0, stay.
func (s Shape) KeepLiterals(parameters []int) Shape {
	roles, parameter := slices.Clone(s.roles), 0
	for i, role := range roles {
		if role == roleKept {
			continue
		}
		if slices.Contains(parameters, parameter) {
			roles[i] = roleKept
		}
		parameter++
	}
	return Shape{roles}
}

// Normalizer rewrites a statement with inlined literals into an equivalent one with parameters, so
// that its plan can be shared. Call Scan, then Rewrite with the Shape that Analyze returned for the
// same key. Results are valid until the next Scan. The zero value is ready for use.
type Normalizer struct {
	text     string
	tokens   []token
	key      []byte
	template []byte
	literals []Literal
}

// isDecimal reports whether a number token has only digits and a decimal point.
func isDecimal(text string) bool {
	for i := range len(text) {
		if !isDigit(text[i]) && text[i] != '.' {
			return false
		}
	}
	return true
}

// Scan returns the key of the shape of one statement. It returns nil for a statement that has no
// literals, has parameters of its own, or is not a query or DML.
func (n *Normalizer) Scan(text string) []byte {
	n.text, n.tokens, n.key = text, n.tokens[:0], n.key[:0]
	scanner := lexer{source: text}
	current := scanner.next()
	for current.kind == tokenComment {
		current = scanner.next()
	}
	if !slices.ContainsFunc([]string{"select", "insert", "update", "delete", "with"}, current.isWord) {
		return nil
	}
	copied := 0
	for ; current.kind != tokenEnd; current = scanner.next() {
		if current.kind == tokenParameter {
			return nil
		}
		if current.kind == tokenString || current.kind == tokenNumber && isDecimal(current.text) {
			// Valid text has no NUL byte, so the placeholder is unambiguous.
			n.key = append(append(n.key, text[copied:current.start]...), 0, byte(current.kind))
			n.tokens, copied = append(n.tokens, current), scanner.position
		}
	}
	if len(n.tokens) == 0 {
		return nil
	}
	n.key = append(n.key, text[copied:]...)
	return n.key
}

// Analyze returns the shape of the scanned statement, given its tree.
func (n *Normalizer) Analyze(tree *pg_query.Node) Shape {
	locations := operandFinder{}
	locations.visitStatement(tree)
	roles := make([]literalRole, len(n.tokens))
	for i, literal := range n.tokens {
		if locations[literal.start] {
			roles[i] = roleParameter
		} else if literal.kind == tokenNumber && locations[literal.start-1] && n.text[literal.start-1] == '-' {
			roles[i] = roleNegatedParameter
		}
	}
	return Shape{roles}
}

// Rewrite returns the scanned statement with $1, $2... in place of the returned literals.
func (n *Normalizer) Rewrite(shape Shape) (template []byte, literals []Literal) {
	template, literals = n.template[:0], n.literals[:0]
	copied := 0
	for i, role := range shape.roles {
		start, end := n.tokens[i].start, n.tokens[i].start+len(n.tokens[i].text)
		if role == roleKept {
			continue
		} else if role == roleNegatedParameter {
			start--
		}
		literals = append(literals, decodeLiteral(n.text[start:end]))
		template = append(template, n.text[copied:start]...)
		if isWordPart(n.text[start-1]) {
			template = append(template, ' ')
		}
		template = strconv.AppendInt(append(template, '$'), int64(len(literals)), 10)
		copied = end
		if end < len(n.text) && isWordPart(n.text[end]) {
			template = append(template, ' ')
		}
	}
	n.template, n.literals = append(template, n.text[copied:]...), literals
	return n.template, literals
}

func decodeLiteral(text string) Literal {
	if text[0] == '\'' {
		return Literal{UnknownLiteral, strings.ReplaceAll(text[1:len(text)-1], "''", "'")}
	}
	if !strings.Contains(text, ".") {
		value, err := strconv.ParseInt(text, 10, 64)
		if err == nil && math.MinInt32 <= value && value <= math.MaxInt32 {
			return Literal{Int4Literal, text}
		} else if err == nil {
			return Literal{Int8Literal, text}
		}
	}
	return Literal{NumericLiteral, text}
}

// operandFinder collects the locations of the constants that are mere operands: those in WHERE,
// ON, VALUES, SET, table functions and inserted rows. Elsewhere a constant can be a column number or a type
// modifier, or be compared with another expression as GROUP BY, DISTINCT and ON CONFLICT do. It visits only the
// listed node types, so constants in any other construct stay in the text.
type operandFinder map[int]bool

func (f operandFinder) visitStatement(node *pg_query.Node) {
	switch n := node.GetNode().(type) {
	case *pg_query.Node_SelectStmt:
		if FindIntoClause(n.SelectStmt) == nil {
			f.visitSelect(n.SelectStmt)
		}
	case *pg_query.Node_InsertStmt:
		f.visitSources(n.InsertStmt.WithClause.GetCtes()...)
		f.visitStatement(n.InsertStmt.SelectStmt)
		f.visitInsertedTargets(n.InsertStmt.SelectStmt.GetSelectStmt())
		f.visitExpressions(n.InsertStmt.OnConflictClause.GetTargetList()...)
		f.visitExpressions(n.InsertStmt.OnConflictClause.GetWhereClause())
	case *pg_query.Node_UpdateStmt:
		f.visitSources(n.UpdateStmt.WithClause.GetCtes()...)
		f.visitSources(n.UpdateStmt.FromClause...)
		f.visitExpressions(n.UpdateStmt.TargetList...)
		f.visitExpressions(n.UpdateStmt.WhereClause)
	case *pg_query.Node_DeleteStmt:
		f.visitSources(n.DeleteStmt.WithClause.GetCtes()...)
		f.visitSources(n.DeleteStmt.UsingClause...)
		f.visitExpressions(n.DeleteStmt.WhereClause)
	case *pg_query.Node_MergeStmt:
		f.visitSources(n.MergeStmt.WithClause.GetCtes()...)
		f.visitSources(n.MergeStmt.SourceRelation)
		f.visitExpressions(n.MergeStmt.JoinCondition)
		for _, node := range n.MergeStmt.MergeWhenClauses {
			clause := node.GetMergeWhenClause()
			f.visitExpressions(slices.Concat([]*pg_query.Node{clause.Condition}, clause.TargetList, clause.Values)...)
		}
	}
}

func (f operandFinder) visitSelect(query *pg_query.SelectStmt) {
	if query == nil {
		return
	}
	f.visitSources(query.WithClause.GetCtes()...)
	f.visitSources(query.FromClause...)
	f.visitExpressions(query.WhereClause)
	f.visitExpressions(query.ValuesLists...)
	f.visitSelect(query.Larg)
	f.visitSelect(query.Rarg)
	for _, target := range query.TargetList {
		f.visitStatement(target.GetResTarget().GetVal().GetSubLink().GetSubselect())
	}
}

// visitInsertedTargets visits the results of query unless another clause may have to match them.
func (f operandFinder) visitInsertedTargets(query *pg_query.SelectStmt) {
	if len(query.GetGroupClause())+len(query.GetDistinctClause())+len(query.GetSortClause()) == 0 {
		f.visitExpressions(query.GetTargetList()...)
	}
}

func (f operandFinder) visitSources(nodes ...*pg_query.Node) {
	for _, node := range nodes {
		switch n := node.GetNode().(type) {
		case *pg_query.Node_CommonTableExpr:
			f.visitStatement(n.CommonTableExpr.Ctequery)
		case *pg_query.Node_RangeSubselect:
			f.visitStatement(n.RangeSubselect.Subquery)
		case *pg_query.Node_RangeFunction:
			f.visitExpressions(n.RangeFunction.Functions...)
		case *pg_query.Node_JoinExpr:
			f.visitSources(n.JoinExpr.Larg, n.JoinExpr.Rarg)
			f.visitExpressions(n.JoinExpr.Quals)
		}
	}
}

func (f operandFinder) visitExpressions(nodes ...*pg_query.Node) {
	for _, node := range nodes {
		switch n := node.GetNode().(type) {
		case *pg_query.Node_AConst:
			f[int(n.AConst.Location)] = true
		case *pg_query.Node_AExpr:
			f.visitExpressions(n.AExpr.Lexpr)
			// A constant LIKE pattern can select an index span.
			if n.AExpr.Kind != pg_query.A_Expr_Kind_AEXPR_LIKE {
				f.visitExpressions(n.AExpr.Rexpr)
			}
		case *pg_query.Node_TypeCast:
			// A cast without a location has the form `type 'text'`, which allows no parameter.
			if n.TypeCast.Location >= 0 {
				f.visitExpressions(n.TypeCast.Arg)
			}
		case *pg_query.Node_FuncCall:
			if n.FuncCall.Funcformat == pg_query.CoercionForm_COERCE_EXPLICIT_CALL && !n.FuncCall.AggDistinct {
				f.visitExpressions(n.FuncCall.Args...)
			}
		case *pg_query.Node_SubLink:
			f.visitExpressions(n.SubLink.Testexpr)
			f.visitStatement(n.SubLink.Subselect)
		case *pg_query.Node_BoolExpr:
			f.visitExpressions(n.BoolExpr.Args...)
		case *pg_query.Node_List:
			f.visitExpressions(n.List.Items...)
		case *pg_query.Node_ResTarget:
			f.visitExpressions(n.ResTarget.Val)
		case *pg_query.Node_AArrayExpr:
			f.visitExpressions(n.AArrayExpr.Elements...)
		case *pg_query.Node_CoalesceExpr:
			f.visitExpressions(n.CoalesceExpr.Args...)
		case *pg_query.Node_CaseExpr:
			f.visitExpressions(n.CaseExpr.Arg, n.CaseExpr.Defresult)
			f.visitExpressions(n.CaseExpr.Args...)
		case *pg_query.Node_CaseWhen:
			f.visitExpressions(n.CaseWhen.Expr, n.CaseWhen.Result)
		case *pg_query.Node_MinMaxExpr:
			f.visitExpressions(n.MinMaxExpr.Args...)
		case *pg_query.Node_RowExpr:
			f.visitExpressions(n.RowExpr.Args...)
		}
	}
}
