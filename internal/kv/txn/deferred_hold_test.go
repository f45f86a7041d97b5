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

const deepStock = 1_000_000

var deferredKey = newKey(partitionA, "stock")

func trainPredictor(predictor *kv.Predictor) {
	for range kv.MinPredictorHits {
		predictor.RecordHit()
	}
}

// beginDeferring starts a transaction on node 3, which follows group A, with a statement that defers its holds.
func (c *testCluster) beginDeferring() *client {
	c.logs[groupA].grantLease()
	return c.beginUnderCurrentLease()
}

// beginUnderCurrentLease is beginDeferring without a new follower lease. The scripted log does not wait for a lease's
// holder, so a commit since the last grant acts as one that is concurrent with the transaction.
func (c *testCluster) beginUnderCurrentLease() *client {
	profile := new(kv.StatementProfile)
	trainPredictor(&profile.UncontendedHolds)
	return c.beginWithProfile(3, profile)
}

func (c *testCluster) countLocks(node clusterid.NodeID) int {
	return len(c.nodes[node].host.ListLocks())
}

func runWithDeepStock(t *testing.T, test func(*testCluster)) {
	runCluster(t, nil, func(c *testCluster) {
		c.begin(1).put(deferredKey, deepStock).commit()
		time.Sleep(closeInterval)
		test(c)
	})
}

func TestHoldIsDeferredOnlyOnAPlentifulRow(t *testing.T) {
	for name, test := range map[string]struct {
		stock, expectedLockCount int64
		lockTimeout              time.Duration
		expected                 kv.EscrowResult
	}{
		"plentiful":    {stock: deepStock},
		"scarce":       {stock: 200, expectedLockCount: 1},
		"sold out":     {stock: 0, expected: kv.EscrowNoRow},
		"absent":       {stock: absent, expected: kv.EscrowNoRow},
		"lock timeout": {stock: deepStock, lockTimeout: time.Second, expectedLockCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDeepStock(t, func(c *testCluster) {
				c.begin(1).put(deferredKey, test.stock).commit()
				time.Sleep(closeInterval)
				buyer := c.beginDeferring()
				buyer.options.LockTimeout = test.lockTimeout
				expectEqual(c, "result", buyer.reserve(deferredKey, 1), test.expected)
				expectEqual(c, "lock count", int64(c.countLocks(1)), test.expectedLockCount)
				buyer.commit()
				if test.expected == kv.EscrowApplied {
					expectEqual(c, "stock", c.read(2, deferredKey), test.stock-1)
				}
			})
		})
	}
}

func TestS26DeferralSeesEveryAcknowledgedCommit(t *testing.T) {
	for name, emptyRow := range map[string]func(*client){
		"zeroed":      func(writer *client) { writer.put(deferredKey, 0) },
		"deleted":     func(writer *client) { writer.put(deferredKey, absent) },
		"decremented": func(writer *client) { writer.reserve(deferredKey, deepStock) },
	} {
		for _, isFollowerStalled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isFollowerStalled), func(t *testing.T) {
				runWithDeepStock(t, func(c *testCluster) {
					earlierBuyer := c.beginDeferring()
					c.expectCode(earlierBuyer.Get(c.Context(), [][]byte{deferredKey}, kv.ReadOptions{}, make([]kvrow.Row, 1)), "")
					c.logs[groupA].setStalled(isFollowerStalled, 3)
					writer := c.begin(1)
					emptyRow(writer)
					writer.commit()
					expectEqual(c, "result", c.beginDeferring().reserve(deferredKey, 1), kv.EscrowNoRow)
					if name == "decremented" { // The other writes conflict with the earlier read.
						expectEqual(c, "result after a read of the row", earlierBuyer.reserve(deferredKey, 1), kv.EscrowNoRow)
					}
				})
			})
		}
	}
}

func TestHoldIsNotDeferredOnARowThatHasChangedSinceTheSnapshot(t *testing.T) {
	runWithDeepStock(t, func(c *testCluster) {
		buyer := c.beginDeferring()
		buyer.ReadTimestamp()
		time.Sleep(time.Second)
		c.begin(1).put(deferredKey, 2*deepStock).commit()
		time.Sleep(closeInterval)
		c.logs[groupA].grantLease()
		buyer.reserve(deferredKey, 1)
		expectEqual(c, "lock count", c.countLocks(1), 1)
	})
}

func TestS7DeferredConditionIsValidated(t *testing.T) {
	for name, continueTransaction := range map[string]func(*client){
		"kept":                       func(*client) {},
		"rolled back":                func(buyer *client) { buyer.RollbackTo(0) },
		"rolled back before a write": func(buyer *client) { buyer.RollbackTo(0); buyer.put(newKey(partitionB, "order"), 1) },
		"replaced":                   func(buyer *client) { buyer.cluster.expectCode(buyer.Delete(deferredKey), "") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithDeepStock(t, func(c *testCluster) {
				c.logs[groupA].grantLease()
				c.logs[groupA].setStalled(true, 3)
				c.begin(1).put(deferredKey, 0).commit()
				time.Sleep(closeInterval)
				buyer := c.beginUnderCurrentLease()
				expectEqual(c, "result", buyer.reserve(deferredKey, 1), kv.EscrowApplied)
				c.logs[groupA].setStalled(false, 3)
				continueTransaction(buyer)
				c.expectCode(buyer.tryCommit(), "40001")
				expectEqual(c, "result of the retry", buyer.beginNext().reserve(deferredKey, 1), kv.EscrowNoRow)
			})
		})
	}
}

