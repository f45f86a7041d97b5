package forward

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/sql/sessionlock"
)

// gatewayLocks is the sqltxn.LockHolder of a forwarded statement. Its gateway holds the table locks, but may have
// died, been cut off, or given up on the reply. So a write commits only before the deadline, and while no LOCK TABLE
// conflicts with it.
type gatewayLocks struct {
	manager  *sessionlock.Manager
	deadline time.Time
	used     []sessionlock.Lock
}

func (l *gatewayLocks) UseTable(_ context.Context, lock sessionlock.Lock, _ sessionlock.Options) (hasWaited bool, _ error) {
	if !slices.Contains(l.used, lock) {
		l.used = append(l.used, lock)
	}
	return false, nil
}

func (l *gatewayLocks) CheckBeforeCommit(ctx context.Context, txn kv.Txn, options kv.StatementOptions) error {
	isForWrite := func(lock sessionlock.Lock) bool { return lock.Mode != sessionlock.AccessShare }
	if txn == nil || !slices.ContainsFunc(l.used, isForWrite) {
		return nil
	}
	return l.checkLocks(ctx, txn, l.used, options)
}

// checkLocks returns ErrDeclined unless txn, which needs locks, may still commit. Nil stands for unknown locks.
func (l *gatewayLocks) checkLocks(
	ctx context.Context, txn kv.Txn, locks []sessionlock.Lock, options kv.StatementOptions,
) error {
	isLocked, err := l.manager.HasConflictingGrant(ctx, txn, locks, options)
	if err == nil && (isLocked || time.Until(l.deadline) <= 0) {
		return ErrDeclined
	}
	return err
}

func (l *gatewayLocks) HasGrants() bool                     { return false }
func (l *gatewayLocks) CountTransactionLocks() int          { return len(l.used) }
func (l *gatewayLocks) ReleaseAfter(keptCount int)          { l.used = l.used[:keptCount] }
func (l *gatewayLocks) ReleaseTableUsesAfter(keptCount int) { l.ReleaseAfter(keptCount) }
func (l *gatewayLocks) ReleaseRetainedLocks()               {}
