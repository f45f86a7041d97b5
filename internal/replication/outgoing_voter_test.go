package replication

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
)

func TestOutgoingGlobalVoterKeepsReceivingTheLog(t *testing.T) {
	runCluster(t, 1, []int{3, 2}, func(t *testing.T, c *cluster) {
		c.createGroup(clusterid.GlobalGroup, []clusterid.NodeID{1, 2, 3, 4, 5})
		time.Sleep(3 * time.Second)
		c.moveGroup(clusterid.GlobalGroup, []clusterid.NodeID{1, 2, 3, 4})
		c.requireThroughout("node 5 keeps up with node 4", 3*time.Second, func() bool {
			return c.getStatus(5, clusterid.GlobalGroup).AppliedIndex+1 >= c.getStatus(4, clusterid.GlobalGroup).AppliedIndex
		})
		if role := c.getStatus(5, clusterid.GlobalGroup).Role; role != RoleReadReplica {
			t.Errorf("node 5 has the role %s, expected %s", role, RoleReadReplica)
		}
	})
}
