package recovery_test

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/topology"
)

func TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks(t *testing.T) {
	const changeType = "ALTER TABLE orders ALTER total TYPE numeric(12, 2)"
	for name, test := range map[string]struct {
		// The copy has setup, but lacks statements.
		setup           string
		statements      []string
		pattern, result string
	}{
		"online": {
			setup:      "CREATE UNIQUE INDEX ON orders (total)",
			statements: []string{changeType},
			pattern:    `Z\nRecovered region eu-west.\nIndex entries repaired: 0`,
			result:     "SELECT total::text = '7.00' FROM orders WHERE total = 7",
		},
		"twice in a block": {
			statements: []string{"BEGIN", changeType, "ALTER TABLE orders ALTER id TYPE text USING 'a' || id", "COMMIT"},
			result:     "SELECT total::text = '7.00' FROM orders WHERE id = 'a7'",
		},
		"dropped enum": {
			setup: "CREATE TYPE old AS ENUM ('open', 'paid'); ALTER TABLE orders ADD state old DEFAULT 'paid'",
			statements: []string{"CREATE TYPE new AS ENUM ('paid')", "ALTER TABLE orders ALTER state DROP DEFAULT",
				"ALTER TABLE orders ALTER state TYPE new USING state::text::new", "DROP TYPE old; ALTER TYPE new RENAME TO old"},
			result: "SELECT bool_and(state = 'paid') FROM orders",
		},
		"serial key": {
			statements: []string{"ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD number serial PRIMARY KEY"},
			pattern:    `Column "number" of defaultdb.public.orders is computed again`,
			result:     "SELECT count(DISTINCT number) = 100 FROM orders",
		},
		"dropped sequence": {
			setup: "ALTER TABLE orders ADD number int",
			statements: []string{"CREATE SEQUENCE numbers",
				"ALTER TABLE orders ALTER number TYPE bigint USING nextval('numbers')", "DROP SEQUENCE numbers"},
			pattern: `Column "number" of defaultdb.public.orders is computed again`,
			result:  "SELECT count(DISTINCT number) = 100 FROM orders",
		},
		"computed sequence name": {
			setup: "ALTER TABLE orders ADD number serial",
			statements: []string{
				"ALTER TABLE orders ALTER number TYPE bigint USING nextval(pg_get_serial_sequence('orders', 'number'))"},
			result: "SELECT count(DISTINCT number) = 100 FROM orders",
		},
		"restarted sequence": {
			statements: []string{"ALTER TABLE orders ADD number serial", "ALTER SEQUENCE orders_number_seq RESTART 101"},
			result:     "SELECT max(number) < nextval('orders_number_seq') FROM orders",
		},
		"custom setting": {
			setup: "ALTER TABLE orders ADD price int",
			statements: []string{"SET app.rate = 3",
				"ALTER TABLE orders ALTER price TYPE numeric USING total * current_setting('app.rate')::int"},
			result: "SELECT sum(price) = 3 * 5050 FROM orders",
		},
		"unrepeatable expression": {
			setup: "CREATE TABLE notes (id serial) WITH (home_region = 'eu-west'); INSERT INTO notes VALUES (7)",
			statements: []string{"SELECT nextval('notes_id_seq')",
				"ALTER TABLE notes ALTER id TYPE numeric USING lastval()"},
			pattern: `Row \(7\) of defaultdb.public.notes is omitted`,
			result:  "SELECT count(*) = 0 FROM notes",
		},
		"added columns": {
			statements: []string{"ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid()",
				"ALTER TABLE orders ADD number serial UNIQUE"},
			pattern: `Column "token" of defaultdb.public.orders is computed again`,
			result:  "SELECT count(DISTINCT token) = 100 AND count(DISTINCT number) = 100 FROM orders WHERE number > 0",
		},
		"added columns around a rewrite": {
			statements: []string{"ALTER TABLE orders ADD number serial",
				"ALTER TABLE orders DROP CONSTRAINT orders_pkey, ADD PRIMARY KEY (number)",
				"ALTER TABLE orders ADD token uuid DEFAULT gen_random_uuid()"},
			result: "SELECT count(DISTINCT token) = 100 FROM orders",
		},
		"other home": {
			setup:      "CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1), (2)",
			statements: []string{"ALTER TABLE notes SET (home_region = 'eu-west')"},
			result:     "SELECT count(*) = 2 FROM notes",
		},
		"inconvertible row": {
			setup:      "INSERT INTO orders VALUES (0, 1000000)",
			statements: []string{"DELETE FROM orders WHERE id = 0", "ALTER TABLE orders ALTER total TYPE numeric(5, 2)"},
			pattern:    `Row \(0, 1000000\) of defaultdb.public.orders is omitted`,
			result:     "SELECT min(id) = 1 FROM orders",
		},
		"rewrite in the copy": {
			setup:  "INSERT INTO orders VALUES (0, 1); " + changeType + "; DELETE FROM orders WHERE id = 0",
			result: "SELECT min(id) = 1 FROM orders",
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := servertest.Options{Regions: []string{"us-east", "eu-west"}}
			runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(4)
				servertest.Execute(t, connection, createOrders)
				servertest.Execute(t, connection, test.setup)
				copyNode := servertest.QueryValue[kv.NodeID](t, connection,
					"SELECT read_replicas[1] FROM regionsql.ranges WHERE table_name = 'orders' LIMIT 1")
				time.Sleep(time.Second)
				cluster.Isolate(copyNode)
				for _, statement := range test.statements {
					servertest.Execute(t, connection, statement)
				}
				cluster.Kill(4, 5, 6)
				cluster.Network.ResetConnections(servertest.GetHost(copyNode))
				cluster.Network.Heal()
				wipeAndRestart(t, cluster, 4, 5, 6)
				if name == "other home" || name == "dropped sequence" {
					time.Sleep(80 * time.Second) // The old rows and the sequence are due for collection.
				}
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), test.pattern)
				expectTrue(t, cluster.Connect(4), hasAllOrders, test.result)
			})
		})
	}
}

