package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
)

func (c *testCluster) beginDirect(node kv.NodeID) *client {
	session := c.nodes[node].gateway.NewSession()
	return &client{cluster: c, session: session, Txn: session.Begin(kv.TxnOptions{CommitsDirectly: true})}
}

// createRemoteStock returns a row of the west region with 10 units.
func (c *testCluster) createRemoteStock(name string) []byte {
	stock := newKey(partitionW, name)
	c.begin(4).put(stock, 10).commit()
	return stock
}

// startDirectCheckout writes the row name in groups A and B, and reserves a unit of stock, through node 3.
func (c *testCluster) startDirectCheckout(name string, stock []byte) *client {
	buyer := c.beginDirect(3).put(newKey(partitionB, name), 1).put(newKey(partitionA, name), 1)
	buyer.reserve(stock, 1)
	return buyer
}

func TestDirectCheckoutTakesOneRoundTripWithoutTheGlobalLog(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := c.createRemoteStock("stock")
		c.startDirectCheckout("opens the connections", stock).Rollback()
		time.Sleep(time.Second)
		c.logs[kv.GlobalGroup].setHoldsCommits(true)
		expectEqual(c, "duration", measureDuration(func() { c.startDirectCheckout("order", stock).commit() }), wanRoundTrip)
		expectEqual(c, "wait of a reader at home", measureDuration(func() { expectEqual(c, "stock", c.read(5, stock), 9) }), wanRoundTrip/2)
		time.Sleep(time.Second)
		c.expectNothingPending()
	})
}

func TestDirectCommitPreparesWhatTheDependentAttemptLacks(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		for name, variant := range map[string]struct {
			continueCheckout func(buyer *client, stock []byte)
			expectedStock    int64
		}{
			"second reservation": {func(buyer *client, stock []byte) { buyer.reserve(stock, 2) }, 7},
			"read of the row":    {func(buyer *client, stock []byte) { expectEqual(c, "own read", buyer.get(stock), 9) }, 9},
			"global write":       {func(buyer *client, _ []byte) { buyer.put(newKey(kv.UnleasedGlobal, "price"), 1) }, 9},
			"savepoint":          {func(buyer *client, _ []byte) { buyer.RollbackTo(2) }, 10},
			"slow client":        {func(*client, []byte) { time.Sleep(time.Second) }, 9},
		} {
			stock := c.createRemoteStock(name)
			buyer := c.startDirectCheckout(name, stock)
			variant.continueCheckout(buyer, stock)
			buyer.commit()
			expectEqual(c, "stock after a "+name, c.read(5, stock), variant.expectedStock)
			expectEqual(c, "order after a "+name, c.read(5, newKey(partitionA, name)), 1)
			time.Sleep(time.Second)
			c.expectNothingPending()
		}
	})
}

func TestS5ReadSeesDirectCommitAboveItsClock(t *testing.T) {
	skews := map[kv.NodeID]time.Duration{2: -45 * time.Millisecond, 4: -45 * time.Millisecond, 5: -45 * time.Millisecond}
	runCluster(t, skews, func(c *testCluster) {
		stock := c.createRemoteStock("stock")
		for reader := kv.NodeID(1); reader <= nodeCount; reader++ {
			c.startDirectCheckout("order", stock).commit()
			expectEqual(c, "stock", c.read(reader, stock), 10-int64(reader))
		}
	})
}

func TestS7DirectCommitChecksReadsOfBothRegions(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		east, west := newKey(partitionA, "row"), newKey(partitionW, "row")
		for _, beginWinner := range []func(kv.NodeID) *client{c.begin, c.beginDirect} {
			for _, gateway := range []kv.NodeID{2, 5} {
				winner, loser := beginWinner(3), c.beginDirect(gateway)
				winner.put(east, 1).get(west)
				loser.put(west, 1).get(east)
				winner.commit()
				c.expectCode(loser.tryCommit(), "40001")
			}
		}
	})
}

