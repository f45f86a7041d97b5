package regional

import (
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// attemptState is what this replica knows of an attempt's outcome.
//
//	undecided <-> querying
//	    |            |
//	    +-> decided <+-> resolving
//
// Applying a resolveCommand removes the attempt, in any state. Until then it stays, so that a
// checkpoint depends on the log alone.
type attemptState uint8

const (
	// undecided means that the writes are an intent in the version table.
	undecided attemptState = iota
	// querying is undecided, while an OutcomeQuery runs.
	querying
	// decided means that commitTimestamp is the outcome, and that committed writes are visible.
	decided
	// resolving is decided, after this leader has proposed the resolveCommand.
	resolving
)

// attempt is one prepare of a transaction in a regional group.
type attempt struct {
	// The request and the prepare timestamp are immutable once encodedLocks is nil.
	protocol.PrepareRequest
	timestamp hlc.Timestamp
	// encodedLocks, unless nil, stands in for the request's reads and holds. It is nil on a leader.
	encodedLocks []byte

	// isLogged is false on the leader from the proposal until it is applied. It is independent of state,
	// since a gateway can abort an attempt in that time.
	isLogged bool
	// response is the leader's reply once the attempt is applied.
	response *protocol.Response
	// mayHaveDependencies is set once a local attempt has committed without releasing its locks (S17).
	mayHaveDependencies bool
	// isSingleHold is set, on the leader, by a notice with HasSingleHold.
	isSingleHold bool
	state        attemptState
	// commitTimestamp is zero for an abort.
	commitTimestamp hlc.Timestamp
	intent          mvcc.Intent
	// attemptsArray holds the entry of Machine.attempts while the transaction has no other attempt.
	attemptsArray [1]*attempt
	// isRetained keeps attemptPool from reusing the attempt.
	isRetained bool
}

func (a *attempt) isDecided() bool { return a.state >= decided }

func (a *attempt) getCommitOrder() mvcc.CommitOrder {
	return mvcc.CommitOrder{Timestamp: a.commitTimestamp, Txn: a.Txn}
}

// needsLocks is false once the outcome precedes, in the log, whatever the next holder of the locks writes.
func (a *attempt) needsLocks() bool { return a.state != resolving }

func (m *Machine) findAttempt(txn protocol.TxnID, number protocol.AttemptNumber) *attempt {
	for _, candidate := range m.attempts[txn] {
		if candidate.Attempt == number {
			return candidate
		}
	}
	return nil
}

// listAttempts iterates over all attempts.
func (m *Machine) listAttempts(yield func(*attempt) bool) {
	for _, attempts := range m.attempts {
		for _, listed := range attempts {
			if !yield(listed) {
				return
			}
		}
	}
}

func (m *Machine) addAttempt(added *attempt) {
	attempts := m.attempts[added.Txn]
	if attempts == nil {
		attempts = added.attemptsArray[:0]
	}
	m.attempts[added.Txn] = append(attempts, added)
	added.intent.Writes = added.Writes
	added.intent.Timestamp = added.timestamp
	added.intent.IsGlobal = added.Mode == protocol.Global
	added.intent.IsOrderedByLog = added.isOrderedByLog()
	m.Versions.AddIntent(&added.intent)
}

// addLoggedAttempt adds an attempt that another replica proposed.
func (m *Machine) addLoggedAttempt(added *attempt) {
	added.isLogged = true
	m.addAttempt(added)
	if added.Mode == protocol.Global {
		m.lookUpCommitRecord(added)
	}
}

func (m *Machine) removeAttempt(removed *attempt) {
	attempts := slices.DeleteFunc(m.attempts[removed.Txn], func(other *attempt) bool { return other == removed })
	if len(attempts) == 0 {
		delete(m.attempts, removed.Txn)
	} else {
		m.attempts[removed.Txn] = attempts
	}
}

// discardAttempt removes an attempt from memory, whatever its outcome. A query that still runs ignores it.
func (m *Machine) discardAttempt(discarded *attempt) {
	if !discarded.isDecided() {
		m.decide(discarded, 0)
	}
	m.removeAttempt(discarded)
}

// proposeAttempt logs an attempt whose locks are held. responder gets response once it is applied.
func (m *Machine) proposeAttempt(proposed *attempt, responder protocol.Responder, response *protocol.Response) {
	if m.isFrozen(proposed) {
		m.Refuse(responder, protocol.NotOwner)
		return
	}
	proposed.response = response
	m.addAttempt(proposed)
	m.maybeRequestOutcome(proposed)
	response.AlignsCommit = proposed.Mode == protocol.Global && m.Leader.Locks.NeedsAlignedCommit(proposed.Writes, proposed.timestamp)
	proposal := replica.Proposal{Command: (*prepareCommand)(proposed), Responder: responder, Response: response}
	m.Propose(proposal, proposed.timestamp)
}

func (m *Machine) applyPrepare(applied *attempt, now hlc.Timestamp) {
	m.AssertAboveClosed(applied.timestamp)
	m.outcomes.lastPrepare = applied.timestamp
	// A leader applies only its own entries.
	wasProposedHere := m.Leader != nil
	switch {
	case applied.Mode == protocol.OnePhase:
		m.commitOnePhase(applied, wasProposedHere, now)
	case wasProposedHere:
		// No commit record can name the attempt before the reply that follows.
		applied.isLogged = true
		m.maybeCommitAlone(applied, now)
	default:
		m.addLoggedAttempt(applied)
	}
}

func (m *Machine) commitOnePhase(applied *attempt, wasProposedHere bool, now hlc.Timestamp) {
	if wasProposedHere {
		m.decide(applied, applied.timestamp)
		m.removeAttempt(applied)
		m.MaybeReleaseLocks(applied.Txn, now)
	} else {
		applied.commitTimestamp = applied.timestamp
		m.Versions.InstallCommit(applied.Writes, applied.getCommitOrder(), applied.timestamp)
		m.receipts.add(applied)
	}
	m.outcomes.add(applied)
	m.pool.release(applied)
}

func (m *Machine) applyResolve(command *resolveCommand) {
	resolved := m.findAttempt(command.txn, command.attempt)
	if resolved == nil {
		return
	}
	m.decide(resolved, command.commitTimestamp)
	m.removeAttempt(resolved)
	if resolved.Mode != protocol.Global && command.commitTimestamp != 0 {
		m.outcomes.add(resolved)
	}
	m.pool.release(resolved)
}

// decide makes the outcome visible to readers. commitTimestamp is zero for an abort. The gateway, a
// query, the global log and the group's own log may each report the outcome, and all must agree.
func (m *Machine) decide(pending *attempt, commitTimestamp hlc.Timestamp) {
	if pending.isDecided() {
		if commitTimestamp != pending.commitTimestamp {
			invariant.Failf("attempt %d of transaction %v in group %d has the outcomes %d and %d",
				pending.Attempt, pending.Txn, m.Group.ID, pending.commitTimestamp, commitTimestamp)
		}
		return
	}
	pending.state = decided
	pending.commitTimestamp = commitTimestamp
	if commitTimestamp != 0 {
		m.installWrites(pending)
		m.receipts.add(pending)
	}
	m.RemoveIntent(&pending.intent)
	m.wakeDependents(pending)
}

func (m *Machine) installWrites(committed *attempt) {
	invariant.Assert(committed.commitTimestamp >= committed.timestamp, "no attempt commits below its intent")
	preparedAt := committed.timestamp
	if committed.Mode == protocol.Global {
		preparedAt = committed.commitTimestamp
	}
	m.Versions.CommitIntent(&committed.intent, committed.getCommitOrder(), preparedAt)
	if m.Leader != nil {
		m.Leader.Locks.RecordHoldCommits(committed.Writes, committed.commitTimestamp)
	}
	if m.leadership != nil && m.leadership.outgoing != nil {
		m.leadership.outgoing.recordWrites(committed.Writes, committed.commitTimestamp)
	}
}

// resolve decides an attempt on the leader. A resolution would find the same outcome again, so its command
// waits for the next log entry.
func (m *Machine) resolve(pending *attempt, commitTimestamp hlc.Timestamp) {
	m.decide(pending, commitTimestamp)
	if pending.state == resolving {
		return
	}
	pending.state = resolving
	m.wakeDependents(pending)
	m.leadership.lastActivity = max(m.leadership.lastActivity, commitTimestamp)
	m.AppendCommand(&resolveCommand{pending.Txn, pending.Attempt, commitTimestamp})
}

// Finish implements replica.Machine.
func (m *Machine) Finish(notice *protocol.Finish, now hlc.Timestamp) {
	for _, pending := range m.attempts[notice.Txn] {
		pending.isSingleHold = pending.isSingleHold || notice.HasSingleHold
		if pending.Mode == protocol.OnePhase || pending.Attempt > notice.Attempt {
			continue
		}
		switch {
		case pending.Attempt < notice.Attempt:
			m.resolve(pending, 0)
		case notice.CommitTimestamp != 0 && !notice.IsFromRecovery && !m.acceptsGatewayCommit(pending, now):
			// The outcome comes from a query, or from the recovery.
		case notice.CommitTimestamp != 0 && notice.KeepLocks:
			m.commitAndKeepLocks(pending, notice.CommitTimestamp)
		default:
			m.resolve(pending, notice.CommitTimestamp)
		}
	}
	if notice.Withdrawn.Last != 0 {
		m.Leader.Locks.WithdrawRequests(m.Leader.Locks.GetOrCreateOwner(notice.Txn, now), notice.Withdrawn, m.NeedsLocks(notice.Txn))
	}
	if notice.ReleasesHolds && !m.NeedsLocks(notice.Txn) {
		if owner := m.Leader.Locks.FindOwner(notice.Txn); owner != nil {
			m.Leader.Locks.ReleaseEscrowHolds(owner)
		}
	}
	if notice.IsGlobalTxn {
		m.markGlobalTxn(notice, now)
	}
	if !notice.KeepLocks {
		m.MaybeReleaseLocks(notice.Txn, now)
	}
	m.resumeDependents(now)
}

// acceptsGatewayCommit is false if a recovery may abort pending, or has, without this group's knowledge (S20).
func (m *Machine) acceptsGatewayCommit(pending *attempt, now hlc.Timestamp) bool {
	if pending.commitTimestamp != 0 || !pending.Mode.IsDecidedByParticipants() || m.MayRecoveryDecide == nil {
		return true
	}
	return len(pending.Participants) == 0 || !m.MayRecoveryDecide(&pending.PrepareRequest, now)
}

// NeedsLocks implements replica.Machine.
func (m *Machine) NeedsLocks(txn protocol.TxnID) bool {
	return slices.ContainsFunc(m.attempts[txn], (*attempt).needsLocks)
}

// MaybeReleaseLocks implements replica.Machine.
func (m *Machine) MaybeReleaseLocks(txn protocol.TxnID, now hlc.Timestamp) {
	owner := m.Leader.Locks.FindOwner(txn)
	if owner != nil && !m.NeedsLocks(txn) {
		m.Leader.Locks.Release(owner, protocol.NotReady)
	}
}

// restoreLocks gives a new leader the locks of a logged attempt, unless its outcome makes them unnecessary.
func (m *Machine) restoreLocks(pending *attempt, now hlc.Timestamp) {
	needsCommitWait := pending.mayHaveDependencies || pending.Mode == protocol.Global && pending.commitTimestamp != 0
	if pending.isDecided() && !needsCommitWait {
		m.resolve(pending, pending.commitTimestamp)
		return
	}
	pending.retain() // The lock table may refer to its writes.
	locks := &m.Leader.Locks
	owner := locks.GetOrCreateOwner(pending.Txn, now)
	locks.Restore(owner, pending.Reads, pending.Writes)
	locks.SetGlobalTxn(owner, pending.Mode == protocol.Global)
	if needsCommitWait {
		locks.RecordHoldCommits(pending.Writes, pending.commitTimestamp)
		m.Leader.AddCommitWait(pending.Txn, pending.commitTimestamp)
		m.leadership.addUpcoming(pending)
	}
}
