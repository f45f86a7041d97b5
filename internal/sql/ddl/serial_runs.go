package ddl

import (
	"context"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// A loss of data can void the invariant of S23: deleted keys may return, and markers and reservations may be missing.

// endSerialRun deletes the serial record of index, which a statement that has already drawn its key could still use,
// and ends the runs of the table's sequences.
func endSerialRun(ctx context.Context, txn kv.Txn, catalog *schema.Catalog, index *table.Index) {
	pgerror.Raise(table.DeleteSerialRecord(txn, index))
	for _, oid := range index.Layout.Table.Dependencies {
		if relation := catalog.GetTable(oid); relation != nil && relation.Sequence != nil {
			pgerror.Raise(table.EndRun(ctx, txn, relation.Sequence))
		}
	}
}

// endAllRuns ends the run of each sequence, skips the values of its lost reservations, and deletes each serial record.
func (m *Manager) endAllRuns(ctx context.Context, txn kv.Txn, catalog *schema.Catalog) {
	for _, relation := range catalog.FilterTables(nil) {
		if relation.Sequence != nil {
			pgerror.Raise(table.SkipLostValues(ctx, txn, relation.Sequence))
		}
		for _, index := range table.NewLayout(relation, m.getRegions(catalog)).Indexes {
			if index.HasSerialRecord() {
				pgerror.Raise(table.DeleteSerialRecord(txn, index))
			}
		}
	}
}
