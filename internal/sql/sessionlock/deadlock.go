package sessionlock

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	// pollInterval is how often a waiter tries again. Finding a lock held is a local read.
	pollInterval = 25 * time.Millisecond
	// deadlockCheckInterval is PostgreSQL's default deadlock_timeout.
	deadlockCheckInterval = time.Second
)

var (
	// ErrNotAvailable answers a request with Options.NoWait.
	ErrNotAvailable = pgerror.New(pgerrcode.LockNotAvailable, "could not obtain lock")
	// ErrDeadlock means that another session waits for an advisory or table lock of this one. A server-side
	// retry keeps those, and so cannot help. It does resolve any other 40P01, by releasing the row locks.
	ErrDeadlock = pgerror.New(pgerrcode.DeadlockDetected, "deadlock detected")

	errRowDeadlock = pgerror.New(pgerrcode.DeadlockDetected, "deadlock detected")
	errLockTimeout = pgerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
)

// wait describes what a session is waiting for.
type wait struct {
	lock Lock
	// start is zero if the session is not waiting.
	start    hlc.Timestamp
	blockers []owner
	// isForRow is set if the session runs a long statement, which can only be waiting for a row lock.
	isForRow bool
}

func (w *wait) Code(c *codec.Codec) {
	codec.Int(c, &w.start)
	codec.Slice(c, &w.blockers, codec.Uint)
	codec.Bool(c, &w.isForRow)
	w.lock.Code(c)
}

func (h *Holder) setWait(current wait) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.wait = current
}

