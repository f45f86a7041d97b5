package health_test

import (
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

// startStalledMove replaces a voter of orders by node 10, which is down.
func (c testCluster) startStalledMove(outgoing clusterid.NodeID) {
	c.t.Helper()
	incoming := c.AddNode("eu-west")
	c.Kill(incoming)
	group := c.GetServer(4).Placement().Registry.Get().ListGroups()[1].Edit()
	group.Voters[slices.Index(group.Voters, outgoing)] = incoming
	testutil.RequireNoError(c.t, kv.RunTransaction(c.t.Context(), c.GetStore(4).NewSession(), kv.TxnOptions{},
		func(txn kv.Txn) error { return txn.Put(group.GetKey(), topology.EncodeRow(group), kvrow.AllColumns) }))
	time.Sleep(time.Second)
}
