package txn

import (
	"bytes"
	"context"
	"reflect"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// holdRequest is the part of a protocol.EscrowRequest that a kv.Escrow determines.
type holdRequest struct {
	write         protocol.Write
	thresholds    []kv.Condition
	readColumns   kvrow.ColumnSet
	readsAtCommit bool
}

// escrowCall implements router.RequestBuilder: each request that it builds has its own attempt number.
type escrowCall struct {
	call
	holdRequest
	transaction                  *transaction
	reportsStall, addsUpdateLock bool
	// isDeferred is set if the gateway has made the response (deferred_hold.go).
	isDeferred bool
	// firstRequest and decoded belong to the first attempt.
	firstRequest protocol.EscrowRequest
	decoded      protocol.Response
}

// newEscrowCall returns nil if escrow is inapplicable after earlier, the buffered write of its key or nil.
func (t *transaction) newEscrowCall(escrow *kv.Escrow, earlier *bufferedWrite) *escrowCall {
	write, isRepresentable := t.newEscrowWrite(escrow, earlier)
	thresholds, areRepresentable := restateConditions(escrow.Thresholds, earlier)
	if !isRepresentable || !areRepresentable {
		return nil
	}
	hold := escrowCallPool.Get().(*escrowCall)
	hold.holdRequest = holdRequest{write, thresholds, escrow.ReadColumns, escrow.CommittedRow != nil}
	hold.transaction, hold.ResponseBuffer = t, &hold.decoded
	hold.Home, hold.Builder = kvkey.GetPartition(write.Key).Home, hold
	return hold
}

func (c *escrowCall) BuildRequest() protocol.Request {
	t := c.transaction
	request := &c.firstRequest
	if c.Request != nil {
		request = new(protocol.EscrowRequest)
	}
	*request = protocol.EscrowRequest{
		Group: t.gateway.router.RouteKey(c.write.Key), Txn: t.id, Write: c.write,
		Snapshot: t.getValidTimestamp(), SnapshotLag: t.snapshot.timestamp.Sub(t.getValidTimestamp()),
		Thresholds: c.thresholds, ReadColumns: c.readColumns, ReadsAtCommit: c.readsAtCommit,
		IsGlobalTxn: t.isGlobalTxn(), ReportsStall: c.reportsStall, LockOptions: t.getLockOptions(),
		AddsUpdateLock: c.addsUpdateLock,
	}
	if t.isRemote(c.Home) {
		// A request with a lost reply may be logged too. No commit record will name its attempt.
		request.Attempt = t.attempts.StartGlobalAttempt()
	}
	t.attempts.AddGroup(request.Group)
	return request
}

func (c *escrowCall) getRequest() *protocol.EscrowRequest { return c.Request.(*protocol.EscrowRequest) }

// QueueAdd implements kv.Txn.
func (t *transaction) QueueAdd(escrow *kv.Escrow) {
	earlier := t.writes.find(escrow.Key, t.writes.getPosition())
	if !t.canUseEscrow(escrow, earlier) || t.findQueuedHold(escrow.Key) >= 0 {
		return
	}
	queued := t.newEscrowCall(escrow, earlier)
	if queued != nil && !t.shouldAddUpdateLock(queued) {
		t.statement.queuedHolds = append(t.statement.queuedHolds, queued)
	}
}

func (t *transaction) findQueuedHold(key []byte) int {
	return slices.IndexFunc(t.statement.queuedHolds, func(c *escrowCall) bool { return bytes.Equal(c.write.Key, key) })
}

// takeQueuedHold removes the queued call for the row of hold, and returns it if it is the same. Otherwise
// it returns hold.
func (t *transaction) takeQueuedHold(hold *escrowCall) *escrowCall {
	index := t.findQueuedHold(hold.write.Key)
	if index < 0 {
		return hold
	}
	queued := t.statement.queuedHolds[index]
	t.statement.queuedHolds = slices.Delete(t.statement.queuedHolds, index, index+1)
	// A response says whether the grant is valid at the snapshot of its request.
	isOutdated := queued.Response != nil && queued.getRequest().Snapshot != t.getValidTimestamp()
	if isOutdated || !reflect.DeepEqual(queued.holdRequest, hold.holdRequest) {
		return hold
	}
	return queued
}

// requestHold gives hold a response, and with it the queued calls. In another region the same round trip
// logs the delta as an attempt, so the commit needs no second one.
func (t *transaction) requestHold(ctx context.Context, hold *escrowCall) error {
	if hold.Response != nil {
		return nil
	}
	if err := t.recordLockHome(hold.Home); err != nil {
		return err
	}
	if err := t.gateway.awaitClock(ctx, t.snapshot.timestamp); err != nil {
		return err
	}
	if t.isGlobalTxn() && t.gateway.isExported(t.gateway.router.RouteKey(hold.write.Key)) {
		if err := t.awaitCurrentFrontier(ctx, hold.Home); err != nil {
			return err
		}
	}
	hold.addsUpdateLock = t.shouldAddUpdateLock(hold)
	calls, options := []*call{&hold.call}, router.CallOptions{WaitsForLocks: true}
	for _, queued := range t.statement.queuedHolds {
		if t.isRemote(hold.Home) && queued.Response == nil {
			calls = append(calls, &queued.call)
		}
	}
	t.locks.requestNumber++
	for stall := (stallState{}); hold.Response == nil; {
		hold.reportsStall = t.shouldReportStall(stall)
		if err := t.calls.RunCalls(ctx, calls, options); err != nil {
			t.withdrawRequests(t.locks.requestNumber)
			return err
		}
		if hold.Response.Status == protocol.OK {
			if mustRepeat, err := t.maybeEndStall(ctx, &stall, hold.Group); err != nil {
				return err
			} else if mustRepeat {
				hold.Response = nil
				continue
			}
		}
		t.checkHoldResponse(hold, &stall)
	}
	return nil
}

// checkHoldResponse clears the response of hold if the request must be repeated.
func (t *transaction) checkHoldResponse(hold *escrowCall, stall *stallState) {
	response, key := hold.Response, hold.write.Key
	switch {
	case response.Status == protocol.Stalled:
		t.announceStall(stall)
		hold.Response = nil
	case !hold.addsUpdateLock:
	case response.Status == protocol.Deadlock, response.Status == protocol.OverBudget:
		// The statement has asked only for the hold.
		hold.addsUpdateLock, hold.Response = false, nil
	default:
		t.recordLearnedLock(learnedLock{key: key, lock: kv.HoldUpdateLock, columns: hold.write.Changed})
		t.recordWaitOutcome(key, response)
	}
}
