package recovery_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const (
	createLedger = `CREATE TABLE debits (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 1);
		CREATE TABLE credits (id int PRIMARY KEY, body text) WITH (home_region = 'eu-west', read_replicas = 2);
		CREATE TABLE east (id int); CREATE TABLE prices (id int) WITH (locality = 'global')`
	insertEntry = "WITH debit AS (INSERT INTO debits VALUES ($1)) INSERT INTO credits VALUES ($1)"
	// insertBulkCredits exceeds the memory of a transaction in smallTransactions.
	insertBulkCredits = "INSERT INTO credits SELECT id, repeat('x', 1000) FROM generate_series(1000, 1200) id"
)

var twoRegions = []string{"us-east", "eu-west"}

var smallTransactions = servertest.Options{Regions: twoRegions, Configure: func(_ clusterid.NodeID, config *server.Config) {
	config.TransactionMemoryBytes = 64 << 10
}}

// listLedgerNodes returns column, of regionsql.ranges, for table.
func listLedgerNodes(t *testing.T, connection *pgx.Conn, table, column string) []clusterid.NodeID {
	t.Helper()
	return servertest.QueryValue[[]clusterid.NodeID](t, connection,
		"SELECT "+column+" FROM regionsql.ranges WHERE table_name = $1", table)
}

// startLedger commits entry 0, and returns a connection to eu-west and the only read replica of debits.
func startLedger(t *testing.T, cluster *servertest.Cluster) (*pgx.Conn, clusterid.NodeID) {
	t.Helper()
	connection := cluster.Connect(cluster.ListNodes("eu-west")[0])
	servertest.Execute(t, connection, createLedger)
	servertest.Execute(t, connection, insertEntry, 0)
	time.Sleep(6 * time.Second)
	return connection, listLedgerNodes(t, connection, "debits", "read_replicas")[0]
}

func stopCleanly(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID) {
	cluster.GetServer(node).Drain(t.Context())
	cluster.GetServer(node).RecordStop()
	cluster.Kill(node)
}

// The only replica of debits outside its region lacks every commit but the first.
func TestS20LaggingStandbyLosesNoCommit(t *testing.T) {
	for name, stopStandby := range map[string]func(*testing.T, *servertest.Cluster, clusterid.NodeID){
		"isolated": func(_ *testing.T, cluster *servertest.Cluster, node clusterid.NodeID) { cluster.Isolate(node) },
		"crashed":  func(_ *testing.T, cluster *servertest.Cluster, node clusterid.NodeID) { cluster.Kill(node) },
		"stopped":  stopCleanly,
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, smallTransactions, func(t *testing.T, cluster *servertest.Cluster) {
				connection, standby := startLedger(t, cluster)
				stopStandby(t, cluster, standby)
				time.Sleep(4 * time.Second)
				for _, statement := range []string{
					"INSERT INTO debits VALUES (1), (2); INSERT INTO credits VALUES (1), (2)",
					"INSERT INTO credits SELECT 3 FROM debits WHERE id = 1",
					"DELETE FROM credits WHERE id = 1; INSERT INTO east VALUES (1)",
					"UPDATE credits SET body = 'x' WHERE id = 2; INSERT INTO prices VALUES (1)",
					insertBulkCredits + "; INSERT INTO debits VALUES (4); INSERT INTO east VALUES (2)",
				} {
					servertest.Execute(t, connection, statement)
				}
				time.Sleep(12 * time.Second)
				killBeforeHeal(cluster, 4, 5, 6)
				cluster.Restart(standby)
				wipeAndRestart(t, cluster, 4, 5, 6)
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), `Recovered region eu-west.\n$`)
				expectTrue(t, cluster.Connect(1), "SELECT array_agg(id ORDER BY id) = '{0,1,2,4}' FROM debits",
					"SELECT array_agg(id || coalesce(body, '') ORDER BY id) = '{0,2x,3}' FROM credits WHERE id < 1000",
					"SELECT count(*) = 201 FROM credits WHERE id >= 1000")
			})
		})
	}
}

