package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// This file adapts the stored expressions of a table to the new type of a column.

// invalidateExpressions rebuilds the indexes and validates the checks whose expressions use the column id.
// Its values stay, but an operator of its new type can give another result for them.
func (b *tableBuilder) invalidateExpressions(id kvrow.ColumnID) {
	for i := range b.table.Indexes {
		if index := &b.table.Indexes[i]; slices.Contains(b.listExpressionColumns(index), id) {
			index.StorageID = 0
		}
	}
	for i := range b.table.Checks {
		if check := &b.table.Checks[i]; slices.Contains(check.Columns, id) {
			check.OID = b.allocateOID()
		}
	}
}

// keepLiteralTypes gives a cast to each literal or operand whose type would otherwise follow that of the column id.
func (b *tableBuilder) keepLiteralTypes(id kvrow.ColumnID) {
	for _, text := range listRowExpressions(b.table) {
		if !slices.Contains(listUsedColumns(b.table, *text), id) {
			continue
		}
		tree := parseExpression(*text)
		b.keepImplicitCasts(tree)
		oldTypes, newTypes := b.inferLiteralTypes(b.original, tree), b.inferLiteralTypes(b.table, tree)
		isCompared := findComparedLiterals(tree)
		for _, node := range parse.ListNodes[*pg_query.Node](tree) {
			if cast := node.GetTypeCast(); cast != nil {
				delete(oldTypes, cast.Arg.GetAConst().GetSval())
			}
			literal := node.GetAConst().GetSval()
			oldType, isInferred := oldTypes[literal]
			newType, isValid := newTypes[literal]
			// Without a cast, the expression still matches its original text in ON CONFLICT.
			isWidened := oldType.Is(types.Date) && newType.Is(types.Timestamp)
			isNarrowed := oldType.Is(types.Timestamp) && newType.Is(types.Date)
			if (isWidened || isNarrowed && isCompared[literal]) && isWholeDate(literal.Sval) {
				continue
			}
			if isInferred && !(isValid && (oldType.Is(newType) || table.IsText(oldType) && table.IsText(newType))) {
				node.Node = parseExpression(b.storeDefaultLiteral(literal.Sval, oldType)).Node
			}
		}
		*text = formatExpression(tree)
	}
}

var comparisonOperators = []string{"=", "<>", "<", "<=", ">", ">=", "BETWEEN", "NOT BETWEEN"}

// findComparedLiterals returns the string literals of tree that are operands of a comparison, so that the type of
// no result follows theirs.
func findComparedLiterals(tree *pg_query.Node) map[*pg_query.String]bool {
	isCompared := map[*pg_query.String]bool{}
	for _, operand := range listComparedOperands(tree) {
		isCompared[operand.GetAConst().GetSval()] = true
	}
	return isCompared
}

func listComparedOperands(tree *pg_query.Node) (operands []*pg_query.Node) {
	for _, e := range parse.ListNodes[*pg_query.A_Expr](tree) {
		if e.Kind != pg_query.A_Expr_Kind_AEXPR_NULLIF && slices.Contains(comparisonOperators, getLastString(e.Name)) {
			operands = append(append(operands, e.Lexpr, e.Rexpr), e.Rexpr.GetList().GetItems()...)
		}
	}
	return operands
}

// keepImplicitCasts spells out each implicit cast of a number or string in tree that the new column types would lose.
func (b *tableBuilder) keepImplicitCasts(tree *pg_query.Node) {
	oldTypes, _ := b.inferExpressionTypes(b.original, tree)
	newTypes, isValid := b.inferExpressionTypes(b.table, tree)
	isCompared := map[*pg_query.Node]bool{}
	for _, operand := range listComparedOperands(tree) {
		isCompared[operand] = true
	}
	hasMixedOperator := findMixedOperands(tree, oldTypes)
	for node, old := range oldTypes {
		current, category := newTypes[node].converted, old.own.Category()
		switch {
		case old.converted.Is(old.own), old.converted.Is(current), old.converted.Category() != category,
			category != types.NumericCategory && category != types.StringCategory,
			table.IsText(old.converted) && table.IsText(current):
		case category == types.NumericCategory && old.own.Info().Kind == old.converted.Info().Kind && hasMixedOperator[node]:
		case isValid && old.converted.IsInteger() && isIntegerSubtype(old.converted, current) &&
			(current.IsInteger() || newTypes[node].own.Is(old.own)):
			// The cast would change no value.
		case category == types.NumericCategory && isCompared[node] && current.IsInteger():
			// The result is the same, and the expression still matches its original text in ON CONFLICT.
		default:
			cast := parseExpression(formatTypedLiteral("", old.converted))
			cast.GetTypeCast().Arg = &pg_query.Node{Node: node.Node}
			node.Node = cast.Node
		}
	}
}

