// Package dml compiles and runs INSERT, UPDATE, DELETE and MERGE, and the row passes of schema changes.
//
// Each changed row goes through a rowWriter. That completes and checks it by the table's rowRules, and queues its
// events. The table's batch turns it into index writes, assuming that its new unique keys are free; batch.flush
// verifies that with one locking Get for all rows, and only then hands the writes to the transaction. After all
// mutations of the statement, the eventQueue runs the referential actions and checks the foreign keys.
package dml

import (
	"fmt"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// Compile implements plan.Environment.CompileMutation.
func Compile(scope *plan.Scope, node *pg_query.Node) (*plan.Mutation, error) {
	mutation, err := compileMutation(scope, node)
	if err != nil {
		return nil, err
	}
	group := getWriterGroup(scope)
	err = group.addInsertedParents(scope)
	group.markObservableOrders(scope)
	return mutation, err
}

func compileMutation(scope *plan.Scope, node *pg_query.Node) (*plan.Mutation, error) {
	switch statement := node.Node.(type) {
	case *pg_query.Node_InsertStmt:
		return compileInsert(scope, statement.InsertStmt)
	case *pg_query.Node_UpdateStmt:
		return compileUpdate(scope, statement.UpdateStmt)
	case *pg_query.Node_DeleteStmt:
		return compileDelete(scope, statement.DeleteStmt)
	case *pg_query.Node_MergeStmt:
		return compileMerge(scope, statement.MergeStmt)
	}
	return nil, fmt.Errorf("dml: %T is not a mutation", node.Node)
}

// resolveTarget returns the writer of the table that a mutation names.
func resolveTarget(scope *plan.Scope, relation *pg_query.RangeVar, command string) (*writer, error) {
	target, err := scope.ResolveTable(relation, command)
	if err != nil {
		return nil, err
	} else if target.GetSQLKind() == schema.MaterializedViewKind {
		return nil, pgerror.New(pgerrcode.WrongObjectType, `cannot change materialized view "%s"`, target.Name)
	}
	return addMutation(scope, target, command)
}

func addMutation(scope *plan.Scope, target *schema.Table, command string) (*writer, error) {
	switch target.Kind {
	case schema.ViewKind:
		return nil, pgerror.Unsupported(`%s on view "%s"`, command, target.Name)
	case schema.SequenceKind:
		return nil, pgerror.New(pgerrcode.WrongObjectType, `cannot change sequence "%s"`, target.Name)
	}
	w, err := getWriter(scope, target)
	if err != nil {
		return nil, err
	}
	w.mutationCount++
	w.tracksRows = w.tracksRows || w.mutationCount > 1
	return w, nil
}

// requireSelectIfRead requires SELECT if expressions read the row of target at firstSlot.
func requireSelectIfRead(scope *plan.Scope, target *schema.Table, firstSlot int, expressions []exec.Expr) {
	if exec.CollectSlots(expressions...).Overlaps(exec.NewSlotRange(firstSlot, len(target.Columns))) {
		scope.RequirePrivilege(target, "SELECT")
	}
}

// resolveColumn returns the ordinal of a column that INSERT or SET assigns.
func resolveColumn(target *schema.Table, column *pg_query.ResTarget) (int, error) {
	ordinal := target.FindColumn(column.Name)
	if ordinal < 0 {
		return 0, pgerror.New(pgerrcode.UndefinedColumn, `column "%s" of relation "%s" does not exist`,
			column.Name, target.Name)
	}
	return ordinal, nil
}

// rowSource is a plan whose iterator lives in the execution state.
type rowSource struct {
	node  exec.Node
	local int
}

func newRowSource(scope *plan.Scope, node exec.Node) rowSource {
	return rowSource{node, scope.AllocateLocal()}
}

func (r rowSource) getIterator(s *exec.State) exec.Iterator { return s.GetIterator(r.local, r.node) }
