package replica

import (
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
)

// round is one prepare of a transaction in a regional group. Its own encoding is that of checkpoints,
// and of logs older than roundCommand.
//
//	proposed (leader only) -> logged -> decided -> resolved
//
// A round is decided as soon as this node knows its outcome, which makes its writes visible. It
// stays until the resolveCommand is applied, so that a checkpoint depends on the log alone.
type round struct {
	// The request and the prepare timestamp are immutable once encodedLocks is nil.
	protocol.PrepareRequest
	timestamp hlc.Timestamp
	// encodedLocks, unless nil, stands in for the request's reads and holds. It is nil on a leader.
	encodedLocks []byte

	// roundsArray holds the entry of Replica.rounds while the transaction has no other round.
	roundsArray [1]*round
	// intent is in the version table until the round is decided.
	intent                mvcc.Intent
	isProposed            bool
	isDecided             bool
	commitTimestamp       hlc.Timestamp
	isResolving, isAsking bool
}

func (*round) getKind() commandKind { return kindPrepare }

func (m *round) Code(c *codec.Codec) {
	m.PrepareRequest.Code(c)
	codec.Int(c, &m.timestamp)
}

func (m *round) applyLocked(r *Replica, _ uint64) {
	r.outcomes.lastPrepare = m.timestamp
	wasProposed := m.isProposed
	m.isProposed = false
	switch {
	case m.Mode != protocol.OnePhase:
		if !wasProposed {
			r.addRoundLocked(m)
		}
	case wasProposed:
		r.decideLocked(m, m.timestamp)
		r.removeRoundLocked(m)
		r.maybeReleaseLocksLocked(m.Txn)
		r.outcomes.add(m)
	default:
		m.commitTimestamp = m.timestamp
		r.versions.Install(m.Writes, m.timestamp, m.timestamp)
		r.outcomes.add(m)
	}
}

func (m *roundCommand) revertLocked(r *Replica) {
	r.decideLocked((*round)(m), 0)
	r.removeRoundLocked((*round)(m))
}

// resolveCommand logs the outcome of a round. commitTimestamp is zero for an abort.
type resolveCommand struct {
	txn             protocol.TxnID
	round           protocol.Round
	commitTimestamp hlc.Timestamp
}

func (*resolveCommand) getKind() commandKind { return kindResolve }

func (m *resolveCommand) Code(c *codec.Codec) {
	m.txn.Code(c)
	codec.Uint(c, &m.round)
	codec.Int(c, &m.commitTimestamp)
}

func (m *resolveCommand) applyLocked(r *Replica, _ uint64) {
	if resolved := r.findRoundLocked(m.txn, m.round); resolved != nil {
		r.decideLocked(resolved, m.commitTimestamp)
		r.removeRoundLocked(resolved)
		if resolved.Mode == protocol.Parallel && m.commitTimestamp != 0 {
			r.outcomes.add(resolved)
		}
	}
}

func (r *Replica) findRoundLocked(txn protocol.TxnID, number protocol.Round) *round {
	for _, candidate := range r.rounds[txn] {
		if candidate.Round == number {
			return candidate
		}
	}
	return nil
}

// listRoundsLocked iterates over all rounds.
func (r *Replica) listRoundsLocked(yield func(*round) bool) {
	for _, rounds := range r.rounds {
		for _, listed := range rounds {
			if !yield(listed) {
				return
			}
		}
	}
}

func (r *Replica) addRoundLocked(added *round) {
	rounds := r.rounds[added.Txn]
	if rounds == nil {
		rounds = added.roundsArray[:0]
	}
	r.rounds[added.Txn] = append(rounds, added)
	added.intent.Writes, added.intent.Timestamp = added.Writes, added.timestamp
	added.intent.IsGlobal = added.Mode == protocol.Global
	r.versions.AddIntent(&added.intent)
	// No commit record can name a round before it is logged.
	if added.Mode == protocol.Global && !added.isProposed {
		r.lookUpCommitRecordLocked(added)
	}
}

func (r *Replica) removeRoundLocked(removed *round) {
	rounds := slices.DeleteFunc(r.rounds[removed.Txn], func(candidate *round) bool { return candidate == removed })
	if len(rounds) == 0 {
		delete(r.rounds, removed.Txn)
	} else {
		r.rounds[removed.Txn] = rounds
	}
}

// decideLocked makes the outcome visible to readers. commitTimestamp is zero for an abort.
func (r *Replica) decideLocked(decided *round, commitTimestamp hlc.Timestamp) {
	if decided.isDecided {
		return
	}
	decided.isDecided, decided.commitTimestamp = true, commitTimestamp
	if commitTimestamp != 0 {
		preparedAt := decided.timestamp
		if decided.Mode == protocol.Global {
			preparedAt = commitTimestamp
		}
		r.versions.Install(decided.Writes, commitTimestamp, preparedAt)
		if r.leader != nil && r.leader.outgoing != nil {
			r.leader.outgoing.recordWritesLocked(decided.Writes, commitTimestamp)
		}
	}
	r.removeIntentLocked(&decided.intent)
}