func TestDeferredHoldWaitsForAnExclusiveLockAndEndsDeferral(t *testing.T) {
	runWithDeepStock(t, func(c *testCluster) {
		holder, buyer := c.begin(1).put(deferredKey, 2*deepStock), c.beginDeferring()
		buyer.reserve(deferredKey, 1)
		committed := startOperation(buyer.tryCommit)
		time.Sleep(200 * time.Millisecond)
		expectEqual(c, "commits under the lock", len(committed), 0)
		holder.commit()
		c.expectCode(<-committed, "")
		expectEqual(c, "stock", c.read(2, deferredKey), 2*deepStock-1)
		buyer.beginNext().reserve(deferredKey, 1)
		expectEqual(c, "lock count", c.countLocks(1), 1)
	})
}

func TestConcurrentBuyersOfTheLastUnitsRarelyFail(t *testing.T) {
	runWithDeepStock(t, func(c *testCluster) {
		const stock, buyerCount, maxFailureCount = 2100, 2500, 2
		c.begin(1).put(deferredKey, stock).commit()
		time.Sleep(closeInterval)
		var buyers []*client
		for range buyerCount {
			buyer := c.beginDeferring()
			if buyer.reserve(deferredKey, 1) != kv.EscrowApplied {
				buyer.Rollback()
			} else if c.countLocks(1) == 0 {
				buyers = append(buyers, buyer) // The deferred holds stay open until the row is sold out.
			} else {
				buyer.commit()
			}
		}
		for _, buyer := range buyers {
			c.expectCode(buyer.tryCommit(), "40001")
		}
		if len(buyers) == 0 || len(buyers) > maxFailureCount {
			c.Errorf("%d buyers failed, expected 1 to %d", len(buyers), maxFailureCount)
		}
		expectEqual(c, "stock", c.read(2, deferredKey), 0)
	})
}

// checkOut reads a cart and its stock, reserves each line, inserts an order, empties the cart and commits.
func (c *client) checkOut(profiles *[3]kv.StatementProfile, cart kvkey.Span, stockKeys [][]byte, orderKey []byte) {
	c.options = kv.StatementOptions{Profile: &profiles[0], Locks: kv.LocksAfterHolds}
	c.scanKeys(cart, kv.ReadOptions{Columns: valueColumn.Set()})
	c.cluster.expectCode(c.Get(c.cluster.Context(), stockKeys, kv.ReadOptions{}, make([]kvrow.Row, len(stockKeys))), "")
	c.options = kv.StatementOptions{Profile: &profiles[1], Locks: kv.VerifiedLocks}
	for _, key := range stockKeys {
		expectEqual(c.cluster, "result", c.reserve(key, 1), kv.EscrowApplied)
	}
	c.options.Profile = &profiles[2]
	c.put(orderKey, 1)
	for _, key := range c.scanKeys(cart, kv.ReadOptions{Lock: kv.LockWait}) {
		c.cluster.expectCode(c.Delete(key), "")
	}
	c.commit()
}

func TestCheckoutMakesThreeCallsWhateverItsSize(t *testing.T) {
	for _, lineCount := range []int{1, 12} {
		runCluster(t, nil, func(c *testCluster) {
			const roundTrip = 2 * time.Millisecond
			c.setRoundTrip(3, 1, roundTrip)
			c.setRoundTrip(3, 2, roundTrip)
			var stockKeys [][]byte
			for line := range lineCount {
				stockKeys = append(stockKeys, newKey(partitionA, fmt.Sprint("stock", line)))
				c.begin(1).put(stockKeys[line], deepStock).commit()
			}
			var profiles [3]kv.StatementProfile
			var callCounts []int
			for order := range kv.MinPredictorHits + 1 {
				shopper := c.begin(2)
				for line := range lineCount {
					shopper.put(newKey(partitionB, fmt.Sprint("cart", line)), 1)
				}
				shopper.commit()
				time.Sleep(closeInterval)
				c.logs[groupA].grantLease()
				c.logs[groupB].grantLease()
				elapsed := measureDuration(func() {
					c.begin(3).checkOut(&profiles, cartSpan, stockKeys, newKey(partitionB, fmt.Sprint("order", order)))
				})
				callCounts = append(callCounts, int(elapsed/roundTrip))
			}
			expectEqual(c, "calls before the statements have learned", callCounts[1], lineCount+5)
			expectEqual(c, "calls afterwards", callCounts[kv.MinPredictorHits], 3)
			expectEqual(c, "stock", c.read(2, stockKeys[0]), int64(deepStock-len(callCounts)))
		})
	}
}

func TestReadFailsIfTheDeferredConditionOfItsRowIsFalse(t *testing.T) {
	options := kv.ReadOptions{Columns: valueColumn.Set(), SeeStatementWrites: true}
	for name, readRow := range map[string]func(*client) error{
		"get": func(buyer *client) error {
			return buyer.Get(buyer.cluster.Context(), [][]byte{deferredKey}, options, make([]kvrow.Row, 1))
		},
		"scan": func(buyer *client) error {
			return buyer.Scan(buyer.cluster.Context(), []kv.Scan{{Span: kvkey.PrefixSpan(deferredKey)}}, options)
		},
	} {
		for stock, expectedCode := range map[int64]string{0: "40001", 1: ""} {
			t.Run(fmt.Sprint(name, stock), func(t *testing.T) {
				runWithDeepStock(t, func(c *testCluster) {
					c.logs[groupA].grantLease()
					c.logs[groupA].setStalled(true, 3)
					c.begin(1).put(deferredKey, stock).commit()
					time.Sleep(closeInterval)
					buyer := c.beginUnderCurrentLease()
					expectEqual(c, "result", buyer.reserve(deferredKey, 1), kv.EscrowApplied)
					c.logs[groupA].setStalled(false, 3)
					c.expectCode(readRow(buyer), expectedCode)
				})
			})
		}
	}
}
