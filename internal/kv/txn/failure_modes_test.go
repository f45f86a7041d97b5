package txn_test

import (
	"testing"
	"time"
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
