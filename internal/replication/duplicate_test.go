package replication

import (
	"testing"
	"time"
)

func TestS12EnvelopeOfAnotherDiskDoesNotDiscardARunningOne(t *testing.T) {
	runRegionalGroup(t, 3, func(t *testing.T, c *cluster) {
		member, observer := c.getMemberID(2, regionalGroup), c.nodes[1].manager
		observer.lock()
		observer.admitEnvelope(observer.getPeer(2), &envelope{sender: diskProgress{drawIdentity(), drawIdentity(), 1}})
		observer.dispatchAndUnlock(applyInBackground)
		time.Sleep(5 * time.Second)
		if c.getMemberID(2, regionalGroup) != member {
			t.Error("node 2 discarded its Raft state")
		}
	})
}
