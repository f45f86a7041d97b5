package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

// startBuyers starts local transactions that each reserve one unit of stock.
func (c *testCluster) startBuyers(stock []byte, count int) (results []chan error) {
	for range count {
		results = append(results, startOperation(func() error {
			buyer := c.begin(3)
			buyer.reserve(stock, 1)
			return buyer.tryCommit()
		}))
	}
	return results
}

func (c *testCluster) beginInteractive(node clusterid.NodeID) *client {
	started := &client{cluster: c, session: c.nodes[node].gateway.NewSession()}
	started.Txn = started.session.Begin(kv.TxnOptions{IsInteractive: true})
	return started
}

// exceedBudget has one lock of the west delay five buyers of stock. It sells six units.
func (c *testCluster) exceedBudget(stock []byte) {
	writer := c.beginInteractive(4)
	writer.update(stock, writer.lock(stock)-1)
	results := c.startBuyers(stock, 5)
	writer.commit()
	for _, result := range results {
		c.expectCode(<-result, "")
	}
}

func TestRowPastItsBudgetRefusesOnlyInteractiveCrossRegionExactReads(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 20).commit()
		c.exceedBudget(stock)
		elapsed := measureDuration(func() { c.expectCode(c.beginInteractive(4).tryPut(stock, 0), "53400") })
		expectEqual(c, "virtual time of the refusal", elapsed, wanRoundTrip)

		exporter := c.beginInteractive(2).put(stock, 0)
		c.expectCode(exporter.tryPut(newKey(partitionW, "order"), 1), "53400")
		exporter.Rollback()
		reader := c.beginInteractive(4).put(newKey(partitionW, "order"), 1)
		reader.get(stock)
		c.expectCode(reader.tryCommit(), "53400")

		c.beginInteractive(2).put(stock, 10).commit()
		buyer := c.beginInteractive(4)
		_, err := buyer.tryGet(stock, kv.ReadOptions{Columns: otherColumn.Set()})
		c.expectCode(err, "")
		buyer.reserve(stock, 1)
		buyer.commit()
		writer := c.begin(4)
		writer.update(stock, writer.lock(stock)-1).commit()

		time.Sleep(2 * time.Second)
		writer = c.beginInteractive(4)
		writer.update(stock, writer.lock(stock)-1).commit()
		expectEqual(c, "stock", c.read(1, stock), 7)
	})
}

func TestWaitForAGlobalLockDoesNotSpreadToOtherRows(t *testing.T) {
	t.Run("statement on an idle row", func(t *testing.T) { checkWaitDoesNotSpread(t, false) })
	t.Run("block on a hot row", func(t *testing.T) { checkWaitDoesNotSpread(t, true) })
}

func checkWaitDoesNotSpread(t *testing.T, isBlock bool) {
	runCluster(t, nil, func(c *testCluster) {
		first, second, begin := newKey(partitionA, "first"), newKey(partitionA, "second"), c.begin
		if isBlock {
			first, begin = newKey(partitionB, "first"), c.beginInteractive
			c.begin(1).put(first, 16).put(second, 10).commit()
			c.exceedBudget(first)
		} else {
			c.begin(1).put(first, 10).put(second, 10).commit()
		}
		remoteWriter := c.begin(4)
		committed := startOperation(remoteWriter.update(second, remoteWriter.lock(second)-1).tryCommit)
		results := append(c.startBuyers(second, 2), committed, startOperation(func() error {
			buyer := c.begin(2)
			buyer.reserve(first, 1)
			buyer.reserve(second, 1)
			return buyer.tryCommit()
		}))
		time.Sleep(time.Millisecond)

		writer := begin(2)
		writer.update(first, writer.lock(first)-1)
		failed := startOperation(func() error {
			defer writer.Rollback()
			return writer.tryPut(second, 0)
		})
		c.expectCode(<-c.startBuyers(first, 1)[0], "")
		expectEqual(c, "global commits before the buyer of the first row is done", len(committed), 0)
		c.expectCode(<-failed, "40001")
		for _, result := range results {
			c.expectCode(<-result, "")
		}
		expectEqual(c, "first row", c.read(1, first), 8)
		expectEqual(c, "second row", c.read(1, second), 6)
	})
}

