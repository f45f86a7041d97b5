package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

func (c *client) lock(key []byte) int64 {
	c.cluster.Helper()
	value, err := c.tryGet(key, kv.ReadOptions{Lock: kv.LockWait})
	c.cluster.expectCode(err, "")
	return value
}

// update changes the value of a row that the client has locked.
func (c *client) update(key []byte, value int64) *client {
	c.cluster.Helper()
	c.cluster.expectCode(c.Put(key, newRow(value), valueColumn.Set()), "")
	return c
}

// startRemoteReservation returns a row of 10 units in group A, and a transaction of the west that holds 3.
func (c *testCluster) startRemoteReservation(name string) (stock []byte, buyer *client) {
	stock = newKey(partitionA, name)
	c.begin(1).put(stock, 10).commit()
	buyer = c.begin(4)
	buyer.reserve(stock, 3)
	return stock, buyer
}

func TestLocalLockDoesNotWaitForGlobalHolds(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, remoteBuyer := c.startRemoteReservation("stock")
		exporter := c.begin(2)
		exporter.reserve(stock, 1)
		exporter.put(newKey(partitionW, "order"), 1)
		elapsed := measureDuration(func() {
			writer, buyer := c.begin(2), c.begin(3)
			writer.update(stock, writer.lock(stock)-2).put(newKey(partitionB, "order"), 1).commit()
			expectEqual(c, "locked stock", buyer.lock(stock), 8)
			buyer.reserve(stock, 4)
			buyer.commit()
		})
		expectEqual(c, "virtual time of two local commits", elapsed, 0)
		remoteBuyer.commit()
		exporter.commit()
		expectEqual(c, "stock", c.read(5, stock), 0)
		time.Sleep(time.Second)
		c.expectNothingPending()
	})
}

func TestS16ReplacementKeepsPrecededHoldsValid(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, buyer := c.startRemoteReservation("stock")
		c.expectCode(c.begin(1).put(stock, 2).tryCommit(), "40001")
		c.expectCode(c.begin(1).put(stock, absent).tryCommit(), "40001")
		c.begin(1).put(stock, 3).commit()
		buyer.commit()
		expectEqual(c, "stock", c.read(1, stock), 0)
	})
}

func TestS16PrecedingReadIsValidated(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, buyer := c.startRemoteReservation("stock")
		writer := c.begin(2)
		writer.update(stock, writer.lock(stock)-1)
		buyer.commit()
		time.Sleep(100 * time.Millisecond)
		c.expectCode(writer.tryCommit(), "40001")
		expectEqual(c, "stock", c.read(1, stock), 7)
	})
}

// The later commits flush the version that the hold's commit wrote, so only the lock table records that commit.
func TestS16PrecedingReadIsValidatedAfterAFlush(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, buyer := c.startRemoteReservation("stock")
		writer := c.begin(2)
		writer.update(stock, writer.lock(stock)-1)
		buyer.commit()
		for i := range 20 {
			c.begin(1).put(newKey(partitionA, "other"), int64(i)).commit()
			time.Sleep(time.Second)
		}
		c.expectCode(writer.tryCommit(), "40001")
		expectEqual(c, "stock", c.read(1, stock), 7)
	})
}

func TestS16SlowParticipantCannotPushTheCommitPastAHold(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		c.setRoundTrip(1, 2, 80*time.Millisecond)
		// With some delays the prepare in A precedes the buyer's timestamp, and the one in B follows it.
		for delay := time.Duration(0); delay < 2*globalLead; delay += 15 * time.Millisecond {
			stock, buyer := c.startRemoteReservation(delay.String())
			writer := c.begin(1).put(newKey(partitionB, delay.String()), 1)
			writer.update(stock, writer.lock(stock)-1)
			committed := startOperation(buyer.tryCommit)
			time.Sleep(delay)
			expected := int64(6)
			if err := writer.tryCommit(); err != nil {
				c.expectCode(err, "40001")
				// The buyer's timestamp lies just above that of the previous log entry.
				expectEqual(c, "the commit that failed after "+delay.String()+" was late", delay > globalLead-closeInterval-wanRoundTrip/2, true)
				expected = 7
			}
			c.expectCode(<-committed, "")
			expectEqual(c, "stock after a delay of "+delay.String(), c.read(1, stock), expected)
		}
	})
}

