package dml

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/inverted"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// iterateEntries yields once for each entry that the extended row has in x. Meanwhile AppendKey builds its key.
func (x *indexRule) iterateEntries(row []types.Value) func(yield func() bool) {
	return func(yield func() bool) {
		if !x.hasRow(row) {
			return
		} else if !x.IsInverted {
			yield()
			return
		}
		for _, token := range x.ListTokens(nil, row) {
			if x.SetToken(row, token); !yield() {
				return
			}
		}
	}
}

// writeInvertedIndex writes only the entries that differ between the two versions of the row.
func (b *batch) writeInvertedIndex(index *indexRule, change *rowChange) error {
	hadEntries, hasEntries := index.hasRow(change.oldRow), index.hasRow(change.newRow)
	keepsPrimaryKey := change.changed&index.ColumnSet == 0
	isChanged := func(source table.KeyColumn) bool {
		return !b.areIdentical(source.Type, change.oldRow[source.Ordinal], change.newRow[source.Ordinal])
	}
	if hadEntries && hasEntries && keepsPrimaryKey && !slices.ContainsFunc(index.TokenSources, isChanged) {
		return nil
	}
	b.oldTokens, b.newTokens = b.oldTokens[:0], b.newTokens[:0]
	if hadEntries {
		b.oldTokens = index.ListTokens(b.oldTokens, change.oldRow)
	}
	if hasEntries {
		b.newTokens, b.value = index.ListTokens(b.newTokens, change.newRow), index.EncodeValue(b.value, change.newRow)
	}
	writeDifference := func(tokens, otherTokens []inverted.Token, row []types.Value, home clusterid.RegionID, value []byte) error {
		for _, token := range tokens {
			if err := b.state.CheckCancellation(); err != nil {
				return err
			} else if _, isShared := slices.BinarySearch(otherTokens, token); !isShared || !keepsPrimaryKey {
				index.SetToken(row, token)
				b.newKey = index.AppendKey(b.newKey[:0], home, row)
				b.bufferWrite(b.newKey, value, kvrow.AllColumns)
			}
		}
		return nil
	}
	if err := writeDifference(b.oldTokens, b.newTokens, change.oldRow, change.oldHome, nil); err != nil {
		return err
	}
	return writeDifference(b.newTokens, b.oldTokens, change.newRow, change.newHome, b.value)
}
