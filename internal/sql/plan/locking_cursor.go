package plan

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// CompileWithLockedKeys compiles a query, and returns the tables in its own FROM clause that it locks. After
// its Columns, each row has the columns of exec.ListKeySlots for each of those tables.
func CompileWithLockedKeys(environment *Environment, selection *pg_query.SelectStmt,
	parameterTypes []types.Type) (statement *exec.Statement, locked []*table.Layout, err error) {
	err = pgerror.Catch(func() {
		scope := NewScope(environment)
		scope.declareParameters(parameterTypes)
		q := scope.bindTypedQuery(selection)
		statement = scope.statement
		statement.Command, statement.ReturnsRows = "SELECT", true
		statement.Columns, statement.Outputs = scope.describeColumns(q), q.listOutputs()
		for _, source := range q.listLockedTables(path{}) {
			locked = append(locked, source.layout)
			for _, slot := range exec.ListKeySlots(source.layout, source.firstSlot) {
				column := source.layout.Table.Columns[slot-source.firstSlot]
				statement.Outputs = append(statement.Outputs, exec.NewColumnRef(column.Type, slot))
			}
		}
		statement.Root = q.plan(scope.compiler, request{}).node
		statement.Root.Prepare(exec.CollectSlots(statement.Outputs...))
		scope.finishParameters()
	})
	return statement, locked, err
}
