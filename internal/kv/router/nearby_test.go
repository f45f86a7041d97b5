package router

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// startWithSlowReplica returns a router whose own replica of testGroup takes 50 ms for a read.
func startWithSlowReplica(t *testing.T, network *memnet.Network) *Router {
	router := startRouter(t, network, func(clusterid.NodeID) protocol.Status { return protocol.OK })
	router.ServeLocally = func(_ protocol.Request, responder protocol.Responder) {
		time.AfterFunc(50*time.Millisecond, func() { responder.Respond(&protocol.Response{Status: protocol.OK}) })
	}
	return router
}

func newReplicaRead(fallbackDeadline time.Time) *Call {
	return &Call{Request: &protocol.ReadRequest{Group: testGroup}, Group: testGroup, Home: 2,
		Nearby: &NearbyReplicas{Nodes: []clusterid.NodeID{1}, fallbackDeadline: fallbackDeadline}}
}

func TestStaleReadOfPartitionedRegionWaitsForSlowReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		router := startWithSlowReplica(t, network)
		for _, voter := range []clusterid.NodeID{2, 3} {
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

func TestLateScanPagesCountOnlyIfTheFallbackFails(t *testing.T) {
	const timeout = 500 * time.Millisecond
	for name, homeStatus := range map[string]protocol.Status{"healthy home": protocol.OK, "no leader": protocol.NotLeader} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				router := startRouter(t, memnet.New(1), func(clusterid.NodeID) protocol.Status { return homeStatus })
				router.ServeLocally = func(protocol.Request, protocol.Responder) {}
				session, startedAt := router.NewSession(noTransaction{}), time.Now()
				session.BeginStatement(kv.StatementOptions{UnavailableTimeout: timeout}, &kv.Stats{ReplicaHomes: 1 << 2})
				var err error
				for page := 0; page < 100 && err == nil; page++ {
					read := newReplicaRead(time.Now().Add(homeFallbackDelay))
					read.Request.(*protocol.ReadRequest).Cursors = []protocol.Cursor{
						{Span: kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 2}, kvkey.FirstUserKeyspace, 1)), Limit: 1},
					}
					err = session.RunCalls(t.Context(), []*Call{read}, CallOptions{})
				}
				if elapsed := time.Since(startedAt); (err == nil) != (homeStatus == protocol.OK) || err != nil && elapsed > timeout {
					t.Errorf("error %v after %v, expected one within %v only without a leader", err, elapsed, timeout)
				}
			})
		})
	}
}
