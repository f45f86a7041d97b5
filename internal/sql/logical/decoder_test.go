package logical_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

var (
	oneRegion    = servertest.Options{Regions: []string{"us-east"}}
	threeRegions = servertest.Options{NodesPerRegion: 1}
)

// withoutOperationRecords returns options for a cluster of the previous version, in which a slot has only net changes.
func withoutOperationRecords(options servertest.Options) servertest.Options {
	options.Configure = func(_ clusterid.NodeID, config *server.Config) {
		config.ClusterVersions = clusterversion.Range{Oldest: clusterversion.First, Latest: clusterversion.Version6 - 1}
	}
	return options
}

func runOnCluster(t *testing.T, options servertest.Options, test func(*testing.T, *servertest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, servertest.Start(t, options)) })
}

func createTextSlot(t *testing.T, connection *pgx.Conn, name string) {
	t.Helper()
	servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot($1, 'test_decoding')", name)
}

var outputShortener = strings.NewReplacer("table public.", "", "[integer]", "", "[text]", "", "[bigint]", "")

// getChanges consumes the slot, and returns its transactions, whose changes are separated by semicolons.
func getChanges(t *testing.T, connection *pgx.Conn, slot string) (transactions []string) {
	t.Helper()
	output := servertest.QueryValue[string](t, connection,
		"SELECT coalesce(string_agg(data || '; ', ''), '') FROM pg_logical_slot_get_changes($1, NULL, NULL, 'include-xids', 'off')", slot)
	for transaction := range strings.SplitSeq(outputShortener.Replace(output), "; COMMIT; ") {
		transactions = append(transactions, strings.TrimPrefix(transaction, "BEGIN; "))
	}
	return transactions[:len(transactions)-1]
}

func checkChanges(t *testing.T, connection *pgx.Conn, slot string, expected ...string) {
	t.Helper()
	if actual := getChanges(t, connection, slot); !slices.Equal(actual, expected) {
		t.Errorf("slot %s has\n%s\nexpected\n%s", slot, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func executeEach(t *testing.T, connection *pgx.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		servertest.Execute(t, connection, statement)
	}
}

func checkError(t *testing.T, connection *pgx.Conn, statement, expectedCode string) {
	t.Helper()
	if _, err := connection.Exec(t.Context(), statement); servertest.GetSQLState(err) != expectedCode {
		t.Errorf("%s gives the error %v, expected %s", statement, err, expectedCode)
	}
}

// The slot is read only after the schema has changed several times, and after its old storage is gone.
func TestDecoderFollowsTruncationsAndRewrites(t *testing.T) {
	runOnCluster(t, withoutOperationRecords(threeRegions), func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (id int PRIMARY KEY, n int)")
		createTextSlot(t, connection, "s")
		executeEach(t, connection,
			"INSERT INTO t VALUES (1, 1)",
			"BEGIN; INSERT INTO t VALUES (2, 2); TRUNCATE t; INSERT INTO t VALUES (3, 3); COMMIT",
			"ALTER TABLE t SET (home_region = 'us-west')",
			"INSERT INTO t VALUES (4, 4)",
			"ALTER TABLE t ALTER n TYPE text",
			"ALTER TABLE t ADD serial_number serial",
			"ALTER TABLE t DROP serial_number",
			"UPDATE t SET n = 'x' WHERE id = 3",
			"INSERT INTO t VALUES (5, '5'), (6, '6')",
			`BEGIN; DELETE FROM t WHERE id = 3; ALTER TABLE t ALTER n TYPE int USING n::int + 1; DELETE FROM t WHERE id = 4;
				UPDATE t SET n = 0 WHERE id = 5; COMMIT`,
			"BEGIN; CREATE TABLE u (id int PRIMARY KEY) WITH (locality = 'global'); INSERT INTO u VALUES (1); COMMIT",
			"CREATE TABLE v (id numeric PRIMARY KEY); INSERT INTO v VALUES (1.0), (2.0)",
			"BEGIN; ALTER TABLE v SET (locality = 'global'); DELETE FROM v WHERE id = 1; COMMIT",
			"DROP TABLE t, u")
		time.Sleep(90 * time.Second)
		checkChanges(t, cluster.Connect(3), "s",
			"t: INSERT: id:1 n:1",
			"t: TRUNCATE: (no-flags); t: INSERT: id:3 n:3",
			"t: INSERT: id:4 n:4",
			"t: UPDATE: id:3 n:'x'",
			"t: INSERT: id:5 n:'5'; t: INSERT: id:6 n:'6'",
			"t: DELETE: id:3; t: DELETE: id:4; t: DELETE: id:5; t: DELETE: id:6; t: INSERT: id:5 n:0; t: INSERT: id:6 n:7",
			"u: INSERT: id:1",
			"v: INSERT: id[numeric]:1.0; v: INSERT: id[numeric]:2.0",
			"v: TRUNCATE: (no-flags); v: INSERT: id[numeric]:2.0")
		checkChanges(t, connection, "s")
	})
}

func TestOldRowsAndEscrowUpdatesHaveCommittedValues(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		first, second := cluster.Connect(1), cluster.Connect(2)
		executeEach(t, first, "CREATE TABLE t (id int PRIMARY KEY, n int); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 100)")
		createTextSlot(t, first, "s")
		executeEach(t, first, "BEGIN", "UPDATE t SET n = n - 1 WHERE id = 1 AND n >= 1")
		executeEach(t, second, "BEGIN", "UPDATE t SET n = n - 10 WHERE id = 1 AND n >= 10", "COMMIT")
		executeEach(t, first, "COMMIT", "BEGIN; SAVEPOINT a; UPDATE t SET n = 5; ROLLBACK TO a; UPDATE t SET n = 7; COMMIT")
		checkChanges(t, first, "s",
			"t: UPDATE: old-key: id:1 n:100 new-tuple: id:1 n:90",
			"t: UPDATE: old-key: id:1 n:90 new-tuple: id:1 n:89",
			"t: UPDATE: old-key: id:1 n:89 new-tuple: id:1 n:7")
	})
}

