package table

import (
	"context"

	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// A recovery that repeats a fill can exhaust its sequence, and then uses values outside of the sequence's range. Those
// are numbered from zero, and one row counts the numbers that all recoveries have reserved.

const (
	// overflowRow follows the rows of ListLimitKeys. It is written from cluster version 6 on.
	overflowRow                        = schemaLimitRow + 1
	overflowCountColumn kvrow.ColumnID = 1
)

// GetOverflowKey returns the key of overflowRow.
func GetOverflowKey(sequence schema.OID) []byte { return getLimitKey(sequence, overflowRow) }

// ReserveOverflowIndexes returns the first of count consecutive numbers, at least minIndex, that no other call gets for sequence.
func (s *Sequences) ReserveOverflowIndexes(ctx context.Context, sequence schema.OID, minIndex, count int64) (first int64, _ error) {
	err := s.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		if first = minIndex; txn.GetClusterVersion() < clusterversion.Version6 {
			return nil
		}
		row, err := GetRow(ctx, txn, GetOverflowKey(sequence), kv.LockWait)
		if err != nil {
			return err
		}
		reservedCount, _ := row.GetInt(overflowCountColumn)
		first = max(first, reservedCount)
		return txn.Put(GetOverflowKey(sequence), kvrow.NewRow(nil).AppendInt(overflowCountColumn, first+count), kvrow.AllColumns)
	})
	return first, err
}
