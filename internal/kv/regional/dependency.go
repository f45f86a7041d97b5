package regional

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvrow"
)

// Concurrent assignments apply in the order of their commit timestamps, but strict serializability comes
// from locks: a transaction releases its locks, and is acknowledged, only after those that precede it
// could. So an assignment has a commit dependency on the one before it (S17). Otherwise:
//
//	A assigns x at timestamp 110, after B at 105, and is acknowledged
//	C then starts on a slow clock, and commits a change of y at 103
//	B, which is still preparing y, follows C: B < A < C < B
//
// A dependency ends when the earlier transaction releases its locks, or when its timestamp is settled.
//
// A global B has all its locks before it gets its timestamp, so C can precede it only on a global row, or on one
// with a hold of B. If that is only x, and only in columns that A changes too, then C would have to precede A there.
// A then needs no dependency on B, and depends on the assignment before B instead.

// dependencyWait serves a protocol.DependencyRequest.
type dependencyWait struct {
	request protocol.DependencyRequest
	// responder is nil if the leader waits on its own initiative.
	responder protocol.Responder
}

// dependencyWaits holds the requests that wait for other attempts.
type dependencyWaits struct {
	// blocked is indexed by the intent of the awaited attempt, also after that is decided.
	blocked map[*mvcc.Intent][]dependencyWait
	// resumable lists the waits whose awaited attempt has changed its state.
	resumable []dependencyWait
}

// dependency is either an attempt to wait for, or a timestamp that must be settled. The zero value is none.
type dependency struct {
	intent    *mvcc.Intent
	timestamp hlc.Timestamp
}

// AwaitDependencies serves request.
func (m *Machine) AwaitDependencies(
	request *protocol.DependencyRequest, responder protocol.Responder, now replica.Instant,
) {
	if !now.HasLease {
		m.Refuse(responder, protocol.NotLeader)
		return
	}
	// The request has advanced the clock, so every later prepare of this group follows the commit.
	if now.Timestamp < request.CommitTimestamp {
		m.Refuse(responder, protocol.NotReady)
		return
	}
	if committed := m.findAttempt(request.Txn, request.Attempt); committed != nil {
		if !m.acceptsGatewayCommit(committed, now.Timestamp) {
			m.Refuse(responder, protocol.NotReady)
			return
		}
		m.commitAndKeepLocks(committed, request.CommitTimestamp)
	}
	m.resumeDependent(dependencyWait{*request, responder}, now.Timestamp)
	m.resumeDependents(now.Timestamp)
}

// maybeCommitAlone commits a logged attempt that has no other participant. If it has no dependency either,
// the response Committed spares the gateway its DependencyRequest.
func (m *Machine) maybeCommitAlone(logged *attempt, now hlc.Timestamp) {
	if logged.Mode != protocol.Parallel || len(logged.Participants) != 1 || logged.isDecided() {
		return
	}
	m.commitAndKeepLocks(logged, logged.timestamp)
	request := protocol.DependencyRequest{Txn: logged.Txn, Attempt: logged.Attempt, ReleasesLocks: true}
	m.resumeDependent(dependencyWait{request: request}, now)
	m.resumeDependents(now)
	if !logged.needsLocks() {
		logged.response.Status = protocol.Committed
	}
}

// commitAndKeepLocks makes the writes of a local attempt visible. Its locks stay until a notice releases
// them, or commitTimestamp is settled.
func (m *Machine) commitAndKeepLocks(committed *attempt, commitTimestamp hlc.Timestamp) {
	wasDecided := committed.isDecided()
	m.decide(committed, commitTimestamp)
	if !wasDecided {
		committed.mayHaveDependencies = true
		m.Leader.AddCommitWait(committed.Txn, commitTimestamp)
		m.leadership.addUpcoming(committed)
	}
}

// wakeDependents is called when changed is decided, and when it no longer needs its locks.
func (m *Machine) wakeDependents(changed *attempt) {
	if m.leadership == nil || len(m.leadership.dependencyWaits.blocked) == 0 {
		return
	}
	waits := &m.leadership.dependencyWaits
	waits.resumable = append(waits.resumable, waits.blocked[&changed.intent]...)
	delete(waits.blocked, &changed.intent)
}

func (m *Machine) resumeDependents(now hlc.Timestamp) {
	waits := &m.leadership.dependencyWaits
	// A wait that ends may append its own dependents.
	for i := 0; i < len(waits.resumable); i++ {
		m.resumeDependent(waits.resumable[i], now)
	}
	clear(waits.resumable)
	waits.resumable = waits.resumable[:0]
}

