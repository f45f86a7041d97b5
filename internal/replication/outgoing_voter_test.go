package replication

import (
	"testing"
	"time"

	"regionsql/internal/kv"
)

func TestOutgoingGlobalVoterKeepsReceivingTheLog(t *testing.T) {
	runCluster(t, 1, []int{3, 2}, func(t *testing.T, c *cluster) {
		c.createGroup(kv.GlobalGroup, []kv.NodeID{1, 2, 3, 4, 5})
		time.Sleep(3 * time.Second)
		c.moveGroup(kv.GlobalGroup, []kv.NodeID{1, 2, 3, 4})
		c.requireThroughout("node 5 keeps up with node 4", 3*time.Second, func() bool {
			return c.getStatus(5, kv.GlobalGroup).AppliedIndex+1 >= c.getStatus(4, kv.GlobalGroup).AppliedIndex
		})
		if role := c.getStatus(5, kv.GlobalGroup).Role; role != RoleReadReplica {
			t.Errorf("node 5 has the role %s, expected %s", role, RoleReadReplica)
		}
	})
}
