package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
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
func stopGlobalReplica(cluster *servertest.Cluster, node clusterid.NodeID) (resume func()) {
	registry := cluster.GetServer(node).Placement().Registry
	registry.Merge(&topology.GroupFence{Group: clusterid.GlobalGroup, Version: 1, ClusterEpoch: 1})
	return func() { registry.Merge(&topology.GroupFence{Group: clusterid.GlobalGroup, Version: 2}) }
}

func TestS21DestroyedRegionKeepsNothingThatUsedALostEntry(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, createPrices+";"+createCounters+`; CREATE TYPE state AS ENUM ('new');
			CREATE TABLE orders (id int PRIMARY KEY, total int GENERATED ALWAYS AS (id * 2) STORED, state state);
			CREATE INDEX totals ON orders (total); INSERT INTO orders (id, state) VALUES (1, 'new')`)
		loseGlobalEntries(t, cluster, "UPDATE prices SET price = 0; UPDATE counters SET value = 1 WHERE region = 'us-west'",
			"DROP INDEX totals", "ALTER TYPE state ADD VALUE 'cancelled'", "ALTER TABLE orders ALTER total DROP EXPRESSION",
			"INSERT INTO orders VALUES (2, 15, 'cancelled')")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), `Recovered the global group.\n$`)
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "Region us-west is lost too. Its recovery keeps",
			"not certified: the global group was lost", `Recovered region us-east.\n$`)
		requireOutput(t, cluster, 3, acceptLoss("us-west"), "Recovered")
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "has its quorum")
		expectTrue(t, connection, "SELECT price = 10 FROM prices", "SELECT sum(value) = 0 FROM counters",
			"SELECT string_agg(orders::text, ',') = '(1,2,new)' FROM orders")
	})
}

// All nodes crash before their stores have the statements, and only the global voters stay down.
func TestX4RestartedSurvivorsKeepTheSchemaOfTheirRows(t *testing.T) {
	runInVirtualTime(t, servertest.Options{NodesPerRegion: 5}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(11)
		servertest.Execute(t, connection, `CREATE TYPE state AS ENUM ('new');
			CREATE TABLE orders (id int PRIMARY KEY, total int, state state) WITH (home_region = 'eu-west');
			CREATE INDEX totals ON orders (total)`)
		survivors := servertest.QueryValue[[]clusterid.NodeID](t, connection,
			"SELECT array_agg(node_id ORDER BY node_id DESC) FROM regionsql.replicas WHERE group_id = 1 AND role = 'read_replica'")
		for _, statement := range []string{
			"DROP INDEX totals", "ALTER TYPE state ADD VALUE 'cancelled'", "INSERT INTO orders VALUES (2, 20, 'cancelled')",
		} {
			servertest.Execute(t, connection, statement)
		}
		time.Sleep(time.Second)
		cluster.Kill(cluster.ListNodes()...)
		cluster.Restart(survivors...)
		waitUntilJoined(t, cluster, survivors...)
		requireOutput(t, cluster, survivors[0], acceptLoss("global"), "Recovered")
		servertest.WaitUntilTrue(t, cluster.Connect(survivors[0]), 30*time.Second,
			"SELECT state::text = 'cancelled' FROM orders WHERE total = 20")
	})
}

// Only the read replicas in eu-west remain of some groups. Each commit of the topology exceeds the memory of a transaction.
func TestS21ReadReplicaReplacesTheLostStandbyOfADestroyedRegion(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 1, Configure: func(_ clusterid.NodeID, config *server.Config) {
		config.TransactionMemoryBytes = 400
	}}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(3), createCounters)
		time.Sleep(130 * time.Second) // The witnesses release the first entries.
		loseGlobalEntries(t, cluster, "UPDATE counters SET value = 1 WHERE region IN ('us-east', 'us-west')")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered")
		time.Sleep(10 * time.Second)
		for _, region := range []string{"us-east", "us-west"} {
			wipeAndRestart(t, cluster, cluster.ListNodes(region)...)
			requireOutput(t, cluster, 3, acceptLoss(region), "Recovered")
			requireOutput(t, cluster, 3, acceptLoss(region), "has its quorum")
		}
		expectTrue(t, cluster.Connect(3), "SELECT count(*) = 3 AND sum(value) = 0 FROM counters")
	})
}

// Node 4 has led a group of us-west, which keeps its quorum. With k = 0, nothing else stops the commit of its move.
func TestS21DestroyedRegionWithAQuorumAcceptsNoCommitUntilItsRecovery(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(5), destroyOthers(cluster, 5, 7)
		setExportPolicy(t, cluster, "us-west", "replicated", 0)
		servertest.Execute(t, connection, "CREATE TABLE west (id int PRIMARY KEY) WITH (home_region = 'us-west')")
		servertest.Execute(t, connection, "INSERT INTO west VALUES (1)")
		servertest.Execute(t, connection, "SELECT regionsql.move_range('west', 1)")
		time.Sleep(700 * time.Millisecond)
		servertest.Execute(t, connection, "INSERT INTO west VALUES (2)")
		cluster.Kill(1, 2, 3, 4)
		requireRefusal(t, cluster, 7, options, "unreachable nodes of us-west may have applied")
		requireOutput(t, cluster, 7, destroyOthers(cluster, 7), "Recovered")
		expectRefusal(t, connection, "INSERT INTO west VALUES (3)", "58R01")
		err := kv.RunTransaction(t.Context(), cluster.GetStore(7).NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
			txn.RequireExport(2, 0)
			return txn.Delete((&topology.Node{ID: 99}).GetKey())
		})
		testutil.ExpectError(t, err, "unavailable")
		requireOutput(t, cluster, 7, acceptLoss("us-west"), "Recovered")
		expectTrue(t, connection, "SELECT array_agg(id) = '{1}' FROM west")
	})
}

