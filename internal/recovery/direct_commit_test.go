package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
)

// The update of stock is a dependent attempt, and that of sales its one-phase coordinator.
func TestS20SurvivingHalfOfADirectCommitWithAHoldCausesNoRollback(t *testing.T) {
	for _, lostTable := range []string{"stock", "sales"} {
		t.Run(lostTable, func(t *testing.T) {
			runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
				lostConnection, homes := cluster.Connect(7), map[string]string{"stock": "us-east", "sales": "us-east"}
				homes[lostTable] = "eu-west"
				for _, name := range []string{"stock", "sales"} {
					servertest.Execute(t, lostConnection, fmt.Sprintf(`CREATE TABLE %[1]s (id int PRIMARY KEY, amount int)
						WITH (home_region = '%[2]s'); INSERT INTO %[1]s VALUES (1, 100)`, name, homes[name]))
				}
				servertest.Execute(t, lostConnection,
					"CREATE TABLE notes (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 4)")
				time.Sleep(10 * time.Second)
				copyNodes := servertest.QueryValue[[]kv.NodeID](t, lostConnection,
					"SELECT read_replicas FROM regionsql.ranges WHERE table_name = '"+lostTable+"'")
				isCopy := func(node kv.NodeID) bool { return slices.Contains(copyNodes, node) }
				survivor := slices.DeleteFunc(cluster.ListNodes("us-east"), isCopy)[0]
				connection := lostConnection
				if lostTable == "stock" {
					connection = cluster.Connect(survivor)
				}
				cluster.Isolate(copyNodes...)
				time.Sleep(6 * time.Second)
				servertest.Execute(t, connection, "SET direct_commit = on")
				servertest.Execute(t, connection,
					"UPDATE sales SET amount = amount + 1 WHERE id = 1; UPDATE stock SET amount = amount - 1 WHERE id = 1")
				servertest.Execute(t, lostConnection, "INSERT INTO notes VALUES (1)")
				time.Sleep(150 * time.Millisecond)
				cluster.Kill(7, 8, 9)
				for _, node := range copyNodes {
					cluster.Network.ResetConnections(servertest.GetHost(node))
				}
				cluster.Network.Heal()
				wipeAndRestart(t, cluster, 7, 8, 9)
				requireOutput(t, cluster, survivor, acceptLoss("eu-west"), "only in part: (1|unknown)")
				expectTrue(t, cluster.Connect(survivor), "SELECT count(*) = 1 FROM notes")
			})
		})
	}
}

func TestS20PlanCountsADirectCommitThatAnotherLostRegionLacks(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE east (id int); CREATE TABLE west (id int) WITH (home_region = 'us-west')")
		stopRegionalReplicas(cluster, 3, 2)
		servertest.Execute(t, connection, "SET direct_commit = on")
		servertest.Execute(t, connection, "INSERT INTO east VALUES (1); INSERT INTO west VALUES (1)")
		time.Sleep(300 * time.Millisecond)
		cluster.Kill(1, 2)
		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered")
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, servertest.RecoverOptions{Name: "us-east"}, "only in part: 1")
	})
}
