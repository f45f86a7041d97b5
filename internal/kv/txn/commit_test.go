package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

func TestS7ChangedReadsAbort(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		for _, written := range []kvkey.Partition{partitionA, partitionB, partitionW} {
			key := newKey(partitionA, "row")
			pointReader, spanReader := c.begin(2), c.begin(2)
			pointReader.get(key)
			spanReader.scan(kv.Scan{Span: kvkey.PrefixSpan(key)})
			pointReader.put(newKey(written, "first"), 1)
			spanReader.put(newKey(written, "second"), 1)
			c.begin(1).put(key, 1).commit()
			c.expectCode(pointReader.tryCommit(), "40001")
			c.expectCode(spanReader.tryCommit(), "40001")
			time.Sleep(time.Second)
			c.expectNothingPending()
		}
	})
}

func TestS7ReadsStayLockedUntilTheOutcome(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "first"), newKey(partitionW, "second")
		reader := c.begin(1)
		reader.scan(kv.Scan{Span: kvkey.PrefixSpan(first)})
		committed := startOperation(reader.put(second, 1).tryCommit)
		time.Sleep(10 * time.Millisecond)
		c.begin(1).put(first, 1).commit()
		// The insert follows the reader, so whoever sees it must also see the reader's write.
		expectEqual(c, "the reader's write", c.read(4, second), 1)
		c.expectCode(<-committed, "")
	})
}

func TestS7LocksLostWithTheLeaderAreTakenAgain(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		counter, stock, untouched := newKey(partitionA, "counter"), newKey(partitionA, "stock"), newKey(partitionA, "untouched")
		c.begin(1).put(counter, 0).put(stock, 1).put(untouched, 1).commit()
		writer, buyer, survivor := c.begin(2).put(counter, 1), c.begin(2), c.begin(2)
		buyer.reserve(stock, 1)
		survivor.reserve(untouched, 1)
		c.logs[groupA].changeLeader(3)
		contender := c.begin(1).put(counter, 1)
		expectEqual(c, "contender's reservation", contender.reserve(stock, 1), kv.EscrowApplied)
		contender.commit()
		c.expectCode(writer.tryCommit(), "40001")
		c.expectCode(buyer.tryCommit(), "40001")
		survivor.commit()
	})
}

func TestLostLockDoesNotExposeTwoSnapshots(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "first"), newKey(partitionB, "second")
		c.begin(1).put(first, 0).put(second, 0).commit()
		reader, locking := c.begin(2), kv.ReadOptions{Lock: kv.LockWait}
		_, err := reader.tryGet(first, locking)
		c.expectCode(err, "")
		c.logs[groupA].changeLeader(3)
		c.begin(1).put(first, 1).put(second, 1).commit()
		_, err = reader.tryGet(second, locking)
		c.expectCode(err, "40001")
	})
}

func TestUnusedColumnsDoNotConflict(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 10).commit()
		buyers := []*client{c.begin(1), c.begin(2), c.begin(3)}
		elapsed := measureDuration(func() {
			for index, buyer := range buyers {
				_, err := buyer.tryGet(stock, kv.ReadOptions{Columns: otherColumn.Set()})
				c.expectCode(err, "")
				buyer.put(newKey(partitionB, string(rune('a'+index))), 1).reserve(stock, 2)
			}
			for _, buyer := range buyers {
				buyer.commit()
			}
		})
		expectEqual(c, "virtual time of three local commits", elapsed, 0)
		expectEqual(c, "stock", c.read(5, stock), 4)
	})
}

func TestS8LocalCommitNeedsCurrentGlobalReads(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price, order := newKey(kvkey.UnleasedGlobal, "price"), newKey(partitionA, "order")
		buyer := c.begin(2)
		buyer.put(order, 1).get(price)
		c.begin(3).put(price, 1).commit()
		c.expectCode(buyer.tryCommit(), "40001")

		// This time the price changes while the prepare is in transit.
		buyer = c.begin(2)
		buyer.put(order, 1).get(price)
		c.setBlocked(2, 1, true)
		committed := startOperation(buyer.tryCommit)
		c.begin(3).put(price, 2).commit()
		c.setBlocked(2, 1, false)
		c.expectCode(<-committed, "40001")
	})
}

