package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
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
			result:     "SELECT count(DISTINCT number) = 100 FROM orders",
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
				if name == "other home" {
					time.Sleep(80 * time.Second) // The old rows are due for collection.
				}
				requireOutput(t, cluster, 1, acceptLoss("eu-west"), test.pattern)
				expectTrue(t, cluster.Connect(4), hasAllOrders, test.result)
			})
		})
	}
}
