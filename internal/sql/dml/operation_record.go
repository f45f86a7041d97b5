package dml

import (
	"bytes"

	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Each change of a row in a table that a slot can send has an operation record (kvkey.OperationIndex), except for an escrow update.
// That changes no key and precedes all other writes of its row, so its net change says everything.

// needsOperationRecords is evaluated once for each execution.
func (b *batch) needsOperationRecords() bool {
	return (b.hasOperationRecords || b.state.RecordedTables[b.table.OID]) && b.state.Txn.GetClusterVersion() >= clusterversion.Version6
}

// allowsEscrow is false after a recorded schema change, because a decoder reads net changes with the committed catalog.
func (b *batch) allowsEscrow() bool { return !b.recordsOperations || b.state.RecordedTables == nil }

// recordOperation precedes the writes of change.
func (b *batch) recordOperation(change *rowChange) {
	primary, number := b.layout.Primary(), kvkey.NewOperationNumber()
	b.oldKey, b.newKey = b.oldKey[:0], b.newKey[:0]
	if change.oldRow != nil {
		b.oldKey = primary.AppendKey(b.oldKey, change.oldHome, change.oldRow)
	}
	if change.newRow != nil {
		b.newKey = primary.AppendKey(b.newKey, change.newHome, change.newRow)
	}
	bufferRecord := func(rowKey []byte, operation kvkey.Operation, value []byte) {
		b.otherKey = kvkey.AppendOperationKey(b.otherKey[:0], rowKey, number, operation)
		b.bufferWrite(b.otherKey, value, kvrow.AllColumns)
	}
	switch {
	case b.isBackfill:
		// The write may drop the fields of a column that the catalog of a net change, or of an earlier statement, still has.
		if change.changed != 0 {
			bufferRecord(b.oldKey, kvkey.Backfill, nil)
		}
	case change.oldRow == nil:
		bufferRecord(b.newKey, kvkey.Insertion, nil)
	case change.newRow == nil:
		bufferRecord(b.oldKey, kvkey.Deletion, nil)
	case change.changed == 0:
		b.value = primary.EncodeValue(b.value, change.newRow)
		bufferRecord(b.oldKey, kvkey.IdenticalUpdate, b.value)
	case bytes.Equal(b.oldKey, b.newKey):
		bufferRecord(b.oldKey, kvkey.Update, nil)
	default:
		bufferRecord(b.oldKey, kvkey.UpdateSource, nil)
		bufferRecord(b.newKey, kvkey.UpdateTarget, nil)
	}
}

// completeRecord returns the value of the record at key, which recordOperation has buffered with value. It runs once the
// earlier writes of the batch are in the transaction.
func (b *batch) completeRecord(key, value []byte) ([]byte, error) {
	var operation kvkey.Operation
	b.recordedKey, _, operation = kvkey.ParseOperationKey(b.recordedKey, key)
	if !operation.HasOldRow() || !b.state.Txn.HasWritten(b.recordedKey, kvrow.AllColumns) {
		return value, nil
	}
	// The row is locked, and needs a call only after an escrow update.
	var rows [1]kvrow.Row
	options := kv.ReadOptions{Columns: kvrow.AllColumns, Lock: kv.LockWait, SeeStatementWrites: true}
	err := b.state.Txn.Get(b.state.Ctx, [][]byte{b.recordedKey}, options, rows[:])
	return rows[0], err
}