func TestS16LockDoesNotPrecedeBeyondTheGlobalLog(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, buyer := c.startRemoteReservation("stock")
		writer := c.begin(2)
		writer.update(stock, writer.lock(stock)-1)
		c.logs[clusterid.GlobalGroup].setStalled(true, 1)
		buyer.commit()
		c.expectCode(writer.tryCommit(), "40001")
		locked := startOperation(func() int64 { return c.begin(2).lock(stock) })
		time.Sleep(100 * time.Millisecond)
		c.logs[clusterid.GlobalGroup].setStalled(false, 1)
		expectEqual(c, "locked stock", <-locked, 7)
	})
}

func TestS16GlobalTransactionDoesNotPrecede(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, buyer := c.startRemoteReservation("stock")
		// A read of another region makes the writer global only at its commit.
		writer := c.begin(2)
		writer.get(newKey(partitionW, "row"))
		writer.update(stock, writer.lock(stock)-1)
		committed := startOperation(buyer.tryCommit)
		c.expectCode(writer.tryCommit(), "40001")
		c.expectCode(<-committed, "")
		expectEqual(c, "stock", c.read(1, stock), 7)
	})
}

func TestS16HoldThatTurnsLocalWaitsForThePrecedingLock(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		c.setRoundTrip(1, 2, 40*time.Millisecond)
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 10).commit()
		buyer := c.begin(3)
		buyer.reserve(stock, 3)
		savepoint := buyer.Savepoint()
		remoteStock := newKey(partitionW, "stock")
		c.begin(4).put(remoteStock, 1).commit()
		buyer.reserve(remoteStock, 1)
		buyer.RollbackTo(savepoint)

		writer := c.begin(1).put(newKey(partitionB, "order"), 1)
		committed := startOperation(writer.update(stock, writer.lock(stock)-1).tryCommit)
		time.Sleep(5 * time.Millisecond)
		buyer.commit()
		c.expectCode(<-committed, "")
		expectEqual(c, "stock", c.read(1, stock), 6)
	})
}

// A transaction with a slow clock can still precede a hold whose timestamp is not settled, so no
// transaction that follows that hold may be acknowledged before then.
func TestS16NothingFollowsAnUnsettledHold(t *testing.T) {
	for name, follow := range map[string]func(*client, []byte){
		"lock":   func(follower *client, stock []byte) { follower.update(stock, follower.lock(stock)-1) },
		"escrow": func(follower *client, stock []byte) { follower.reserve(stock, 1) },
	} {
		runCluster(t, map[clusterid.NodeID]time.Duration{4: -45 * time.Millisecond, 5: -45 * time.Millisecond}, func(c *testCluster) {
			eastStock, westStock := newKey(partitionA, name), newKey(partitionW, name)
			c.begin(1).put(eastStock, 0).put(westStock, 0).commit()
			restocker := c.begin(3)
			restocker.reserve(eastStock, -5)
			restocker.reserve(westStock, -5)
			committed := startOperation(restocker.tryCommit)
			time.Sleep(globalLead + time.Millisecond)

			follower := c.begin(1)
			follow(follower, eastStock)
			follower.commit()
			expectEqual(c, "stock in the west after the "+name, c.begin(4).lock(westStock), 5)
			c.expectCode(<-committed, "")
			expectEqual(c, "stock in the east", c.read(1, eastStock), 4)
		})
	}
}

