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
			begin := func(node clusterid.NodeID, processID int32) *client {
				started := &client{cluster: c, session: c.nodes[node].gateway.NewSession()}
				started.Txn = started.session.Begin(kv.TxnOptions{IsInteractive: true, ProcessID: processID})
				return started
			}
			stock, counter := newKey(partitionA, "stock"), newKey(partitionA, "counter")
			c.begin(1).put(stock, 20).put(counter, 20).commit()
			c.exceedBudget(stock)
			for _, processID := range test.processIDs {
				buyer := begin(3, processID)
				buyer.reserve(counter, 1)
				buyer.commit()
			}
			c.expectCode(begin(4, 1).tryPut(counter, 0), test.expectedCode)
		})
	}
}
