package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// storeExpression returns the stored form of node, in which columns are unqualified and relations
// are OIDs. So no setting and no renaming of a relation changes its meaning.
func (b *tableBuilder) storeExpression(node *pg_query.Node, usage string) string {
	return b.storeRowExpression(b.table, node, usage)
}

// storeRowExpression is storeExpression for an expression over the row of owner.
func (b *tableBuilder) storeRowExpression(owner *schema.Table, node *pg_query.Node, usage string) string {
	if len(parse.ListNodes[*pg_query.SubLink](node)) > 0 {
		fail(pgerrcode.FeatureNotSupported, "cannot use subquery in %s", usage)
	}
	rejectParameters(node)
	node = proto.CloneOf(node)
	b.qualifyTypeNames(node)
	for _, reference := range parse.ListNodes[*pg_query.ColumnRef](node) {
		names := listStrings(reference.Fields)
		last := len(names) - 1
		rejectIf(names[last] == "" || names[last] == owner.Name && owner.FindColumn(names[last]) < 0,
			"a whole-row reference in %s", usage)
		if last > 0 && names[last-1] == owner.Name {
			reference.Fields = reference.Fields[last:]
		}
	}
	// The caller validates the expression, once the columns and the expected type are known.
	_ = pgerror.Catch(func() {
		b.freezeLiterals(node, func(environment *plan.Environment) {
			scope := plan.NewScope(environment)
			scope.AddRow(owner, owner.Name)
			pgerror.Must(scope.CompileExpression(node))
		})
	})
	b.bindRelationLiterals(node)
	return formatExpression(node)
}

func rejectParameters(node *pg_query.Node) {
	for _, parameter := range parse.ListNodes[*pg_query.ParamRef](node) {
		fail(pgerrcode.UndefinedParameter, "there is no parameter $%d", parameter.Number)
	}
}

// newScope returns a scope without columns, for stored text, whose locations are not in the statement.
func (s *statement) newScope() *plan.Scope {
	s.checkCancellation()
	environment := *s.Environment
	environment.Source, environment.HasBoundCalls = "", true
	return plan.NewScope(&environment)
}

func (b *tableBuilder) newRowScope() *plan.Scope {
	scope := b.newScope()
	scope.AddRow(b.table, b.table.Name)
	return scope
}

func (b *tableBuilder) compileCondition(text, clause string) exec.Expr {
	return pgerror.Must(b.newRowScope().CompileCondition(parseExpression(text), clause))
}

func compileValue(scope *plan.Scope, text string, column *schema.Column) exec.Expr {
	return pgerror.Must(scope.CompileAssignment(parseExpression(text), column.Type, column.Name))
}

// isImmutable reports whether expression depends on the row only.
func isImmutable(expression exec.Expr) bool {
	return !exec.Contains(expression, func(e exec.Expr) bool {
		volatility := exec.GetOwnVolatility(e)
		return volatility != builtin.Immutable && volatility != builtin.FloatFormatted && !isFixedLiteral(e)
	})
}

// isFixedLiteral reports whether expression is a literal, such as a date, that has the same value
// at any time and in any time zone, although literals of its type need not.
func isFixedLiteral(expression exec.Expr) bool {
	cast, ok := expression.(*exec.Cast)
	if !ok || cast.Type().IsObjectIdentifier() {
		return false
	}
	literal, ok := cast.Input.(*exec.Constant)
	if !ok || literal.Value.IsNull() {
		return ok
	}
	first, firstError := cast.Conversion.Eval(&builtin.Context{}, literal.Value)
	second, secondError := cast.Conversion.Eval(&builtin.Context{Env: nonDefaultEnv}, literal.Value)
	pgerror.Raise(cmp.Or(firstError, secondError))
	return types.Equal(first, second)
}

// listUsedColumns returns the columns of owner that the stored expressions name, in increasing order.
func listUsedColumns(owner *schema.Table, texts ...string) []kvrow.ColumnID {
	var ids []kvrow.ColumnID
	for _, text := range texts {
		for _, name := range pgerror.Must(parse.ListColumnNames(text)) {
			if ordinal := owner.FindColumn(name); ordinal >= 0 {
				ids = append(ids, owner.Columns[ordinal].ID)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// listRowExpressions returns the stored expressions of owner that may name its columns.
func listRowExpressions(owner *schema.Table) (texts []*string) {
	for i := range owner.Columns {
		texts = append(texts, &owner.Columns[i].Generated)
	}
	for i := range owner.Publications {
		texts = append(texts, &owner.Publications[i].Filter)
	}
	for i := range owner.Checks {
		texts = append(texts, &owner.Checks[i].Expression)
	}
	for i := 0; owner.PartitionKey != nil && i < len(owner.PartitionKey.Expressions); i++ {
		texts = append(texts, &owner.PartitionKey.Expressions[i])
	}
	for i := range owner.Indexes {
		index := &owner.Indexes[i]
		texts = append(texts, &index.Predicate)
		for j := range index.Columns {
			texts = append(texts, &index.Columns[j].Expression)
		}
	}
	return slices.DeleteFunc(texts, func(text *string) bool { return *text == "" })
}