func TestChangesOfATransactionDoNotCollideInUniqueIndexes(t *testing.T) {
	runOnCluster(t, withoutOperationRecords(threeRegions), func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, `CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, region text NOT NULL)
			WITH (locality = 'regional_by_row', region_column = 'region')`,
			"INSERT INTO t VALUES (1, 1, 'us-east'), (2, 2, 'us-east'), (3, 3, 'eu-west')")
		createTextSlot(t, connection, "s")
		executeEach(t, connection,
			"UPDATE t SET code = 4 WHERE id = 2; UPDATE t SET code = 2 WHERE id = 1",
			"UPDATE t SET code = code + 10 WHERE id < 3",
			"UPDATE t SET region = 'us-east' WHERE id = 3")
		checkChanges(t, connection, "s",
			"t: DELETE: id:2; t: UPDATE: id:1 code:2 region:'us-east'; t: INSERT: id:2 code:4 region:'us-east'",
			"t: UPDATE: id:1 code:12 region:'us-east'; t: UPDATE: id:2 code:14 region:'us-east'",
			"t: DELETE: id:3; t: INSERT: id:3 code:3 region:'us-east'")
	})
}

func TestLargeTransactionSpillsAndStaysWhole(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const rowCount = 3000
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (id int PRIMARY KEY, padding text)")
		createTextSlot(t, connection, "s")
		executeEach(t, connection, fmt.Sprintf("INSERT INTO t SELECT i, repeat('x', 2000) FROM generate_series(1, %d) i", rowCount))
		var expected []string
		for id := range rowCount {
			expected = append(expected, fmt.Sprintf("t: INSERT: id:%d padding:'%s'", id+1, strings.Repeat("x", 2000)))
		}
		if actual := getChanges(t, connection, "s"); !slices.Equal(actual, []string{strings.Join(expected, "; ")}) {
			t.Errorf("the slot has %d transactions, expected one with %d insertions in order", len(actual), rowCount)
		}
	})
}

