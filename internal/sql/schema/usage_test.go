package schema_test

import (
	"slices"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

func TestFirstSchemaChangeConflictsOnlyIfItAffectsInitialObjects(t *testing.T) {
	createRole := func(e *schema.Editor) {
		e.Put(&schema.Role{Object: schema.Object{OID: e.AllocateOID(), Name: "clerk"}})
	}
	alterRoot := func(e *schema.Editor) {
		root := schema.Clone(e.GetRole(schema.RootRoleOID))
		root.CanLogin = false
		e.Put(root)
	}
	createNamespace := func(e *schema.Editor) {
		e.Put(&schema.Namespace{Object: schema.Object{OID: e.AllocateOID(), Name: "root"}, Database: schema.DefaultDatabaseOID})
	}
	var used schema.UsedObjects
	used.AddResolver(&schema.Resolver{Catalog: schema.NewInitialCatalog(), Database: schema.DefaultDatabaseOID,
		User: schema.RootRoleOID, SearchPath: []string{"$user", "public"}})
	keys := used.ListKeys(schema.NewInitialCatalog())
	for i, edits := range [][]func(*schema.Editor){{createRole}, {alterRoot}, {createNamespace}, {createRole, alterRoot}} {
		session, rows := kvtest.NewStore().NewSession(), make([]kvrow.Row, len(keys))
		for _, edit := range edits {
			testutil.RequireNoError(t, kv.RunTransaction(t.Context(), session, kv.TxnOptions{}, func(txn kv.Txn) error {
				catalog, err := new(schema.Cache).LockCatalog(t.Context(), txn)
				testutil.RequireNoError(t, err)
				editor := catalog.Edit()
				edit(editor)
				return editor.Save(txn)
			}))
		}
		testutil.RequireNoError(t, kv.RunTransaction(t.Context(), session, kv.TxnOptions{}, func(txn kv.Txn) error {
			return txn.Get(t.Context(), keys, kv.ReadOptions{Columns: kvrow.AllColumns}, rows)
		}))
		if conflicts := slices.ContainsFunc(rows, func(row kvrow.Row) bool { return row != nil }); conflicts != (i > 0) {
			t.Errorf("case %d: conflicts is %v, expected the opposite", i, conflicts)
		}
	}
}
