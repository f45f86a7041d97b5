package admin

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// keyspaces maps each keyspace of a catalog to the key columns that may appear in a range boundary:
// the leading ones that all of its indexes share.
type keyspaces struct {
	version int64
	columns map[uint32][]sharedColumn
}

type sharedColumn struct {
	name  string
	order types.KeyOrder
}

func describeKeyspaces(catalog *schema.Catalog, regions []string) *keyspaces {
	described := &keyspaces{version: catalog.Version, columns: map[uint32][]sharedColumn{}}
	for _, relation := range catalog.ListBaseTables() {
		for _, index := range table.NewLayout(relation, regions).Indexes {
			columns := listKeyColumns(index)
			if shared, exists := described.columns[index.Keyspace]; exists {
				count := min(1, len(shared), len(columns))
				for count < min(len(shared), len(columns)) && slices.Equal(shared[:count+1], columns[:count+1]) {
					count++
				}
				columns = shared[:count]
			}
			described.columns[index.Keyspace] = columns
		}
	}
	return described
}

func listKeyColumns(index *table.Index) []sharedColumn {
	columns := make([]sharedColumn, len(index.KeyColumns))
	for i, column := range index.KeyColumns {
		columns[i] = (sharedColumn{column.Expression, column.Order})
		if column.Ordinal < len(index.Layout.Table.Columns) {
			columns[i].name = index.Layout.Table.Columns[column.Ordinal].Name
		}
	}
	return columns
}

// alignKey shortens routingKey to whole shared columns. It returns nil for an unused keyspace.
func (k *keyspaces) alignKey(routingKey []byte) []byte {
	columns, exists := k.columns[binary.BigEndian.Uint32(routingKey[kv.KeyspacePrefixLength-4:])]
	if !exists {
		return nil
	}
	remainder := routingKey[kv.KeyspacePrefixLength:]
	for range columns {
		rest, err := types.SkipKey(remainder)
		if err != nil { // The key is the bound of a scan, and ends before this column does.
			break
		}
		remainder = rest
	}
	return routingKey[:len(routingKey)-len(remainder)]
}

// lastKeyspaces saves the calls for many keys from describing one catalog again. A catalog's version
// is random, so it identifies the catalog even among the clusters of one test process.
var lastKeyspaces atomic.Pointer[keyspaces]

func getKeyspaces(catalog *schema.Catalog, regions []string) *keyspaces {
	described := lastKeyspaces.Load()
	if described == nil || described.version != catalog.Version {
		described = describeKeyspaces(catalog, regions)
		lastKeyspaces.Store(described)
	}
	return described
}

// NewSplitKeyAligner returns placement.Config.AlignSplitKey for the schema in store.
func NewSplitKeyAligner(store kv.Store) func(context.Context, []byte) ([]byte, error) {
	var catalogs schema.Cache
	return func(ctx context.Context, routingKey []byte) (aligned []byte, err error) {
		err = kv.RunTransaction(ctx, store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
			catalog, err := catalogs.GetCatalog(ctx, txn)
			if err == nil {
				aligned = getKeyspaces(catalog, catalog.GetRegions(store.InitialRegions())).alignKey(routingKey)
			}
			return err
		})
		return aligned, err
	}
}