// waitUntilUnblocked repeats attempt until it returns no blockers.
func (h *Holder) waitUntilUnblocked(ctx context.Context, lock Lock, options Options,
	attempt func() ([]owner, error)) error {
	defer h.setWait(wait{})
	start := time.Now()
	checkTime := start
	h.victims = nil
	for {
		blockers, err := attempt()
		switch {
		case err != nil || len(blockers) == 0:
			return err
		case options.NoWait:
			return ErrNotAvailable
		case options.LockTimeout > 0 && time.Since(start) >= options.LockTimeout:
			return errLockTimeout
		}
		h.setWait(wait{lock: lock, start: hlc.Timestamp(start.UnixNano()), blockers: blockers})
		if time.Since(checkTime) >= deadlockCheckInterval {
			isUnblocked, err := h.checkDeadlock(ctx, options, attempt)
			if isUnblocked || err != nil {
				return err
			}
			checkTime = time.Now()
		}
		if err := ctxtime.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// checkDeadlock returns 40P01 if the session is the victim of a deadlock. The waits of a cycle are read at
// different times, so it counts only if the same waits, this session's included, are found a second time.
func (h *Holder) checkDeadlock(ctx context.Context, options Options,
	attempt func() ([]owner, error)) (isUnblocked bool, err error) {
	cycle := h.findCycle(ctx, time.Now().Add(-deadlockCheckInterval))
	if cycle == nil {
		return false, nil
	}
	blockers, err := attempt()
	if err != nil || !slices.Contains(blockers, cycle[0].blocker) {
		return len(blockers) == 0, err
	}
	switch {
	case !slices.Equal(cycle, h.findCycle(ctx, time.Now())):
		return false, nil
	case h.tryReorderQueue(ctx, cycle):
		return false, nil
	case !options.FirstStart.IsZero() && h.tryAbortYoungerWaiters(ctx, cycle, options.FirstStart):
		return false, nil
	case cycle[len(cycle)-1].isForRow:
		return false, errRowDeadlock
	}
	return false, ErrDeadlock
}

// edge is one wait within a cycle.
type edge struct {
	blocker  owner
	start    hlc.Timestamp
	isForRow bool
}

// findCycle returns a path of waits from this session back to it, or nil. It does not pass through a session
// that began to wait for an advisory or table lock later, so only the latest waiter of a cycle finds it.
// A job does pass, because no other waiter can find a cycle through its client.
// Row locks are as of notBefore or later.
func (h *Holder) findCycle(ctx context.Context, notBefore time.Time) []edge {
	isVisited := map[int32]bool{unknownOwner.getPID(): true}
	var search func(current wait) []edge
	search = func(current wait) []edge {
		for _, blocker := range slices.Sorted(slices.Values(current.blockers)) {
			path := []edge{{blocker, current.start, current.isForRow}}
			if blocker.matches(h.store.owner) {
				// A table locker's blockers may be outdated, or include a session that only requests a lock.
				if current.isForRow || h.hasConflictingLock(current.lock) {
					return path
				}
				continue
			}
			if isVisited[blocker.getPID()] {
				continue
			}
			if blocker.getPID() == h.ClientPID {
				return path
			}
			isVisited[blocker.getPID()] = true
			next := h.manager.fetchWait(ctx, blocker, notBefore)
			isLater := cmp.Or(cmp.Compare(next.start, h.wait.start), cmp.Compare(blocker.getPID(), h.PID)) > 0
			if isLater && !next.isForRow && h.ClientPID == 0 {
				continue
			}
			if rest := search(next); rest != nil {
				return append(path, rest...)
			}
		}
		return nil
	}
	return search(h.wait)
}

func (h *Holder) hasConflictingLock(lock Lock) bool {
	for held := range h.granted {
		if lock.conflictsWith(held) {
			return true
		}
	}
	return slices.ContainsFunc(h.transactional, lock.conflictsWith)
}

// fetchWait returns the wait of a session on any node. One that cannot be reached counts as not waiting.
func (m *Manager) fetchWait(ctx context.Context, session owner, notBefore time.Time) (current wait) {
	if node := m.config.FindNode(session.getPID()); m.isLocal(node) {
		current = m.getLocalWait(session)
	} else if err := m.callNode(ctx, node, protocol.MethodGetLockWait, &session, &current); err != nil {
		return wait{}
	}
	if current.isForRow {
		return findRowWait(m.listRowLocks(ctx, notBefore), session.getPID())
	}
	return current
}

func (m *Manager) getLocalWait(session owner) wait {
	h := m.findHolder(session.getPID())
	if h == nil || !session.matches(h.store.owner) {
		return wait{}
	}
	h.mutex.Lock()
	current := h.wait
	h.mutex.Unlock()
	current.isForRow = current.start == 0 && h.session.IsActiveSince(time.Now().Add(-deadlockCheckInterval/2))
	return current
}

func (m *Manager) serveGetWait(request transport.Request) {
	var session owner
	var current wait
	if err := codec.Decode(request.Payload, &session); err == nil {
		current = m.getLocalWait(session)
	}
	request.Reply(codec.Append(nil, &current))
}

// rowLocks is an immutable list of the cluster's waits for row locks, which the node's waiters share.
type rowLocks struct {
	locks    []kv.WaitEdge
	readTime time.Time
}

func (m *Manager) listRowLocks(ctx context.Context, notBefore time.Time) []kv.WaitEdge {
	lister, ok := m.config.Store.(kv.LockLister)
	if !ok {
		return nil
	}
	listed := m.rowLocks.Load()
	if listed == nil || !listed.readTime.After(notBefore) {
		listed = &rowLocks{readTime: time.Now()}
		listed.locks = lister.ListLockWaits(ctx)
		m.rowLocks.Store(listed)
	}
	return listed.locks
}

// findRowWait returns the wait of session pid for row locks.
func findRowWait(waits []kv.WaitEdge, pid int32) wait {
	found := wait{isForRow: true}
	for _, awaited := range waits {
		if awaited.ProcessID == pid {
			found.start = max(found.start, awaited.Start)
			found.blockers = append(found.blockers, owner(awaited.BlockerProcessID))
		}
	}
	return found
}

// tryReorderQueue breaks cycle without a victim if one of its sessions waits only for its turn in the queue of a row.
func (h *Holder) tryReorderQueue(ctx context.Context, cycle []edge) bool {
	for i := 1; i < len(cycle); i++ {
		if !cycle[i].isForRow {
			continue
		}
		for _, awaited := range h.manager.listRowLocks(ctx, time.Time{}) {
			isInCycle := awaited.ProcessID == cycle[i-1].blocker.getPID() &&
				awaited.BlockerProcessID == cycle[i].blocker.getPID()
			if isInCycle && awaited.IsQueueOrder {
				h.manager.config.Store.(kv.LockLister).BreakLockWaits(ctx, []kv.WaitEdge{awaited})
				return true
			}
		}
	}
	return false
}

// tryAbortYoungerWaiters makes victims of the row-lock waiters that began after firstStart and are in cycle, or
// block this session while they wait for it. A victim may keep the awaited lock through a server-side retry,
// so each is aborted only once.
func (h *Holder) tryAbortYoungerWaiters(ctx context.Context, cycle []edge, firstStart time.Time) bool {
	if !slices.ContainsFunc(cycle, func(e edge) bool { return e.isForRow }) {
		return false
	}
	var victims []kv.WaitEdge
	for _, awaited := range h.manager.listRowLocks(ctx, time.Time{}) {
		isWaiter := func(session owner) bool { return session.getPID() == awaited.ProcessID }
		isInCycle := slices.ContainsFunc(cycle, func(e edge) bool { return isWaiter(e.blocker) }) ||
			awaited.BlockerProcessID == h.PID && slices.ContainsFunc(h.wait.blockers, isWaiter)
		if isInCycle && awaited.FirstStart.Time().After(firstStart) && !slices.Contains(h.victims, awaited.ProcessID) {
			victims, h.victims = append(victims, awaited), append(h.victims, awaited.ProcessID)
		}
	}
	if len(victims) > 0 {
		h.manager.config.Store.(kv.LockLister).BreakLockWaits(ctx, victims)
	}
	return len(victims) > 0
}
