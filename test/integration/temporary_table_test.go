package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const hasNoTemporarySchema = "SELECT count(*) = 0 FROM pg_namespace WHERE nspname LIKE 'pg_temp%'"

func TestTemporaryTablesBelongToTheirSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		first, second, other := cluster.Connect(2), cluster.Connect(2), cluster.Connect(2)
		servertest.Execute(t, other, "CREATE TABLE item AS SELECT 'permanent' AS name")
		servertest.Execute(t, first, "CREATE TEMP TABLE item AS SELECT 'first' AS name; CREATE TEMP VIEW names AS TABLE item UNION TABLE public.item")
		servertest.Execute(t, second, "CREATE TEMP TABLE item AS SELECT $1::text AS name WHERE 1 < $2", "second", 2)
		for _, query := range []string{"SELECT name FROM item", "/*+ max_staleness(10s) */ SELECT name FROM item", "UPDATE item SET name = name RETURNING name"} {
			names := [...]string{
				servertest.QueryValue[string](t, other, "SELECT name FROM item"),
				servertest.QueryValue[string](t, first, query), servertest.QueryValue[string](t, second, query),
			}
			if expected := [...]string{"permanent", "first", "second"}; names != expected {
				t.Errorf("%s returned %q, expected %q", query, names, expected)
			}
		}
		servertest.Execute(t, first, "SET local_only = on; INSERT INTO item VALUES ('local'); RESET local_only")
		namespace := servertest.QueryValue[string](t, first, "SELECT pg_my_temp_schema()::regnamespace::text")
		for statement, code := range map[string]string{
			"TABLE " + namespace + ".item":                         pgerrcode.FeatureNotSupported,
			"ALTER SCHEMA " + namespace + " RENAME TO kept":        pgerrcode.FeatureNotSupported,
			"CREATE TABLE " + namespace + ".planted ()":            pgerrcode.InvalidTableDefinition,
			"SET search_path = " + namespace + "; TABLE names":     pgerrcode.UndefinedTable,
			"CREATE TABLE public.typed (c " + namespace + ".item)": pgerrcode.FeatureNotSupported,
		} {
			_, err := second.Exec(t.Context(), statement)
			testutil.ExpectError(t, err, code)
		}
		servertest.Execute(t, other, "ALTER TABLE item RENAME name TO title")
		if count := servertest.QueryValue[int](t, first, "SELECT count(*) FROM names"); count != 3 {
			t.Errorf("the view has %d rows, expected 3", count)
		}
		first.Close(t.Context())
		servertest.Execute(t, second, "DISCARD ALL")
		servertest.WaitUntilTrue(t, other, 3*time.Second, hasNoTemporarySchema)
		servertest.Execute(t, other, "DROP TABLE item")
	})
}

func TestEndOfSessionDropsWhatHasARegtypeLiteralOfItsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1})
		owner, other := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, owner, `CREATE TEMP TABLE item (id int); CREATE VIEW named AS SELECT 'item'::regtype AS type;
			CREATE TABLE kept (type regtype DEFAULT 'item'::regtype)`)
		servertest.Execute(t, other, "CREATE VIEW indirect AS TABLE named")
		servertest.WaitUntilTrue(t, other, 0, "SELECT type::text LIKE 'pg_temp%.item' FROM indirect")
		owner.Close(t.Context())
		servertest.WaitUntilTrue(t, other, 3*time.Second, hasNoTemporarySchema)
		servertest.WaitUntilTrue(t, other, 0, "SELECT array_agg(relname::text) = '{kept}' FROM pg_class WHERE oid >= 16384")
		servertest.WaitUntilTrue(t, other, 0, "INSERT INTO kept DEFAULT VALUES RETURNING type IS NULL")
	})
}

func TestLockedViewWithARegtypeLiteralKeepsNoTemporaryTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, NodesPerRegion: 1})
		owner, locker, other := cluster.Connect(1), cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, owner, "CREATE TEMP TABLE item (id int); CREATE VIEW named AS SELECT 'item'::regtype AS type")
		servertest.Execute(t, locker, "BEGIN; LOCK named")
		owner.Close(t.Context())
		servertest.WaitUntilTrue(t, other, 15*time.Second, hasNoTemporarySchema)
		servertest.Execute(t, locker, "ROLLBACK")
		servertest.WaitUntilTrue(t, other, 0, "SELECT type::text = type::oid::text FROM named")
		servertest.Execute(t, other, "DROP VIEW named")
	})
}

func TestTemporaryTablesOfLostSessionsAreDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		observer := cluster.Connect(1)
		servertest.Execute(t, observer, "CREATE TABLE item AS SELECT 1 AS id")
		servertest.Execute(t, cluster.Connect(3), "CREATE TEMP TABLE item (id int)")
		cluster.Kill(3)
		cluster.Restart(3)
		servertest.WaitUntilTrue(t, observer, time.Minute, hasNoTemporarySchema)

		isolated := cluster.Connect(3)
		servertest.Execute(t, isolated, "CREATE TEMP TABLE item (id int)")
		time.Sleep(25 * time.Second)
		cluster.Isolate(3)
		time.Sleep(4 * time.Minute)
		servertest.WaitUntilTrue(t, observer, 0, "SELECT count(*) = 2 FROM pg_class WHERE relname = 'item'")
		servertest.WaitUntilTrue(t, observer, 2*time.Minute, hasNoTemporarySchema)
		cluster.Network.Heal()
		cluster.WaitUntilReady(3)
		_, err := isolated.Exec(t.Context(), "DELETE FROM item")
		testutil.ExpectError(t, err, pgerrcode.AdminShutdown)
		servertest.WaitUntilTrue(t, observer, 0, "SELECT count(*) = 1 FROM item")
	})
}

func TestConcurrentBlocksWithTemporaryTablesDoNotConflict(t *testing.T) {
	for _, onCommit := range []string{"DROP", "DELETE ROWS"} {
		synctest.Test(t, func(t *testing.T) {
			cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
			servertest.Execute(t, cluster.Connect(1), "CREATE TABLE item (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), line int)")
			runOnEachNode(t, cluster, 4, "BEGIN", "CREATE TEMP TABLE IF NOT EXISTS staging (line serial, note text) ON COMMIT "+onCommit,
				"SAVEPOINT loading", "INSERT INTO staging (note) VALUES ('a')", "ROLLBACK TO loading", "INSERT INTO staging (note) VALUES ('b')",
				"INSERT INTO item (line) SELECT line FROM staging", "COMMIT")
			servertest.WaitUntilTrue(t, cluster.Connect(1), 0, "SELECT count(*) = 12 FROM item")
		})
	}
}
