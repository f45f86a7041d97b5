package health_test

import (
	"net/http"
	"testing"
	"time"

	"regionsql/internal/replication"
	"regionsql/internal/server/servertest"
)

func TestRollingReplacementOfDisksOnReadinessKeepsTheRows(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		for _, node := range c.ListNodes("eu-west") {
			c.Wipe(node)
			c.Restart(node)
			c.WaitUntilReady(node)
			for _, status := range c.GetServer(node).Placement().Replication.GetStatus() {
				if status.Role == replication.RoleLearner {
					c.t.Fatalf("node %d is ready as a learner of group %d", node, status.Group)
				}
			}
		}
		servertest.WaitUntilTrue(c.t, c.connection, 0, "SELECT count(*) = 1 FROM orders")
	})
}

// During a move the topology no longer lists node 7, but Raft still counts on its vote.
func TestOutgoingVoterWithAnEmptyDiskIsNotReady(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		c.startStalledMove(7)
		c.Wipe(7)
		c.Restart(7)
		for range 10 * detectionTime / time.Second {
			time.Sleep(time.Second / 10)
			c.expectResponse(7, "/health/ready", http.StatusServiceUnavailable, "")
		}
		c.Restart(10)
		c.WaitUntilReady(7)
	})
}
