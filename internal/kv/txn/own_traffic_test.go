package txn_test

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
)

func TestOwnHoldsDoNotCloseARow(t *testing.T) {
	for _, test := range []struct {
		processIDs   []int32
		expectedCode string
	}{
		{[]int32{1, 1, 1, 1, 1}, ""},
		{[]int32{2, 2, 2, 2, 2}, "53400"},
		{[]int32{2, 2, 2, 2, 1}, "53400"},
		{[]int32{0, 0, 0, 0, 1}, "53400"},
	} {
		runCluster(t, nil, func(c *testCluster) {
			stock, counter := newKey(partitionA, "stock"), newKey(partitionA, "counter")
			c.begin(1).put(stock, 20).put(counter, 20).commit()
			c.exceedBudget(stock)
			for _, processID := range test.processIDs {
				buyer := c.beginInSession(3, processID)
				buyer.reserve(counter, 1)
				buyer.commit()
			}
			c.expectCode(c.beginInSession(4, 1).tryPut(counter, 0), test.expectedCode)
		})
	}
}

// The counter becomes hot before the budget is exceeded. Other sessions only find its guard false.
func TestEarlierOwnHoldsAndRejectedUpdatesDoNotCloseARow(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, counter := newKey(partitionA, "stock"), newKey(partitionA, "counter")
		c.begin(1).put(stock, 20).put(counter, 20).commit()
		for range 5 {
			buyer := c.beginInSession(3, 1)
			buyer.reserve(counter, 1)
			buyer.commit()
		}
		c.exceedBudget(stock)
		rejected := c.beginInSession(3, 2)
		rejected.reserve(counter, 100)
		rejected.Rollback()
		c.expectCode(c.beginInSession(4, 1).tryPut(counter, 0), "")
	})
}

func (c *testCluster) beginInSession(node clusterid.NodeID, processID int32) *client {
	started := &client{cluster: c, session: c.nodes[node].gateway.NewSession()}
	started.Txn = started.session.Begin(kv.TxnOptions{IsInteractive: true, ProcessID: processID})
	return started
}
