package logical_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

const byRow = " WITH (locality = 'regional_by_row', region_column = 'region')"

// checkMessageTypes consumes the pgoutput slot b. expected has the first byte of each change, and of each commit.
func checkMessageTypes(t *testing.T, connection *pgx.Conn, publication, expected string) {
	t.Helper()
	actual := servertest.QueryValue[string](t, connection, `SELECT translate(coalesce(string_agg(chr(get_byte(data, 0)), ''), ''), 'BR', '')
		FROM pg_logical_slot_get_binary_changes('b', NULL, NULL, 'proto_version', '1', 'publication_names', $1)`, publication)
	if actual != expected {
		t.Errorf("publication %s has the messages %q, expected %q", publication, actual, expected)
	}
}

const createBinarySlot = "SELECT pg_create_logical_replication_slot('b', 'pgoutput')"

func TestS35PublishedTableDeliversEachOperationInOrder(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, region text NOT NULL)"+byRow,
			"CREATE TABLE c (id int PRIMARY KEY, n int); ALTER TABLE c REPLICA IDENTITY FULL; CREATE PUBLICATION p FOR ALL TABLES",
			"INSERT INTO t VALUES (1, 1, 'us-east'), (2, 2, 'us-east'); INSERT INTO c VALUES (1, 10), (2, 20)")
		createTextSlot(t, connection, "s")
		executeEach(t, connection, "SET replication_slot_region = 'eu-west'")
		createTextSlot(t, connection, "eu")
		executeEach(t, connection,
			"UPDATE t SET code = 4 WHERE id = 2; UPDATE t SET code = 2 WHERE id = 1",
			"UPDATE t SET id = 5, region = 'eu-west' WHERE id = 1",
			"INSERT INTO c VALUES (3, 0); UPDATE c SET n = n + 1 WHERE id = 3; DELETE FROM c WHERE id = 3; INSERT INTO c VALUES (3, 7)",
			"BEGIN; SAVEPOINT a; DELETE FROM c; ROLLBACK TO a; UPDATE c SET n = 7 WHERE id = 3; COMMIT",
			"BEGIN; DELETE FROM t WHERE id = 5; UPDATE c SET n = n + 1 WHERE id IN (1, 2); UPDATE c SET n = n * 2 WHERE id = 1; COMMIT")
		checkChanges(t, connection, "s",
			"t: UPDATE: id:2 code:4 region:'us-east'; t: UPDATE: id:1 code:2 region:'us-east'",
			"t: UPDATE: old-key: id:1 new-tuple: id:5 code:2 region:'eu-west'",
			"c: INSERT: id:3 n:0; c: UPDATE: old-key: id:3 n:0 new-tuple: id:3 n:1; c: DELETE: id:3 n:1; c: INSERT: id:3 n:7",
			"c: UPDATE: old-key: id:3 n:7 new-tuple: id:3 n:7",
			"c: UPDATE: old-key: id:1 n:10 new-tuple: id:1 n:11; c: UPDATE: old-key: id:2 n:20 new-tuple: id:2 n:21; "+
				"t: DELETE: id:5; c: UPDATE: old-key: id:1 n:11 new-tuple: id:1 n:22")
		checkChanges(t, connection, "eu", "t: INSERT: id:5 code:2 region:'eu-west'", "t: DELETE: id:5")
	})
}

