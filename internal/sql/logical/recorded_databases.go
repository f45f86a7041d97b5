package logical

import (
	"context"

	"regionsql/internal/clusterversion"
	"regionsql/internal/feed"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// UpdateRecordedDatabases sets schema.Database.RecordsOperations in exactly the databases with a valid slot of test_decoding,
// which needs no publication. The creation of such a slot calls it, and so does a periodic task.
func (n *Node) UpdateRecordedDatabases(ctx context.Context) error {
	if !n.Feeds.Host.GetTopology().IsVersionActive(clusterversion.Version6) {
		return nil
	}
	var changed []*schema.Database
	err := kv.RunTransaction(ctx, n.Feeds.Store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		catalog, err := n.Catalogs.GetCatalog(ctx, txn)
		if err == nil {
			changed, err = listChangedDatabases(ctx, txn, catalog)
		}
		return err
	})
	if err != nil || changed == nil {
		return err
	}
	return kv.RunTransaction(ctx, n.Feeds.Store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := n.Catalogs.LockCatalog(ctx, txn)
		if err != nil {
			return err
		} else if changed, err = listChangedDatabases(ctx, txn, catalog); err != nil {
			return err
		}
		editor := catalog.Edit()
		for _, database := range changed {
			editor.Put(database)
		}
		return editor.Save(txn)
	})
}

// listChangedDatabases returns new versions of the databases whose RecordsOperations is wrong. It reads the slots in txn, so
// that no commit clears the field for a slot that it has missed.
func listChangedDatabases(ctx context.Context, txn kv.Txn, catalog *schema.Catalog) (changed []*schema.Database, _ error) {
	feeds, err := feed.ReadAll(ctx, txn)
	needsRecords := map[schema.OID]bool{}
	for i := 0; i < len(feeds) && err == nil; i++ {
		var slot *Slot
		if slot, err = decodeSlot(feeds[i]); slot != nil && slot.Plugin == TextPluginName && slot.Feed.InvalidReason == "" {
			needsRecords[slot.Database] = true
		}
	}
	for _, database := range catalog.ListDatabases() {
		if database.RecordsOperations != needsRecords[database.OID] {
			database = schema.Clone(database)
			database.RecordsOperations = needsRecords[database.OID]
			changed = append(changed, database)
		}
	}
	return changed, err
}
