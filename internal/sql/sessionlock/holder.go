package sessionlock

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// maxGrants bounds the distinct advisory locks and strong table locks of one session.
const maxGrants = 1000

// owner is a session's process ID in the low half. The high half is random and not zero, because
// process IDs repeat after a restart, or zero where only the process ID is known.
type owner uint64

func (o owner) getPID() int32 { return int32(o) }

func (o owner) matches(actual owner) bool { return o == actual || o == owner(actual.getPID()) }

func (o *owner) Code(c *codec.Codec) { codec.Uint(c, o) }

// Session is what a Holder needs of its session. Any goroutine may call it.
type Session interface {
	Terminate(cause error)
	// IsActiveSince reports whether a statement that began before start is still running.
	IsActiveSince(start time.Time) bool
	// WaitForRelease waits until done is closed, as long as the session's timeouts allow, but not beyond
	// leaseEnd. Only the session's goroutine calls it.
	WaitForRelease(done <-chan struct{}, leaseEnd time.Time)
}

// Options say how a request waits.
type Options struct {
	kv.StatementOptions
	// NoWait fails with ErrNotAvailable instead of waiting.
	NoWait bool
	// FirstStart is the start of the first attempt of a transaction that is retried after a deadlock, and else zero.
	FirstStart time.Time
}

// Holder is the locks of one session. Only that session's goroutine may call it, unless a method says otherwise.
type Holder struct {
	PID      int32
	Database schema.OID
	// ClientPID is set for a job. It is the session that awaits the job, and so waits for whatever this holder does.
	ClientPID int32

	manager *Manager
	session Session
	store   grantStore
	// stopRenewal stops the goroutine that renews the leases. It is nil while there are no grants.
	stopRenewal func()
	// leaseCtx is the result of GetLeaseContext.
	leaseCtx       context.Context
	cancelLeaseCtx context.CancelCauseFunc
	// victims are the process IDs of the sessions that the current wait has aborted.
	victims []int32
	// fencingTokenRows holds the fencing token row that each lock of UseTable had at its latest acquisition.
	fencingTokenRows map[Lock]string
	// retainedCount is the number of locks at the end of transactional that only an earlier attempt has requested.
	retainedCount int

	// Only the session's goroutine writes transactional and granted, so it reads them without the mutex.
	mutex sync.Mutex
	// transactional lists the locks of the open transaction in the order of their acquisition.
	transactional []Lock `prefetch:"follow"`
	// candidate is the table lock that is about to join transactional unless a grant conflicts with it.
	candidate Lock
	// granted maps each lock that has a grant to the number of its session-level acquisitions. A lock
	// whose number is zero is in transactional.
	granted map[Lock]int
	// leases has the same keys as granted.
	leases map[Lock]lease
	wait   wait
}

// NewHolder registers a session. The holder must be closed.
func (m *Manager) NewHolder(session Session, pid int32, database schema.OID) *Holder {
	id := owner(1+rand.Uint64N(math.MaxUint32))<<32 | owner(pid)
	h := &Holder{
		PID: pid, Database: database, manager: m, session: session,
		store: grantStore{manager: m, database: database, owner: id}, granted: map[Lock]int{},
		leases: map[Lock]lease{},
	}
	h.leaseCtx, h.cancelLeaseCtx = context.WithCancelCause(context.Background())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.holders[pid] = h
	return h
}

// Close releases all locks.
func (h *Holder) Close() {
	h.ReleaseAfter(0)
	h.ReleaseSessionLocks()
	h.manager.mutex.Lock()
	defer h.manager.mutex.Unlock()
	delete(h.manager.holders, h.PID)
}

// Request asks for an advisory lock. A transaction-level one lasts until ReleaseAfter, and a
// session-level one until as many calls of ReleaseSessionLock as it had requests.
type Request struct {
	Lock
	IsTransactional bool
}

