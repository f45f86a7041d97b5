package sqltxn

import (
	"context"
	"iter"
	"slices"

	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// IsStorageReplaced implements kv.SchemaUser.
func (s *Schema) IsStorageReplaced(ctx context.Context, keys iter.Seq[[]byte]) (bool, error) {
	latest, err := s.txn.node.ReadCatalog(ctx, s.txn.NewStatementOptions(0))
	if err != nil {
		return false, err
	}
	directory, isChecked := table.NewIndexDirectory(s.Catalog, s.txn.execution.Regions), map[*table.Index]bool{}
	for key := range keys {
		index := directory.FindIndex(key)
		if index == nil || !index.IsPrimary() || isChecked[index] {
			continue
		}
		isChecked[index] = true
		if oid := index.Layout.Table.OID; s.isKeyOfTable(key, s.Catalog, oid) && !s.isKeyOfTable(key, latest, oid) {
			return true, nil
		}
	}
	return false, nil
}

// isKeyOfTable disregards the storage that a schema change in progress is filling.
func (s *Schema) isKeyOfTable(key []byte, catalog *schema.Catalog, oid schema.OID) bool {
	relation := catalog.GetTable(oid)
	if relation == nil {
		return false
	}
	return slices.ContainsFunc(table.NewLayout(relation, s.txn.execution.Regions).Indexes, func(index *table.Index) bool {
		return slices.ContainsFunc(index.ListSpans(), func(span kvkey.Span) bool { return span.Contains(key) })
	})
}
