package replica

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
)

// A local transaction may lock a row that global transactions hold in escrow, and is then ordered
// before them by time (S16): the global log shows through which timestamp none of them takes
// effect, and the leader accepts the prepare only if V lies at or below that.

// minStableDuration is the time that a transaction must have left to commit when its lock precedes holds.
const minStableDuration = 10 * time.Millisecond

// addUpcomingRound records a global round that has just been found committed.
func (l *leaderState) addUpcomingRound(committed *round) {
	l.upcomingRounds = slices.Insert(l.upcomingRounds, l.countUpcomingThrough(committed.commitTimestamp), committed)
}

func (l *leaderState) countUpcomingThrough(timestamp hlc.Timestamp) int {
	switch count := len(l.upcomingRounds); {
	case count == 0 || l.upcomingRounds[0].commitTimestamp > timestamp:
		return 0
	case l.upcomingRounds[count-1].commitTimestamp <= timestamp:
		return count
	default:
		return sort.Search(count, func(i int) bool { return l.upcomingRounds[i].commitTimestamp > timestamp })
	}
}

// markEffectiveRounds tells the lock table of the global commits that a read at now reflects.
func (l *leaderState) markEffectiveRounds(now hlc.Timestamp) {
	count := l.countUpcomingThrough(now)
	for _, effective := range l.upcomingRounds[:count] {
		if !effective.isResolving {
			l.locks.MarkEffective(l.locks.FindOwner(effective.Txn), effective.Writes)
		}
	}
	clear(l.upcomingRounds[:count])
	l.upcomingRounds = l.upcomingRounds[count:]
}

// deferHoldsLocked acts on a gateway's notice that txn has become a global transaction.
func (r *Replica) deferHoldsLocked(txn protocol.TxnID) {
	if owner := r.leader.locks.FindOwner(txn); owner != nil {
		r.leader.locks.SetDeferred(owner, true)
		// Such holds passed a drain as local ones, and would prolong it. The prepare takes them again.
		if owner.DelaysDrain() {
			r.maybeReleaseLocksLocked(txn)
		}
	}
}

// getStableTimestampLocked returns the timestamp through which no deferred hold changes key.
func (r *Replica) getStableTimestampLocked(key []byte, now hlc.Timestamp) hlc.Timestamp {
	// Commits reach this replica, under its mutex, before the horizon passes them.
	return min(r.host.globalDecided.get(), r.versions.FindNextChange(kv.Span{Start: key}, kv.AllColumns, now)-1)
}

// checkPrecedenceLocked returns the highest timestamp at which owner can commit writes before all
// holds that its locks precede: hlc.MaxTimestamp if none is left, and zero if it is too late.
func (r *Replica) checkPrecedenceLocked(owner *lock.Owner, writes []protocol.Write, now hlc.Timestamp) hlc.Timestamp {
	r.leader.markEffectiveRounds(now)
	locks, stableThrough := &r.leader.locks, hlc.MaxTimestamp
	keys, isValid := locks.ListPrecededKeys(owner)
	for _, key := range keys {
		stableThrough = min(stableThrough, r.getStableTimestampLocked(key, now))
		isValid = isValid && !slices.ContainsFunc(writes, func(write protocol.Write) bool {
			return write.Kind == protocol.Replace && bytes.Equal(write.Key, key) && !locks.AllowsReplacement(owner, &write)
		})
	}
	if !isValid || stableThrough < now {
		return 0
	}
	return stableThrough
}

// findPrecedenceRefusalLocked returns nil if the prepare keeps owner ahead of the holds that it precedes.
func (o *prepareOperation) findPrecedenceRefusalLocked(owner *lock.Owner, isLocal bool, now hlc.Timestamp) *protocol.Response {
	if !owner.HasPreceded() {
		return nil
	}
	switch stableThrough := o.replica.checkPrecedenceLocked(owner, o.request.Writes, now); {
	case stableThrough == 0, stableThrough != hlc.MaxTimestamp && !isLocal && o.request.Mode != protocol.LockOnly:
		return o.replica.newRefusal(protocol.Conflict)
	case isLocal && o.request.ValidThrough > stableThrough:
		return &protocol.Response{Status: protocol.Expired, StableThrough: stableThrough}
	}
	return nil
}

// precedesChange reports whether change is the future commit of a hold that the lock of read precedes.
// findPrecedenceRefusalLocked compares those with V.
func precedesChange(owner *lock.Owner, read protocol.Read, change hlc.Timestamp) bool {
	return owner != nil && read.Span.IsPoint() && owner.HasPrecededIn(read.Span) && change > owner.LastRequestAt
}

func (r *Replica) acquirePrecedingLocked(owner *lock.Owner, key []byte, now hlc.Timestamp) *lock.Conflict {
	r.leader.markEffectiveRounds(now)
	return r.leader.locks.AcquirePreceding(owner, key, func() bool { return r.getStableTimestampLocked(key, now) >= now.Add(minStableDuration) })
}
