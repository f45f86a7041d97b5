package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

// loseGlobalEntries runs statements on node 1 while node 3 receives only the regional logs, and then kills
// nodes 1 and 2.
func loseGlobalEntries(t *testing.T, cluster *servertest.Cluster, statements ...string) {
	t.Helper()
	resumeGlobalReplica := stopGlobalReplica(cluster, 3)
	connection := cluster.Connect(1)
	for _, statement := range statements {
		servertest.Execute(t, connection, statement)
	}
	time.Sleep(time.Second)
	cluster.Kill(1, 2)
	resumeGlobalReplica()
}

// stopGlobalReplica uses a fence without a Time, which does not separate node from the others.
func stopGlobalReplica(cluster *servertest.Cluster, node kv.NodeID) (resume func()) {
	registry := cluster.GetServer(node).Placement().Registry
	registry.Merge(&topology.GroupFence{Group: kv.GlobalGroup, Version: 1, Lineage: 1})
	return func() { registry.Merge(&topology.GroupFence{Group: kv.GlobalGroup, Version: 2}) }
}

func TestGlobalRecoveryReportsAPartialCommit(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(3), createPrices+";"+createCounters)
		loseGlobalEntries(t, cluster, "UPDATE prices SET price = 1",
			"UPDATE prices SET price = 0; UPDATE counters SET value = 1 WHERE region = 'us-west'")
		requireOutput(t, cluster, 3, acceptLoss("global"), `only in part: 1\.`)
	})
}

func TestS21NewTableDoesNotInheritTheRowsOfALostTable(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const columns = " (id int PRIMARY KEY, body text) WITH (home_region = 'us-east')"
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, createCounters)
		loseGlobalEntries(t, cluster, "CREATE TABLE secrets"+columns, "INSERT INTO secrets VALUES (1, 'secret')")
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "Recovered")
		servertest.Execute(t, connection, "CREATE TABLE notes"+columns)
		expectTrue(t, connection, "SELECT count(*) = 0 FROM notes")
	})
}

func TestS21NewColumnDoesNotInheritTheValuesOfALostColumn(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, createCounters)
		loseGlobalEntries(t, cluster, "ALTER TABLE counters ADD secret text",
			"UPDATE counters SET secret = 'secret' WHERE region = 'us-east'")
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "Recovered")
		// The rows of us-west are unchecked, and may have values of any column.
		expectRefusal(t, connection, "ALTER TABLE counters ADD note text", "58R01")
		requireOutput(t, cluster, 3, acceptLoss("us-west"), "Recovered")
		servertest.Execute(t, connection, "ALTER TABLE counters ADD note text")
		expectTrue(t, connection, "SELECT note IS NULL FROM counters WHERE region = 'us-east'")
		// The two columns and 32 skipped identifiers precede it, since no check sees the values in a backup.
		expectTrue(t, connection,
			"SELECT attnum > 2 + 32 FROM pg_attribute WHERE attrelid = 'counters'::regclass AND attname = 'note'")
	})
}

func TestS21RowsOfLostSchemaChangesGiveNoWrongAnswer(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, `CREATE TYPE state AS ENUM ('new');
			CREATE TABLE orders (id int PRIMARY KEY, total int, state state); CREATE INDEX totals ON orders (total)`)
		var additions []string
		for i := range 40 {
			additions = append(additions, fmt.Sprintf("ADD secret%d int", i))
		}
		loseGlobalEntries(t, cluster, "DROP INDEX totals", "ALTER TYPE state ADD VALUE 'cancelled'",
			"ALTER TABLE orders "+strings.Join(additions, ", "),
			"INSERT INTO orders VALUES (1, 10, 'cancelled'"+strings.Repeat(", 7", len(additions))+")")
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		expectRefusal(t, connection, "ALTER TABLE orders ADD other int", "58R01")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), `Row \(1\).*lost enum label`)
		expectRefusal(t, connection, "SELECT state::text FROM orders", "XX001")
		servertest.Execute(t, connection, "ALTER TABLE orders ADD note int; ALTER TYPE state ADD VALUE 'paid'")
		expectTrue(t, connection, "SELECT note IS NULL FROM orders WHERE total = 10",
			"SELECT state <> 'paid' FROM orders", "UPDATE orders SET state = 'new' RETURNING true")
	})
}

// The deleted entry stands for an insert after a lost DROP INDEX.
func TestS21GlobalRecoveryChecksTheSurvivingRegions(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, createOrders+"; CREATE INDEX ON orders (total)")
		_, layouts, err := ddl.NewRegionEditor(cluster.GetStore(3), new(schema.Cache), 3).ListTables(t.Context())
		testutil.RequireNoError(t, err)
		key := findOnlyKey(t, cluster.GetStore(3), layouts[0].Indexes[1].AppendPrefix(nil, 3))
		testutil.RequireNoError(t, kv.RunTransaction(t.Context(), cluster.GetStore(3).NewSession(), kv.TxnOptions{},
			func(txn kv.Txn) error { return txn.Delete(key) }))
		cluster.Kill(1, 2)
		requireOutput(t, cluster, 3, acceptLoss("global"), "repaired: 1")
		expectTrue(t, connection, "SELECT count(*) = 1 FROM orders WHERE total = 1")
	})
}

// DropRegion alone stands for a drop of which only the topology records have survived.
func TestS21GlobalRecoveryCompletesALostDropOfARegion(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 1, Regions: []string{"us-east", "us-west", "eu-west", "ap-south"}}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, "CREATE TABLE users (id int PRIMARY KEY, region text) WITH ("+byRow+`);
			INSERT INTO users VALUES (1, 'eu-west'); CREATE TABLE notes (id int) WITH (home_region = 'ap-south')`)
		testutil.RequireNoError(t, cluster.GetServer(3).Placement().DropRegion(t.Context(), 4, false))
		time.Sleep(2 * time.Second)
		cluster.Kill(1, 2)
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered", "notes has its home in the dropped region ap-south")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "Recovered")
		requireOutput(t, cluster, 3, acceptLoss("us-west"), "Recovered")
		expectTrue(t, connection, "SELECT count(*) = 1 FROM users")
		servertest.Execute(t, connection, "DROP TABLE notes")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('ap-south')")
	})
}
