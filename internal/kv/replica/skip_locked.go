package replica

import (
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// ownerWithoutLocks stands for a transaction that the lock table does not know yet. Nothing changes it.
var ownerWithoutLocks lock.Owner

// isLockedByOther reports whether kv.LockSkipLocked skips the row of key.
func (r *Read) isLockedByOther(key []byte) bool {
	locks := &r.State.Leader.Locks
	owner := locks.FindOwner(r.Request.Txn)
	if owner == nil {
		owner = &ownerWithoutLocks
	}
	return locks.IsLockedAgainst(owner, kvkey.Span{Start: key}, lock.Mode{IsExclusive: true}, "")
}

// lockFirstKeys is acquireLocks for a request with LockLimit or ProbesLocks.
func (r *Read) lockFirstKeys(owner *lock.Owner) {
	request, locks, mode := r.Request, &r.State.Leader.Locks, lock.Mode{IsExclusive: true}
	remainingCount := request.LockLimit
	for i, key := range request.Keys {
		span, row := kvkey.Span{Start: key}, r.response.Rows[i]
		r.response.Rows[i] = nil
		switch {
		case remainingCount == 0 && !request.ProbesLocks:
		case row == nil || locks.IsLockedAgainst(owner, span, mode, "") || !r.matchesPredicate(kv.Pair{Key: key, Row: row}):
		case request.ProbesLocks:
			r.response.Rows[i] = kvrow.NewRow(nil)
		case locks.Acquire(owner, span, mode) == nil:
			r.response.Rows[i] = row
			remainingCount--
		}
	}
}
