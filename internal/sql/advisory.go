package sql

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
)

func convertAdvisoryLock(advisory builtin.AdvisoryLock) sessionlock.Lock {
	id := sessionlock.ID{Space: sessionlock.IntegerSpace, Key: advisory.Key}
	if advisory.IsPair {
		id.Space = sessionlock.PairSpace
	}
	if advisory.IsShared {
		return sessionlock.Lock{ID: id, Mode: sessionlock.Share}
	}
	return sessionlock.Lock{ID: id, Mode: sessionlock.Exclusive}
}

// sessionLocks holds the advisory locks and table locks of a client's session.
type sessionLocks struct {
	// holder is nil until the session has its process ID.
	holder   *sessionlock.Holder
	activity *activity
	executor *executor.Executor
	batch    lockBatch
	// skipsReleaseWait is set while the session handles a 58R01, which has used up unavailable_timeout.
	skipsReleaseWait bool
}

const (
	// maxBatchedLocks bounds lockBatch.requests.
	maxBatchedLocks = 1000
	// After maxSpeculativeLockAttempts, a query commits each tried lock by itself.
	maxSpeculativeLockAttempts = 3
)

// lockBatch lets a query that only takes or releases advisory locks do so in one commit of the global log.
// The client learns nothing before the end of such a query, so the commit can wait until then.
type lockBatch struct {
	isOpen   bool
	requests []sessionlock.Request
	// isSpeculative is set if requests are those of pg_try_advisory_lock, for locks that were free. If one
	// has been taken by the time of the commit, the query runs again.
	isSpeculative bool
}

// runInBatch calls runQuery, which runs a plan with executor.OnlyUsesAdvisoryLocks.
func (l *sessionLocks) runInBatch(runQuery func() error) error {
	l.batch.isOpen = true
	defer func() { l.batch = lockBatch{} }()
	rowError := runQuery()
	if errors.Is(rowError, kv.ErrRestartStatement) || pgerror.IsRetryable(rowError) {
		l.batch.requests = nil
	}
	// As in PostgreSQL, the rows before an error have had their effect.
	return cmp.Or(l.flushLockBatch(), rowError)
}

// flushLockBatch applies the pending releases, and then the requests, which are all later.
func (l *sessionLocks) flushLockBatch() error {
	l.holder.RevokeUnusedGrants()
	requests := l.batch.requests
	l.batch.requests = nil
	err := l.acquireAdvisoryLocks(requests, l.executor.Txn.NewLockOptions(l.batch.isSpeculative))
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return kv.ErrRestartStatement
	}
	return err
}

func (l *sessionLocks) acquireAdvisoryLocks(requests []sessionlock.Request, options sessionlock.Options) error {
	err := l.holder.Acquire(l.executor.Context.Ctx, requests, options)
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return err
	}
	// After another error the session may hold some of the locks.
	for _, request := range requests {
		l.executor.Txn.MarkSnapshotOutdated()
		if !request.IsTransactional {
			l.executor.Txn.Request.IsIrreversible = true
		}
	}
	return err
}

// AcquireAdvisoryLock implements builtin.Session.
func (l *sessionLocks) AcquireAdvisoryLock(_ context.Context, lock builtin.AdvisoryLock, wait bool) (bool, error) {
	l.executor.Txn.DisableForwarding()
	request := sessionlock.Request{Lock: convertAdvisoryLock(lock), IsTransactional: lock.IsTransactional}
	batch := &l.batch
	if len(batch.requests) == maxBatchedLocks || batch.isSpeculative == wait {
		if err := l.flushLockBatch(); err != nil {
			return false, err
		}
	}
	maySpeculate := l.executor.Txn.Work.RetryCount < maxSpeculativeLockAttempts && !l.executor.Txn.Request.IsIrreversible
	if batch.isOpen && (wait || maySpeculate) {
		return l.addToLockBatch(request, !wait)
	}
	err := l.acquireAdvisoryLocks([]sessionlock.Request{request}, l.executor.Txn.NewLockOptions(!wait))
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return false, nil
	}
	return err == nil, err
}

func (l *sessionLocks) addToLockBatch(request sessionlock.Request, isSpeculative bool) (isAdded bool, err error) {
	if isSpeculative {
		isFree, err := l.holder.IsFree(l.executor.Context.Ctx, request.Lock, l.executor.Txn.NewStatementOptions(0))
		if err != nil || !isFree {
			return false, err
		}
	}
	l.batch.requests, l.batch.isSpeculative = append(l.batch.requests, request), isSpeculative
	return true, nil
}

// ReleaseAdvisoryLock implements builtin.Session.
func (l *sessionLocks) ReleaseAdvisoryLock(_ context.Context, lock builtin.AdvisoryLock) (bool, error) {
	if len(l.batch.requests) > 0 {
		if err := l.flushLockBatch(); err != nil {
			return false, err
		}
	}
	wasHeld := l.holder.ReleaseSessionLock(convertAdvisoryLock(lock))
	if !l.batch.isOpen {
		l.holder.RevokeUnusedGrants()
	}
	if wasHeld {
		l.executor.Txn.Request.IsIrreversible = true
	} else {
		writeNotice(l.activity.client, l.executor.Settings.Values, "WARNING",
			pgerror.New(pgerrcode.Warning, "this session does not hold advisory lock %d", lock.Key))
	}
	return wasHeld, nil
}

// ReleaseAdvisoryLocks implements builtin.Session.
func (l *sessionLocks) ReleaseAdvisoryLocks(context.Context) error {
	err := l.flushLockBatch()
	if l.holder.ReleaseSessionLocks() {
		l.executor.Txn.Request.IsIrreversible = true
	}
	return err
}

// open gives the session, which has got its process ID, a holder.
func (l *sessionLocks) open(manager *sessionlock.Manager, pid int32, database schema.OID) {
	type lockSession struct {
		*activity
		*sessionLocks
	}
	l.holder = manager.NewHolder(lockSession{l.activity, l}, pid, database)
	l.executor.Txn.Locks, l.executor.Txn.ProcessID = l.holder, pid
}