func TestS9GlobalLeaderChecksFutureVersions(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(kvkey.UnleasedGlobal, "first"), newKey(kvkey.UnleasedGlobal, "second")
		for _, isApplied := range []bool{true, false} {
			winner, loser := c.begin(1), c.begin(2)
			winner.put(first, 1).get(second)
			loser.put(second, 1).get(first)
			c.logs[clusterid.GlobalGroup].setHoldsCommits(!isApplied)
			won := startOperation(winner.tryCommit)
			time.Sleep(20 * time.Millisecond)
			lost := startOperation(loser.tryCommit)
			time.Sleep(20 * time.Millisecond)
			c.logs[clusterid.GlobalGroup].setHoldsCommits(false)
			c.expectCode(<-won, "")
			c.expectCode(<-lost, "40001")
			time.Sleep(time.Second)
		}
	})
}

func TestS9FirstRecordWins(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionW, "stock")
		c.begin(4).put(stock, 1).commit()
		buyer := c.begin(2)
		buyer.reserve(stock, 1)
		c.isolate(2)
		contender := c.begin(4)
		if elapsed := measureDuration(func() { expectEqual(c, "contender", contender.reserve(stock, 1), kv.EscrowApplied) }); elapsed > 3*time.Second {
			c.Errorf("the hold of an unreachable gateway lasted %v", elapsed)
		}
		contender.commit()
		c.network.Heal()
		time.Sleep(2 * time.Second)
		c.expectCode(buyer.tryCommit(), "40001")
		expectEqual(c, "stock", c.read(1, stock), 0)
	})
}

func TestS10CommitIsSettledBeforeAcknowledgementAndRelease(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		price, row := newKey(kvkey.UnleasedGlobal, "price"), newKey(partitionB, "row")
		c.begin(3).put(price, 1).commit()
		expectEqual(c, "read after the acknowledgement", c.read(5, price), 1)

		committed := startOperation(c.begin(3).put(price, 2).put(row, 1).tryCommit)
		time.Sleep(time.Millisecond)
		c.begin(2).put(row, 2).commit()
		expectEqual(c, "read after the next lock holder", c.read(5, price), 2)
		c.expectCode(<-committed, "")
		time.Sleep(time.Second)
		expectEqual(c, "the later write", c.read(1, row), 2)
	})
}

func TestReadersDoNotWaitForGlobalTransactions(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 10).commit()
		buyer := c.begin(4)
		buyer.reserve(stock, 1)
		savepoint := buyer.Savepoint()
		buyer.reserve(stock, 2)
		buyer.RollbackTo(savepoint)
		buyer.reserve(stock, 4)
		committed := startOperation(buyer.tryCommit)
		for ; len(committed) == 0; time.Sleep(5 * time.Millisecond) {
			expectEqual(c, "wait", measureDuration(func() { c.read(2, stock) }), 0)
		}
		c.expectCode(<-committed, "")
		expectEqual(c, "round trips of the last statement and the commit", buyer.Stats().CrossRegionRoundTrips, 2)
		expectEqual(c, "stock at home", c.read(2, stock), 5)
		expectEqual(c, "stock elsewhere", c.read(5, stock), 5)
	})
}

func TestS11NewLeaderKnowsLoggedHolds(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 1).commit()
		buyer := c.begin(4)
		buyer.reserve(stock, 1)
		c.logs[groupA].changeLeader(2)
		contender := startOperation(func() kv.EscrowResult { return c.begin(1).reserve(stock, 1) })
		time.Sleep(time.Second)
		if len(contender) > 0 {
			c.Fatal("the contender got an answer while the hold was undecided")
		}
		buyer.commit()
		expectEqual(c, "contender", <-contender, kv.EscrowNoRow)
	})
}

func TestS14ParticipantsFinishWithoutTheGateway(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		for name, expected := range map[string]int64{"logged": 1, "lost": absent} {
			first, second := newKey(partitionA, name), newKey(partitionB, name)
			writer := c.begin(3).put(first, 1).put(second, 1)
			c.logs[groupB].setHoldsCommits(true)
			committed := startOperation(writer.tryCommit)
			time.Sleep(time.Millisecond)
			c.isolate(3)
			if time.Sleep(time.Second); expected == absent {
				c.logs[groupB].changeLeader(2)
			}
			c.logs[groupB].setHoldsCommits(false)
			expectEqual(c, "first row", c.read(1, first), expected)
			expectEqual(c, "second row", c.read(1, second), expected)
			c.expectCode(<-committed, "40003")
			c.expectNothingPending()
			c.network.Heal()
			time.Sleep(3 * time.Second)
		}
	})
}

