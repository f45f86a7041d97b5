//go:build external

package clients

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestPostgresPublisher(t *testing.T) {
	t.Parallel()
	publisher, subscriber := createDatabase(t, postgresURL, "postgres_publisher"), createDatabase(t, clusterURL, "subscriber")
	checkSubscriber(t, publisher, subscriber)

	// PostgreSQL omits an unchanged value that it stores out of line.
	const createTable = "CREATE TABLE documents (id int PRIMARY KEY, body text, n int)"
	publisher.runCommand(createTable + `; ALTER TABLE documents ALTER body SET STORAGE EXTERNAL; CREATE PUBLICATION documents FOR TABLE documents;
		INSERT INTO documents VALUES (1, repeat('a', 9000), 0)`)
	subscriber.runCommand(createTable)
	subscriber.subscribe(publisher, "documents", "")
	publisher.runCommand(`UPDATE documents SET n = 1; INSERT INTO documents VALUES (2, repeat('b', 9000), 0); UPDATE documents SET n = n + 1;
		UPDATE documents SET id = 3 WHERE id = 1`)
	subscriber.waitUntilApplied(publisher, "documents")
	const query = "SELECT id, md5(body), n FROM documents ORDER BY id"
	requireEqualOutput(t, publisher.runCommand(query), subscriber.runCommand(query))
	subscriber.runCommand("DROP SUBSCRIPTION documents")
}

