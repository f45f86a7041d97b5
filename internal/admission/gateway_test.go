package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/admission/admissiontest"
	"regionsql/internal/clusterid"
)

func TestTransactionWaitsOnlyForPeersThatItNeeds(t *testing.T) {
	const overloadedPeer, healthyPeer clusterid.NodeID = 2, 3
	for name, test := range map[string]struct {
		class              admission.Class
		neededPeer, leader clusterid.NodeID
		isWaitExpected     bool
	}{
		"a read at the overloaded peer":         {admission.Read, overloadedPeer, overloadedPeer, true},
		"a read at another peer":                {admission.Read, healthyPeer, overloadedPeer, false},
		"a write at another peer":               {admission.Write, healthyPeer, overloadedPeer, false},
		"a block beside an overloaded leader":   {admission.Block, healthyPeer, overloadedPeer, true},
		"a block beside an overloaded follower": {admission.Block, healthyPeer, healthyPeer, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			gateway := admission.NewGateway()
			admissiontest.OverloadPeers(t, gateway, []clusterid.NodeID{overloadedPeer}, []clusterid.NodeID{test.leader})
			start := time.Now()
			ticket, err := gateway.Admit(t.Context(), test.class)
			if err == nil && ticket.IsPending() {
				err = ticket.WaitForPeer(t.Context(), test.neededPeer)
			}
			if wait := time.Since(start); err != nil || (wait > 0) != test.isWaitExpected {
				t.Errorf("%s waited for %v and got the error %v", name, wait, err)
			}
		})
	}
}

func TestOnlyAPeerWithAStandingQueueIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := admission.NewGateway()
		admissiontest.OverloadPeers(t, gateway, []clusterid.NodeID{2, 3}, nil)
		ticket, err := gateway.Admit(t.Context(), admission.Read)
		if err != nil || !ticket.PrefersPeer(4, 2) || ticket.PrefersPeer(3, 2) || ticket.PrefersPeer(5, 4) {
			t.Errorf("error %v; expected node 4, but not node 3, to replace node 2, and no node to replace node 4", err)
		}
	})
}

func TestPeerWithoutQueueNeedsNoTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, recoveryTime := admission.NewGateway(), time.Now().Add(time.Second)
		go gateway.Run(t.Context(), admission.GatewayConfig{
			MeasureQueueDelay:   func() time.Duration { return 0 },
			ListBackloggedPeers: func() []clusterid.NodeID { return []clusterid.NodeID{2} },
			MeasurePeerQueueDelay: func(clusterid.NodeID) time.Duration {
				delay := min(max(time.Until(recoveryTime), 0), 10*time.Millisecond)
				time.Sleep(delay)
				return delay
			},
			IsLeader: func(clusterid.NodeID) bool { return true },
		})
		for _, isTicketExpected := range []bool{true, false} {
			time.Sleep(900 * time.Millisecond)
			if ticket, err := gateway.Admit(t.Context(), admission.Read); err != nil || ticket.IsPending() != isTicketExpected {
				t.Errorf("%v before the recovery: the ticket %+v and the error %v", time.Until(recoveryTime), ticket, err)
			}
		}
	})
}
