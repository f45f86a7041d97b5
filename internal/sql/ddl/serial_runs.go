package ddl

import (
	"context"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// createSerialRecords lets the first draws for the tables that s has given empty storage skip the other regions (S23).
// It must precede every write to that storage.
func (s *statement) createSerialRecords() {
	for _, oid := range s.emptiedTables {
		relation := s.editor.GetTable(oid)
		for _, index := range table.NewLayout(relation, s.manager.getRegions(s.editor.Catalog)).Indexes {
			if !index.HasSerialRecord() || len(index.Layout.Homes) == 1 {
				continue
			}
			// With a record, the first explicit key writes a global row, which only a later draw repays.
			if len(schema.ListDefaultSequences(relation.Columns[index.KeyColumns[0].Ordinal].Default)) > 0 {
				pgerror.Raise(table.CreateSerialRecord(s.Context.Txn, index))
			}
		}
	}
}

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
func (m *Manager) endAllRuns(ctx context.Context, txn kv.Txn, catalog *schema.Catalog, recoveryCount int) {
	pgerror.Raise(table.SkipLostValues(ctx, txn, catalog, recoveryCount))
	for _, relation := range catalog.FilterTables(nil) {
		for _, index := range table.NewLayout(relation, m.getRegions(catalog)).Indexes {
			if index.HasSerialRecord() {
				pgerror.Raise(table.DeleteSerialRecord(txn, index))
			}
		}
	}
}
