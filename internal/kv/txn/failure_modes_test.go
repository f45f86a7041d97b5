package txn_test

import (
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// docs/failure-modes.md describes each scenario.

func TestS5ReadSeesCommitAfterSlowNodeBecomesLeader(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		key := newKey(partitionA, "row")
		for peer := range c.nodes {
			c.setRoundTrip(2, peer, 2*maxOffset)
		}
		time.Sleep(time.Second)
		c.begin(1).put(key, 1).commit()
		reader := c.begin(2)
		reader.get(newKey(partitionB, "row"))
		if reader.ReadTimestamp() >= c.nodes[1].clock.Physical() {
			c.Fatal("the snapshot is not below the commit")
		}
		c.logs[groupA].changeLeader(2)
		expectEqual(c, "row", reader.get(key), 1)
	})
}

func TestFollowerReadResolvesIntentOfCrashedGateway(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "row"), newKey(partitionB, "row")
		writer := c.begin(3).put(first, 1).put(second, 1)
		c.logs[groupB].setHoldsCommits(true)
		committed := startOperation(writer.tryCommit)
		time.Sleep(time.Millisecond)
		c.isolate(3)
		c.logs[groupB].setHoldsCommits(false)
		reader := c.begin(4)
		if elapsed := measureDuration(func() { expectEqual(c, "sum of both rows", reader.get(first)+reader.get(second), 2) }); elapsed > time.Second {
			c.Errorf("the read waited for %v", elapsed)
		}
		c.expectCode(<-committed, "40003")
	})
}

func TestLaterInsertIsNeverVisibleWithoutEarlierInsert(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		first, second := newKey(partitionA, "first"), newKey(partitionB, "second")
		for peer := range c.nodes {
			c.setRoundTrip(2, peer, 2*maxOffset)
		}
		time.Sleep(time.Second)
		observer := c.begin(3)
		expectEqual(c, "first row", observer.get(first), absent)
		c.begin(1).put(first, 1).commit()
		c.begin(2).put(second, 1).commit()
		// The slow clock puts the second insert below the snapshot, so only the commit can refuse.
		expectEqual(c, "second row", observer.get(second), 1)
		c.expectCode(observer.put(newKey(partitionA, "result"), 1).tryCommit(), "40001")
	})
}

func TestReadThatHasPanickedIsNotSentToAnotherReplica(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		var requestCount atomic.Int32
		for _, node := range c.nodes {
			node.host.Transport.Handle(protocol.MethodRead, func(request transport.Request) {
				requestCount.Add(1)
				codec.EncodeTemporarily(&protocol.Response{Status: protocol.InternalError}, request.Reply)
			})
		}
		c.nodes[4].host.RemoveReplica(groupA)
		for _, staleness := range []time.Duration{0, time.Second} {
			reader := c.begin(4)
			reader.options.MaxStaleness = staleness
			_, err := reader.tryGet(newKey(partitionA, "a"), kv.ReadOptions{})
			c.expectCode(err, "XX000")
			expectEqual(c, "the number of requests", requestCount.Swap(0), 1)
			reader.Rollback()
		}
	})
}
