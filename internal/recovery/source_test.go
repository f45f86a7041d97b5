package recovery_test

import (
	"strings"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

var createUnreplicatedOrders = strings.Replace(createOrders, "WITH (", "WITH (read_replicas = 0, ", 1)

func TestS20RestartedVoterOfAMoveTargetIsACopy(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createUnreplicatedOrders)
		time.Sleep(2 * time.Second)
		servertest.Execute(t, connection, "SELECT regionsql.move_range('orders', 1)")
		time.Sleep(10 * time.Second)
		cluster.Kill(7, 8, 9)
		cluster.Restart(9)
		wipeAndRestart(t, cluster, 7, 8)
		requireOutput(t, cluster, 1, acceptPartial("eu-west"), "orders +the voter on node 9")
		expectTrue(t, connection, hasAllOrders)
	})
}

func TestS20NewerBackupReplacesAnOutdatedCopy(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(1), acceptPartial("eu-west")
		servertest.Execute(t, connection, createUnreplicatedOrders+"; UPDATE orders SET id = -id")
		time.Sleep(2 * time.Second)
		cluster.Kill(9)
		time.Sleep(3 * time.Second)
		servertest.Execute(t, connection, "UPDATE orders SET id = -id")
		options.Backup = takeBackup(t, connection, "")
		cluster.Kill(7, 8)
		cluster.Restart(9)
		wipeAndRestart(t, cluster, 7, 8)
		requireOutput(t, cluster, 1, servertest.RecoverOptions{Name: "eu-west"}, "orders +the voter on node 9")
		requireOutput(t, cluster, 1, options, "orders +the backup")
		expectTrue(t, connection, hasAllOrders, "SELECT min(id) = 1 FROM orders")
	})
}

func TestS20EmptiedNodeLosesATieWithTheCopyThatFilledIt(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), createCounters)
		time.Sleep(time.Second)
		wipeAndRestart(t, cluster, 1)
		requireOutput(t, cluster, 2, acceptLoss("us-east"), "counters +the log, replayed on node [23]")
	})
}

func TestS20MoveKeepsItsSourceUntilACopyOfTheTargetHasTheRows(t *testing.T) {
	runWithOneCopy(t, func(t *testing.T, cluster *servertest.Cluster, copyNode, _ clusterid.NodeID) {
		connection := cluster.Connect(copyNode)
		target := servertest.QueryValue[clusterid.GroupID](t, connection, "SELECT regionsql.move_range('orders', 1)")
		lagging := cluster.GetServer(copyNode).Placement().Registry.Get().Groups[target].ReadReplicas[0]
		cluster.Isolate(lagging)
		time.Sleep(10 * time.Second)
		cluster.Kill(5, 6, 7, 8)
		cluster.Network.ResetConnections(servertest.GetHost(lagging))
		cluster.Network.Heal()
		wipeAndRestart(t, cluster, 5, 6, 7, 8)
		requireOutput(t, cluster, copyNode, acceptLoss("eu-west"))
		expectTrue(t, connection, hasAllOrders)
	})
}

func TestS20SourceRemembersAReleaseAcrossARestart(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(1), acceptPartial("eu-west")
		servertest.Execute(t, connection, createUnreplicatedOrders+"; INSERT INTO orders VALUES (101, 0)")
		options.Backup = takeBackup(t, connection, "")
		servertest.Execute(t, connection, "DELETE FROM orders WHERE id = 101")
		source, err := cluster.GetServer(9).Placement().Host.GetFencedReplica(findGroup(t, connection, "orders"))
		testutil.RequireNoError(t, err)
		servertest.Execute(t, connection, "SELECT regionsql.move_range('orders', 1)")
		for start := time.Now(); len(source.GetReleasedSpans()) == 0; time.Sleep(100 * time.Microsecond) {
			if time.Since(start) > 20*time.Second {
				t.Fatal("node 9 has not applied the release")
			}
		}
		cluster.Kill(7, 8)
		time.Sleep(70 * time.Second) // The checkpoint after the release becomes durable.
		cluster.Restart(9)
		wipeAndRestart(t, cluster, 7, 8)
		requireOutput(t, cluster, 1, options, "orders +the voter on node 9")
		expectTrue(t, connection, hasAllOrders)
	})
}
