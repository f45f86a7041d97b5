package schema_test

import (
	"testing"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/sql/schema"
)

// With a version counter, the cached catalog of the rolled-back transaction would stand in for the committed one.
func TestRolledBackCatalogIsNeverReused(t *testing.T) {
	store, cache := kvtest.NewStore(), new(schema.Cache)
	getCatalog := func(txn kv.Txn) *schema.Catalog {
		txn.BeginStatement(kv.StatementOptions{})
		return pgerror.Must(cache.GetCatalog(t.Context(), txn))
	}
	for _, name := range []string{"discarded", "committed"} {
		txn := store.Begin(kv.TxnOptions{})
		editor := getCatalog(txn).Edit()
		editor.Put(&schema.Role{Object: schema.Object{OID: editor.AllocateOID(), Name: name}})
		if pgerror.Raise(editor.Save(txn)); getCatalog(txn).FindRole(name) == nil {
			t.Errorf("the transaction does not see its own role %s", name)
		}
		if name == "committed" {
			pgerror.Raise(txn.Commit(t.Context()))
		}
		txn.Rollback()
	}
	if roles := getCatalog(store.Begin(kv.TxnOptions{})).ListRoles(); len(roles) != 2 || roles[1].Name != "committed" {
		t.Errorf("the roles are %v, expected root and committed", roles)
	}
}
