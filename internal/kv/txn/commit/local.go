package commit

import (
	"cmp"
	"slices"
	"time"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A local attempt commits once every participant has logged it.

const (
	// A prepare must reach its leader within a window, which doubles each time that it does not. A
	// short one keeps recovery quick and does not delay writes to leased global rows.
	minPrepareWindow     = 60 * time.Millisecond
	prepareWindowPerByte = 20 * time.Nanosecond
)

func (m *Machine) startLocalAttempt(now hlc.Timestamp) {
	window := minPrepareWindow + time.Duration(m.plan.ByteCount)*prepareWindowPerByte
	window = min(window<<min(m.expiryCount, 8), protocol.MaxPrepareWindow)
	m.attemptStart = now
	m.effects.State, m.effects.GlobalReads, m.effects.Timestamp = Validating, m.plan.GlobalReads, now.Add(window)
}

func (m *Machine) handleValidation(result Result) {
	if result.Timestamp <= m.attemptStart {
		result.Status = cmp.Or(result.Status, protocol.NotReady)
		m.retryAfterRefusal(Refusal{result, clusterid.GlobalGroup, clusterid.GlobalHome})
		return
	}
	m.validThrough = result.Timestamp
	invariant.Assert(len(m.plan.Participants) > 0, "a local attempt has a participant")
	mode := protocol.OnePhase
	var groups []clusterid.GroupID
	// A one-phase attempt releases its locks when it is applied, whatever its dependencies.
	hasAssignments := m.plan.hasAssignments()
	if len(m.plan.Participants) > 1 || hasAssignments {
		mode, groups = protocol.Parallel, make([]clusterid.GroupID, len(m.plan.Participants))
		for i, participant := range m.plan.Participants {
			groups[i] = participant.Prepare.Group
		}
	}
	attempt := m.attempts.startLocalAttempt()
	m.clearMessages()
	for _, participant := range m.plan.Participants {
		prepare := &participant.Prepare
		prepare.ValidThrough, prepare.Participants = m.validThrough, groups
		prepare.IsSkippable = !hasAssignments
		m.addPrepare(participant, attempt, mode)
	}
	m.effects.State = Preparing
}

func (m *Machine) handleLocalPrepares(event *Event) {
	if event.Err != nil {
		m.effects.Refusal = Refusal{Home: m.effects.Messages[0].Home}
		m.leaveInDoubt()
		return
	}
	m.commitTimestamp = 0
	for i, result := range event.Results {
		m.plan.Participants[i].needsOutcome = result.NeedsOutcome
		m.commitTimestamp = max(m.commitTimestamp, result.Timestamp)
	}
	if event.Results[0].Status == protocol.Committed {
		// The only participant has found no dependency, and has released the locks.
		m.attempts.removeGroup(m.effects.Messages[0].Group)
		m.acknowledgeLocalCommit()
		return
	}
	m.effects.Refusal = m.findRefusal(event.Results)
	switch m.effects.Refusal.Status {
	case protocol.OK:
		m.commitLocally()
	case protocol.Unknown:
		m.queryParticipants(event.Results)
	default:
		m.abandonLocalAttempt()
	}
}

// queryParticipants asks those whose result is Unknown whether they have logged the attempt.
func (m *Machine) queryParticipants(results []Result) {
	m.effects.State, m.effects.QueriedGroups = InDoubt, nil
	m.effects.Query = &protocol.QueryRequest{
		Txn: m.attempts.txn, Attempt: m.attempts.inDoubt, SentAt: m.attemptStart, ValidThrough: m.validThrough,
	}
	for i, result := range results {
		if result.Status == protocol.Unknown {
			m.effects.QueriedGroups = append(m.effects.QueriedGroups, m.effects.Messages[i].Group)
		}
	}
}

func (m *Machine) handleQueries(event *Event) {
	result := event.Results[0]
	if event.Err != nil {
		result.Status = protocol.Unknown
	}
	switch result.Status {
	case protocol.Committed:
		m.commitTimestamp = max(m.commitTimestamp, result.Timestamp)
		m.commitLocally()
	case protocol.Aborted:
		m.abandonLocalAttempt()
	default:
		m.leaveInDoubt()
	}
}

func (m *Machine) commitLocally() {
	if m.plan.hasAssignments() {
		m.startAwaitingDependencies()
		return
	}
	if slices.ContainsFunc(m.plan.Participants, (*Participant).needsDependencyRequest) {
		m.requestDependencies() // The other groups learn of the commit when it releases their locks.
		return
	}
	if prepare := &m.plan.Participants[0].Prepare; prepare.Mode == protocol.OnePhase {
		// The leader released the locks when it applied the commit.
		m.attempts.removeGroup(prepare.Group)
	}
	m.acknowledgeLocalCommit()
}

func (m *Machine) acknowledgeLocalCommit() {
	m.effects.State, m.effects.Timestamp = Committed, m.commitTimestamp
	m.effects.Notice = m.attempts.commitLocalAttempt(m.commitTimestamp)
}

func (m *Machine) leaveInDoubt() {
	m.effects.State, m.effects.Notice = Unknown, m.attempts.leaveToParticipants()
}

// abandonLocalAttempt follows Effects.Refusal, which proves that the attempt cannot commit.
func (m *Machine) abandonLocalAttempt() {
	m.attempts.recordRefusal()
	refusal := m.effects.Refusal
	prepare := m.plan.FindParticipant(refusal.Group).Prepare
	if prepare.Mode == protocol.Parallel {
		m.effects.Notice = m.attempts.AbortForRetry()
	}
	switch refusal.Status {
	case protocol.Blocked, protocol.NotLeader, protocol.NotReady, protocol.Throttled:
		// Wait, with no prepare outstanding (S14), until the group has a leader and has granted all
		// locks. Preparing again at once would keep blocking readers in the other groups.
		m.requestLocks(prepare, refusal)
	default:
		m.retryAfterRefusal(refusal)
	}
}

// requestLocks waits for the locks of prepare in the group of refusal.
func (m *Machine) requestLocks(prepare protocol.PrepareRequest, refusal Refusal) {
	prepare.Mode, prepare.Attempt = protocol.LockOnly, m.attempts.startAttempt()
	prepare.HasDeferredHolds = prepare.HasDeferredHolds && !m.hasReleasedHolds
	m.sendMessage(Locking, Message{&prepare, refusal.Group, refusal.Home})
}

func (m *Machine) handleLocks(event *Event) {
	refusal := m.findRefusal(event.Results)
	if prepare := m.effects.Messages[0].Request.(*protocol.PrepareRequest); refusal.Status == protocol.Deadlock && prepare.HasDeferredHolds {
		// The cycle may exist only because a hold was deferred until after later ones. A prepare takes those again (S7).
		m.effects.Notice, m.hasReleasedHolds = m.attempts.releaseHolds(), true
		m.requestLocks(*prepare, refusal)
		return
	}
	if refusal.Status != protocol.OK {
		m.retryAfterRefusal(refusal)
		return
	}
	m.effects.State = Planning
}
