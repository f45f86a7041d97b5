package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

const testGroup clusterid.GroupID = 2

// startRouter returns the router of node 1. Nodes 2 and 3, each in its own region, are the voters of
// testGroup, and answer a read with getStatus of their id.
func startRouter(t *testing.T, network *memnet.Network, getStatus func(clusterid.NodeID) protocol.Status) *Router {
	config := transport.Config{GetRegion: func(node clusterid.NodeID) clusterid.RegionID { return clusterid.RegionID(node) }}
	voters := []clusterid.NodeID{2, 3}
	for _, voter := range voters {
		endpoint := transporttest.StartWithConfig(t, network, voter, config)
		endpoint.Handle(protocol.MethodRead, func(request transport.Request) {
			codec.EncodeTemporarily(&protocol.Response{Status: getStatus(voter)}, request.Reply)
		})
	}
	config.Clock = hlc.NewClock(0)
	directory := &topology.Topology{
		Regions: []string{"us-east", "us-west", "eu-west"},
		Groups:  map[clusterid.GroupID]*topology.Group{testGroup: {Voters: voters}},
	}
	directory = directory.Merge(&topology.ClusterVersion{Version: 1, Active: clusterversion.Version6})
	router := New(Config{
		Node: 1, Region: 1, Clock: config.Clock,
		Transport:     transporttest.StartWithConfig(t, network, 1, config),
		GetTopology:   func() *topology.Topology { return directory },
		GetLeaderHint: func(clusterid.GroupID) clusterid.NodeID { return 0 },
	})
	t.Cleanup(router.Close)
	return router
}

func TestLinkFailureRetriesTheLeaderBeforeOtherVoters(t *testing.T) {
	for name, test := range map[string]struct {
		leaderStatus   protocol.Status
		expectedLeader clusterid.NodeID
	}{"same leader": {protocol.OK, 2}, "new leader": {protocol.NotLeader, 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := memnet.New(1)
				router := startRouter(t, network, func(node clusterid.NodeID) protocol.Status {
					if node == 2 {
						return test.leaderStatus
					}
					return protocol.OK
				})
				router.Transport.Connect(2, transport.Foreground)
				router.Transport.Connect(3, transport.Foreground)
				time.Sleep(time.Second)
				network.SetBlocked(transporttest.GetHostName(1), transporttest.GetHostName(2), true)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				if _, err := router.CallLeader(ctx, &protocol.ReadRequest{Group: testGroup}); err != nil {
					t.Fatal(err)
				}
				if leader := router.FindLeader(testGroup); leader != test.expectedLeader {
					t.Errorf("node %d answered the request, expected node %d", leader, test.expectedLeader)
				}
			})
		})
	}
}
