package regional

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A local transaction may lock a row that global transactions hold in escrow, and is then ordered
// before them by time (S16): the global log shows through which timestamp none of them takes
// effect, and the leader accepts the prepare only if its ValidThrough lies at or below that.

// minStableDuration is the time that a transaction must have left to commit when its lock precedes holds.
const minStableDuration = 10 * time.Millisecond

// addUpcoming records a global attempt that has just been found committed.
func (l *leadership) addUpcoming(committed *attempt) {
	l.upcoming = slices.Insert(l.upcoming, l.countUpcomingThrough(committed.commitTimestamp), committed.retain())
}

func (l *leadership) countUpcomingThrough(timestamp hlc.Timestamp) int {
	count := len(l.upcoming)
	switch {
	case count == 0 || l.upcoming[0].commitTimestamp > timestamp:
		return 0
	case l.upcoming[count-1].commitTimestamp <= timestamp:
		return count
	}
	return sort.Search(count, func(i int) bool { return l.upcoming[i].commitTimestamp > timestamp })
}

// markEffective tells the lock table of the global commits that a read at now reflects.
func (m *Machine) markEffective(now hlc.Timestamp) {
	leadership, locks := m.leadership, &m.Leader.Locks
	count := leadership.countUpcomingThrough(now)
	for _, effective := range leadership.upcoming[:count] {
		if effective.needsLocks() {
			locks.MarkEffective(locks.FindOwner(effective.Txn), effective.Writes)
		}
	}
	clear(leadership.upcoming[:count])
	leadership.upcoming = leadership.upcoming[count:]
}

// markGlobalTxn acts on a notice with IsGlobalTxn.
func (m *Machine) markGlobalTxn(notice *protocol.Finish, now hlc.Timestamp) {
	owner := m.Leader.Locks.FindOwner(notice.Txn)
	if owner == nil {
		return
	}
	if !notice.KeepLocks {
		m.Leader.Locks.RecordPrecedence(owner, lock.PrecedenceImpossible)
		return
	}
	m.setGlobalTxn(owner, true)
	if notice.IsStalled {
		owner.MarkStalled()
	} else if m.Leader.Locks.FindRowPastBudget(owner) != nil && !owner.LockOptions.KeepsLocks {
		m.MaybeReleaseLocks(notice.Txn, now)
	}
}

// setGlobalTxn also makes the holds that turn global wait for their turn, unless a prepare relies on them.
func (m *Machine) setGlobalTxn(owner *lock.Owner, isGlobalTxn bool) {
	if isGlobalTxn && !slices.ContainsFunc(m.attempts[owner.Txn], (*attempt).needsLocks) {
		m.Leader.Locks.ReleasePassingHolds(owner)
	}
	m.Leader.Locks.SetGlobalTxn(owner, isGlobalTxn)
}

// getStableTimestamp returns the timestamp through which no hold of a global transaction changes key.
func (m *Machine) getStableTimestamp(key []byte, now hlc.Timestamp) hlc.Timestamp {
	// Commits reach this replica, under its mutex, before the horizon passes them.
	return min(m.GlobalDecided.Get(), m.Versions.FindNextChange(kvkey.Span{Start: key}, kvrow.AllColumns, now)-1)
}

// AcquirePreceding implements replica.Precedence.
func (m *Machine) AcquirePreceding(owner *lock.Owner, key []byte, now hlc.Timestamp) *lock.Conflict {
	m.markEffective(now)
	return m.Leader.Locks.AcquirePreceding(owner, key, func() bool {
		return m.getStableTimestamp(key, now) >= now.Add(minStableDuration)
	})
}

// CheckPrecedence implements replica.Precedence.
func (m *Machine) CheckPrecedence(owner *lock.Owner, writes []protocol.Write, now hlc.Timestamp) hlc.Timestamp {
	m.markEffective(now)
	keys, isIntact := m.Leader.Locks.ListPrecededKeys(owner)
	if !isIntact {
		return 0
	}
	stableThrough := hlc.MaxTimestamp
	for _, key := range keys {
		stableThrough = min(stableThrough, m.getStableTimestamp(key, now))
		if stableThrough < now || m.invalidatesHolds(owner, key, writes) {
			return 0
		}
	}
	return stableThrough
}

// invalidatesHolds reports whether writes replace the row at key with one that its holds do not allow.
func (m *Machine) invalidatesHolds(owner *lock.Owner, key []byte, writes []protocol.Write) bool {
	for i := range writes {
		replacesRow := writes[i].Kind == protocol.Replace && bytes.Equal(writes[i].Key, key)
		if replacesRow && !m.Leader.Locks.AllowsReplacement(owner, &writes[i]) {
			return true
		}
	}
	return false
}

// findPrecedenceRefusal returns nil if request keeps owner ahead of the holds that it precedes.
func (m *Machine) findPrecedenceRefusal(
	owner *lock.Owner, request *protocol.PrepareRequest, now hlc.Timestamp,
) *protocol.Response {
	if !owner.HasPreceded() {
		return nil
	}
	stableThrough := m.CheckPrecedence(owner, request.Writes, now)
	switch {
	case stableThrough != hlc.MaxTimestamp && (crossesRegions(request.Mode) || request.LockOptions.FollowsHolds):
		return m.RefusePrecedence(owner, lock.PrecedenceImpossible)
	case stableThrough == 0:
		return m.RefusePrecedence(owner, lock.PrecedenceLost)
	case isLocalMode(request.Mode) && request.ValidThrough > stableThrough:
		return &protocol.Response{Status: protocol.Expired, StableThrough: stableThrough}
	}
	m.Leader.Locks.RecordPrecedence(owner, lock.PrecedenceKept)
	return nil
}

// crossesRegions reports whether another region decides the outcome of a prepare.
func crossesRegions(mode protocol.PrepareMode) bool {
	return mode == protocol.Global || mode == protocol.Dependent
}
