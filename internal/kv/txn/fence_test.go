package txn_test

import (
	"bytes"
	"runtime/debug"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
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

// The old leader, node 1, asks for the outcome before it has caught up. Its followers have applied the commit.
func TestS20OldLeaderDoesNotAbortACommitWhoseRecordIsDropped(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		_, buyer := c.startRemoteReservation("stock")
		c.logs[clusterid.GlobalGroup].setStalled(true, 1)
		c.setBlocked(1, 3, true)
		buyer.commit()
		retired := c.topology.Groups[groupA].Edit()
		retired.Voters = nil
		c.topologyAfterPlanning.Store(c.topology.Merge(retired))
		time.Sleep(2 * protocol.RecordRetention)
		for id := range c.nodes[1].host.SummarizeAttempts(groupA) {
			record, _ := c.nodes[3].host.FindCommitRecord(id.Txn, groupA, 0)
			expectEqual(c, "the commit record is dropped", record == nil, true)
		}

		c.topologyAfterPlanning.Store(nil) // Node 1 has not heard of the retirement.
		c.setBlocked(1, 3, false)
		time.Sleep(protocol.RecordRetention)
		expectEqual(c, "unresolved attempts", len(c.nodes[1].host.SummarizeAttempts(groupA)), 1)
	})
}
