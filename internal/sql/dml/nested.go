package dml

import (
	"bytes"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file lets other statements run in the middle of a mutation: those of its triggers and of its functions. Writes
// stay in their batches until such a statement actually runs.

// FlushForNestedStatement implements exec.WriteBuffer.
func (q *eventQueue) FlushForNestedStatement() error {
	q.hasRunStatements, q.parents.hasChangedChildren = true, true
	for _, w := range q.group.writers {
		if err := w.getBatch(q.state).flush(); err != nil {
			return err
		}
	}
	return nil
}

// WritesTable implements exec.WriteBuffer.
func (q *eventQueue) WritesTable(oid schema.OID) bool {
	return slices.ContainsFunc(q.group.writers, func(w *writer) bool { return w.table.OID == oid })
}

// checkRowUnchanged fails if a nested statement has changed oldRow since it was read. Writing it would undo that
// change, and leave its index entries behind.
func (w *rowWriter) checkRowUnchanged(oldRow []types.Value) error {
	if oldRow == nil || !w.events.hasRunStatements || !w.state.Txn.HasWritten(w.getPrimaryKey(oldRow), kvrow.AllColumns) {
		return nil
	}
	current, err := w.readCurrentRow(w.getPrimaryKey(oldRow))
	if err != nil || current != nil && w.findChangedColumns(oldRow, current) == 0 {
		return err
	}
	return newTriggeredChangeError()
}

func newTriggeredChangeError() error {
	return pgerror.New(pgerrcode.TriggeredDataChangeViolation,
		"tuple to be updated or deleted was already modified by an operation triggered by the current command")
}

// hasWrittenInOtherHome reports whether a nested statement may have stored b.newKey, a fresh key of index, in another
// home. A trigger or a function can pass the new value on before its row is written.
func (b *batch) hasWrittenInOtherHome(index *indexRule) (hasWritten bool) {
	if !b.events.hasRunStatements {
		return false
	}
	visitKeyInHomes(index.Index, b.newKey, allHomes, func(key []byte) bool {
		hasWritten = b.state.Txn.HasWritten(key, kvrow.AllColumns)
		return !hasWritten
	})
	return hasWritten
}

// isChangedByNestedStatement reports whether the locked row at primaryKey differs from the one that the statement sees.
func (b *batch) isChangedByNestedStatement(primaryKey []byte) (bool, error) {
	if !b.state.Txn.HasWritten(primaryKey, kvrow.AllColumns) {
		return false, nil
	}
	initial := make([]kvrow.Row, 1)
	err := b.state.Txn.Get(b.state.Ctx, [][]byte{slices.Clone(primaryKey)}, kv.ReadOptions{Lock: kv.LockWait}, initial)
	return !bytes.Equal(initial[0], b.getEntry(primaryKey).stored), err
}