func TestS14BlockedPrepareIsAbandoned(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, order := newKey(partitionA, "stock"), newKey(partitionB, "order")
		c.begin(1).put(stock, 5).commit()
		auditor, buyer := c.begin(3), c.begin(3)
		auditor.put(order, 1).get(stock)
		buyer.reserve(stock, 1)
		committed := startOperation(auditor.tryCommit)
		time.Sleep(time.Millisecond)
		// The auditor waits for the buyer's hold. Its prepare in B must not make the buyer wait in turn.
		expectEqual(c, "wait", measureDuration(func() { expectEqual(c, "order", buyer.get(order), absent) }), 0)
		buyer.Rollback()
		c.expectCode(<-committed, "")
	})
}

func TestCommitWithLostReplyIsAppliedOnce(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 10).commit()
		for _, path := range []struct{ gateway, leader clusterid.NodeID }{{2, 1}, {5, 3}} {
			buyer := c.begin(path.gateway)
			buyer.reserve(stock, 1)
			c.setBlocked(path.leader, path.gateway, true)
			committed := startOperation(buyer.tryCommit)
			time.Sleep(2 * time.Second)
			c.network.Heal()
			c.expectCode(<-committed, "")
		}
		buyer := c.begin(2)
		buyer.reserve(stock, 1)
		c.logs[groupA].setHoldsCommits(true)
		committed := startOperation(buyer.tryCommit)
		time.Sleep(time.Millisecond)
		c.logs[groupA].changeLeader(3)
		c.expectCode(<-committed, "")
		expectEqual(c, "stock", c.read(1, stock), 7)
	})
}

func TestDeadlockAbortsTheYoungest(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		for _, partition := range []kvkey.Partition{partitionA, partitionB, partitionW, kvkey.LeasedGlobal} {
			first, second := newKey(partitionA, "first"), newKey(partition, "second")
			older := c.begin(1).put(first, 1)
			time.Sleep(time.Millisecond)
			younger := c.begin(2).put(second, 1)
			waited := startOperation(func() error { return older.tryPut(second, 2) })
			time.Sleep(3 * time.Second)
			expectEqual(c, "results of a wait without a cycle", len(waited), 0)
			c.expectCode(younger.tryPut(first, 2), "40P01")
			younger.Rollback()
			c.expectCode(<-waited, "")
			older.commit()
		}
	})
}

func TestRetryLocksAsItReads(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		source, target := newKey(partitionA, "source"), newKey(partitionB, "target")
		copier := c.begin(3)
		copier.put(target, 0).get(source)
		c.begin(1).put(source, 1).commit()
		c.expectCode(copier.tryCommit(), "40001")

		value := copier.beginNext().get(source)
		overwritten := startOperation(c.begin(1).put(source, 2).tryCommit)
		time.Sleep(time.Second)
		copier.put(target, value).commit()
		c.expectCode(<-overwritten, "")
	})
}

func TestReplicasRecoverFromCheckpoints(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		stock, order := newKey(partitionA, "stock"), newKey(partitionB, "order")
		const initialStock, orderCount = 1000, 80
		c.begin(1).put(stock, initialStock).commit()
		for count := int64(1); count <= orderCount; count++ {
			buyer := c.begin(clusterid.NodeID(1 + count%4))
			buyer.put(order, count).reserve(stock, 1)
			c.logs[clusterid.GroupID(1+count%3)].restore(5)
			buyer.commit()
			reader := c.begin(5)
			expectEqual(c, "order", reader.get(order), count)
			expectEqual(c, "stock", reader.get(stock), initialStock-count)
			reader.Rollback()
		}
		time.Sleep(5 * time.Second)
		c.expectNothingPending()
		for _, status := range c.nodes[5].host.ListStatuses() {
			expectEqual(c, "unflushed bytes", status.UnflushedBytes, 0)
		}
	})
}
