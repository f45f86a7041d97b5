package commit

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// A local attempt whose deltas assign columns has commit dependencies on the earlier assignments (S17).
// Once it is committed its writes become visible, but it keeps its locks and is not acknowledged until
// the leaders report those ended, or its own timestamp is settled.
//
// The same request reports the commit to a leader whose queries skip the prepare until then (S27).

func (p *Participant) needsDependencyRequest() bool {
	return p.needsOutcome || p.Prepare.HasAssignments()
}

func (p *Plan) hasAssignments() bool {
	return slices.ContainsFunc(p.Participants, func(participant *Participant) bool {
		return participant.Prepare.HasAssignments()
	})
}

// maybeAnnounceSingleHold spares later assignments their dependency on this global commit, if another transaction
// can precede it on one row only. Locks protect its regional rows without a hold, but not its global rows.
func (m *Machine) maybeAnnounceSingleHold() {
	holdCount, group := 0, clusterid.GroupID(0)
	for _, participant := range m.plan.Participants {
		for i := range participant.Prepare.Writes {
			if participant.Prepare.Writes[i].Kind == protocol.Add {
				holdCount++
				group = participant.Prepare.Group
			}
		}
	}
	if holdCount == 1 && len(m.plan.GlobalWrites) == 0 && m.plan.hasAssignments() {
		m.effects.Notice = m.attempts.announceSingleHold(group)
	}
}

func (m *Machine) startAwaitingDependencies() {
	m.requestDependencies()
	m.effects.Notice = m.attempts.commitLocalAttempt(m.commitTimestamp)
	m.effects.Notice.KeepLocks = true
	// A request reports the commit to its own group.
	m.effects.Notice.Groups = slices.DeleteFunc(slices.Clone(m.effects.Notice.Groups), func(group clusterid.GroupID) bool {
		return slices.ContainsFunc(m.effects.Messages, func(message Message) bool { return message.Group == group })
	})
}

func (m *Machine) requestDependencies() {
	m.clearMessages()
	var last *protocol.DependencyRequest
	for _, participant := range m.plan.Participants {
		prepare := &participant.Prepare
		if !participant.needsDependencyRequest() {
			continue
		}
		last = &protocol.DependencyRequest{
			Group: prepare.Group, Txn: prepare.Txn, Attempt: prepare.Attempt, CommitTimestamp: m.commitTimestamp,
		}
		m.effects.Messages = append(m.effects.Messages, Message{last, prepare.Group, participant.Home})
	}
	last.ReleasesLocks = len(m.effects.Messages) == 1
	m.effects.State = AwaitingDependencies
}

func (m *Machine) handleDependencies(event *Event) {
	var awaited hlc.Timestamp
	for _, result := range event.Results {
		switch result.Status {
		case protocol.OK:
		case protocol.Blocked:
			awaited = max(awaited, result.Timestamp)
		default:
			awaited = m.commitTimestamp
		}
	}
	if awaited != 0 {
		m.effects.State, m.effects.Timestamp = DependencyWait, awaited
		return
	}
	if request := m.effects.Messages[0].Request.(*protocol.DependencyRequest); request.ReleasesLocks {
		m.attempts.removeGroup(request.Group)
	}
	m.acknowledgeLocalCommit()
}

func (m *Machine) handleDependencyWait(event *Event) {
	switch {
	case event.Err != nil:
		// The participants release the locks by themselves once the timestamp is settled.
		m.effects.State, m.effects.Refusal = Unknown, Refusal{Home: m.effects.Messages[0].Home}
	case m.effects.Timestamp < m.commitTimestamp:
		m.requestDependencies()
	default:
		m.acknowledgeLocalCommit()
	}
}
