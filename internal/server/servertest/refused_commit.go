package servertest

import (
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/testutil"
)

// RefuseCommitOfGlobalMinority needs five regions of one node. The only row of the new table prices has the price 10. The
// commit record of an update to 0 reaches only the global leader and one follower, and the client gets 40001 from their
// successor. All nodes but that follower are then killed, before it hears of the successor.
func (c *Cluster) RefuseCommitOfGlobalMinority() (leader, follower clusterid.NodeID) {
	c.t.Helper()
	Execute(c.t, c.Connect(1), "CREATE TABLE prices (price int) WITH (locality = 'global'); INSERT INTO prices VALUES (10)")
	time.Sleep(5 * time.Second)
	leader = c.GetServer(1).Placement().CollectReports(c.t.Context()).FindLeader(clusterid.GlobalGroup)
	others := slices.DeleteFunc(c.ListNodes(), func(node clusterid.NodeID) bool { return node == leader })
	follower, others = others[0], others[1:]
	writer := c.Connect(others[0])
	Execute(c.t, writer, "BEGIN; SELECT * FROM prices FOR UPDATE; UPDATE prices SET price = 0")
	blockMinority := func() {
		for _, other := range others {
			c.Network.SetBlocked(GetHost(leader), GetHost(other), true)
			c.Network.SetBlocked(GetHost(follower), GetHost(other), true)
		}
	}
	time.AfterFunc(180*time.Millisecond, blockMinority) // The announcement has been logged, and the record is not yet appended.
	time.AfterFunc(300*time.Millisecond, func() { c.Isolate(leader, follower) })
	_, err := writer.Exec(c.t.Context(), "COMMIT")
	testutil.ExpectError(c.t, err, pgerrcode.SerializationFailure)
	c.Kill(append(others, leader)...)
	for _, node := range c.ListNodes() {
		c.Network.ResetConnections(GetHost(node))
	}
	c.Network.Heal()
	return leader, follower
}