// A lock that the copy kept would deadlock with a statement that locks a later table first.
func TestInitialCopyReleasesCopiedTablesAndKeepsItsSnapshot(t *testing.T) {
	t.Parallel()
	publisher, subscriber := createDatabase(t, postgresURL, "locking_publisher"), createDatabase(t, clusterURL, "locking_subscriber")
	const createTables = "CREATE TABLE a_first (n int); CREATE TABLE b_second (n int); CREATE TABLE c_last (n int)"
	publisher.runCommand(createTables + "; CREATE PUBLICATION released FOR TABLE a_first, b_second, c_last")
	subscriber.runCommand(createTables)
	blocker := subscriber.connect()
	servertest.Execute(t, blocker, "BEGIN; LOCK b_second")
	subscriber.runCommand(fmt.Sprintf("CREATE SUBSCRIPTION released CONNECTION '%s' PUBLICATION released", publisher.address))
	subscriber.waitUntilTrue("SELECT relid = 'b_second'::regclass FROM pg_stat_subscription WHERE subname = 'released'")
	publisher.runCommand("BEGIN; LOCK c_last, a_first NOWAIT; INSERT INTO c_last VALUES (1); COMMIT")
	servertest.Execute(t, blocker, "COMMIT")
	subscriber.waitUntilTrue("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	subscriber.waitUntilApplied(publisher, "released")
	requireEqualOutput(t, publisher.runCommand("TABLE c_last"), subscriber.runCommand("TABLE c_last"))
	subscriber.runCommand("DROP SUBSCRIPTION released")
}

// Each schema change commits between the snapshot of the copy and the turn of its table.
func TestInitialCopyBesideSchemaChanges(t *testing.T) {
	t.Parallel()
	publisher, subscriber := createDatabase(t, postgresURL, "migrating_publisher"), createDatabase(t, clusterURL, "migrating_subscriber")
	const createTables = "CREATE TABLE a_first (n int); CREATE TABLE orders (id int, first int, second int)"
	subscriber.runCommand(createTables)
	for name, change := range map[string]string{
		"rewritten": "ALTER TABLE orders_low RENAME TO low; ALTER TABLE orders ALTER first TYPE bigint",
		"replaced":  "ALTER TABLE orders RENAME TO old; CREATE TABLE orders AS TABLE old; ALTER PUBLICATION replaced SET TABLE a_first, orders",
		"renamed":   "ALTER TABLE orders RENAME first TO x; ALTER TABLE orders RENAME second TO first; ALTER TABLE orders RENAME x TO second",
		"detached":  "ALTER TABLE orders DETACH PARTITION orders_low; CREATE TABLE empty PARTITION OF orders DEFAULT",
	} {
		publisher.runCommand("DROP TABLE IF EXISTS a_first, orders, old, orders_low; " + createTables + ` PARTITION BY RANGE (id);
			CREATE TABLE orders_low PARTITION OF orders FOR VALUES FROM (0) TO (9); INSERT INTO orders VALUES (1, 2, 3);
			CREATE PUBLICATION ` + name + " FOR TABLE a_first, orders WITH (publish_via_partition_root)")
		subscriber.runCommand("DELETE FROM orders")
		blocker := subscriber.connect()
		servertest.Execute(t, blocker, "BEGIN; LOCK a_first")
		subscriber.runCommand(fmt.Sprintf("CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION %[1]s", name, publisher.address))
		subscriber.waitUntilTrue("SELECT relid = 'a_first'::regclass FROM pg_stat_subscription WHERE subname = '" + name + "'")
		publisher.runCommand("INSERT INTO orders VALUES (2, 3, 4); " + change)
		servertest.Execute(t, blocker, "COMMIT")
		subscriber.waitUntilTrue("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
		subscriber.waitUntilApplied(publisher, name)
		const query = "SELECT count(*), sum(first), sum(second) FROM orders"
		if expected, actual := publisher.runCommand(query), subscriber.runCommand(query); expected != actual {
			t.Errorf("the subscriber has %s of the %s table, expected %s", actual, name, expected)
		}
		subscriber.runCommand("DROP SUBSCRIPTION " + name)
	}
}

// subscribe returns after the initial copy. The subscription has the name of its publication.
func (d database) subscribe(publisher database, name, options string) {
	d.t.Helper()
	d.runCommand(fmt.Sprintf("CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION %[1]s %[3]s", name, publisher.address, options))
	d.waitUntilTrue("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
}

func (d database) waitUntilTrue(query string) {
	d.t.Helper()
	servertest.WaitUntil(d.t, 2*time.Minute, func() error {
		if result := d.runCommand(query); result != "t" {
			return fmt.Errorf("%s returns %q", query, result)
		}
		return nil
	})
}

func (d database) waitUntilApplied(publisher database, slot string) {
	d.t.Helper()
	publisher.waitUntilTrue(fmt.Sprintf("SELECT replay_lsn >= '%s' FROM pg_stat_replication WHERE application_name = '%s'",
		publisher.runCommand("SELECT pg_current_wal_lsn()"), slot))
}

// startPgbench returns a function that waits for its end.
func (d database) startPgbench(seconds int) (wait func()) {
	var output strings.Builder
	command := exec.CommandContext(d.t.Context(), "pgbench", "--no-vacuum", "--client=2", "--max-tries=0", "--rate=300", fmt.Sprint("--time=", seconds))
	command.Env, command.Stdout, command.Stderr = d.environment, &output, &output
	testutil.RequireNoError(d.t, command.Start())
	return func() {
		if err := command.Wait(); err != nil {
			d.t.Fatalf("pgbench: %v\n%s", err, &output)
		}
	}
}

// cutOver follows docs/moving-in.md from the moment at which the writes on from have stopped.
func cutOver(from, to database, subscription string) {
	to.waitUntilApplied(from, subscription)
	to.runCommand("DROP SUBSCRIPTION " + subscription)
	to.runCommand(from.runPsql("--tuples-only", "--file", getTestdataPath(to.t, "copy_sequences.sql")))
}

// The test is not parallel, because it logs the time without writes.
func TestPgbenchMovesInAndBack(t *testing.T) {
	original, cluster := createDatabase(t, postgresURL, "moved"), createDatabase(t, clusterURL, "moved")
	original.runProgram("pgbench", "--initialize", "--quiet")
	original.runCommand("ALTER TABLE pgbench_history ADD id bigserial PRIMARY KEY")
	cluster.runCommand(original.runProgram("sh", "-c", `pg_dump --schema-only | grep -v '^\\'`))
	original.runCommand("CREATE PUBLICATION move_in FOR ALL TABLES")
	cluster.runCommand("CREATE PUBLICATION move_back FOR ALL TABLES")
	const balances = `SELECT coalesce(sum(delta), 0) = ALL (VALUES ((SELECT sum(abalance) FROM pgbench_accounts)), ((SELECT sum(tbalance) FROM pgbench_tellers)),
		((SELECT sum(bbalance) FROM pgbench_branches))), count(*), sum(delta), (SELECT count(*) FROM pgbench_accounts) FROM pgbench_history`
	checkBalances := func(d database) string {
		t.Helper()
		output := d.runCommand(balances)
		if !strings.HasPrefix(output, "t|") {
			t.Fatalf("the balances do not add up: %s", output)
		}
		return output
	}

	wait := original.startPgbench(10)
	cluster.subscribe(original, "move_in", "")
	checkBalances(cluster)
	wait()
	cutOver(original, cluster, "move_in")
	original.subscribe(cluster, "move_back", "WITH (copy_data = false)")
	cluster.startPgbench(3)()
	expected := checkBalances(cluster)
	cutOver(cluster, original, "move_back")
	requireEqualOutput(t, expected, checkBalances(original))
	original.startPgbench(1)()
	t.Log("balances:", checkBalances(original), "the longest times without writes:", original.runCommand(`SELECT string_agg(gap::text, ', ')
		FROM (SELECT mtime - lag(mtime) OVER (ORDER BY mtime) gap FROM pgbench_history ORDER BY 1 DESC NULLS LAST LIMIT 2) gaps`))
}
