package executor

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
)

// deferredFlush is the exec.WriteBuffer of a read-only nested statement, and of those within it, while the outer statement
// keeps its writes buffered. The first of them that reads a table of those writes flushes them.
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
		c.Txn.SetVisibleWrites(c.Txn.Savepoint())
	}()
	return c.FlushWrites()
}

// readsWrittenTable reports whether compiled itself accesses a table for which writes may hold rows.
func readsWrittenTable(compiled *exec.Statement, writes exec.WriteBuffer) bool {
	return slices.ContainsFunc(compiled.Accesses, func(a exec.Access) bool { return writes.WritesTable(a.Table.OID) })
}
