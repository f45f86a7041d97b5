package txn

import (
	"context"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// Others may precede the holds of a stalled transaction, whose commit then waits for them. If it kept a lock that one of
// those needs next, two transactions that lock in the same order would deadlock. The leader of the stalled request prevents
// that within its group (lock.Table.FindPrecedingLock), and the gateway does for the other groups.

// maxReportedStalls bounds how often one request gives its grant back. It then waits without announcing a stall.
const maxReportedStalls = 3

// stallState belongs to one lock request.
type stallState struct {
	isAnnounced bool
	yieldCount  int
}

// shouldReportStall reports whether the transaction has locks that must not make others wait while it
// waits for a cross-region transaction.
func (t *transaction) shouldReportStall(state stallState) bool {
	return !state.isAnnounced && state.yieldCount < maxReportedStalls && t.attempts.HasLocks() && t.isOptimistic()
}

// announceStall answers protocol.Stalled. Others may then precede the transaction's holds, and without
// required locks it loses its locks in a group where one keeps a hold off a hot row. Its next request there ends that.
func (t *transaction) announceStall(state *stallState) {
	state.isAnnounced, t.locks.isStalled = true, true
	t.sendNotice(t.attempts.AnnounceStall())
}

// maybeEndStall follows the grant of the current request, whose only call, if it had one, went to grantingGroup. If a lock has preceded a
// hold during a stall, it withdraws the request, waits for that lock, and reports that the request must be repeated.
func (t *transaction) maybeEndStall(ctx context.Context, state *stallState, grantingGroup clusterid.GroupID) (mustRepeat bool, err error) {
	if !t.locks.isStalled || !t.isOptimistic() {
		return false, nil
	}
	if isPreceded, err := t.visitGroupsOfHolds(ctx, grantingGroup, kv.LockNoWait); !isPreceded && err == nil {
		t.locks.isStalled = false
		return false, nil
	}
	t.withdrawRequests(t.locks.requestNumber)
	*state = stallState{yieldCount: state.yieldCount + 1}
	_, err = t.visitGroupsOfHolds(ctx, 0, kv.LockWait)
	if t.locks.isStalled = err != nil; err != nil {
		t.withdrawRequests(t.locks.requestNumber)
	}
	return true, err
}

// visitGroupsOfHolds sends a locking read without keys to each group with a hold, except skipped. That makes the holds
// local again, and meets the locks that have preceded them.
func (t *transaction) visitGroupsOfHolds(ctx context.Context, skipped clusterid.GroupID, policy kv.LockPolicy) (isPreceded bool, err error) {
	batch := &readBatch{template: t.newReadTemplate(kv.ReadOptions{Lock: policy})}
	batch.template.LockOptions = t.getLockOptions()
	for _, held := range t.reads.conditions {
		if group := t.gateway.router.RouteKey(held.key); group != skipped && t.attempts.HasLocksIn(group) {
			batch.findCall(group, held.key)
		}
	}
	if err := t.runReadBatch(ctx, batch); err != nil {
		return false, err
	}
	if victim := batch.findRefused(isDeadlock); victim != nil {
		return false, t.convertRefusal(&victim.call)
	}
	return slices.ContainsFunc(batch.calls, func(c *readCall) bool { return c.Response.Status == protocol.Blocked }), nil
}
