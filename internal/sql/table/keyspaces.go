package table

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Keyspaces maps each keyspace of a catalog to the key columns that may appear in a range boundary:
// the leading ones that all of its indexes share.
type Keyspaces struct {
	version int64
	columns map[uint32][]sharedColumn
}

type sharedColumn struct {
	name  string
	order types.KeyOrder
}

// DescribeKeyspaces is GetKeyspaces without its cache.
func DescribeKeyspaces(catalog *schema.Catalog, regions []string) *Keyspaces {
	described := &Keyspaces{version: catalog.Version, columns: map[uint32][]sharedColumn{}}
	for _, relation := range catalog.ListBaseTables() {
		for _, index := range NewLayout(relation, regions).Indexes {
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

func listKeyColumns(index *Index) []sharedColumn {
	columns := make([]sharedColumn, len(index.KeyColumns))
	for i, column := range index.KeyColumns {
		columns[i] = (sharedColumn{column.Expression, column.Order})
		if column.Ordinal < len(index.Layout.Table.Columns) {
			columns[i].name = index.Layout.Table.Columns[column.Ordinal].Name
		}
	}
	return columns
}

// AlignKey shortens routingKey to whole shared columns. It returns nil for an unused keyspace.
func (k *Keyspaces) AlignKey(routingKey []byte) []byte {
	columns, exists := k.columns[binary.BigEndian.Uint32(routingKey[kvkey.KeyspacePrefixLength-4:])]
	if !exists {
		return nil
	}
	remainder := routingKey[kvkey.KeyspacePrefixLength:]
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
var lastKeyspaces atomic.Pointer[Keyspaces]

// GetKeyspaces describes the keyspaces of catalog.
func GetKeyspaces(catalog *schema.Catalog, regions []string) *Keyspaces {
	described := lastKeyspaces.Load()
	if described == nil || described.version != catalog.Version {
		described = DescribeKeyspaces(catalog, regions)
		lastKeyspaces.Store(described)
	}
	return described
}
