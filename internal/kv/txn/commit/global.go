package commit

import (
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A global attempt logs the regional participants as pending, and asks the global leader to commit them.

func (m *Machine) startGlobalAttempt(now hlc.Timestamp) {
	// The global leader keeps the lists of the request, and the caller recycles GlobalReads.
	m.decision = &protocol.CommitRequest{
		Txn: m.attempts.txn, OldestPrepare: hlc.MaxTimestamp, Reads: slices.Clone(m.plan.GlobalReads),
		Writes: m.plan.GlobalWrites, RequiredLocks: m.plan.GlobalLocks, After: slices.Clone(m.plan.After),
	}
	attempt := m.attempts.StartGlobalAttempt()
	m.clearMessages()
	for _, participant := range m.plan.Participants {
		if !participant.IsExported {
			m.decision.ExcludedGroups = append(m.decision.ExcludedGroups, participant.Prepare.Group)
		}
		if participant.needsPrepare(now) {
			m.addPrepare(participant, attempt, protocol.Global)
			named := protocol.Participant{Group: participant.Prepare.Group, Attempt: attempt}
			m.decision.Participants = append(m.decision.Participants, named)
		} else {
			m.decision.Participants = append(m.decision.Participants, participant.LoggedAttempts...)
			m.decision.OldestPrepare = min(m.decision.OldestPrepare, participant.OldestLoggedAt)
			m.addExportDependency(participant, participant.OldestLoggedAt)
			m.addExportDependency(participant, participant.NewestLoggedAt)
		}
	}
	m.effects.State = PreparingGlobal
}

// addExportDependency makes the decision wait for the export of a prepare, even of one without writes (X2).
func (m *Machine) addExportDependency(participant *Participant, preparedAt hlc.Timestamp) {
	if participant.IsExported {
		m.decision.After.Add(participant.Home, preparedAt)
	}
}

// needsPrepare reports whether LoggedAttempts cannot stand in for a prepare. Preparing again also refuses
// the commit if the participant's region has been partitioned since.
func (p *Participant) needsPrepare(now hlc.Timestamp) bool {
	isExpiring := now.Sub(p.OldestLoggedAt) > protocol.MaxGlobalAttemptAge/2
	return len(p.LoggedAttempts) == 0 || isExpiring || !p.IsLeaderReachable
}

func (m *Machine) handleGlobalPrepares(event *Event, now hlc.Timestamp) {
	refusal := m.findRefusal(event.Results)
	if refusal.Status != protocol.OK {
		m.effects.Notice = m.attempts.AbortForRetry()
		m.retryAfterRefusal(refusal)
		return
	}
	m.decision.OldestPrepare = min(m.decision.OldestPrepare, now)
	for i, result := range event.Results {
		m.addExportDependency(m.plan.FindParticipant(m.effects.Messages[i].Group), result.Timestamp)
		m.decision.OldestPrepare = min(m.decision.OldestPrepare, result.Timestamp)
	}
	if len(m.decision.Writes) > 0 {
		m.attempts.AddGroup(clusterid.GlobalGroup)
	}
	m.decision.IsAligned = m.attempts.alignsCommit
	m.maybeAnnounceSingleHold()
	m.sendMessage(Deciding, Message{m.decision, clusterid.GlobalGroup, clusterid.GlobalHome})
}

func (m *Machine) handleDecision(event *Event) {
	if event.Results[0].Status == protocol.Unknown {
		// The request may have arrived, so it is never sent again. An abort record decides instead (S9).
		m.interruption = event.Err
		abortRecord := &protocol.AbortRecordRequest{Txn: m.attempts.txn, Through: m.decision.OldestPrepare}
		m.sendMessage(LoggingAbort, Message{abortRecord, clusterid.GlobalGroup, clusterid.GlobalHome})
		return
	}
	refusal := m.findRefusal(event.Results)
	m.effects.Refusal = refusal
	switch {
	case refusal.Status == protocol.OK:
		m.startCommitWait(event.Results[0].Timestamp)
	case event.Err != nil:
		m.abort(event.Err)
	case refusal.Status == protocol.Conflict:
		// The conflicting version may lie in the future. The locks need not wait for it.
		m.effects.Notice = m.attempts.Abort()
		m.effects.State, m.effects.Timestamp = ConflictWait, refusal.Timestamp
	case refusal.Status == protocol.Expired, refusal.Status == protocol.NotExported:
		m.retryAbortedAttempt()
	default:
		m.retryAfterRefusal(refusal)
	}
}

func (m *Machine) handleAbortRecord(event *Event) {
	switch {
	case event.Err != nil || event.Results[0].Status == protocol.TooOld:
		m.leaveToGlobalLog(Unknown)
	case event.Results[0].Status == protocol.Committed:
		m.startCommitWait(event.Results[0].Timestamp)
	case m.interruption != nil:
		m.abort(m.interruption)
	default:
		m.retryAbortedAttempt()
	}
}

// retryAbortedAttempt aborts the attempts so far, since the abort record refuses every commit that names one. After
// NotExported they would stay pending for as long as the frontier stalls.
func (m *Machine) retryAbortedAttempt() {
	m.effects.Notice = m.attempts.AbortForRetry()
	m.retryAfterRefusal(Refusal{Result{Status: protocol.Expired}, clusterid.GlobalGroup, clusterid.GlobalHome})
}

func (m *Machine) startCommitWait(timestamp hlc.Timestamp) {
	invariant.Assert(timestamp != 0, "a global commit has a timestamp")
	m.effects.State, m.effects.Timestamp = CommitWait, timestamp
}

func (m *Machine) handleCommitWait(event *Event) {
	if event.Err != nil {
		// The commit must not be acknowledged before every clock has passed it.
		m.leaveToGlobalLog(Unknown)
		return
	}
	m.leaveToGlobalLog(Committed)
}

// leaveToGlobalLog ends in outcome. The groups that the decision names learn theirs from the global
// log. In the others no attempt can commit.
func (m *Machine) leaveToGlobalLog(outcome State) {
	for _, named := range m.decision.Participants {
		m.attempts.removeGroup(named.Group)
	}
	m.effects.State, m.effects.Refusal = outcome, Refusal{Home: clusterid.GlobalHome}
	m.effects.Notice = m.attempts.Abort()
}
