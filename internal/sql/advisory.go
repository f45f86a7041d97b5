package sql

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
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

func (s *Session) getLockOptions(noWait bool) sessionlock.Options {
	return sessionlock.Options{StatementOptions: s.getStatementOptions(0), NoWait: noWait}
}

// AcquireAdvisoryLock implements builtin.Session.
func (s *Session) AcquireAdvisoryLock(ctx context.Context, lock builtin.AdvisoryLock, wait bool) (bool, error) {
	if s.proxy != nil {
		return false, errNotForwardable
	}
	acquire := s.locks.AcquireForSession
	if lock.IsTransactional {
		acquire = s.locks.AcquireForTransaction
	}
	err := acquire(ctx, convertAdvisoryLock(lock), s.getLockOptions(!wait))
	if errors.Is(err, sessionlock.ErrNotAvailable) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if !lock.IsTransactional {
		s.currentStep.isIrreversible = true
	}
	s.transaction.isSnapshotOutdated = true
	return true, nil
}

// ReleaseAdvisoryLock implements builtin.Session.
func (s *Session) ReleaseAdvisoryLock(_ context.Context, lock builtin.AdvisoryLock) (bool, error) {
	if s.proxy != nil {
		return false, errNotForwardable
	}
	wasHeld := s.locks.ReleaseSessionLock(convertAdvisoryLock(lock))
	if wasHeld {
		s.currentStep.isIrreversible = true
	} else {
		s.writeNotice("WARNING", pgerror.New(pgerrcode.Warning, "this session does not hold advisory lock %d", lock.Key))
	}
	return wasHeld, nil
}

// ReleaseAdvisoryLocks implements builtin.Session.
func (s *Session) ReleaseAdvisoryLocks(context.Context) error {
	if s.proxy != nil {
		return errNotForwardable
	}
	s.locks.ReleaseSessionLocks()
	return nil
}