// On a row that is not hot, a stalled interactive writer keeps its lock, so the wait spreads, but only once.
func TestWaitForAGlobalLockSpreadsOnceWithinTheBudget(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "first"), newKey(partitionA, "second")
		c.begin(1).put(first, 10).put(second, 10).commit()
		remoteWriter := c.begin(4)
		committed := startOperation(remoteWriter.update(second, remoteWriter.lock(second)-1).tryCommit)
		writer := c.beginInteractive(2)
		writer.update(first, writer.lock(first)-1)
		written := startOperation(func() error { return writer.put(second, 0).tryCommit() })
		bought := c.startBuyers(first, 1)[0]
		c.expectCode(<-committed, "")
		// The leader releases the global lock at its next tick.
		const tickInterval = 20 * time.Millisecond
		wait := measureDuration(func() { c.expectCode(<-bought, "") })
		if wait > tickInterval {
			c.Errorf("the buyer waited for %v after the global commit", wait)
		}
		c.expectCode(<-written, "")
		expectEqual(c, "first row", c.read(1, first), 8)
	})
}

func TestLocalBuyersWaitForOneOfManyGlobalLocks(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		const writerCount, initialStock = 20, 10_000
		const minLockDuration = 2*wanRoundTrip + globalLead + maxOffset
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, initialStock).commit()
		committed, soldCount := make(chan error, writerCount), int64(writerCount)
		for range writerCount {
			go func() {
				writer := c.begin(4)
				committed <- writer.update(stock, writer.lock(stock)-1).tryCommit()
			}()
		}
		for startedAt := time.Now(); len(committed) < writerCount && time.Since(startedAt) < time.Minute; soldCount++ {
			time.Sleep(20 * time.Millisecond)
			if wait := measureDuration(func() { c.expectCode(<-c.startBuyers(stock, 1)[0], "") }); wait > minLockDuration*3/2 {
				c.Errorf("a buyer waited for %v", wait)
			}
		}
		expectEqual(c, "stock", c.read(1, stock), initialStock-soldCount)
	})
}

func TestGlobalWriterOfAContendedRowWaitsForItsReaders(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 10).commit()
		writer, reader := c.begin(4).put(stock, 20), c.begin(2)
		reader.put(newKey(partitionW, "order"), 1).get(stock)
		results := append(c.startBuyers(stock, 3), startOperation(reader.tryCommit))
		writer.commit()
		for _, result := range results {
			c.expectCode(<-result, "")
		}
		expectEqual(c, "stock", c.read(1, stock), 17)
	})
}

// Each attempt takes its hold as a local transaction, and turns global during the next drain.
func TestRetriedCheckoutDoesNotStarveBehindGlobalLocks(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		const writerCount, maxAttemptCount = 60, 6
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, writerCount+1).commit()
		committed := make(chan error, writerCount)
		for range writerCount {
			go func() {
				writer := c.begin(4)
				committed <- writer.update(stock, writer.lock(stock)-1).tryCommit()
			}()
		}
		time.Sleep(wanRoundTrip)
		attemptCount := 1
		for buyer := c.begin(2); ; buyer.beginNext() {
			buyer.reserve(stock, 1)
			time.Sleep(50 * time.Millisecond)
			if buyer.put(newKey(partitionW, "order"), 1).tryCommit() == nil {
				break
			}
			attemptCount++
		}
		if attemptCount > maxAttemptCount {
			c.Errorf("the buyer needed %d attempts, expected at most %d", attemptCount, maxAttemptCount)
		}
		for range writerCount {
			c.expectCode(<-committed, "")
		}
		expectEqual(c, "stock", c.read(1, stock), 0)
	})
}