func (r *Replica) removeIntentLocked(intent *mvcc.Intent) {
	r.resumptions = append(r.resumptions, r.versions.RemoveIntent(intent)...)
}

// lookUpCommitRecordLocked covers the records that this node applied before it knew of pending.
func (r *Replica) lookUpCommitRecordLocked(pending *round) {
	record, mayBeDropped := r.host.getGlobal().findCommitRecord(pending.Txn, r.group.ID, pending.timestamp)
	if record != nil {
		r.learnCommitLocked(record)
	} else if mayBeDropped && pending.intent.IsGlobal {
		// The missing record proves nothing (S4), so readers wait for this group's own log.
		r.removeIntentLocked(&pending.intent)
		pending.intent.IsGlobal = false
		r.versions.AddIntent(&pending.intent)
	}
}

// learnCommitLocked commits the global rounds that record names, and aborts the others.
func (r *Replica) learnCommitLocked(record *commitRecord) {
	for _, pending := range r.rounds[record.txn] {
		if !slices.Contains(record.participants, protocol.Participant{Group: r.group.ID, Round: pending.Round}) {
			r.decideLocked(pending, 0)
		} else if !pending.isDecided {
			if r.decideLocked(pending, record.timestamp); r.leader != nil {
				r.leader.addUpcomingRound(pending)
			}
		}
	}
	if r.leader != nil {
		r.leader.addSettlement(settlement{record.timestamp, record.txn})
	}
}

// settlement is a global transaction that keeps its locks until timestamp is settled (S10).
type settlement struct {
	timestamp hlc.Timestamp
	txn       protocol.TxnID
}

func (l *leaderState) countSettlementsThrough(timestamp hlc.Timestamp) int {
	return sort.Search(len(l.unsettled), func(i int) bool { return l.unsettled[i].timestamp > timestamp })
}

func (l *leaderState) addSettlement(added settlement) {
	l.unsettled = slices.Insert(l.unsettled, l.countSettlementsThrough(added.timestamp), added)
}

// releaseSettled resolves the global transactions whose timestamp every clock has passed, and
// reviews the lock waits.
func (r *Replica) releaseSettled() {
	r.mutex.Lock()
	defer r.unlock()
	leader, now := r.leader, r.host.Clock.Now()
	if !r.hasLeaseLocked() {
		return
	}
	count := leader.countSettlementsThrough(now.Add(-r.host.Clock.MaxOffset()))
	for _, settled := range leader.unsettled[:count] {
		for _, pending := range r.rounds[settled.txn] {
			if pending.isDecided {
				r.resolveLocked(pending, pending.commitTimestamp)
			}
		}
		if leader.global != nil {
			delete(leader.global.committing, settled.txn)
		}
		r.maybeReleaseLocksLocked(settled.txn)
	}
	leader.unsettled = slices.Delete(leader.unsettled, 0, count)
	leader.markEffectiveRounds(now)
	leader.locks.ReviewWaiters(now)
}

// resolveLocked decides a round on the leader. The outcome is a fact that recovery would find
// again, so its log command rides on the next entry.
func (r *Replica) resolveLocked(resolved *round, commitTimestamp hlc.Timestamp) {
	if !resolved.isResolving {
		resolved.isResolving = true
		r.decideLocked(resolved, commitTimestamp)
		r.leader.lastActivity = max(r.leader.lastActivity, resolved.commitTimestamp)
		r.proposeLocked(proposal{command: &resolveCommand{resolved.Txn, resolved.Round, resolved.commitTimestamp}})
	}
}

// maybeReleaseLocksLocked releases the locks of txn unless a round or a commit still needs them.
// Releasing is safe at any other time, because a prepare takes its locks again (S7).
func (r *Replica) maybeReleaseLocksLocked(txn protocol.TxnID) {
	owner := r.leader.locks.FindOwner(txn)
	if owner == nil || r.leader.global != nil && r.leader.global.committing[txn] ||
		slices.ContainsFunc(r.rounds[txn], func(pending *round) bool { return !pending.isResolving }) {
		return
	}
	r.leader.locks.Release(owner, protocol.NotReady, r.host.Clock.Now())
}

// restoreRoundLocksLocked rebuilds a new leader's locks and escrow bounds from the log (S11).
func (r *Replica) restoreRoundLocksLocked() {
	if !r.decodeRoundLocksLocked() {
		return
	}
	now := r.host.Clock.Now()
	for pending := range r.listRoundsLocked {
		pending.isResolving = false
		if pending.isDecided && (pending.Mode != protocol.Global || pending.commitTimestamp == 0) {
			r.resolveLocked(pending, pending.commitTimestamp)
			continue
		}
		owner := r.leader.locks.GetOrCreateOwner(pending.Txn, now)
		r.leader.locks.Restore(owner, pending.Reads, pending.Writes)
		r.leader.locks.SetDeferred(owner, pending.Mode == protocol.Global)
		if pending.isDecided {
			r.leader.addSettlement(settlement{pending.commitTimestamp, pending.Txn})
			r.leader.addUpcomingRound(pending)
		}
	}
}
