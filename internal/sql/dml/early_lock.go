package dml

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/types"
)

// A BEFORE trigger that runs a statement makes the batch flush for each row, and each flush would take a round trip to lock that
// row's unique keys. KeyedChanges knows its rows in advance, and locks their likely keys together. A wrong guess only costs a lock.

// lockKeysEarly fills b.absentKeys for rowCount new rows. fillRow sets the columns at ordinals of one of them.
func (b *batch) lockKeysEarly(ordinals []int, rowCount int, fillRow func(index int, row []types.Value) error) error {
	var indexes []*indexRule
	for i := range b.indexes {
		index := &b.indexes[i]
		isMissing := func(id kvrow.ColumnID) bool { return !slices.Contains(ordinals, b.table.GetOrdinal(id)) }
		if index.Unique && index.predicate == nil && !slices.ContainsFunc(index.ListColumnIDs(), isMissing) {
			indexes = append(indexes, index)
		}
	}
	var keys keySet
	addKey := func(key []byte) bool {
		if len(key) <= kv.MaxKeyBytes {
			keys.add(key)
		}
		return true
	}
	row := b.allocateRow()
	for number := 0; number < rowCount && len(indexes) > 0; number++ {
		if err := fillRow(number, row); err != nil {
			return err
		}
		for _, index := range indexes {
			if index.IsUniqueKey(row) {
				b.newKey = index.AppendKey(b.newKey[:0], b.layout.Homes[0], row)
				visitKeyInHomes(index.Index, b.newKey, allHomes, addKey)
			}
		}
		if len(keys.keys) < maxBatchRows && number < rowCount-1 {
			continue
		}
		stored, err := keys.fetch(b.state, 0, kv.ReadOptions{Lock: kv.LockWait, IsForInsert: true})
		if err != nil {
			return err
		}
		for position, key := range keys.keys {
			if stored[position] == nil {
				b.absentKeys.add(key)
			}
		}
		keys.reset()
	}
	return nil
}

// isLockedAndAbsent reports whether a claim of key needs no read.
func (b *batch) isLockedAndAbsent(key []byte) bool {
	return len(b.absentKeys.keys) > 0 && b.absentKeys.find(key) >= 0 && !b.state.Txn.HasWritten(key, kvrow.AllColumns)
}
