package txn_test

import (
	"testing"

	"regionsql/internal/admission"
	"regionsql/internal/admission/admissiontest"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvrow"
)

func TestFirstRegionalRequestWaitsForItsOverloadedPeer(t *testing.T) {
	const leaderOfA, leaderOfB clusterid.NodeID = 1, 2
	for name, test := range map[string]struct {
		class admission.Class
		run   func(*client)
	}{
		"read":         {admission.Read, func(c *client) { c.get(leasedKey) }},
		"locking read": {admission.Write, func(c *client) { c.put(leasedKey, 2) }},
		"reservation":  {admission.Write, func(c *client) { c.reserve(leasedKey, 1) }},
		"commit": {admission.Write, func(c *client) {
			c.cluster.expectCode(c.runStatement(func() error { return c.Put(leasedKey, newRow(2), kvrow.AllColumns) }), "")
			c.commit()
		}},
	} {
		for _, overloaded := range []clusterid.NodeID{leaderOfA, leaderOfB} {
			runFollowerCluster(t, func(c *testCluster) {
				gateway, peers := admission.NewGateway(), []clusterid.NodeID{overloaded}
				admissiontest.OverloadPeers(c, gateway, peers, peers)
				client := c.begin(follower)
				defer client.Rollback()
				var err error
				client.options.Admission, err = gateway.Admit(c.Context(), test.class)
				c.expectCode(err, "")
				hasWaited := measureDuration(func() { test.run(client) }) > admissiontest.PassDuration/2
				expectEqual(c, name+" has waited", hasWaited, overloaded == leaderOfA)
			})
		}
	}
}
