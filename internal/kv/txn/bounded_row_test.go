package txn_test

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// beginAfterRead is beginDeferring for a block whose first statement has read deferredKey, without its counter. That
// statement has learned of the update, and with atFollower also that the block writes. The follower then loses its
// lease, so it serves no further read.
func (c *testCluster) beginAfterRead(atFollower bool) *client {
	profile := new(kv.StatementProfile)
	profile.RecordUpdatedCounters(kv.Counters{Index: kvkey.GetIndexID(deferredKey), Columns: kvrow.Existence | valueColumn.Set()})
	if atFollower {
		trainPredictor(&profile.BeginsWriter)
	}
	buyer := c.beginDeferring()
	updateOptions := buyer.options
	buyer.options = kv.StatementOptions{Profile: profile, Locks: kv.LocksAfterHolds}
	_, err := buyer.tryGet(deferredKey, kv.ReadOptions{})
	c.expectCode(err, "")
	buyer.options = updateOptions
	c.logs[groupA].followerLeases[follower].Store(nil)
	return buyer
}

// runWithEachSourceOfBounds passes test each function that begins a block whose next update is to be deferred.
func runWithEachSourceOfBounds(t *testing.T, test func(c *testCluster, beginBuyer func() *client)) {
	for name, beginBuyer := range map[string]func(*testCluster) *client{
		"read by the update":           (*testCluster).beginDeferring,
		"earlier read at the follower": func(c *testCluster) *client { return c.beginAfterRead(true) },
		"earlier read at the leader":   func(c *testCluster) *client { return c.beginAfterRead(false) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDeepStock(t, func(c *testCluster) {
				c.setRoundTrip(1, follower, zoneRoundTrip)
				c.setRoundTrip(2, follower, zoneRoundTrip)
				time.Sleep(2 * maxOffset)
				test(c, func() *client { return beginBuyer(c) })
			})
		})
	}
}

// expectReservation checks the result of a reservation of one unit, and whether it has called the leader.
func (c *client) expectReservation(expected kv.EscrowResult, isDeferred bool) {
	c.cluster.Helper()
	duration := measureDuration(func() { expectEqual(c.cluster, "result", c.reserve(deferredKey, 1), expected) })
	expectEqual(c.cluster, "deferred", duration == 0, isDeferred)
}

func TestS26DeviationCoversEveryAcknowledgedDecrement(t *testing.T) {
	for name, decrement := range map[string]func(c *testCluster, quantity int64){
		"unapplied entry": func(c *testCluster, quantity int64) {
			c.logs[groupA].setStalled(true, follower)
			writer := c.begin(1)
			writer.reserve(deferredKey, quantity)
			writer.commit()
		},
		"undecided prepare": func(c *testCluster, quantity int64) {
			writer := c.begin(follower).put(laterKey, 1)
			writer.reserve(deferredKey, quantity)
			writer.commit()
		},
		"version above the closed timestamp": func(c *testCluster, quantity int64) {
			log := c.logs[groupA]
			log.setStalled(true, follower)
			writer := c.begin(1)
			writer.reserve(deferredKey, quantity)
			writer.commit()
			log.update(func() {
				for _, entry := range log.entries[log.applied[follower]:] {
					log.applied[follower]++
					log.replicas[follower].Apply(uint64(log.applied[follower]), entry.data)
				}
			})
		},
	} {
		for quantity, expected := range map[int64]kv.EscrowResult{1: kv.EscrowApplied, deepStock: kv.EscrowNoRow} {
			t.Run(fmt.Sprint(name, quantity), func(t *testing.T) {
				runWithEachSourceOfBounds(t, func(c *testCluster, beginBuyer func() *client) {
					decrement(c, quantity)
					buyer := beginBuyer()
					buyer.expectReservation(expected, expected == kv.EscrowApplied)
					buyer.commit()
				})
			})
		}
	}
}

func TestS26DeviationOfAnUnappliedReplacementIsUnbounded(t *testing.T) {
	runWithEachSourceOfBounds(t, func(c *testCluster, beginBuyer func() *client) {
		c.logs[groupA].setStalled(true, follower)
		writer := c.begin(1)
		_, err := writer.tryGet(deferredKey, kv.ReadOptions{Lock: kv.LockWait})
		c.expectCode(err, "")
		c.expectCode(writer.Put(deferredKey, newRow(0), valueColumn.Set()), "")
		writer.commit()
		beginBuyer().expectReservation(kv.EscrowNoRow, false)
	})
}

func TestS26DeviationOfAGlobalIntentNeedsTheGlobalLog(t *testing.T) {
	runWithEachSourceOfBounds(t, func(c *testCluster, beginBuyer func() *client) {
		c.begin(4).reserve(deferredKey, 1)
		time.Sleep(closeInterval)
		beginBuyer().expectReservation(kv.EscrowApplied, true)
		c.logs[clusterid.GlobalGroup].setStalled(true, 1, follower)
		time.Sleep(time.Second)
		beginBuyer().expectReservation(kv.EscrowApplied, false)
	})
}

func TestUpdateReadsItsRowAgainAfterALockOrADelay(t *testing.T) {
	for name, continueBlock := range map[string]func(*client){
		"lock":  func(buyer *client) { buyer.put(laterKey, 1) },
		"delay": func(*client) { time.Sleep(300 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDeepStock(t, func(c *testCluster) {
				time.Sleep(2 * maxOffset)
				buyer, writer := c.beginAfterRead(true), c.begin(1)
				writer.reserve(deferredKey, deepStock)
				writer.commit()
				continueBlock(buyer)
				c.logs[groupA].grantLease()
				expectEqual(c, "result", buyer.reserve(deferredKey, 1), kv.EscrowNoRow)
			})
		})
	}
}

func TestUpdateUsesAnEarlierReadOnceThatHasLearned(t *testing.T) {
	runWithDeepStock(t, func(c *testCluster) {
		c.setRoundTrip(1, follower, zoneRoundTrip)
		time.Sleep(2 * maxOffset)
		var read, update kv.StatementProfile
		trainPredictor(&update.UncontendedHolds)
		for _, isDeferred := range []bool{false, true} { // No follower has a lease.
			buyer := c.beginWithProfile(follower, &read)
			buyer.BeginStatement(buyer.options)
			c.expectCode(buyer.Get(c.Context(), [][]byte{deferredKey}, kv.ReadOptions{}, make([]kvrow.Row, 1)), "")
			buyer.options.Profile = &update
			buyer.expectReservation(kv.EscrowApplied, isDeferred)
			buyer.commit()
		}
		expectEqual(c, "stock", c.read(2, deferredKey), deepStock-2)
	})
}
