package ddl_test

import (
	"maps"
	"slices"
	"testing"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// readTable calls read with the table t of one snapshot.
func readTable(t *testing.T, store kv.Store, read func(kv.Txn, *schema.Table)) {
	t.Helper()
	err := kv.RunTransaction(t.Context(), store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		return pgerror.Catch(func() {
			pgerror.Raise(txn.RequireSnapshot(t.Context(), kv.FixedSnapshot))
			read(txn, pgerror.Must(new(schema.Cache).GetCatalog(t.Context(), txn)).FindTable(schema.PublicNamespaceOID, "t"))
		})
	})
	if err != nil {
		t.Fatal(err)
	}
}

func loadTable(t *testing.T, store kv.Store) (loaded *schema.Table) {
	readTable(t, store, func(_ kv.Txn, descriptor *schema.Table) { loaded = descriptor })
	return loaded
}

func readEntries(t *testing.T, txn kv.Txn, index *table.Index) map[string]kvrow.Row {
	entries := map[string]kvrow.Row{}
	pgerror.Raise(table.VisitPairs(t.Context(), txn, table.NewScans(index.ListSpans(), 0), kv.ReadOptions{Columns: kvrow.AllColumns}, func(pair kv.Pair) error {
		entries[string(pair.Key)] = pair.Row
		return nil
	}))
	return entries
}

// readRows returns the decoded entries of index by key.
func readRows(t *testing.T, txn kv.Txn, index *table.Index) map[string][]types.Value {
	rows, decoder := map[string][]types.Value{}, index.NewFullDecoder()
	for key, value := range readEntries(t, txn, index) {
		rows[key] = make([]types.Value, index.Layout.Width)
		pgerror.Raise(decoder.Decode([]byte(key), value, rows[key]))
	}
	return rows
}

// checkIndexes compares the stored entries of t with those that its rows imply. A partial index must
// be on the rows with an even code, and an index expression must be -code.
func checkIndexes(t *testing.T, store kv.Store) {
	t.Helper()
	readTable(t, store, func(txn kv.Txn, descriptor *schema.Table) {
		layout := table.NewLayout(descriptor, store.InitialRegions())
		rows := readRows(t, txn, layout.Primary())
		for _, index := range layout.Indexes {
			expected, actual := map[string][]types.Value{}, readRows(t, txn, index)
			for _, row := range rows {
				code := row[descriptor.FindColumn("code")].Int()
				for ordinal := len(descriptor.Columns); ordinal < layout.Width; ordinal++ {
					row[ordinal] = types.NewInt(-code)
				}
				if index.IsInverted {
					row[index.TokenSources[0].Ordinal] = types.NewArray([]types.Value{types.NewInt(code), row[descriptor.FindColumn("tag")]})
					for _, token := range index.ListTokens(nil, row) {
						index.SetToken(row, token)
						expected[string(index.AppendKey(nil, pgerror.Must(layout.GetHome(row)), row))] = row
					}
				} else if index.Predicate == "" || code%2 == 0 {
					expected[string(index.AppendKey(nil, pgerror.Must(layout.GetHome(row)), row))] = row
				}
			}
			if !maps.EqualFunc(expected, actual, func(a, b []types.Value) bool {
				return slices.Equal(index.EncodeValue(nil, a), index.EncodeValue(nil, b))
			}) {
				t.Errorf("the %d entries of index %s differ from the %d expected ones", len(actual), index.Name, len(expected))
			}
		}
	})
}
