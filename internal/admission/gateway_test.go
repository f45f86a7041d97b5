package admission_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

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

func TestScansThatSkipLocksAreBoundedWithoutAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, leader := admissiontest.StartGateway(t, 0), admission.DestinationID{Group: 2}
		var running []*admission.Destination
		tryStart := func() error {
			ticket, _ := gateway.Admit(t.Context(), admission.Write)
			err := ticket.WaitToSkipLocks(t.Context(), leader.Group)
			if err == nil {
				running = append(running, ticket.BeginCall(leader, 1))
			}
			return err
		}
		for len(running) < 1000 && tryStart() == nil {
		}
		if len(running) != 48 {
			t.Fatalf("%d scans are running, expected 48", len(running))
		}
		if other, _ := gateway.Admit(t.Context(), admission.Write); other.WaitForDestination(t.Context(), leader, nil) != nil {
			t.Error("another transaction of the group was refused")
		}
		time.AfterFunc(100*time.Millisecond, func() {
			gateway.GetDestination(admission.DestinationID{Group: 2, SkipsLocks: true}).EndCall(admission.CallResult{})
		})
		if err := tryStart(); err != nil {
			t.Errorf("after the end of a call: %v", err)
		}
	})
}

func TestAdmittedTransactionFillsTheWindowBeforeItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := admissiontest.StartGateway(t, 0)
		var admitted []*admission.Ticket
		expectWait := func(description string, minWait, maxWait time.Duration, expectsRefusal bool) {
			ticket, _ := gateway.Admit(t.Context(), admission.Write)
			start := time.Now()
			err := ticket.WaitToSkipLocks(t.Context(), 2)
			if wait := time.Since(start); wait < minWait || wait > maxWait || (err != nil) != expectsRefusal {
				t.Fatalf("%s: the error %v after %v", description, err, wait)
			}
			admitted = append(admitted, &ticket)
		}
		for range 48 {
			expectWait("within the window", 0, 0, false)
		}
		time.AfterFunc(10*time.Millisecond, admitted[0].CancelReservations)
		expectWait("until a transaction ends without a call", 10*time.Millisecond, 10*time.Millisecond, false)
		expectWait("beyond the window", 400*time.Millisecond, 450*time.Millisecond, true)
		expectWait("until idle transactions stop counting", time.Millisecond, 150*time.Millisecond, false)
	})
}

func TestCancelledWaitersTakeNoPartOfTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := admissiontest.StartGateway(t, 0)
		admit := func(timeout time.Duration) (*admission.Ticket, error) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			ticket, _ := gateway.Admit(ctx, admission.Write)
			return &ticket, ticket.WaitToSkipLocks(ctx, 2)
		}
		var last *admission.Ticket
		for range 48 {
			last, _ = admit(time.Second)
		}
		for range 3 {
			if _, err := admit(time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("a waiter beyond the window ended with %v", err)
			}
		}
		if count := gateway.CountWaiters(); count != 0 {
			t.Errorf("%d cancelled waiters are still queued", count)
		}
		last.CancelReservations()
		if _, err := admit(time.Millisecond); err != nil {
			t.Errorf("with room in the window: %v", err)
		}
	})
}
