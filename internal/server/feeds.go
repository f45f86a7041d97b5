package server

import (
	"context"

	"regionsql/internal/feed"
	"regionsql/internal/kv"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/sql/schema"
)

func (n *instance) openFeeds(l *layers) {
	var catalogs schema.Cache
	var lastCatalog *schema.Catalog
	var indexes changelog.IndexSet
	l.feeds = feed.NewService(feed.Config{
		Host: l.host, Store: l.gateway, Logger: n.Logger, MeasureDisk: n.measureDisk,
		HasDiskSpace: func() bool { return n.hasDiskSpace(true) },
		ListSecondaryIndexes: func(ctx context.Context) (changelog.IndexSet, error) {
			err := kv.RunTransaction(ctx, l.gateway.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
				catalog, err := catalogs.GetCatalog(ctx, txn)
				if err == nil && catalog != lastCatalog {
					lastCatalog, indexes = catalog, listSecondaryIndexes(catalog)
				}
				return err
			})
			return indexes, err
		},
	})
	n.startInfallibleTask(l.feeds.Run)
}

// listSecondaryIndexes includes those that are being built.
func listSecondaryIndexes(catalog *schema.Catalog) changelog.IndexSet {
	indexes := changelog.IndexSet{}
	for _, table := range catalog.ListBaseTables() {
		versions := []*schema.Table{table}
		if table.Change != nil {
			versions = append(versions, table.Change.Target)
		}
		for _, version := range versions {
			for _, index := range version.Indexes[1:] {
				indexes[changelog.NewIndexID(index.Keyspace, index.StorageID)] = true
			}
		}
	}
	return indexes
}

// Feeds returns the node's access to change feeds. The node must have started.
func (s *Server) Feeds() *feed.Service { return s.current.Load().running.Load().feeds }