func (m *Machine) resumeDependent(wait dependencyWait, now hlc.Timestamp) {
	committed := m.findAttempt(wait.request.Txn, wait.request.Attempt)
	if committed == nil || !committed.needsLocks() {
		// A commit is resolved only after its dependencies have ended.
		m.answerDependent(wait, protocol.OK, 0)
		return
	}
	switch awaited := m.findDependency(committed, now); {
	case awaited.intent != nil:
		blocked := m.leadership.dependencyWaits.blocked
		blocked[awaited.intent] = append(blocked[awaited.intent], wait)
	case awaited.timestamp != 0:
		// The gateway's timer is more precise than this machine's ticks.
		m.answerDependent(wait, protocol.Blocked, awaited.timestamp)
	default:
		m.answerDependent(wait, protocol.OK, 0)
		if wait.request.ReleasesLocks {
			m.resolve(committed, committed.commitTimestamp)
			m.MaybeReleaseLocks(committed.Txn, now)
		}
	}
}

func (m *Machine) answerDependent(wait dependencyWait, status protocol.Status, timestamp hlc.Timestamp) {
	if wait.responder != nil {
		m.Reply(wait.responder, &protocol.Response{Status: status, Timestamp: timestamp})
	}
}

// refuseDependents ends all waits, at the end of leadership.
func (m *Machine) refuseDependents() {
	waits := m.leadership.dependencyWaits.resumable
	for _, blocked := range m.leadership.dependencyWaits.blocked {
		waits = append(waits, blocked...)
	}
	for _, wait := range waits {
		m.answerDependent(wait, protocol.NotLeader, 0)
	}
}

// findDependency returns one of the dependencies that committed still has.
func (m *Machine) findDependency(committed *attempt, now hlc.Timestamp) dependency {
	if m.isSettled(committed.commitTimestamp, now) {
		return dependency{}
	}
	order := committed.getCommitOrder()
	for i := range committed.Writes {
		write := &committed.Writes[i]
		if write.Kind != protocol.Add || !write.Value.HasAssignments() {
			continue
		}
		if found := m.findWriteDependency(write, order, now); found != (dependency{}) {
			return found
		}
	}
	return dependency{}
}

func (m *Machine) findWriteDependency(write *protocol.Write, order mvcc.CommitOrder, now hlc.Timestamp) dependency {
	_, assigned := write.Value.GetDeltaColumns()
	probe := mvcc.Probe{Columns: assigned, Timestamp: order.Timestamp}
	m.Versions.Inspect(write.GetSpan(), &probe)
	flushed := m.Versions.GetThreshold(write.Key)
	switch {
	case probe.Blocker != nil:
		return dependency{intent: probe.Blocker}
	case probe.MetGlobalIntent && m.GlobalDecided.Get() < order.Timestamp, !m.isSettled(flushed, now):
		// The previous assignment is not known.
		return dependency{timestamp: order.Timestamp}
	}
	// The previous assignment depends on those before it, so only it needs to be examined.
	for fields := write.Value.Fields(); fields.Next(); {
		if !fields.IsBytes {
			continue
		}
		previous := m.Versions.FindPreviousAssignment(write.Key, fields.Column, order)
		for m.isSingleHoldWithin(previous.Txn, write.Value) {
			previous = m.Versions.FindPreviousAssignment(write.Key, fields.Column, previous)
		}
		if found := m.getDependencyOn(previous, now); found != (dependency{}) {
			return found
		}
	}
	return dependency{}
}

// isSingleHoldWithin reports whether txn has announced a single hold, which changes only columns that delta does.
func (m *Machine) isSingleHoldWithin(txn protocol.TxnID, delta kvrow.Row) bool {
	isAnnounced := false
	for _, logged := range m.attempts[txn] {
		isAnnounced = isAnnounced || logged.isSingleHold
		for i := range logged.Writes {
			if logged.Writes[i].Kind == protocol.Add && !hasAllColumnsOf(delta, logged.Writes[i].Value) {
				return false
			}
		}
	}
	return isAnnounced
}

// hasAllColumnsOf compares the fields, which are in column order, because a kvrow.ColumnSet is not exact.
func hasAllColumnsOf(delta, other kvrow.Row) bool {
	fields := delta.Fields()
	for expected := other.Fields(); expected.Next(); {
		for fields.Column != expected.Column {
			if !fields.Next() {
				return false
			}
		}
	}
	return true
}

func (m *Machine) getDependencyOn(previous mvcc.CommitOrder, now hlc.Timestamp) dependency {
	if m.isSettled(previous.Timestamp, now) {
		return dependency{}
	}
	for _, earlier := range m.attempts[previous.Txn] {
		switch {
		case !earlier.needsLocks():
		case earlier.Mode == protocol.Global:
			return dependency{timestamp: previous.Timestamp}
		default:
			return dependency{intent: &earlier.intent}
		}
	}
	return dependency{}
}

// isSettled reports whether the commit wait of timestamp has ended (S25).
func (m *Machine) isSettled(timestamp, now hlc.Timestamp) bool {
	return timestamp.Add(protocol.GetCommitWait(m.MaxOffset)) <= now
}
