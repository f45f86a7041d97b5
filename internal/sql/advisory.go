package sql

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
)

const (
	// maxAdvisoryLocks bounds the distinct advisory and table locks of one session.
	maxAdvisoryLocks = 1000
	// lockPollInterval is how often a waiter reads the lock's row, which is a local read.
	lockPollInterval = 25 * time.Millisecond
)

var errLeaseLost = pgerror.New(pgerror.RegionUnavailable, "terminating connection because its advisory locks could not be renewed in the global log")

// lockHold is one session's claim on a lockMode. It lapses when it has neither kind.
type lockHold struct {
	sessionCount    int
	isTransactional bool
}

// advisoryLocks are the advisory and table locks of one session. Its goroutine renews their leases.
type advisoryLocks struct {
	session *Session
	table   lockTable
	// stopRenewal stops the goroutine and waits for it. It is nil while there are no holds.
	stopRenewal func()

	mutex sync.Mutex
	// Only the session's goroutine changes holds.
	holds map[lockMode]lockHold
	// validUntil is when the session must stop relying on its holds, unless they are renewed.
	validUntil time.Time
}

func newLockMode(lock builtin.AdvisoryLock) lockMode {
	if lock.IsPair {
		return lockMode{lockID{pairLockSpace, lock.Key}, lock.IsShared}
	}
	return lockMode{lockID{integerLockSpace, lock.Key}, lock.IsShared}
}

// AcquireAdvisoryLock implements builtin.Session.
func (s *Session) AcquireAdvisoryLock(ctx context.Context, lock builtin.AdvisoryLock, wait bool) (bool, error) {
	return s.acquireLock(ctx, newLockMode(lock), lock.IsTransactional, wait)
}

func (s *Session) acquireLock(ctx context.Context, lock lockMode, isTransactional, wait bool) (bool, error) {
	l, err := s.getAdvisoryLocks()
	if err != nil {
		return false, err
	}
	hold, isHeld := l.holds[lock]
	if !isHeld {
		if isHeld, err = l.waitForGrant(ctx, lock, wait); !isHeld {
			return false, err
		}
	}
	if isTransactional {
		hold.isTransactional = true
	} else {
		hold.sessionCount++
		s.currentStep.isIrreversible = true
	}
	l.setHold(lock, hold)
	s.work.tookAdvisoryLock = true
	return true, nil
}

// ReleaseAdvisoryLock implements builtin.Session.
func (s *Session) ReleaseAdvisoryLock(_ context.Context, released builtin.AdvisoryLock) (bool, error) {
	l, err := s.getAdvisoryLocks()
	if err != nil {
		return false, err
	}
	if l.holds[newLockMode(released)].sessionCount == 0 {
		s.writeNotice("WARNING", pgerror.New(pgerrcode.Warning, "this session does not hold advisory lock %d", released.Key))
		return false, nil
	}
	s.currentStep.isIrreversible = true
	l.releaseHolds(func(lock lockMode, hold *lockHold) {
		if lock == newLockMode(released) {
			hold.sessionCount--
		}
	})
	return true, nil
}

// ReleaseAdvisoryLocks implements builtin.Session.
func (s *Session) ReleaseAdvisoryLocks(context.Context) error {
	l, err := s.getAdvisoryLocks()
	if err == nil {
		l.releaseHolds(func(_ lockMode, hold *lockHold) { hold.sessionCount = 0 })
	}
	return err
}

func (s *Session) getAdvisoryLocks() (*advisoryLocks, error) {
	if s.proxy != nil {
		return nil, errNotForwardable
	}
	if s.advisoryLocks == nil {
		s.activity.mutex.Lock() // pg_locks reads the field.
		defer s.activity.mutex.Unlock()
		s.advisoryLocks = &advisoryLocks{session: s, table: newLockTable(s.engine, s.database.OID), holds: map[lockMode]lockHold{}}
	}
	return s.advisoryLocks, nil
}

func (l *advisoryLocks) waitForGrant(ctx context.Context, lock lockMode, wait bool) (bool, error) {
	if len(l.holds) == maxAdvisoryLocks {
		return false, pgerror.New(pgerrcode.ProgramLimitExceeded, "a session may hold at most %d advisory and table locks", maxAdvisoryLocks)
	}
	for start, timeout := time.Now(), l.session.settings.lockTimeout; ; {
		validUntil, err := l.table.tryGrant(ctx, lock)
		if err == nil && !validUntil.IsZero() {
			l.startRenewal(validUntil)
			return true, nil
		} else if err != nil || !wait {
			return false, err
		} else if timeout > 0 && time.Since(start) >= timeout {
			return false, pgerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
		}
		if err := ctxtime.Sleep(ctx, lockPollInterval); err != nil {
			return false, err
		}
	}
}

func (l *advisoryLocks) setHold(lock lockMode, hold lockHold) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holds[lock] = hold; hold == (lockHold{}) {
		delete(l.holds, lock)
	}
}

func (l *advisoryLocks) listHolds() (locks []lockMode, validUntil time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Keys(l.holds)), l.validUntil
}

// releaseHolds applies change to every hold, and releases the locks whose hold has lapsed.
func (l *advisoryLocks) releaseHolds(change func(lockMode, *lockHold)) {
	var released []lockMode
	for lock, hold := range l.holds {
		change(lock, &hold)
		if l.setHold(lock, hold); hold == (lockHold{}) {
			released = append(released, lock)
		}
	}
	if len(released) == 0 {
		return
	}
	if len(l.holds) == 0 {
		l.stopRenewal()
		l.stopRenewal = nil
	}
	l.table.revoke(released)
}

func (l *advisoryLocks) releaseTransactional() {
	l.releaseHolds(func(_ lockMode, hold *lockHold) { hold.isTransactional = false })
}

func (l *advisoryLocks) close() {
	l.releaseHolds(func(_ lockMode, hold *lockHold) { *hold = lockHold{} })
}

// checkLease ends the session if another may have taken its locks, as after a pause of the process.
func (l *advisoryLocks) checkLease() error {
	if l == nil {
		return nil
	}
	if locks, validUntil := l.listHolds(); len(locks) > 0 && time.Now().After(validUntil) {
		l.session.Terminate(errLeaseLost)
		return errLeaseLost
	}
	return nil
}

// startRenewal is called after each grant. A later grant outlasts validUntil of an earlier one.
func (l *advisoryLocks) startRenewal(validUntil time.Time) {
	if l.stopRenewal != nil {
		return
	}
	l.extendValidity(validUntil)
	ctx, cancel := context.WithCancel(l.session.engine.ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for ctxtime.Sleep(ctx, lockRenewalInterval) == nil && l.checkLease() == nil {
			l.renewLeases(ctx)
		}
	})
	l.stopRenewal = func() {
		cancel()
		renewal.Wait()
	}
}

func (l *advisoryLocks) renewLeases(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lockOperationTimeout)
	defer cancel()
	// A grant that is in progress is missing from the list, and began at most this much earlier.
	start := time.Now().Add(-lockOperationTimeout)
	if locks, _ := l.listHolds(); l.table.renew(ctx, locks) == nil && l.checkLease() == nil {
		l.extendValidity(start.Add(lockValidity))
	}
}

func (l *advisoryLocks) extendValidity(validUntil time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.validUntil = validUntil
}