// Acquire takes locks in order. Consecutive locks that are free share one commit. With options.NoWait it takes
// all or none.
func (h *Holder) Acquire(ctx context.Context, requests []Request, options Options) error {
	for options.NoWait && len(h.listMissingGrants(requests)) > 0 {
		if err := h.obtainGrants(ctx, h.listMissingGrants(requests), options); err != nil {
			h.RevokeUnusedGrants()
			return err
		}
	}
	for i, request := range requests {
		if !h.hasGrant(request.Lock) {
			if err := h.obtainGrants(ctx, h.listMissingGrants(requests[i:]), options); err != nil {
				return err
			}
		}
		if request.IsTransactional {
			h.addTransactionLock(request.Lock)
		} else {
			h.setSessionCount(request.Lock, h.granted[request.Lock]+1)
		}
	}
	return nil
}

// IsFree reports whether lock would be granted now. It only reads this node's replica.
func (h *Holder) IsFree(ctx context.Context, lock Lock, options kv.StatementOptions) (isFree bool, err error) {
	if h.hasGrant(lock) {
		return true, nil
	}
	err = h.manager.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		txn.BeginStatement(options)
		others, _, err := h.store.readGrants(ctx, txn, lock)
		isFree = len(h.listBlockers(lock, others)) == 0
		return err
	})
	return isFree, err
}

// HasGrants reports whether the session relies on a lease, which each of its commits must check.
func (h *Holder) HasGrants() bool { return len(h.granted) > 0 }

func (h *Holder) hasGrant(lock Lock) bool {
	_, isGranted := h.granted[lock]
	return isGranted
}

func (h *Holder) listMissingGrants(requests []Request) (locks []Lock) {
	for _, request := range requests {
		if !h.hasGrant(request.Lock) && !slices.Contains(locks, request.Lock) {
			locks = append(locks, request.Lock)
		}
	}
	return locks
}

