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
