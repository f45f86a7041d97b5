package regional

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// The methods of this file serve the recovery of a fenced group (S20), whose replicas apply no further entry.

// AttemptID names one attempt in all of its participants.
type AttemptID struct {
	Txn     protocol.TxnID
	Attempt protocol.AttemptNumber
}

// Outcomes holds the commit timestamps of attempts, or zero for an abort.
type Outcomes map[AttemptID]hlc.Timestamp

// AttemptSummary is what one replica knows of an attempt.
type AttemptSummary struct {
	// Participants is empty if IsGlobal is set.
	Participants []clusterid.GroupID
	// IsGlobal is set if the global log decides the attempt.
	IsGlobal bool
	// PreparedAt is zero once the group's log has the outcome. CommittedAt is zero unless that is a commit.
	PreparedAt, CommittedAt hlc.Timestamp
	// IsAborted is set if the replica has decided so, although its log has no outcome.
	IsAborted bool
	// MayLackRecord is set if the global log may have dropped the commit record of an undecided attempt.
	MayLackRecord bool
	// ValidThrough is that of an unresolved attempt's prepare.
	ValidThrough hlc.Timestamp
}

func (a *attempt) getID() AttemptID { return AttemptID{a.Txn, a.Attempt} }

// listParticipants includes the group of a dependent attempt, which only logs of release 0.3.0 have.
func (a *attempt) listParticipants() []clusterid.GroupID {
	if a.Dependent == 0 {
		return a.Participants
	}
	return append(slices.Clip(a.Participants), a.Dependent)
}

// SummarizeAttempts returns the unresolved attempts, and the remembered commits in several groups. It only reads.
func (m *Machine) SummarizeAttempts() map[AttemptID]AttemptSummary {
	summaries := map[AttemptID]AttemptSummary{}
	for _, page := range m.outcomes.pages {
		for commit := range page.listOutcomes {
			if slices.ContainsFunc(commit.participants, func(group clusterid.GroupID) bool { return group != m.Group.ID }) {
				summary := AttemptSummary{Participants: commit.participants, CommittedAt: commit.commitTimestamp}
				summaries[AttemptID{commit.txn, commit.attempt}] = summary
			}
		}
	}
	for pending := range m.listAttempts {
		summaries[pending.getID()] = AttemptSummary{
			Participants: slices.Clone(pending.Participants), IsGlobal: pending.Mode == protocol.Global,
			PreparedAt: pending.timestamp, CommittedAt: pending.commitTimestamp,
			IsAborted: pending.isDecided() && pending.commitTimestamp == 0, ValidThrough: pending.ValidThrough,
			MayLackRecord: pending.Mode == protocol.Global && !pending.intent.IsGlobal,
		}
	}
	return summaries
}

// DecideAttempts gives the undecided attempts their outcomes. It returns the queries for those that remain.
func (m *Machine) DecideAttempts(outcomes Outcomes) map[AttemptID]OutcomeQuery {
	queries := map[AttemptID]OutcomeQuery{}
	for pending := range m.listAttempts {
		commitTimestamp, isKnown := outcomes[pending.getID()]
		switch {
		case pending.isDecided():
		case isKnown:
			m.decide(pending, commitTimestamp)
		default:
			queries[pending.getID()] = pending.completeQuery(OutcomeQuery{})
		}
	}
	return queries
}
