package executor

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

const (
	// maxCallDepth bounds the routines that run at once.
	maxCallDepth = 3000
	// maxStackFrames bounds the Go stack, whatever expressions lie between the calls. It is checked once in
	// callsPerStackCheck nested calls, because that takes time in proportion to the stack.
	maxStackFrames, callsPerStackCheck = 500_000, 16
	// stepsPerCheck is the number of calls and loop iterations between two checks for cancellation.
	stepsPerCheck = 64
	// maxExecuteGrants bounds Executor.executeGrants.
	maxExecuteGrants = 256
)

// Call describes the innermost routine that is running. Each call starts from a copy of its caller's, and restores that.
type Call struct {
	// Activation is nil outside all routines.
	Activation Activation
	// IsReadOnly is set within a function that is not volatile, and so in all that it calls.
	IsReadOnly bool
	// NeedsView is set while a volatile routine is between two rows or statements, also within what its expressions call.
	// A statement that starts then sees all writes so far. Any other that is not volatile has the view of the running one.
	NeedsView bool
	// IsAtomic is set within a routine that must not end the transaction.
	IsAtomic bool
	// Author, unless zero, is the argument of exec.Host.AllowCallsOf. A routine does not inherit it from its caller.
	Author schema.OID
	// IsInSubtransaction is set within RunInSubtransaction.
	IsInSubtransaction bool
	depth, stackBytes  int
}

// Activation is one running call of a routine.
type Activation interface {
	// AppendStack adds to context a line for the position in this call and in each of its callers.
	AppendStack(context string) string
}

// CheckExecutable returns 42501 unless the running expression may call routine.
func (x *Executor) CheckExecutable(routine *schema.Routine) error {
	grant := executeGrant{x.Txn.Schema.Catalog, routine, x.Settings.GetUser(), x.Call.Author}
	if x.executeGrants[grant] {
		return nil
	}
	if !grant.catalog.HasPrivilege(grant.author, routine, schema.Execute) {
		if err := grant.catalog.CheckPrivilege(grant.user, routine, schema.Execute); err != nil {
			return err
		}
	}
	if x.grantCatalog != grant.catalog || len(x.executeGrants) >= maxExecuteGrants {
		x.executeGrants, x.grantCatalog = map[executeGrant]bool{}, grant.catalog
	}
	x.executeGrants[grant] = true
	return nil
}

// executeGrant is the input of a successful CheckExecutable.
type executeGrant struct {
	catalog      *schema.Catalog
	routine      *schema.Routine
	user, author schema.OID
}

// EnterCall accounts for a call that needs stackBytes.
func (x *Executor) EnterCall(stackBytes int) error {
	x.Call.depth++
	return cmp.Or(x.ReserveStack(stackBytes), x.checkStackFrames(), x.CountStep())
}

func (x *Executor) checkStackFrames() error {
	x.checkedCallDepth = min(x.checkedCallDepth, x.Call.depth-1)
	if x.Call.depth < x.checkedCallDepth+callsPerStackCheck {
		return nil
	}
	if runtime.Callers(maxStackFrames, make([]uintptr, 1)) > 0 {
		return newStackDepthError()
	}
	x.checkedCallDepth = x.Call.depth
	return nil
}

// ReserveStack adds byteCount, which may be negative, to the estimated stack of the running call.
func (x *Executor) ReserveStack(byteCount int) error {
	if x.Call.stackBytes += byteCount; x.Call.depth > maxCallDepth || x.Call.stackBytes > maxNestedPlanBytes {
		return newStackDepthError()
	}
	return nil
}

func newStackDepthError() error {
	return pgerror.New(pgerrcode.StatementTooComplex, "stack depth limit exceeded")
}

// CountStep is called by every iteration of a routine. It lets the event loop continue, and reports a cancellation.
func (x *Executor) CountStep() error {
	if x.stepCount++; x.stepCount%stepsPerCheck != 0 {
		return nil
	}
	eventloop.DetachIfSlow()
	return context.Cause(x.Context.Ctx)
}

// CanEndTransaction reports whether the running routine may COMMIT or ROLLBACK.
func (x *Executor) CanEndTransaction() bool {
	return !x.Call.IsAtomic && x.Context.Depth == 0 && x.Txn.CanEndWithinRequest()
}

// EndTransaction commits or rolls back for a routine, and begins the next transaction.
func (x *Executor) EndTransaction(commits, chains bool) error {
	modes, cursors := x.Txn.GetModes(), x.Txn.Cursors.ListLoopCursors()
	if err := x.connection.EndTransaction(commits); err != nil {
		return err
	}
	x.Context.TransactionTime, x.Txn.Cursors, x.MayHaveOutdatedTypes = time.Now(), cursors, true
	if x.Txn.Start(); chains {
		if err := x.Txn.SetReadOnly(modes.IsReadOnly); err != nil {
			return err
		}
	}
	return x.Txn.RunAfterCommit(func() error { return nil })
}

// WriteNotice sends notice to the client. A job has none, and drops it.
func (x *Executor) WriteNotice(severity string, notice *pgerror.Error) error {
	if _, err := x.GetConnection(); err != nil && !x.Txn.Request.IsSingleStatement {
		return nil
	}
	x.noticeCount++
	return x.connection.WriteRoutineNotice(severity, notice)
}

// RunNestedUtility runs st, for which IsPlanned is false, as a nested statement. It returns the rows of SHOW.
func (x *Executor) RunNestedUtility(st *Statement, variables plan.Variables) (result UtilityResult, err error) {
	x.Txn.DisableForwarding()
	x.MayHaveOutdatedTypes = x.MayHaveOutdatedTypes || ddl.GetTag(st.Node) != ""
	err = x.runInNewFrame(builtin.Volatile, &exec.Statement{}, func() (err error) {
		result, err = x.connection.RunUtility(st, variables)
		return err
	})
	return result, err
}

// CheckRelationsUnused follows a nested schema change, whose command has changed the relations oids of the catalog.
func (x *Executor) CheckRelationsUnused(command string, oids []schema.OID) error {
	for _, oid := range oids {
		if slices.ContainsFunc(x.outerFrames, func(frame exec.Frame) bool { return frame.UsesRelation(oid) }) {
			return pgerror.New(pgerrcode.ObjectInUse, `cannot %s "%s" because it is being used by active queries in this session`,
				ddl.GetCommandName(command), x.Txn.Schema.Catalog.GetTable(oid).Name)
		}
	}
	return nil
}

// UtilityResult is the outcome of a nested statement that has no plan.
type UtilityResult struct {
	// Columns is nil unless the statement returns rows.
	Columns []exec.Column
	Rows    [][]types.Value
	// RowCount is the number of rows that CREATE TABLE AS has stored.
	RowCount int64
}

// IsPlanned reports whether package plan compiles statement.
func IsPlanned(statement *pg_query.Node) bool {
	switch statement.Node.(type) {
	case *pg_query.Node_SelectStmt, *pg_query.Node_InsertStmt, *pg_query.Node_UpdateStmt, *pg_query.Node_DeleteStmt,
		*pg_query.Node_MergeStmt, *pg_query.Node_ExplainStmt, *pg_query.Node_CallStmt, *pg_query.Node_DoStmt:
		return true
	}
	return false
}