func TestS35BlockIsDecodedWithTheCatalogOfEachStatement(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (id int PRIMARY KEY, n int, note text); INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)",
			"CREATE PUBLICATION p FOR TABLE t; CREATE TABLE unpublished (id int PRIMARY KEY); INSERT INTO unpublished VALUES (1)")
		createTextSlot(t, connection, "s")
		executeEach(t, connection,
			"BEGIN", "UPDATE t SET n = n + 10 WHERE id = 1", "ALTER TABLE t ALTER n TYPE text", "DELETE FROM t WHERE id = 2",
			"ALTER TABLE t ALTER n TYPE int USING n::int + 1", "UPDATE t SET n = n + 1 WHERE id = 3", "COMMIT",
			"BEGIN; ALTER TABLE t RENAME n TO m; UPDATE t SET m = m + 1 WHERE id = 3; ALTER TABLE t RENAME m TO n; COMMIT",
			"BEGIN; ALTER TABLE t SET (locality = 'global'); COMMIT",
			"BEGIN; INSERT INTO t VALUES (4, 4, 'x'); ALTER TABLE t DROP note; ALTER TABLE t ADD s serial; ALTER TABLE t DROP s; COMMIT",
			"BEGIN; INSERT INTO t VALUES (5); TRUNCATE t; INSERT INTO t VALUES (6); SAVEPOINT a; TRUNCATE t; ROLLBACK TO a; COMMIT",
			"BEGIN; INSERT INTO unpublished VALUES (2); ALTER PUBLICATION p ADD TABLE unpublished; INSERT INTO unpublished VALUES (3); COMMIT",
			"BEGIN; INSERT INTO t VALUES (7); ALTER TABLE t RENAME TO u; DELETE FROM u WHERE id = 7; DROP TABLE u; COMMIT")
		time.Sleep(90 * time.Second) // The old storage is gone by then.
		checkChanges(t, cluster.Connect(3), "s",
			"t: UPDATE: id:1 n:11 note:null; t: DELETE: id:2; t: UPDATE: id:3 n:5 note:null",
			"t: UPDATE: id:3 m:6 note:null",
			"t: INSERT: id:4 n:4 note:'x'",
			"t: INSERT: id:5 n:null; t: TRUNCATE: (no-flags); t: INSERT: id:6 n:null",
			"unpublished: INSERT: id:2; unpublished: INSERT: id:3",
			"t: INSERT: id:7 n:null; u: DELETE: id:7")
	})
}

func TestPublicationAppliesFromItsStatement(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, createBinarySlot,
			"BEGIN", "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "SAVEPOINT a", "CREATE PUBLICATION p", "ROLLBACK TO a",
			"CREATE PUBLICATION p FOR TABLE t", "UPDATE t SET id = 2", "COMMIT",
			"BEGIN; INSERT INTO t VALUES (3); DROP PUBLICATION p; DELETE FROM t; CREATE PUBLICATION p FOR TABLE t; COMMIT",
			"ALTER PUBLICATION p SET (publish = 'insert')", "INSERT INTO t VALUES (4); DELETE FROM t",
			"BEGIN; DROP PUBLICATION p; CREATE PUBLICATION p FOR ALL TABLES; CREATE TABLE u AS VALUES (1), (2); DROP TABLE u; COMMIT")
		checkMessageTypes(t, connection, "p", "UC"+"IC"+"IC"+"IIC")
	})
}

func TestPublicationHasPartitionsOfItsSchemaAndNoUnloggedTable(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, `CREATE SCHEMA sales; CREATE TABLE sales.orders (id int) PARTITION BY RANGE (id);
			CREATE TABLE elsewhere PARTITION OF sales.orders DEFAULT; CREATE UNLOGGED TABLE sales.scratch (id int);
			CREATE PUBLICATION p FOR TABLES IN SCHEMA sales`, createBinarySlot,
			"INSERT INTO sales.orders VALUES (1)", "INSERT INTO sales.scratch VALUES (1), (2); DELETE FROM sales.scratch")
		servertest.WaitUntilTrue(t, connection, 0, `SELECT array_agg(tablename::text) = '{elsewhere}' AND
			(SELECT relpersistence = 'u' FROM pg_class WHERE relname = 'scratch') FROM pg_publication_tables`)
		checkError(t, connection, "CREATE PUBLICATION named FOR TABLE sales.scratch", "22023")
		executeEach(t, connection, "ALTER TABLE sales.scratch SET LOGGED", "CREATE PUBLICATION named FOR TABLE sales.scratch", "TRUNCATE sales.scratch")
		checkError(t, connection, "ALTER TABLE sales.scratch SET UNLOGGED", "55000")
		checkMessageTypes(t, connection, "p", "IC"+"TC")
	})
}

