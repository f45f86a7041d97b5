package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv/protocol"
)

// runWithQueriedRow runs test once a query has met a prepare of skippedKey, which has the value 1. writer is on node 3,
// at roundTrip from that row's leader, and sets it and laterKey to 2.
func runWithQueriedRow(t *testing.T, roundTrip time.Duration, test func(c *testCluster, writer *client)) {
	runCluster(t, nil, func(c *testCluster) {
		c.commitSlowly(c.begin(1).put(skippedKey, 1), 2*time.Millisecond)
		c.beginQuery(1).query(nil, skippedKey)
		time.Sleep(2 * closeInterval)
		writer := c.begin(3).put(skippedKey, 2).put(laterKey, 2)
		c.setRoundTrip(1, 3, roundTrip)
		test(c, writer)
	})
}

func TestS27QuerySkipsALoggedPrepareWithinTheReadLag(t *testing.T) {
	runWithQueriedRow(t, 0, func(c *testCluster, writer *client) {
		c.logs[groupB].setHoldsCommits(true)
		time.AfterFunc(2*protocol.MaxReadLag, func() { c.logs[groupB].setHoldsCommits(false) })
		committed := startOperation(writer.tryCommit)
		time.Sleep(time.Millisecond)
		expectEqual(c, "value within the lag", c.beginQuery(1).query(nil, skippedKey), "[1]")
		time.Sleep(protocol.MaxReadLag)
		expectEqual(c, "value beyond the lag", c.beginQuery(1).query(nil, skippedKey), "[2]")
		c.expectCode(<-committed, "")
	})
}

func TestS27CommitIsReportedBeforeItIsAcknowledged(t *testing.T) {
	runWithQueriedRow(t, 10*time.Millisecond, func(c *testCluster, writer *client) {
		writer.commit()
		expectEqual(c, "value", c.beginQuery(1).query(nil, skippedKey), "[2]")
		time.Sleep(2 * wanRoundTrip)
		c.expectNothingPending()
	})
}

func TestS27CommitIsReportedBeforeAnotherGroupReleasesItsLocks(t *testing.T) {
	runWithQueriedRow(t, 10*time.Millisecond, func(c *testCluster, writer *client) {
		committed := startOperation(writer.tryCommit)
		c.begin(2).put(laterKey, 3).commit()
		expectEqual(c, "value after the commit of a successor", c.beginQuery(1).query(nil, skippedKey), "[2]")
		c.expectCode(<-committed, "")
	})
}