func TestRegionalAndShardedSlotsDivideTheChanges(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(2)
		executeEach(t, connection, "CREATE TABLE g (id int PRIMARY KEY) WITH (locality = 'global')")
		for slot, scope := range map[string][2]string{"west_1": {"us-west", "1/2"}, "west_2": {"us-west", "2/2"}, "global": {"global", ""}} {
			executeEach(t, connection, fmt.Sprintf("SET replication_slot_region = '%s'; SET replication_slot_shard = '%s'", scope[0], scope[1]))
			createTextSlot(t, connection, slot)
		}
		executeEach(t, connection,
			"CREATE TABLE t (id int, region text, PRIMARY KEY (region, id)) WITH (locality = 'regional_by_row', region_column = 'region')",
			"INSERT INTO t SELECT i, r FROM generate_series(1, 40) i, unnest(ARRAY['us-west', 'eu-west']) r; INSERT INTO g VALUES (1)")
		// A regional slot needs no other region but the global group's majority.
		time.Sleep(time.Second)
		cluster.Isolate(3)
		time.Sleep(5 * time.Second)
		checkChanges(t, connection, "global", "g: INSERT: id:1")
		var changes []string
		for _, slot := range []string{"west_1", "west_2"} {
			shard := strings.Split(getChanges(t, connection, slot)[0], "; ")
			if changes = append(changes, shard...); len(shard) < 10 {
				t.Errorf("slot %s has %d of 40 rows", slot, len(shard))
			}
		}
		slices.Sort(changes)
		if all := strings.Join(changes, ""); len(changes) != 40 || len(slices.Compact(changes)) != 40 || strings.Count(all, "us-west") != 40 {
			t.Errorf("the shards have %s, expected each row of us-west once", all)
		}
		servertest.WaitUntilTrue(t, connection, 0,
			"SELECT region = 'us-west' AND shard = '2/2' FROM regionsql.replication_slots WHERE slot_name = 'west_2'")
	})
}

func TestSlotFunctions(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE plain; CREATE ROLE reader REPLICATION")
		createTextSlot(t, connection, "s")
		executeEach(t, connection, "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3)", "INSERT INTO t VALUES (4)")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 6 FROM pg_logical_slot_peek_changes('s', NULL, 4)")
		executeEach(t, connection, "SELECT pg_replication_slot_advance('s', max(lsn)) FROM pg_logical_slot_peek_changes('s', NULL, 1)")
		third := servertest.QueryValue[string](t, connection, "SELECT max(lsn)::text FROM pg_logical_slot_peek_changes('s', NULL, 4)")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 6 FROM pg_logical_slot_get_changes('s', '"+third+"', NULL)")
		checkChanges(t, connection, "s", "t: INSERT: id:4")
		executeEach(t, connection, "SET ROLE reader", "SELECT pg_create_logical_replication_slot('b', 'pgoutput')", "SET ROLE plain")
		checkError(t, connection, "SELECT pg_drop_replication_slot('b')", "42501")
		executeEach(t, connection, "RESET ROLE", "SET replication_slot_region = 'mars'")
		checkError(t, connection, "SELECT pg_create_logical_replication_slot('x', 'pgoutput')", "22023")
		executeEach(t, connection, "RESET ALL")
		for statement, code := range map[string]string{
			"SELECT pg_create_logical_replication_slot('s', 'pgoutput')":                                                  "42710",
			"SELECT pg_create_logical_replication_slot('S', 'pgoutput')":                                                  "42602",
			"SELECT pg_create_logical_replication_slot('x', 'wal2json')":                                                  "0A000",
			"SELECT pg_create_logical_replication_slot('x', 'pgoutput', false, true)":                                     "0A000",
			"SELECT pg_drop_replication_slot('x')":                                                                        "42704",
			"SELECT pg_replication_slot_advance('s', '0/1')":                                                              "55000",
			"SELECT pg_logical_slot_get_changes('b', NULL, NULL)":                                                         "0A000",
			"SELECT pg_logical_slot_get_changes('s', NULL, NULL, 'colour', 'red')":                                        "22023",
			"SELECT pg_logical_slot_get_binary_changes('b', NULL, NULL, 'proto_version', '1', 'publication_names', 'no')": "42704",
			"SET replication_slot_shard = '3/2'":                                                                          "22023",
			"SET max_slot_wal_keep_size = '1GB'":                                                                          "42501",
		} {
			checkError(t, connection, statement, code)
		}
		servertest.WaitUntilTrue(t, connection, 0, "SELECT array_agg(slot_name::text) = '{b,s}' FROM pg_replication_slots WHERE NOT active")
		executeEach(t, connection, "CREATE PUBLICATION p FOR TABLE t", "INSERT INTO t VALUES (5)")
		for _, query := range []string{
			"SELECT count(*) = 4 FROM pg_logical_slot_peek_binary_changes('b', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')",
			"SELECT least(pg_current_wal_lsn(), pg_current_wal_insert_lsn(), pg_current_wal_flush_lsn()) > '" + third + "'",
			"SELECT relid = 't'::regclass AND pg_get_replica_identity_index(relid) = 't_pkey'::regclass FROM pg_get_publication_tables('p')",
		} {
			servertest.WaitUntilTrue(t, connection, 0, query)
		}
	})
}