func TestS8DirectCommitNeedsCurrentGlobalReads(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price, order := newKey(kv.LeasedGlobal, "price"), newKey(partitionW, "order")
		buyer := c.beginDirect(2)
		buyer.put(order, 1).get(price)
		c.setBlocked(2, 4, true)
		committed := startOperation(buyer.tryCommit)
		c.begin(3).put(price, 2).commit()
		c.setBlocked(2, 4, false)
		c.expectCode(<-committed, "40001")
	})
}

func TestS8DirectCommitUsesTheGlobalLogIfNoPrepareCanArriveInTime(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		order := newKey(partitionW, "order")
		c.setRoundTrip(2, 4, 3*globalLead)
		buyer := c.beginDirect(2)
		buyer.put(order, 1).get(newKey(kv.UnleasedGlobal, "price"))
		buyer.commit()
		expectEqual(c, "order", c.read(5, order), 1)
	})
}

// The dependent group may abort once the coordinator's clock has passed the attempt's limit.
func TestS8DependentAttemptBoundsItsLocalAttempt(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := c.createRemoteStock("stock")
		c.startDirectCheckout("opens the connections", stock).Rollback()
		time.Sleep(time.Second)
		buyer := c.startDirectCheckout("order", stock)
		time.Sleep(90 * time.Millisecond)
		c.setRoundTrip(3, 1, 30*time.Millisecond)
		buyer.commit()
		expectEqual(c, "round trips of the last statement and the commit", buyer.Stats().CrossRegionRoundTrips, 2)
		expectEqual(c, "stock", c.read(5, stock), 9)
	})
}

func TestS14DependentAttemptFollowsItsCoordinator(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		for name, isCommitted := range map[string]bool{"logged": true, "lost": false} {
			stock, expectedStock, expectedOrder := c.createRemoteStock(name), int64(9), int64(1)
			c.startDirectCheckout("opens the connections", stock).Rollback()
			time.Sleep(time.Second)
			buyer := c.startDirectCheckout(name, stock)
			// The coordinator, group A, logs its prepare. The outcome depends on group B.
			c.logs[groupB].setHoldsCommits(true)
			committed := startOperation(buyer.tryCommit)
			time.Sleep(time.Millisecond)
			c.isolate(3)
			if time.Sleep(2 * time.Second); !isCommitted {
				c.logs[groupB].changeLeader(2)
				expectedStock, expectedOrder = 10, absent
			}
			c.logs[groupB].setHoldsCommits(false)
			expectEqual(c, "stock", c.read(5, stock), expectedStock)
			expectEqual(c, "order", c.read(1, newKey(partitionA, name)), expectedOrder)
			c.expectCode(<-committed, "40003")
			c.expectNothingPending()
			c.network.Heal()
			time.Sleep(3 * time.Second)
		}
	})
}

func TestS14OutcomeIsKeptForTheDependentGroup(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := c.createRemoteStock("stock")
		c.startDirectCheckout("opens the connections", stock).Rollback()
		time.Sleep(time.Second)
		buyer := c.startDirectCheckout("order", stock)
		c.isolate(4)
		c.isolate(5)
		buyer.commit()
		c.logs[groupW].changeLeader(5)
		time.Sleep(time.Minute)
		_, err := c.begin(5).tryGet(stock, kv.ReadOptions{Columns: valueColumn.Set()})
		c.expectCode(err, "58R01")
		c.network.Heal()
		time.Sleep(10 * time.Second)
		expectEqual(c, "stock", c.read(5, stock), 9)
	})
}

func TestS14DependentAttemptDoesNotDeadlockWithAReader(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, total := c.createRemoteStock("stock"), newKey(partitionA, "total")
		buyer := c.startDirectCheckout("order", stock)
		auditor := c.begin(5).put(total, 1)
		committed := startOperation(func() error { return buyer.put(total, 2).tryCommit() })
		expectEqual(c, "stock before the commit", auditor.get(stock), 10)
		auditor.Rollback()
		c.expectCode(<-committed, "")
		expectEqual(c, "stock after the commit", c.read(5, stock), 9)
	})
}
