package admission_test

import (
	"testing"
	"testing/synctest"

	"regionsql/internal/admission"
	"regionsql/internal/admission/admissiontest"
	"regionsql/internal/base/pgerror"
)

func TestTransactionWaitsOnlyForDestinationsThatItNeeds(t *testing.T) {
	overloaded := admission.DestinationID{Group: 2}
	for _, class := range []admission.Class{admission.Block, admission.Write, admission.Read} {
		for needed, expectedCode := range map[admission.DestinationID]string{overloaded: "53000", {Group: 3}: "", {Node: 2}: ""} {
			synctest.Test(t, func(t *testing.T) {
				ticket, err := admissiontest.StartOverloadedGateway(t, overloaded).Admit(t.Context(), class)
				if err != nil || !ticket.BeginRequest() {
					t.Fatalf("class %d: the error %v, expected a ticket that may wait", class, err)
				}
				err = ticket.WaitForDestination(t.Context(), needed, nil)
				if (err == nil) != (expectedCode == "") || err != nil && pgerror.GetCode(err) != expectedCode {
					t.Errorf("class %d at %+v: the error %v, expected the code %q", class, needed, err, expectedCode)
				}
			})
		}
	}
}

func TestOnlyADestinationWithAStandingQueueIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := [...]admission.DestinationID{2: {Node: 2}, 3: {Node: 3}, 4: {Node: 4}, 5: {Node: 5}}
		ticket, err := admissiontest.StartOverloadedGateway(t, nodes[2], nodes[3]).Admit(t.Context(), admission.Read)
		if err != nil || !ticket.PrefersDestination(nodes[4], nodes[2]) || ticket.PrefersDestination(nodes[3], nodes[2]) ||
			ticket.PrefersDestination(nodes[5], nodes[4]) {
			t.Errorf("error %v; expected node 4, but not node 3, to replace node 2, and no node to replace node 4", err)
		}
	})
}

func TestLongTransactionIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ticket, _ := admissiontest.StartOverloadedGateway(t, admission.DestinationID{Group: 2}).Admit(t.Context(), admission.Block)
		refusableCount := 0
		for range 100 {
			if ticket.BeginRequest() {
				refusableCount++
			}
		}
		if refusableCount != 32 {
			t.Errorf("%d of 100 requests may be refused, expected 32", refusableCount)
		}
	})
}