// The rows of credits exceed what a replay keeps in memory, and include a bulk commit and deltas.
func TestS20GroupWhoseStandbyNeverHadRowsIsReplayedFromItsWitnesses(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, createLedger+"; ALTER TABLE credits ADD amount int NOT NULL DEFAULT 0")
		for _, node := range []clusterid.NodeID{1, 2} {
			cluster.GetServer(node).Placement().Host.RemoveReplica(findGroup(t, connection, "credits"))
		}
		servertest.Execute(t, connection, "INSERT INTO credits SELECT -id, repeat('x', 50000) FROM generate_series(1, 100) id")
		for id := range 20 {
			servertest.Execute(t, connection, insertEntry, id)
			servertest.Execute(t, connection, "UPDATE credits SET body = repeat('y', 500000) WHERE id = $1", id)
			servertest.Execute(t, connection, "UPDATE credits SET amount = amount + 1 WHERE id = -1")
		}
		time.Sleep(time.Second)
		// With an empty disk, node 3 would rebuild a checkpoint from the log.
		cluster.Kill(3)
		waitUntilJoined(t, cluster, cluster.StartNode("eu-west"))
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 20 FROM debits JOIN credits USING (id)",
			"SELECT sum(length(body)) = 15000000 AND sum(amount) = 20 FROM credits")
	})
}

func TestS20RewriteThatTheStandbyLacksIsKept(t *testing.T) {
	runInVirtualTime(t, servertest.Options{Regions: twoRegions}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(4)
		servertest.Execute(t, connection, createOrders+"; CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1), (2)")
		time.Sleep(5 * time.Second)
		cluster.Isolate(listLedgerNodes(t, connection, "orders", "read_replicas")[0])
		for _, statement := range []string{
			"CREATE UNIQUE INDEX ON orders (total)", "ALTER TABLE orders ALTER total TYPE numeric(12, 2)",
			"ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD number serial PRIMARY KEY",
			"ALTER TABLE notes SET (home_region = 'eu-west')", "ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid()",
		} {
			servertest.Execute(t, connection, statement)
		}
		const query = "SELECT md5(string_agg(orders::text, ',' ORDER BY id)) FROM orders"
		digest := servertest.QueryValue[string](t, connection, query)
		killBeforeHeal(cluster, 4, 5, 6)
		wipeAndRestart(t, cluster, 4, 5, 6)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), `Recovered region eu-west.\n$`)
		expectTrue(t, cluster.Connect(4), fmt.Sprintf("SELECT (%s) = '%s'", query, digest),
			"SELECT total::text = '7.00' FROM orders WHERE total = 7", "SELECT count(*) = 2 FROM notes")
	})
}

// Entry 1 is acknowledged, and lost, while the clocks of eu-west are ahead of the client's.
func TestS20PrintedTimestampPrecedesTheAcknowledgementOfALostCommit(t *testing.T) {
	options := servertest.Options{Regions: twoRegions, MaxClockOffset: 500 * time.Millisecond}
	options.Configure = func(_ clusterid.NodeID, config *server.Config) {
		if config.Region == "eu-west" {
			config.Clock.SetSkew(400 * time.Millisecond)
		}
	}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection, _ := startLedger(t, cluster)
		cluster.Isolate(4, 5, 6)
		servertest.Execute(t, connection, insertEntry, 1)
		acknowledgedAt := time.Now()
		killBeforeHeal(cluster, 4, 5, 6)
		wipeAndRestart(t, cluster, 4, 5, 6)
		output, err := cluster.Recover(t.Context(), 1, acceptLoss("eu-west"))
		testutil.RequireNoError(t, err)
		expectTrue(t, cluster.Connect(1), "SELECT array_agg(id) = '{0}' FROM debits FULL JOIN credits USING (id)")
		for _, text := range regexp.MustCompile(`\d\S+Z`).FindAllString(output, -1) {
			if printed, err := time.Parse(time.RFC3339Nano, text); err != nil || !printed.Before(acknowledgedAt) {
				t.Errorf("a commit acknowledged at %v is lost, but the output is:\n%s", acknowledgedAt, output)
			}
		}
	})
}