func TestTemporarySlotEndsWithItsSessionOrNode(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		observer, closed, killed := cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)
		executeEach(t, closed, "SELECT pg_create_logical_replication_slot('closed', 'test_decoding', true)")
		executeEach(t, killed, "SELECT pg_create_logical_replication_slot('killed', 'test_decoding', true)")
		time.Sleep(30 * time.Second)
		checkChanges(t, closed, "closed")
		checkError(t, observer, "SELECT pg_drop_replication_slot('closed')", "55006")
		testutil.RequireNoError(t, closed.Close(t.Context()))
		servertest.WaitUntilTrue(t, observer, 2*time.Second, "SELECT array_agg(slot_name::text) = '{killed}' FROM pg_replication_slots")
		cluster.Isolate(3)
		servertest.WaitUntil(t, time.Minute, func() error {
			if feeds, err := cluster.GetServer(1).Feeds().ListKnown(); len(feeds) > 0 || err != nil {
				return fmt.Errorf("there are %d feeds, and the error %v", len(feeds), err)
			}
			return nil
		})
	})
}

func TestAbandonedSlotIsReportedAndThenInvalidated(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		executeEach(t, cluster.Connect(1), "ALTER ROLE root SET max_slot_wal_keep_size = '100kB'", "CREATE TABLE t (padding text)")
		connection := cluster.Connect(1)
		createTextSlot(t, connection, "s")
		for _, expected := range [][2]string{{"extended", "feed_near_quota"}, {"lost", "feed_invalidated"}} {
			executeEach(t, connection, "INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 60)")
			servertest.WaitUntilTrue(t, connection, 5*time.Second, `SELECT wal_status = $1 AND
				EXISTS (SELECT FROM regionsql.problems WHERE kind = $2 AND message LIKE '%replication slot s%') FROM pg_replication_slots`,
				expected[0], expected[1])
		}
		checkError(t, connection, "SELECT pg_logical_slot_get_changes('s', NULL, NULL)", "55000")
		executeEach(t, connection, "SELECT pg_drop_replication_slot('s')")
		servertest.WaitUntilTrue(t, connection, 5*time.Second, "SELECT count(*) = 0 FROM regionsql.problems")
	})
}

func TestExportedSnapshotOutlastsItsExporter(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		exporter, importer, writer := cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)
		executeEach(t, writer, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
		executeEach(t, exporter, "BEGIN")
		importSnapshot := "SET TRANSACTION SNAPSHOT '" + servertest.QueryValue[string](t, exporter, "SELECT pg_export_snapshot()") + "'"
		executeEach(t, writer, "UPDATE t SET n = 2")
		time.Sleep(10 * time.Second)
		executeEach(t, importer, "BEGIN", importSnapshot)
		executeEach(t, exporter, "COMMIT")
		time.Sleep(10 * time.Second)
		executeEach(t, importer, "LOCK TABLE t IN ACCESS SHARE MODE")
		servertest.WaitUntilTrue(t, importer, 0, "SELECT n = 1 FROM t")
		checkError(t, importer, "UPDATE t SET n = 3", "25006")
		executeEach(t, importer, "ROLLBACK", "BEGIN")
		checkError(t, importer, importSnapshot, "22023")
	})
}

