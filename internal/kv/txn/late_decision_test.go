package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// The last response to a local commit of node 3 is delayed by 10 s, in which its global replica may be stalled.
func TestS20GatewayDoesNotAcknowledgeAnAttemptThatARecoveryMayHaveAborted(t *testing.T) {
	for name, test := range map[string]struct {
		isStalled, isFenced bool
	}{
		"known fence":   {isFenced: true},
		"unknown fence": {isStalled: true, isFenced: true},
		"no fence":      {isStalled: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nil, func(c *testCluster) {
				writer := c.begin(3)
				writer.options.UnavailableTimeout = time.Minute
				writer.put(newKey(partitionA, "row"), 1).put(newKey(partitionB, "row"), 1)
				c.logs[groupA].setHoldsCommits(true)
				committed := startOperation(writer.tryCommit)
				time.Sleep(time.Second)
				c.logs[clusterid.GlobalGroup].setStalled(test.isStalled, 3)
				time.Sleep(9 * time.Second)
				if test.isStalled {
					c.logs[groupA].setHoldsCommits(false)
					time.Sleep(time.Second)
				}
				if test.isFenced {
					c.topologyAfterPlanning.Store(c.topology.Merge(&topology.GroupFence{Group: groupB, Version: 1}))
				}
				c.logs[groupA].setHoldsCommits(false)
				c.logs[clusterid.GlobalGroup].setStalled(false, 3)
				if err := <-committed; test.isFenced {
					c.expectCode(err, "40003")
				} else if err != nil {
					t.Errorf("the commit failed with %v, expected success", err)
				}
			})
		})
	}
}