func (h *Holder) addTransactionLock(lock Lock) {
	if h.HasTransactionLock(lock) {
		h.maybeReuseRetainedLock(lock)
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.transactional = slices.Insert(h.transactional, h.CountTransactionLocks(), lock)
}

// maybeReuseRetainedLock makes lock the latest acquisition, if only an earlier attempt had requested it.
func (h *Holder) maybeReuseRetainedLock(lock Lock) {
	retained := h.transactional[h.CountTransactionLocks():]
	if index := slices.Index(retained, lock); index >= 0 {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		retained[0], retained[index] = lock, retained[0]
		h.retainedCount--
	}
}

// HasTransactionLock reports whether the open transaction holds lock.
func (h *Holder) HasTransactionLock(lock Lock) bool { return slices.Contains(h.transactional, lock) }

// CountTransactionLocks returns a position for ReleaseAfter.
func (h *Holder) CountTransactionLocks() int { return len(h.transactional) - h.retainedCount }

// ReleaseAfter releases the transaction's locks except for the first keptCount and the retained ones.
func (h *Holder) ReleaseAfter(keptCount int) {
	if count := h.CountTransactionLocks(); keptCount < count {
		h.mutex.Lock()
		h.transactional = slices.Delete(h.transactional, keptCount, count)
		h.mutex.Unlock()
		h.RevokeUnusedGrants()
	}
}

// ReleaseTableUsesAfter precedes a retry. It is ReleaseAfter for the locks of UseTable. The others are retained:
// they stay held, but have no position until the retry requests them.
func (h *Holder) ReleaseTableUsesAfter(keptCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	keptCount = min(keptCount, h.CountTransactionLocks())
	rest := slices.DeleteFunc(h.transactional[keptCount:], func(lock Lock) bool { return !h.hasGrant(lock) })
	h.transactional, h.retainedCount = h.transactional[:keptCount+len(rest)], len(rest)
}

// ReleaseRetainedLocks follows the last retry, and releases the locks that it has not requested.
func (h *Holder) ReleaseRetainedLocks() {
	keptCount := h.CountTransactionLocks()
	h.retainedCount = 0
	h.ReleaseAfter(keptCount)
}

// ReleaseSessionLock undoes one session-level request, and reports whether there was one. Other sessions
// can take the lock after RevokeUnusedGrants.
func (h *Holder) ReleaseSessionLock(lock Lock) bool {
	count := h.granted[lock]
	if count > 0 {
		h.setSessionCount(lock, count-1)
	}
	return count > 0
}

// ReleaseSessionLocks undoes every session-level request, and reports whether there was one.
func (h *Holder) ReleaseSessionLocks() (wasHeld bool) {
	for lock, count := range h.granted {
		wasHeld = wasHeld || count > 0
		h.setSessionCount(lock, 0)
	}
	h.RevokeUnusedGrants()
	return wasHeld
}

// Status is a held or awaited lock.
type Status struct {
	Lock
	// WaitStart is zero for a held lock.
	WaitStart time.Time
}

// ListLocks returns the locks that have a grant, and the awaited one. Any goroutine may call it.
func (h *Holder) ListLocks() (locks []Status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isWaiting := h.wait.start != 0
	if isWaiting {
		locks = append(locks, Status{h.wait.lock, h.wait.start.Time()})
	}
	for lock := range h.granted {
		if !isWaiting || lock != h.wait.lock {
			locks = append(locks, Status{Lock: lock})
		}
	}
	return locks
}

func (h *Holder) setSessionCount(lock Lock, count int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.granted[lock] = count
}

// obtainGrants waits for a grant of the first of locks, and takes those after it that need no wait.
func (h *Holder) obtainGrants(ctx context.Context, locks []Lock, options Options) error {
	locks = locks[:min(len(locks), maxGrants-len(h.granted))]
	if len(locks) == 0 {
		return pgerror.New(pgerrcode.ProgramLimitExceeded,
			"a session may hold at most %d advisory and table locks", maxGrants)
	}
	var granted []lease
	err := h.waitUntilUnblocked(ctx, locks[0], options, func() (blockers []owner, err error) {
		granted, blockers, err = h.store.tryGrants(ctx, locks, options, h.listBlockers)
		return blockers, err
	})
	if err != nil {
		return err
	}
	if len(h.granted) == 0 {
		h.startRenewal()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, held := range granted {
		h.granted[held.lock], h.leases[held.lock] = 0, held
	}
	return nil
}

// listBlockers returns the owners of those grants for which lock has to wait.
func (h *Holder) listBlockers(lock Lock, grants grantList) (blockers []owner) {
	for _, g := range grants {
		if g.owner == h.store.owner || !g.mode.conflictsWith(lock.Mode) {
			continue
		}
		// As in PostgreSQL, a transaction goes ahead of a table locker that is waiting for it.
		waitsForSelf := lock.Space == TableSpace &&
			slices.ContainsFunc(h.transactional, Lock{lock.ID, g.mode}.conflictsWith)
		if g.isFencing || !waitsForSelf {
			blockers = append(blockers, g.owner)
		}
	}
	return blockers
}

// RevokeUnusedGrants passes on the locks that have been released, in one commit.
func (h *Holder) RevokeUnusedGrants() {
	if len(h.granted) == 0 {
		return
	}
	var unused []Lock
	for lock, sessionCount := range h.granted {
		if sessionCount == 0 && !h.HasTransactionLock(lock) {
			unused = append(unused, lock)
		}
	}
	if len(unused) > 0 {
		h.session.WaitForRelease(h.revokeGrants(unused))
	}
}

// revokeGrants returns a channel that is closed once other sessions can take locks, and the time until which
// the session could rely on its leases.
func (h *Holder) revokeGrants(locks []Lock) (done <-chan struct{}, leaseEnd time.Time) {
	leaseEnd = h.getFirstExpiry()
	h.mutex.Lock()
	var revoked []lease
	for _, lock := range locks {
		revoked = append(revoked, h.leases[lock])
		delete(h.granted, lock)
		delete(h.leases, lock)
	}
	h.mutex.Unlock()
	if len(h.granted) == 0 {
		h.stopRenewal()
		h.stopRenewal = nil
	}
	return h.store.startRevocation(revoked), leaseEnd
}

// CheckBeforeCommit returns an error if another session may have taken a lock of this one.
// txn is nil if the transaction has used no data.
func (h *Holder) CheckBeforeCommit(ctx context.Context, txn kv.Txn, options kv.StatementOptions) error {
	if txn != nil {
		if err := h.checkFencingTokens(ctx, txn, options); err != nil {
			return err
		}
	}
	if len(h.granted) == 0 {
		return nil
	}
	return h.checkLease()
}