func TestExporterKeepsItsSnapshotAfterALock(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		exporter, writer := cluster.Connect(1), cluster.Connect(2)
		executeEach(t, writer, "CREATE TABLE t (n int); INSERT INTO t VALUES (0)")
		for expected, lock := range []string{"SELECT pg_advisory_xact_lock(1)", "LOCK TABLE t IN SHARE MODE"} {
			executeEach(t, exporter, "BEGIN", "SELECT pg_export_snapshot()")
			executeEach(t, writer, "UPDATE t SET n = n + 1")
			executeEach(t, exporter, lock)
			if actual := servertest.QueryValue[int](t, exporter, "SELECT n FROM t"); actual != expected {
				t.Errorf("after %s the exporter reads %d, expected %d", lock, actual, expected)
			}
			executeEach(t, exporter, "COMMIT")
		}
	})
}

func TestSerialRecordsAndMarkersAreNoRows(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		createTextSlot(t, connection, "s")
		executeEach(t, connection,
			"CREATE TABLE t (id bigserial PRIMARY KEY, region text DEFAULT 'us-west') WITH (locality = 'regional_by_row', region_column = 'region')",
			"INSERT INTO t DEFAULT VALUES", "INSERT INTO t VALUES (5000)", "SELECT setval('t_id_seq', 99)", "INSERT INTO t DEFAULT VALUES",
			"TRUNCATE t")
		checkChanges(t, connection, "s", "t: INSERT: id:1 region:'us-west'", "t: INSERT: id:5000 region:'us-west'",
			"t: INSERT: id:100 region:'us-west'", "t: TRUNCATE: (no-flags)")
	})
}

func TestSharedSnapshotFailsAStalenessBoundThatItExceeds(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		executeEach(t, cluster.Connect(1), "ALTER ROLE root SET allow_connection_staleness = on")
		exporter, importer, dumper := cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)
		executeEach(t, exporter, "CREATE TABLE t (n int)", "BEGIN")
		importSnapshot := "SET TRANSACTION SNAPSHOT '" + servertest.QueryValue[string](t, exporter, "SELECT pg_export_snapshot()") + "'"
		time.Sleep(3 * time.Second)
		executeEach(t, importer, "BEGIN", importSnapshot)
		executeEach(t, dumper, "SET application_name = 'pg_dump'; SET max_staleness = '1s'", "BEGIN", importSnapshot, "SELECT n FROM t")
		for _, connection := range []*pgx.Conn{importer, exporter} {
			executeEach(t, connection, "SELECT /*+ max_staleness(10s) */ n FROM t")
			checkError(t, connection, "SELECT /*+ max_staleness(1s) */ n FROM t", "40001")
		}
	})
}

func TestChangesOfASlotCanBeInsertedInAnotherRegion(t *testing.T) {
	runOnCluster(t, threeRegions, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		executeEach(t, connection, "CREATE TABLE t (n int); CREATE TABLE audit (id serial PRIMARY KEY, data text)")
		createTextSlot(t, connection, "s")
		executeEach(t, connection, "INSERT INTO t VALUES (1)", "INSERT INTO audit (data) SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL)")
		servertest.WaitUntilTrue(t, connection, 0, "SELECT count(*) = 3 FROM audit")
	})
}

func TestCurrentLSNSeparatesEarlierCommitsFromLaterOnes(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (n int)")
		createTextSlot(t, connection, "s")
		executeEach(t, connection, "INSERT INTO t VALUES (1)")
		position := servertest.QueryValue[string](t, connection, "SELECT min(pg_current_wal_lsn())::text FROM generate_series(1, 100)")
		executeEach(t, connection, "INSERT INTO t VALUES (2)", "SELECT pg_replication_slot_advance('s', '"+position+"')")
		checkChanges(t, connection, "s", "t: INSERT: n:2")
	})
}

func TestCurrentLSNAdvancesWithinAProcedure(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		executeEach(t, cluster.Connect(1), "CREATE TABLE t (n int)", `DO $$DECLARE before pg_lsn := pg_current_wal_lsn(); BEGIN
			INSERT INTO t VALUES (1); COMMIT; ASSERT pg_current_wal_lsn() > before; END$$`)
	})
}
