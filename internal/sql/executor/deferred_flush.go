package executor

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
)

// deferredFlush is the exec.WriteBuffer of a nested query, and of the statements within it, while the outer statement
// keeps its writes buffered. The first of them that writes, or that reads a table of those writes, flushes them.
type deferredFlush struct {
	exec.WriteBuffer
	executor *Executor
	// frameIndex is that of the outer statement in Executor.outerFrames, and visibleWrites are the writes that it sees.
	frameIndex    int
	visibleWrites kv.Savepoint
	isFlushed     bool
}

// FlushForNestedStatement flushes in the state of the outer statement, and then makes the writes visible.
func (d *deferredFlush) FlushForNestedStatement() error {
	if d.isFlushed {
		return nil
	}
	d.isFlushed = true
	c := &d.executor.Context
	inner := c.Frame
	c.Frame = d.executor.outerFrames[d.frameIndex]
	c.Txn.SetVisibleWrites(d.visibleWrites)
	defer func() {
		d.executor.outerFrames[d.frameIndex], c.Frame = c.Frame, inner
		// The outer statement sees more writes now if it has deferred a flush itself.
		d.visibleWrites = c.Txn.SetVisibleWrites(c.Txn.Savepoint())
	}()
	return c.FlushWrites()
}

// mayDeferFlush reports whether compiled can start while writes holds rows. In a volatile routine that applies only to
// a query without a table that calls a stable function, which is how an expression with such a call may run.
func mayDeferFlush(volatility builtin.Volatility, compiled *exec.Statement, writes exec.WriteBuffer) bool {
	if volatility != builtin.Volatile {
		return !readsWrittenTable(compiled, writes)
	}
	isStable := func(routine *schema.Routine) bool { return routine.Volatility == "stable" }
	return compiled.Command == "SELECT" && !compiled.Writes && len(compiled.Accesses) == 0 && slices.ContainsFunc(compiled.Routines, isStable)
}

// readsWrittenTable reports whether compiled itself accesses a table for which writes may hold rows.
func readsWrittenTable(compiled *exec.Statement, writes exec.WriteBuffer) bool {
	return slices.ContainsFunc(compiled.Accesses, func(a exec.Access) bool { return writes.WritesTable(a.Table.OID) })
}
