package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// Nodes 1 and 2 have global entries that the recovery has lost. Out of reach of the recovered cluster, an operator starts another
// recovery on them, which is interrupted after its fence.
func TestS21LaterFenceRevivesNoLostEntryOfAnExcludedNode(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(3)
		servertest.Execute(t, connection, createPrices)
		loseGlobalEntries(t, cluster, "UPDATE prices SET price = 0")
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered")
		servertest.Execute(t, connection, "INSERT INTO prices VALUES (2, 20)")
		cluster.Isolate(3)
		cluster.Restart(1, 2)
		waitUntilJoined(t, cluster, 1, 2)
		mergeGlobalFence(cluster, cluster.GetServer(1).Placement().Host.Clock.Physical(), 0, 1, 2)
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)
		_, err := cluster.Recover(t.Context(), 1, acceptLoss("global"))
		testutil.ExpectError(t, err, "an earlier recovery has excluded the node of this connection")
		requireOutput(t, cluster, 3, acceptLoss("global"), "has its quorum")
		wipeAndRestart(t, cluster, 1, 2)
		cluster.WaitUntilReady(1)
		expectTrue(t, cluster.Connect(1), "SELECT array_agg(price ORDER BY id) = '{10,20}' FROM prices")
	})
}

// Nodes 1 and 2 stopped before the others, so they have no lost entry. Node 1 still has the only voter of its destroyed region.
func TestS21ExcludedNodeWithALaterFenceLosesNoCommit(t *testing.T) {
	runInVirtualTime(t, servertest.Options{Regions: []string{"a", "b", "c", "d", "e"}, NodesPerRegion: 1}, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(5)
		servertest.Execute(t, connection, createPrices)
		servertest.Execute(t, connection, "CREATE TABLE notes (id int PRIMARY KEY) WITH (home_region = 'a'); INSERT INTO notes VALUES (1)")
		time.Sleep(5 * time.Second)
		cluster.Kill(1, 2)
		time.Sleep(10 * time.Second)
		cluster.Kill(3)
		requireOutput(t, cluster, 5, destroyOthers(cluster, 4, 5), "Recovered")
		servertest.Execute(t, connection, "INSERT INTO prices VALUES (2, 20)")
		cluster.Isolate(1, 2)
		cluster.Restart(1, 2)
		waitUntilJoined(t, cluster, 1, 2)
		mergeGlobalFence(cluster, cluster.GetServer(1).Placement().Host.Clock.Physical(), 0, 1, 2)
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)
		options := acceptLoss("global")
		options.DestroyedRegions = []string{"c"}
		_, err := cluster.Recover(t.Context(), 1, options)
		testutil.ExpectError(t, err, "an earlier recovery has excluded the node of this connection")
		requireOutput(t, cluster, 5, options, "Recovered")
		time.Sleep(10 * time.Second)
		returned := cluster.Connect(1)
		expectRefusal(t, returned, "INSERT INTO notes VALUES (2)", "58R01")
		requireOutput(t, cluster, 5, acceptLoss("a"), "Recovered")
		expectTrue(t, returned, "SELECT array_agg(id) = '{1}' FROM notes", "SELECT array_agg(price ORDER BY id) = '{10,20}' FROM prices")
	})
}