func TestRetryOnAnotherGatewayWaitsForGlobalHolds(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, buyer := c.startRemoteReservation("stock")
		cart, order := newKey(partitionB, "cart"), newKey(partitionW, "order")
		checkOut := func(node clusterid.NodeID) error {
			writer := c.begin(node)
			defer writer.Rollback()
			writer.get(cart)
			if err := writer.update(stock, writer.lock(stock)-1).tryPut(order, 1); err != nil {
				return err
			}
			return writer.tryCommit()
		}
		c.expectCode(checkOut(2), "40001")
		time.Sleep(time.Millisecond)
		retried := startOperation(func() error { return checkOut(3) })
		time.Sleep(time.Millisecond)

		// The drain stops new holds of other regions, but no local transaction.
		lateBuyer := c.begin(5)
		reserved := startOperation(func() kv.EscrowResult { return lateBuyer.reserve(stock, 1) })
		time.Sleep(2 * wanRoundTrip)
		expectEqual(c, "results during the drain", len(retried)+len(reserved), 0)
		elapsed := measureDuration(func() {
			localBuyer, writer := c.begin(2), c.begin(2)
			localBuyer.reserve(stock, 1)
			localBuyer.commit()
			writer.update(stock, writer.lock(stock)-1).commit()
		})
		expectEqual(c, "virtual time of two local commits", elapsed, 0)
		buyer.commit()
		c.expectCode(<-retried, "")
		expectEqual(c, "late reservation", <-reserved, kv.EscrowApplied)
		lateBuyer.commit()
		expectEqual(c, "stock", c.read(1, stock), 3)
	})
}

func TestS7NewLeaderKeepsTheReadLockOfAnEscrowRow(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 10).commit()
		reader := c.begin(4)
		reader.lock(stock)
		reader.reserve(stock, 1)
		committed := startOperation(reader.tryCommit)
		time.Sleep(wanRoundTrip)
		c.logs[groupA].changeLeader(2)
		buyer := c.begin(2)
		buyer.reserve(stock, 2)
		buyer.commit()
		// The reader did not see the buyer's delta, so whoever sees that must see the reader's too.
		expectEqual(c, "stock", c.read(2, stock), 7)
		c.expectCode(<-committed, "")
	})
}

func TestLockedRemoteRowIsReadOnce(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionW, "stock")
		c.begin(4).put(stock, 10).commit()
		writer := c.begin(1)
		writer.lock(stock)
		writer.reserve(stock, 1)
		expectEqual(c, "virtual time of the second lock", measureDuration(func() { expectEqual(c, "stock", writer.lock(stock), 9) }), 0)
		writer.update(stock, 5).commit()
		expectEqual(c, "stock", c.read(4, stock), 5)
	})
}

// A retry locks a contended row at its first read, which records only the columns that it uses.
func TestS7RetryLockOfSomeColumnsDoesNotStandInForTheRow(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionW, "stock")
		c.begin(4).put(stock, 11).commit()
		writer := c.begin(1)
		writer.get(stock)
		c.begin(4).put(stock, 10).commit()
		c.expectCode(writer.tryPut(stock, 0), "40001")
		writer.Rollback()

		_, err := writer.beginNext().tryGet(stock, kv.ReadOptions{Columns: otherColumn.Set()})
		c.expectCode(err, "")
		writer.update(stock, writer.lock(stock)-1)
		c.logs[groupW].changeLeader(5)
		buyer := c.begin(4)
		buyer.reserve(stock, 3)
		buyer.commit()
		c.expectCode(writer.tryCommit(), "40001")
		expectEqual(c, "stock", c.read(4, stock), 7)
	})
}

func TestS7UpdateLockDoesNotStandInForTheRow(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 10).commit()
		buyer, writer := c.begin(1), c.begin(2)
		buyer.reserve(stock, 3)
		_, err := writer.tryGet(stock, kv.ReadOptions{Columns: otherColumn.Set(), Lock: kv.LockWait, AllowsHolds: true})
		c.expectCode(err, "")
		buyer.commit()
		writer.update(stock, writer.lock(stock)-1).commit()
		expectEqual(c, "stock", c.read(1, stock), 6)
	})
}

// The notice is one that the buyer could have sent before it rolled back its work in another region.
func TestS16LateNoticeDoesNotDeferALocalCommit(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock := newKey(partitionA, "stock")
		c.begin(1).put(stock, 10).commit()
		c.setRoundTrip(1, 2, 20*time.Millisecond)
		buyer := c.begin(2).put(newKey(partitionB, "order"), 1)
		buyer.reserve(stock, 3)
		buyer.commit()
		leader := c.nodes[1].host
		leader.Router.SendFinish(protocol.Finish{Groups: []clusterid.GroupID{groupA}, Txn: leader.ListLocks()[0].Txn, KeepLocks: true, IsGlobalTxn: true})
		expectEqual(c, "locked stock", c.begin(1).lock(stock), 7)
	})
}
