package sql_test

import (
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/sql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

func TestBootstrapSetsThePasswordAfterASchemaChange(t *testing.T) {
	store := kvtest.NewStore()
	editCatalog := func(edit func(*schema.Editor)) {
		t.Helper()
		err := kv.RunTransaction(t.Context(), store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
			catalog, err := new(schema.Cache).LockCatalog(t.Context(), txn)
			if err != nil {
				return err
			}
			editor := catalog.Edit()
			edit(editor)
			return editor.Save(txn)
		})
		testutil.RequireNoError(t, err)
	}
	editCatalog(func(editor *schema.Editor) { editor.Remove(schema.PublicNamespaceOID) })
	engine := sql.NewEngine(sql.Config{Store: store})
	defer engine.Close()
	for range 2 {
		testutil.RequireNoError(t, engine.Bootstrap(t.Context(), "secret"))
	}
	testutil.ExpectError(t, engine.Bootstrap(t.Context(), "other"), "another password")
	editCatalog(func(editor *schema.Editor) {
		if !schema.MatchesVerifier(t.Context(), editor.GetRole(schema.RootRoleOID).Verifier, "secret") {
			t.Error("the role root does not have the password of the first Bootstrap")
		}
	})
}