// findMixedOperands returns the operands in tree of the operators that PostgreSQL has for each pair of integer
// types, and of floats, and so applies without a cast.
func findMixedOperands(tree *pg_query.Node, inferred map[*pg_query.Node]expressionTypes) map[*pg_query.Node]bool {
	isMixed, operators := map[*pg_query.Node]bool{}, append([]string{"+", "-", "*", "/"}, comparisonOperators...)
	isOtherType := func(operand *pg_query.Node) bool {
		known, isKnown := inferred[operand]
		return isKnown && known.converted.Category() != types.NumericCategory
	}
	for _, e := range parse.ListNodes[*pg_query.A_Expr](tree) {
		// The operators of a date or jsonb take only integer.
		hasOtherType := e.Kind == pg_query.A_Expr_Kind_AEXPR_OP && (isOtherType(e.Lexpr) || isOtherType(e.Rexpr))
		if slices.Contains(operators, getLastString(e.Name)) && !hasOtherType {
			for _, operand := range append([]*pg_query.Node{e.Lexpr, e.Rexpr}, e.Rexpr.GetList().GetItems()...) {
				isMixed[operand] = true
			}
		}
	}
	for _, e := range parse.ListNodes[*pg_query.CaseExpr](tree) {
		for _, branch := range e.Args {
			isMixed[e.Arg], isMixed[branch.GetCaseWhen().Expr] = true, true
		}
	}
	return isMixed
}

// isIntegerSubtype reports whether the type other holds each value of the type integer.
func isIntegerSubtype(integer, other types.Type) bool {
	return other.Is(types.Numeric) || other.IsInteger() && hasSameEncoding(integer, other)
}

// expressionTypes holds the type of an expression before and after its last conversion.
type expressionTypes struct{ own, converted types.Type }

// inferExpressionTypes is inferLiteralTypes for the other expressions of tree.
func (b *tableBuilder) inferExpressionTypes(
	owner *schema.Table, tree *pg_query.Node,
) (_ map[*pg_query.Node]expressionTypes, isValid bool) {
	inferred, scope := map[*pg_query.Node]expressionTypes{}, b.newScope()
	scope.OnExpressionType = func(node *pg_query.Node, t types.Type) {
		known, isKnown := inferred[node]
		if !isKnown {
			known.own = t
		}
		inferred[node] = expressionTypes{known.own, t}
	}
	scope.AddRow(owner, owner.Name)
	_, err := scope.CompileExpression(tree) // checkColumnTypes reports the error.
	return inferred, err == nil
}

// isWholeDate reports whether text is the same point in time as a date and as a timestamp.
func isWholeDate(text string) bool {
	date, dateErr := types.ParseText(nil, types.Date, text)
	timestamp, timestampErr := types.ParseText(nil, types.Timestamp, text)
	if dateErr != nil || timestampErr != nil {
		return false
	}
	midnight, err := types.ParseText(nil, types.Timestamp, types.FormatText(&types.Env{}, types.Date, date))
	return err == nil && types.Equal(midnight, timestamp)
}

// inferLiteralTypes returns the types of the string literals of tree, an expression over the row of owner.
// If tree is invalid, the literals after the error are missing.
func (b *tableBuilder) inferLiteralTypes(owner *schema.Table, tree *pg_query.Node) map[*pg_query.String]types.Type {
	b.checkCancellation()
	inferred, environment := map[*pg_query.String]types.Type{}, *b.Environment
	environment.Source, environment.HasBoundCalls = "", true
	environment.OnLiteralUse = func(literal *pg_query.String, t types.Type) { inferred[literal] = t }
	scope := plan.NewScope(&environment)
	scope.AddRow(owner, owner.Name)
	_, _ = scope.CompileExpression(tree) // checkColumnTypes reports the error.
	return inferred
}
