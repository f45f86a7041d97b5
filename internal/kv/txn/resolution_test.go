package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// The test plays an abandoned escrow attempt that reaches the leader after the commit record.
func TestAttemptLoggedAfterItsCommitRecordIsResolved(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, leader := newKey(partitionA, "stock"), c.nodes[1].host
		c.begin(1).put(stock, 10).commit()
		buyer := c.begin(4)
		buyer.reserve(stock, 1)
		late := &protocol.EscrowRequest{Group: groupA, Txn: leader.ListLocks()[0].Txn, Attempt: 99, Write: protocol.Write{
			Key: stock, Kind: protocol.Add, Changed: valueColumn.Set(), Value: newRow(-1), Hold: &protocol.Hold{Total: newRow(-1)},
		}}
		committed := startOperation(buyer.tryCommit)
		time.Sleep(wanRoundTrip)
		if response, err := leader.Router.CallLeader(c.Context(), late); err != nil || response.Status != protocol.OK {
			c.Errorf("the late request returned %+v and error %v, expected it to be logged", response, err)
		}
		c.expectCode(<-committed, "")
		time.Sleep(time.Minute)
		c.expectNothingPending()
		expectEqual(c, "stock", c.read(2, stock), 9)
	})
}

func TestAttemptWithUnroutedParticipantIsResolved(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		writer := c.begin(3).put(newKey(partitionA, "row"), 1)
		c.expectCode(writer.Put(newKey(kvkey.Partition{Home: 1, Class: 9}, "row"), newRow(1), kvrow.AllColumns), "")
		c.logs[groupA].setHoldsCommits(true)
		committed := startOperation(writer.tryCommit)
		time.Sleep(time.Millisecond)
		c.isolate(3)
		c.logs[groupA].setHoldsCommits(false)
		c.expectCode(<-committed, "58R01")
		time.Sleep(10 * time.Second)
		c.expectNothingPending()
	})
}

func TestS11NewLeaderKnowsHoldsFromACheckpoint(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 1).commit()
		buyer := c.begin(4)
		buyer.reserve(stock, 1)
		time.Sleep(6 * time.Second)
		c.logs[groupA].restore(2)
		c.logs[groupA].changeLeader(2)
		contender := startOperation(func() kv.EscrowResult { return c.begin(1).reserve(stock, 1) })
		time.Sleep(time.Second)
		buyer.commit()
		expectEqual(c, "contender", <-contender, kv.EscrowNoRow)
	})
}
