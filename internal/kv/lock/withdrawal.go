package lock

import (
	"bytes"
	"slices"

	"regionsql/internal/kv/protocol"
)

// BeginRequest records the options of a request of the owner. It returns false if the request has been withdrawn.
func (o *Owner) BeginRequest(options protocol.LockOptions) bool {
	if options.RequestNumber >= o.LockOptions.RequestNumber {
		o.LockOptions = options
	}
	return options.RequestNumber >= o.firstActiveRequest
}

// WithdrawRequests ends the waits of owner's requests up to withdrawn.Last, also of those that have yet to arrive.
// It releases the locks that the requests in withdrawn created, unless a later request may rely on them. With hasLoggedAttempt
// it keeps the escrow holds, since the request for one may have logged it.
func (t *Table) WithdrawRequests(owner *Owner, withdrawn protocol.RequestRange, hasLoggedAttempt bool) {
	owner.firstActiveRequest = max(owner.firstActiveRequest, withdrawn.Last+1)
	for _, waiter := range slices.Clone(owner.waiters) {
		if waiter.requestNumber <= withdrawn.Last {
			t.cancelWaiter(waiter, protocol.NotReady)
		}
	}
	if owner.LockOptions.RequestNumber > withdrawn.Last {
		return
	}
	owner.holds = slices.DeleteFunc(owner.holds, func(held *grantedLock) bool {
		if held.requestNumber < withdrawn.First || held.escrow != nil && hasLoggedAttempt {
			return false
		}
		owner.precededKeys = slices.DeleteFunc(owner.precededKeys, func(key []byte) bool {
			return bytes.Equal(key, held.row.key)
		})
		t.releaseHold(held)
		return true
	})
	owner.spans = slices.DeleteFunc(owner.spans, func(held *spanLock) bool {
		if held.requestNumber < withdrawn.First || held.scope.keys != nil {
			return false
		}
		t.spans.remove(held)
		t.addBytes(owner, -held.byteCount)
		t.markDirty(&t.spanQueue)
		return true
	})
}

// ReleaseEscrowHolds releases owner's escrow holds, which no logged attempt may need, and keeps its other locks.
func (t *Table) ReleaseEscrowHolds(owner *Owner) {
	owner.holds = slices.DeleteFunc(owner.holds, func(held *grantedLock) bool {
		if held.mode.isOnlyEscrow() {
			t.releaseHold(held)
			return true
		}
		if row := held.row; held.mode.isEscrow() {
			row.countMode(held.mode, -1)
			row.escrow.count(held.escrow, -1)
			t.freeEscrowHolds.put(held.escrow)
			held.mode.Changed, held.escrow = 0, nil
			row.countMode(held.mode, 1)
			t.markDirty(&row.queue)
		}
		return false
	})
}
