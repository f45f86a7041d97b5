package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

// The backlog of 2 MB takes 20 s on the leader's link, since each append is sent twice.
func TestDistantVoterTakesItsBacklogFromAnotherReplica(t *testing.T) {
	runCluster(t, 1, []int{1, 1, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, threeVoters)
		c.waitForPlacement(clusterid.GlobalGroup)
		c.isolate(3)
		c.write(clusterid.GlobalGroup, 200, 10_000)
		c.network.SetBandwidth("node1", 200_000)
		c.network.Heal()
		c.waitForReplicas(clusterid.GlobalGroup, 3)
		time.Sleep(time.Second)
		c.requireThroughout("node 3 stays current", 10*time.Second, c.isFresh(clusterid.GlobalGroup, time.Second, 3))
		c.waitUntil("node 3 needs only the appends", 2*time.Minute, func() bool {
			return c.countRemoteSources(clusterid.GlobalGroup, 3) == 0
		})
	})
}
