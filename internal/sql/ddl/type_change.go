package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/kv"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// This file adapts the stored expressions of a table to the new type of a column.

// invalidateExpressions rebuilds the indexes and validates the checks whose expressions use the column id.
// Its values stay, but an operator of its new type can give another result for them.
func (b *tableBuilder) invalidateExpressions(id kv.ColumnID) {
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

// keepLiteralTypes gives a cast to each stored literal whose type would otherwise follow that of the column id.
func (b *tableBuilder) keepLiteralTypes(id kv.ColumnID) {
	for _, text := range listRowExpressions(b.table) {
		if !slices.Contains(listUsedColumns(b.table, *text), id) {
			continue
		}
		tree := parseExpression(*text)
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
	for _, e := range parse.ListNodes[*pg_query.A_Expr](tree) {
		if e.Kind != pg_query.A_Expr_Kind_AEXPR_NULLIF && slices.Contains(comparisonOperators, getLastString(e.Name)) {
			for _, operand := range append([]*pg_query.Node{e.Lexpr, e.Rexpr}, e.Rexpr.GetList().GetItems()...) {
				isCompared[operand.GetAConst().GetSval()] = true
			}
		}
	}
	return isCompared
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
	environment.Source = ""
	environment.OnLiteralUse = func(literal *pg_query.String, t types.Type) { inferred[literal] = t }
	scope := plan.NewScope(&environment)
	scope.AddRow(owner, owner.Name)
	_, _ = scope.CompileExpression(tree) // checkColumnTypes reports the error.
	return inferred
}