func TestS21LossOfAMajorityUnderLoadKeepsNoCommitInPart(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE east (id int PRIMARY KEY);
			CREATE TABLE west (id int PRIMARY KEY) WITH (home_region = 'us-west');
			CREATE TABLE catalog (id int PRIMARY KEY) WITH (locality = 'global')`)
		stopClients := startInserts(t, cluster, []clusterid.NodeID{2}, "west", "east", "catalog")
		time.Sleep(2 * time.Second)
		setBlocked(cluster, []clusterid.NodeID{1}, []clusterid.NodeID{3}, true)
		time.Sleep(450 * time.Millisecond)
		killBeforeHeal(cluster, 1, 2)
		stopClients()
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered")
		wipeAndRestart(t, cluster, 1, 2)
		// Node 3 can have global entries from node 2 that depend on what only node 2 has witnessed.
		if output, err := cluster.Recover(t.Context(), 3, acceptLoss("us-east")); err != nil {
			expectMatches(t, output+err.Error(), []string{"is refused", "global commits depend on the region through"})
			return
		}
		requireOutput(t, cluster, 3, acceptLoss("us-west"), "Recovered")
		expectTrue(t, cluster.Connect(3),
			"SELECT count(*) > 0 AND count(east.id + west.id + catalog.id) = count(*) FROM east FULL JOIN west USING (id) FULL JOIN catalog USING (id)")
	})
}

func TestS21BackupFromTheLostPeriodIsRefused(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(1), acceptPartial("us-east")
		servertest.Execute(t, connection, `CREATE TABLE items (price int, total int GENERATED ALWAYS AS (price * 2) STORED)
			WITH (read_replicas = 0); INSERT INTO items VALUES (1)`)
		earlierBackup := takeBackup(t, connection, "")
		resumeGlobalReplica := stopGlobalReplica(cluster, 3)
		servertest.Execute(t, connection, "ALTER TABLE items ALTER total DROP EXPRESSION")
		servertest.Execute(t, connection, "INSERT INTO items VALUES (10, 15)")
		options.Backup = takeBackup(t, connection, "")
		cluster.Kill(1, 2)
		resumeGlobalReplica()
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered")
		wipeAndRestart(t, cluster, 1, 2)
		_, err := cluster.Recover(t.Context(), 3, options)
		testutil.ExpectError(t, err, "a time that the recovery of the global group has lost")
		options.Backup = earlierBackup
		requireOutput(t, cluster, 3, options, "Recovered")
		expectTrue(t, cluster.Connect(3), "SELECT array_agg(total) = '{2}' FROM items")
	})
}

// With oneRegion, node 3 is a voter of the regional groups, and so keeps the rows that were written after lost entries.
var oneRegion = servertest.Options{Regions: []string{"us-east"}}

// recoverPartially follows loseGlobalEntries. patterns match the output of the region's recovery.
func recoverPartially(t *testing.T, cluster *servertest.Cluster, patterns ...string) {
	t.Helper()
	requireRefusal(t, cluster, 3, acceptLoss("global"), "unreachable nodes of us-east may have applied lost global commits")
	requireOutput(t, cluster, 3, acceptPartial("global"), "Recovered")
	wipeAndRestart(t, cluster, 1, 2)
	requireOutput(t, cluster, 3, acceptPartial("us-east"), patterns...)
}

func TestS21NewTableDoesNotInheritTheRowsOfALostTable(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const columns = " (id int PRIMARY KEY, body text)"
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, "CREATE TABLE earlier"+columns)
		loseGlobalEntries(t, cluster, "CREATE TABLE secrets"+columns, "INSERT INTO secrets VALUES (1, 'secret')")
		recoverPartially(t, cluster)
		servertest.Execute(t, connection, "CREATE TABLE notes"+columns)
		expectTrue(t, connection, "SELECT count(*) = 0 FROM notes")
	})
}

func TestS21NewColumnDoesNotInheritTheValuesOfALostColumn(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)")
		loseGlobalEntries(t, cluster, "ALTER TABLE users ADD secret text", "UPDATE users SET secret = 'secret'")
		recoverPartially(t, cluster)
		servertest.Execute(t, connection, "ALTER TABLE users ADD note text")
		expectTrue(t, connection, "SELECT note IS NULL FROM users",
			"SELECT attnum > 1 + 32 FROM pg_attribute WHERE attrelid = 'users'::regclass AND attname = 'note'")
	})
}

func TestS21RowsOfLostSchemaChangesGiveNoWrongAnswer(t *testing.T) {
	runInVirtualTime(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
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
		requireOutput(t, cluster, 3, acceptPartial("global"), "Recovered")
		expectRefusal(t, connection, "ALTER TABLE orders ADD other int", "58R01")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptPartial("us-east"), `Row \(1\).*lost enum label`)
		expectRefusal(t, connection, "SELECT state::text FROM orders", "XX001")
		servertest.Execute(t, connection, "ALTER TABLE orders ADD note int; ALTER TYPE state ADD VALUE 'paid'")
		expectTrue(t, connection, "SELECT note IS NULL FROM orders WHERE total = 10",
			"SELECT state <> 'paid' FROM orders", "UPDATE orders SET state = 'new' RETURNING true")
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
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered", "notes has its home in the dropped region ap-south")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "Recovered")
		requireOutput(t, cluster, 3, acceptLoss("us-west"), "Recovered")
		expectTrue(t, connection, "SELECT count(*) = 1 FROM users")
		servertest.Execute(t, connection, "DROP TABLE notes")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('ap-south')")
	})
}
