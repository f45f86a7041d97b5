package recovery_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

// The primary of two regions enforces no loss. The nodes of the other one answer, but store nothing of the new group.
func TestS20OldCopiesOutlastAStalledExportOfARegionThatEnforcesNoLoss(t *testing.T) {
	options := servertest.Options{Regions: []string{"us-east", "eu-west"}, NodesPerRegion: 4}
	runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE notes AS SELECT generate_series(1, 100) AS id")
		time.Sleep(5 * time.Second)
		groups := cluster.GetServer(5).Placement().Registry.Get().Groups
		voters := groups[servertest.QueryValue[clusterid.GroupID](t, connection, "SELECT group_id FROM regionsql.ranges")].Voters
		newGroup := slices.Max(slices.Collect(maps.Keys(groups))) + 1
		mergeInWest := func(fence topology.GroupFence) {
			for _, node := range cluster.ListNodes("eu-west") {
				cluster.GetServer(node).Placement().Registry.Merge(&fence)
			}
		}
		wipeAndRestart(t, cluster, voters[1:]...)
		go func() {
			for t.Context().Err() == nil && cluster.GetServer(5).Placement().Registry.Get().Groups[newGroup] == nil {
				time.Sleep(10 * time.Millisecond)
			}
			mergeInWest(topology.GroupFence{Group: newGroup, Version: 1, ClusterEpoch: 1})
		}()
		_, err := cluster.Recover(t.Context(), voters[0], acceptLoss("us-east"))
		testutil.ExpectError(t, err, "have not received the recovered rows")
		time.Sleep(20 * time.Second)
		cluster.Kill(1, 2, 3, 4)
		mergeInWest(topology.GroupFence{Group: newGroup, Version: 2})
		time.Sleep(10 * time.Second)
		requireOutput(t, cluster, 5, destroyOthers(cluster, 5, 6, 7, 8), "Recovered")
		wipeAndRestart(t, cluster, 1, 2, 3, 4)
		requireOutput(t, cluster, 5, acceptLoss("us-east"), "Recovered")
		expectTrue(t, cluster.Connect(5), "SELECT count(*) = 100 FROM notes")
	})
}
