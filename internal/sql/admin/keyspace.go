package admin

import (
	"context"

	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// NewSplitKeyAligner returns placement.Config.AlignSplitKey for the schema in store.
func NewSplitKeyAligner(store kv.Store) func(context.Context, []byte) ([]byte, error) {
	var catalogs schema.Cache
	return func(ctx context.Context, routingKey []byte) (aligned []byte, err error) {
		err = kv.RunTransaction(ctx, store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
			catalog, err := catalogs.GetCatalog(ctx, txn)
			if err == nil {
				aligned = table.GetKeyspaces(catalog, catalog.GetRegions(store.InitialRegions())).AlignKey(routingKey)
			}
			return err
		})
		return aligned, err
	}
}