func TestS20RecoveryReadsOldRowsFromTheCopyOfAnotherLostRegion(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `CREATE TABLE east (id int) WITH (home_region = 'us-east');
			CREATE TABLE west (id int) WITH (home_region = 'us-west')`)
		servertest.Execute(t, connection, "INSERT INTO east VALUES (1); INSERT INTO west VALUES (2)")
		stopRegionalReplicas(cluster, 3, 1, 2)
		servertest.Execute(t, connection, "ALTER TABLE east SET (home_region = 'us-west')")
		servertest.Execute(t, connection, "ALTER TABLE west SET (home_region = 'us-east')")
		time.Sleep(time.Second)
		cluster.Kill(1, 2)
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), `public.west may lack rows .* region us-west`, "Recovered")
		requireOutput(t, cluster, 3, acceptLoss("us-west"), "Recovered")
		expectTrue(t, cluster.Connect(3), "SELECT sum(id) = 1 FROM east", "SELECT sum(id) = 2 FROM west")
	})
}

func TestS20RecoveryReportsOldRowsInADroppedRegion(t *testing.T) {
	options := servertest.Options{NodesPerRegion: 1, Regions: []string{"us-east", "us-west", "eu-west", "ap-south"}}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, createOrders+"; CREATE TABLE notes (id int) WITH (home_region = 'ap-south')")
		for _, node := range []kv.NodeID{4, 1, 2} {
			stopRegionalReplicas(cluster, node, 3)
		}
		servertest.Execute(t, connection, "ALTER TABLE notes SET (home_region = 'eu-west')")
		servertest.Execute(t, connection, "SET statement_timeout = '60s'")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('ap-south')")
		cluster.Kill(3)
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Table defaultdb.public.notes may lack rows", "Recovered")
		expectTrue(t, cluster.Connect(1), hasAllOrders)
	})
}

func TestS20RecoveryFillsAColumnThatTheBackupLacks(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(3), acceptLoss("eu-west")
		servertest.Execute(t, connection, createOrders+"; INSERT INTO orders VALUES (0, 0)")
		stopRegionalReplicas(cluster, 1, 3)
		stopRegionalReplicas(cluster, 2, 3)
		servertest.Execute(t, connection, "DELETE FROM orders WHERE id = 0")
		time.Sleep(5 * time.Second)
		options.Backup = takeBackup(t, connection, "")
		servertest.Execute(t, connection, "ALTER TABLE orders ADD number serial UNIQUE")
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, options, "the backup", `Column "number" .* is computed again`)
		expectTrue(t, cluster.Connect(1), hasAllOrders, "SELECT count(DISTINCT number) = 100 FROM orders WHERE number > 0")
	})
}

// stopRegionalReplicas fences the groups of regions on node alone, once it has their earlier commits.
func stopRegionalReplicas(cluster *servertest.Cluster, node kv.NodeID, regions ...kv.RegionID) {
	time.Sleep(5 * time.Second)
	registry := cluster.GetServer(node).Placement().Registry
	for _, group := range registry.Get().ListGroups() {
		if slices.Contains(regions, group.Partition.Home) {
			registry.Merge(&topology.GroupFence{Group: group.ID, Version: 1})
		}
	}
}
