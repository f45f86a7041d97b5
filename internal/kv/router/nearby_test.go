package router

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// startWithSlowReplica returns a router whose own replica of testGroup takes 50 ms for a read.
func startWithSlowReplica(t *testing.T, network *memnet.Network) *Router {
	router := startRouter(t, network, func(kv.NodeID) protocol.Status { return protocol.OK })
	router.GetTopology().Regions = []string{"us-east", "us-west", "eu-west"}
	router.ServeLocally = func(_ protocol.Request, responder protocol.Responder) {
		time.AfterFunc(50*time.Millisecond, func() { responder.Respond(&protocol.Response{Status: protocol.OK}) })
	}
	return router
}

func newReplicaRead(fallbackDeadline time.Time) *Call {
	return &Call{Request: &protocol.ReadRequest{Group: testGroup}, Group: testGroup, Home: 2,
		Nearby: &NearbyReplicas{Nodes: []kv.NodeID{1}, fallbackDeadline: fallbackDeadline}}
}

func TestStaleReadOfPartitionedRegionWaitsForSlowReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		router := startWithSlowReplica(t, network)
		for _, voter := range []kv.NodeID{2, 3} {
			network.SetBlocked(transporttest.GetHostName(1), transporttest.GetHostName(voter), true)
		}
		router.monitorVoters(testGroup)
		time.Sleep(5 * time.Second)
		read := newReplicaRead(time.Time{})
		err := router.RunCall(t.Context(), read, kv.StatementOptions{}, CallOptions{})
		if err != nil || read.Response.Status != protocol.OK {
			t.Errorf("error %v and status %v, expected the replica's response", err, read.Response.Status)
		}
	})
}

func TestWorkOfReplicaDoesNotCountAsUnavailability(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := startWithSlowReplica(t, memnet.New(1)).NewSession(noTransaction{})
		session.BeginStatement(kv.StatementOptions{UnavailableTimeout: 500 * time.Millisecond}, new(kv.Stats))
		for page := range 50 {
			calls := []*Call{newReplicaRead(time.Now().Add(homeFallbackDelay))}
			if err := session.RunCalls(t.Context(), calls, CallOptions{}); err != nil {
				t.Fatalf("page %d: %v", page, err)
			}
		}
	})
}
