package ddl

import (
	"context"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/table"
)

// EndSerialRuns follows a loss of data, which voids the invariant of S23: deleted keys may have returned, and
// markers and reservations may be missing. It ends the run of each sequence, and deletes each serial record,
// which a statement that has already drawn its key could still use.
func (e *RegionEditor) EndSerialRuns(ctx context.Context) error {
	return e.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		catalog := pgerror.Must(e.manager.catalogs.GetCatalog(ctx, txn))
		for _, relation := range catalog.FilterTables(nil) {
			if relation.Sequence != nil {
				pgerror.Raise(table.EndRun(ctx, txn, relation.Sequence))
			}
			for _, index := range table.NewLayout(relation, e.manager.getRegions(catalog)).Indexes {
				if index.HasSerialRecord() {
					pgerror.Raise(table.DeleteSerialRecord(txn, index))
				}
			}
		}
	})
}
