package ddl

import (
	"context"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// FinishGlobalRecovery keeps the schema from relying on commits that the recovery with fenceTime may have lost.
// After a failure it can be called again.
func FinishGlobalRecovery(ctx context.Context, store kv.Store, fenceTime hlc.Timestamp) error {
	e := NewRegionEditor(store, new(schema.Cache), kv.PrimaryRegion)
	err := e.manager.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		base := pgerror.Must(e.manager.catalogs.LockCatalog(ctx, txn))
		editor := base.Edit()
		editor.SkipLostIdentifiers(int64(fenceTime))
		pgerror.Raise(e.manager.saveEdits(txn, base, editor))
	})
	if err != nil {
		return err
	}
	return e.EndSerialRuns(ctx)
}
