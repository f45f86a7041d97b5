package logical_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

func TestS35TextSlotDeliversEachOperationWithoutAPublication(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection, remote := cluster.Connect(1), cluster.Connect(3)
		executeEach(t, remote, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE keyless (n int)", "INSERT INTO t VALUES (1, 1)")
		createTextSlot(t, connection, "s")
		executeEach(t, remote, "INSERT INTO t VALUES (2, 2); DELETE FROM t WHERE id = 2", "UPDATE t SET id = 3",
			"INSERT INTO keyless VALUES (1); UPDATE keyless SET n = 2; DELETE FROM keyless",
			"BEGIN; INSERT INTO t VALUES (4, 4); ALTER TABLE t ALTER n TYPE text; DELETE FROM t WHERE id = 3; TRUNCATE t; COMMIT",
			"BEGIN; CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1); DELETE FROM u; COMMIT")
		checkChanges(t, connection, "s",
			"t: INSERT: id:2 n:2; t: DELETE: id:2",
			"t: UPDATE: old-key: id:1 new-tuple: id:3 n:1",
			"keyless: INSERT: n:1; keyless: UPDATE: n:2; keyless: DELETE: (no-tuple-data)",
			"t: INSERT: id:4 n:4; t: DELETE: id:3; t: TRUNCATE: (no-flags)",
			"u: INSERT: id:1; u: DELETE: id:1")
	})
}

// Each block has begun before the slot, so PostgreSQL would send none of it. Here it commits, and its net changes arrive.
func TestTextSlotFailsNoOpenTransaction(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		creator, writer, migrator := cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)
		executeEach(t, creator, `CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, 1), (2, 2);
			CREATE PUBLICATION empty`)
		executeEach(t, writer, "BEGIN", "INSERT INTO t VALUES (1)")
		executeEach(t, migrator, "BEGIN", "ALTER TABLE u ALTER n TYPE text", "DELETE FROM u WHERE id = 1")
		executeEach(t, creator, "BEGIN", "CREATE TABLE v (id int)", `SELECT pg_create_logical_replication_slot('s', 'test_decoding')
			FROM pg_database WHERE datname = current_database()`, "COMMIT")
		executeEach(t, writer, "INSERT INTO t VALUES (2)", "COMMIT")
		executeEach(t, migrator, "COMMIT")
		checkChanges(t, creator, "s", "t: INSERT: id:1; t: INSERT: id:2", "u: DELETE: id:1; u: DELETE: id:2; u: INSERT: id:2 n:'2'")
	})
}

func TestOperationRecordsEndWithTheLastTextSlot(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		database := servertest.QueryValue[schema.OID](t, connection, "SELECT oid FROM pg_database WHERE datname = current_database()")
		for _, step := range []struct {
			statement  string
			isRecorded bool
		}{
			{createBinarySlot, false},
			{"SELECT pg_create_logical_replication_slot(name, 'test_decoding') FROM unnest('{first, second}'::name[]) name", true},
			{"SELECT pg_drop_replication_slot('first')", true},
			{"SELECT pg_drop_replication_slot('second')", false},
		} {
			executeEach(t, connection, step.statement)
			time.Sleep(15 * time.Second)
			var catalog *schema.Catalog
			testutil.RequireNoError(t, kv.RunTransaction(t.Context(), cluster.GetServer(1).Placement().Store.NewSession(), kv.TxnOptions{ReadOnly: true},
				func(txn kv.Txn) (err error) {
					catalog, err = new(schema.Cache).GetCatalog(t.Context(), txn)
					return err
				}))
			if isRecorded := catalog.RecordsAllOperations(database); isRecorded != step.isRecorded {
				t.Errorf("after %s, RecordsAllOperations = %t", step.statement, isRecorded)
			}
		}
	})
}