func TestIndirectChangeNeedsAReplicaIdentity(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection, other := cluster.Connect(1), cluster.Connect(2)
		executeEach(t, connection, "CREATE TABLE parents (id int PRIMARY KEY, region text)"+byRow,
			`CREATE TABLE children (parent int REFERENCES parents ON UPDATE CASCADE, region text)
				WITH (locality = 'regional_by_row', region_column = 'region', region_from = 'parent')`,
			"CREATE TABLE ranges (id int) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF ranges FOR VALUES IN (1)",
			"CREATE TABLE rest PARTITION OF ranges DEFAULT; CREATE PUBLICATION deletions FOR TABLE one WITH (publish = 'delete')",
			"INSERT INTO parents VALUES (1, 'us-east'), (2, 'us-east'); INSERT INTO children VALUES (1); INSERT INTO ranges VALUES (1)",
			"CREATE PUBLICATION p FOR TABLE children WITH (publish = 'insert')", "BEGIN", "UPDATE children SET parent = 2")
		executeEach(t, other, "ALTER PUBLICATION p SET (publish = 'update')")
		checkError(t, connection, "COMMIT", "40001")
		checkError(t, connection, "UPDATE parents SET id = 3 WHERE id = 1", "55000")
		checkError(t, connection, "UPDATE parents SET region = 'eu-west' WHERE id = 1", "55000")
		checkError(t, connection, "UPDATE ranges SET id = 2", "55000")
		executeEach(t, connection, "UPDATE parents SET id = id", "UPDATE parents SET id = 3 WHERE id = 2", "UPDATE ranges SET id = 1")
	})
}

// The transaction is a bulk one, and needs the temporary files of the decoder.
func TestLargeUpdateOfUniqueKeysStaysAnUpdate(t *testing.T) {
	for name, options := range map[string]servertest.Options{"records": oneRegion, "net changes": withoutOperationRecords(oneRegion)} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, options, func(t *testing.T, cluster *servertest.Cluster) {
				const rowCount = 3000
				connection := cluster.Connect(1)
				executeEach(t, connection, "CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, padding text)", "CREATE PUBLICATION p FOR TABLE t",
					fmt.Sprintf("INSERT INTO t SELECT i, repeat('a', 400) || i, repeat('x', 1500) FROM generate_series(1, %d) i", rowCount))
				createTextSlot(t, connection, "s")
				executeEach(t, connection, "UPDATE t SET code = upper(code)")
				changes := strings.Split(getChanges(t, connection, "s")[0], "; ")
				for id := 1; id <= rowCount; id++ {
					expected := fmt.Sprintf("t: UPDATE: id:%d code:'%s%[1]d' padding:'%[3]s'", id, strings.Repeat("A", 400), strings.Repeat("x", 1500))
					if len(changes) != rowCount || changes[id-1] != expected {
						t.Fatalf("change %d of %d is %.40s, expected %.40s of %d", id, len(changes), changes[id-1], expected, rowCount)
					}
				}
			})
		})
	}
}

