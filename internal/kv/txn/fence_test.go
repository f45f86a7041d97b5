package txn_test

import (
	"bytes"
	"runtime/debug"
	"testing"

	"regionsql/internal/topology"
)

// getTopology inspects its caller, because nothing blocks between the planning of a commit and its validation.
func (c *testCluster) getTopology() *topology.Topology {
	later := c.topologyAfterPlanning.Load()
	if later == nil || bytes.Contains(debug.Stack(), []byte("partitionByGroup")) {
		return c.topology
	}
	return later
}

// The gateway pauses after it has routed its write, and meanwhile applies the fence. The leader keeps running.
func TestS20CommitPlannedBeforeAFenceDoesNotUseTheOldLeader(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		writer := c.begin(3).put(newKey(partitionA, "row"), 1)
		c.topologyAfterPlanning.Store(c.topology.Merge(&topology.GroupFence{Group: groupA, Version: 1}))
		c.expectCode(writer.tryCommit(), "58R01")
	})
}
