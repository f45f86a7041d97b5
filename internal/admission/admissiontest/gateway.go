// Package admissiontest provides overloaded gateways to tests in virtual time.
package admissiontest

import (
	"context"
	"slices"
	"testing"
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
)

// PassDuration is the queue delay of an overloaded peer.
const PassDuration = time.Second

// OverloadPeers runs gateway until the test ends, and returns early in a pass. peers then have standing queues,
// and their quotas are used up. leaders lists the nodes that lead a group.
func OverloadPeers(t testing.TB, gateway *admission.Gateway, peers, leaders []clusterid.NodeID) {
	ctx := t.Context()
	go gateway.Run(ctx, admission.GatewayConfig{
		MeasureQueueDelay:   func() time.Duration { return 0 },
		ListBackloggedPeers: func() []clusterid.NodeID { return peers },
		MeasurePeerQueueDelay: func(clusterid.NodeID) time.Duration {
			_ = ctxtime.Sleep(ctx, PassDuration)
			return PassDuration
		},
		IsLeader: func(node clusterid.NodeID) bool { return slices.Contains(leaders, node) },
	})
	// Detection takes three probes and a standing queue four passes. An interval of 100 ms precedes each of those five steps.
	time.Sleep(7*PassDuration + 550*time.Millisecond)
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	ticket, err := gateway.Admit(ctx, admission.Read)
	if err != nil || !ticket.IsPending() {
		t.Fatalf("Admit returned the ticket %+v and the error %v, expected a pending ticket", ticket, err)
	}
	for _, peer := range peers {
		for ticket.WaitForPeer(cancelled, peer) == nil {
		}
	}
}