func TestUpgradeOfAGlobalHoldDoesNotStarveBehindLocalHolds(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 1000).commit()
		// A writer of a global row never yields its hold.
		writer, buyer := c.begin(4).put(newKey(kvkey.UnleasedGlobal, "price"), 1), c.begin(2)
		writer.reserve(stock, 1)
		buyer.reserve(stock, 1)
		committed := startOperation(func() error { return writer.update(stock, writer.lock(stock)-1).tryCommit() })
		// Each buyer commits only after the next has asked for its hold.
		for startedAt := time.Now(); len(committed) == 0 && time.Since(startedAt) < 4*time.Second; {
			previous := buyer
			time.AfterFunc(50*time.Millisecond, previous.commit)
			buyer = c.begin(2)
			buyer.reserve(stock, 1)
			time.Sleep(100 * time.Millisecond)
		}
		expectEqual(c, "commits of the writer while the buyers overlap", len(committed), 1)
		buyer.commit()
		c.expectCode(<-committed, "")
	})
}

// A read of another region defers each buyer's hold only at its prepare, so the hold passes the drain.
func TestDrainEndsDespiteHoldsThatTurnGlobal(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		const buyerCount = 50
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, buyerCount+1).commit()
		results := make(chan error, buyerCount)
		writer := c.begin(4)
		committed := startOperation(func() error { return writer.update(stock, writer.lock(stock)-1).tryCommit() })
		for i := range buyerCount {
			if i == 10 { // Aging alone takes about 1.2 s.
				expectEqual(c, "commits of the writer within 1 s", len(committed), 1)
			}
			go func() {
				buyer := c.begin(2)
				buyer.reserve(stock, 1)
				buyer.get(newKey(partitionW, "cart"))
				results <- buyer.tryCommit()
			}()
			time.Sleep(100 * time.Millisecond)
		}
		for range buyerCount {
			c.expectCode(<-results, "")
		}
		c.expectCode(<-committed, "")
		expectEqual(c, "stock", c.read(1, stock), 0)
	})
}

func TestWaitersStallOnceTheLockHolderTurnsGlobal(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second, remote := newKey(partitionA, "first"), newKey(partitionA, "second"), newKey(partitionW, "remote")
		c.begin(1).put(first, 10).put(second, 10).put(remote, 10).commit()
		holder := c.begin(1)
		holder.update(second, holder.lock(second)-1).lock(remote)
		results := append(c.startBuyers(second, 2), startOperation(func() error {
			buyer := c.begin(2)
			buyer.reserve(first, 1)
			buyer.reserve(second, 1)
			return buyer.tryCommit()
		}))
		time.Sleep(100 * time.Millisecond)
		written := startOperation(func() error {
			writer := c.begin(2)
			return writer.update(first, writer.lock(first)-1).tryCommit()
		})
		time.Sleep(100 * time.Millisecond)
		expectEqual(c, "finished writers of the first row", len(written), 1)
		holder.commit()
		for _, result := range append(results, written) {
			c.expectCode(<-result, "")
		}
		expectEqual(c, "first row", c.read(1, first), 8)
		expectEqual(c, "second row", c.read(1, second), 6)
	})
}

func TestWinnerOfADeadlockDoesNotWaitForTheVictimsAbort(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "first"), newKey(partitionA, "second")
		winner, victim := c.begin(1).put(first, 1), c.begin(4)
		time.Sleep(maxOffset)
		victim.put(second, 1)
		failed := startOperation(func() error {
			defer victim.Rollback()
			return victim.tryPut(first, 2)
		})
		time.Sleep(wanRoundTrip)
		expectEqual(c, "virtual time of the winner", measureDuration(func() { winner.put(second, 2).commit() }), 0)
		c.expectCode(<-failed, "40P01")
	})
}
