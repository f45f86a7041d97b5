package replication

import (
	"testing"
	"time"
)

// The leader's state machine is busy when an entry commits, so the other replicas apply that entry first.
func TestS18NoReplicaIsClosedBeyondWhatTheLeaderReports(t *testing.T) {
	runCluster(t, 1, []int{3, 1}, func(t *testing.T, c *cluster) {
		c.createGroup(regionalGroup, threeVoters, 4)
		c.write(regionalGroup, 1, 10)
		c.waitForReplicas(regionalGroup, 4)
		leader := c.findLeader(regionalGroup)
		g := leader.group
		g.manager.lock()
		g.claimMachine()
		closed := leader.clock.Now()
		g.getLeadership().propose(nil, closed)
		g.isEntryBatchDue = true
		g.markChanged()
		g.manager.dispatchAndUnlock(applyInBackground)
		defer func() {
			g.manager.lock()
			defer g.manager.mu.Unlock()
			g.releaseMachine()
		}()

		c.waitUntil("the read replica has the closed timestamp", time.Second, func() bool {
			_, applied := c.getMachine(4, regionalGroup).getProgress()
			return applied >= closed
		})
		if published := g.GetPublishedClosed(); published < closed {
			t.Errorf("the leader reports %d, but a replica is closed through %d", published, closed)
		}
	})
}
