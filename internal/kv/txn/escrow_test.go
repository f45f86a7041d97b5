package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

// The buyer depends on the restock, so whatever starts after the buyer must see the new price.
func TestS10HoldDoesNotRelyOnAnUnsettledDelta(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		price, stock := newKey(kvkey.UnleasedGlobal, "price"), newKey(partitionA, "stock")
		c.begin(3).put(price, 1).put(stock, 0).commit()
		restocker := c.begin(3).put(price, 2)
		restocker.reserve(stock, -5)
		committed := startOperation(restocker.tryCommit)
		time.Sleep(globalLead + 5*time.Millisecond)

		buyer := c.begin(1)
		expectEqual(c, "reservation", buyer.reserve(stock, 1), kv.EscrowApplied)
		buyer.commit()
		expectEqual(c, "price after the buyer's acknowledgement", c.read(5, price), 2)
		c.expectCode(<-committed, "")
		expectEqual(c, "stock", c.read(1, stock), 4)
	})
}
