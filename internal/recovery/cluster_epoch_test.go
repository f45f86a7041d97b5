package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

func expectExcluded(t *testing.T, cluster *servertest.Cluster, nodes ...clusterid.NodeID) {
	t.Helper()
	for _, node := range nodes {
		testutil.ExpectError(t, cluster.KillAndGetError(node), "missed the recovery")
	}
}

func TestS21OldMajorityThatStartsWithinReachServesNothing(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(1), createPrices)
		time.Sleep(time.Second)
		lost := cluster.ListNodes("us-east", "us-west")
		cluster.Kill(lost...)
		requireOutput(t, cluster, 7, destroyOthers(cluster, 7), "Recovered")
		cluster.Restart(lost...)
		for start := time.Now(); time.Since(start) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
			if connection, err := cluster.TryConnect(t.Context(), 1); err == nil {
				if _, err := connection.Exec(t.Context(), "SELECT * FROM prices"); err == nil {
					t.Error("an old node answered a fresh read")
				}
				connection.Close(t.Context())
			}
		}
		expectExcluded(t, cluster, lost...)
	})
}

func TestS21OldMajorityStopsOnceItReachesTheRecoveredCluster(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		cluster.Isolate(3)
		requireOutput(t, cluster, 3, destroyOthers(cluster, 3), "Recovered")
		cluster.Network.Heal()
		time.Sleep(3 * time.Second)
		expectExcluded(t, cluster, 1, 2)
	})
}

// The record stands for one that node 6 has saved, and whose log entry no survivor has.
func TestS21SurvivorsShareTheTopologyOfLostEntries(t *testing.T) {
	runInVirtualTime(t, servertest.Options{NodesPerRegion: 2}, func(t *testing.T, cluster *servertest.Cluster) {
		cluster.Kill(1, 2, 3, 4)
		cluster.GetServer(6).Placement().Registry.Merge(&topology.Group{ID: clusterid.GlobalGroup + 1, Version: 2})
		requireOutput(t, cluster, 5, destroyOthers(cluster, 5), "Recovered")
		servertest.Execute(t, cluster.Connect(5), createOrders)
		expectTrue(t, cluster.Connect(6), hasAllOrders)
	})
}

// A recovery that has not lifted its fence stops no node.
func TestS21NodesWithDifferentFencesExchangeNoMessage(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		cluster.GetServer(3).Placement().Registry.Merge(&topology.GroupFence{Group: clusterid.GlobalGroup, Version: 1, Time: 1})
		time.Sleep(5 * time.Second)
		if reports := cluster.GetServer(1).Placement().CollectReports(t.Context()); len(reports) != 2 {
			t.Errorf("node 1 reaches %d nodes, expected only itself and node 2", len(reports))
		}
	})
}