func TestKeyStaysInItsShardAcrossRewrites(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		const rowCount = 20
		connection := cluster.Connect(1)
		createShard := func(slot, shard string) {
			executeEach(t, connection, "SET replication_slot_shard = '"+shard+"'")
			createTextSlot(t, connection, slot)
		}
		// listKeys returns the keys of the slot's changes of each table, which repeat their key in the column n.
		listKeys := func(slot string) string {
			return servertest.QueryValue[string](t, connection, `SELECT string_agg(key, ',' ORDER BY key) FROM (
				SELECT substr(data, 14, 1) || substring(data FROM ' n\[integer\]:(\d+)') FROM pg_logical_slot_get_changes($1, NULL, NULL)) s (key)`, slot)
		}
		const updateAll = "UPDATE t SET version = version + 1; UPDATE u SET version = version + 1"
		executeEach(t, connection, `CREATE TYPE size AS ENUM ('small', 'large'); CREATE TABLE u (n int PRIMARY KEY, version int);
			CREATE TABLE t (region text, id int, size size, n int, version int, PRIMARY KEY (region, id, size)); CREATE PUBLICATION p FOR ALL TABLES`)
		createShard("first", "1/2")
		createShard("second", "2/2")
		executeEach(t, connection, fmt.Sprintf(`INSERT INTO t SELECT 'eu-west', i, 'large', i, 0 FROM generate_series(1, %d) i;
			INSERT INTO u SELECT n, 0 FROM t`, rowCount))
		expected := map[string]string{"first": listKeys("first"), "second": listKeys("second")}
		for _, change := range []string{
			"ALTER TABLE t SET (locality = 'regional_by_row', region_column = 'region')",
			"ALTER TABLE t ALTER id TYPE numeric(10, 2), ALTER size TYPE text; " + updateAll,
			"ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t ADD PRIMARY KEY (id, size, region)",
			"SELECT pg_drop_replication_slot('second'); SELECT pg_create_logical_replication_slot('second', 'test_decoding')",
		} {
			if executeEach(t, connection, change); !strings.Contains(change, updateAll) {
				executeEach(t, connection, updateAll)
			}
			for slot, keys := range expected {
				if actual := listKeys(slot); actual != keys {
					t.Errorf("after %s, slot %s has the keys %s, expected %s", change, slot, actual, keys)
				}
			}
		}
		createShard("third", "1/3")
		createShard("fourth", "2/3")
		createShard("fifth", "3/3")
		executeEach(t, connection, updateAll)
		keys := strings.Split(listKeys("third")+","+listKeys("fourth")+","+listKeys("fifth"), ",")
		if slices.Sort(keys); len(keys) != 2*rowCount || len(slices.Compact(keys)) != 2*rowCount {
			t.Errorf("the new shards have the keys %s, expected each of %d once", keys, 2*rowCount)
		}
	})
}

func TestS35IdenticalUpdateRevertsNoEscrowUpdate(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE c (id int PRIMARY KEY, n int NOT NULL, name text); CREATE PUBLICATION p FOR TABLE c",
			"INSERT INTO c VALUES (1, 10, 'a')")
		createTextSlot(t, connection, "s")
		const identical, decrement = "UPDATE c SET name = 'a' WHERE id > 0;", "UPDATE c SET n = n - 1 WHERE id = 1;"
		executeEach(t, connection, identical+decrement, identical+decrement+"DELETE FROM c WHERE id > 0", "INSERT INTO c VALUES (1, 10, 'a')",
			decrement+identical+"UPDATE c SET n = n + 1 WHERE id = 1")
		changes := servertest.QueryValue[string](t, connection,
			`SELECT string_agg(substring(data FROM 'n\[integer\]:(\d+)'), ' ') FROM pg_logical_slot_get_changes('s', NULL, NULL)`)
		if expected := "9 9 8 8 10 10"; changes != expected {
			t.Errorf("the changes have the values %q, expected %q", changes, expected)
		}
	})
}

func TestS35BackfillSendsNoNullForADroppedColumn(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (id int PRIMARY KEY, a int, b int); CREATE PUBLICATION p FOR TABLE t",
			"INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)")
		createTextSlot(t, connection, "s")
		executeEach(t, connection, "BEGIN; UPDATE t SET a = a WHERE id > 1; ALTER TABLE t DROP a; ALTER TABLE t ADD s serial; COMMIT",
			"BEGIN; ALTER TABLE t DROP b, ADD r float8 DEFAULT random(); COMMIT", "ALTER TABLE t DROP r, ADD u uuid DEFAULT gen_random_uuid()")
		checkChanges(t, connection, "s", "t: UPDATE: id:2 a:2 b:2")
	})
}

func TestUpdateToAnEqualKeyWithAnotherTextHasTheOldKey(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (id numeric PRIMARY KEY, n int); INSERT INTO t VALUES (11, 1)")
		createTextSlot(t, connection, "s")
		executeEach(t, connection, "UPDATE t SET id = 11.0", "CREATE PUBLICATION p FOR TABLE t", "UPDATE t SET id = 11.00", "UPDATE t SET id = id, n = 2")
		checkChanges(t, connection, "s",
			"t: UPDATE: old-key: id[numeric]:11 new-tuple: id[numeric]:11.0 n:1",
			"t: UPDATE: old-key: id[numeric]:11.0 new-tuple: id[numeric]:11.00 n:1", "t: UPDATE: id[numeric]:11.00 n:2")
	})
}
