package regional

import (
	"cmp"
	"maps"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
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
	// Participants is empty if IsGlobal is set. A dependent attempt knows only its own group and its coordinator.
	Participants []kv.GroupID
	// IsGlobal is set if this node's global log has the outcome.
	IsGlobal bool
	// WrittenGroups lists the participants of a global commit that is known to have no global writes.
	WrittenGroups []kv.GroupID
	// PreparedAt is zero once the group's log has the outcome. CommittedAt is zero unless that is a commit.
	PreparedAt, CommittedAt hlc.Timestamp
	IsBulk                  bool
	// IsAborted is set if the replica has decided so, although its log has no outcome.
	IsAborted bool
	// IsDependent and ValidThrough describe the prepare of an unresolved attempt.
	IsDependent  bool
	ValidThrough hlc.Timestamp
}

func (a *attempt) getID() AttemptID { return AttemptID{a.Txn, a.Attempt} }

// listParticipants includes the group of a dependent attempt.
func (a *attempt) listParticipants() []kv.GroupID {
	if a.Dependent == 0 {
		return a.Participants
	}
	return append(slices.Clip(a.Participants), a.Dependent)
}

// addOwnGroup completes the participants of a dependent attempt or of its one-phase coordinator, each of which lists
// only the other.
func (m *Machine) addOwnGroup(participants []kv.GroupID) []kv.GroupID {
	if len(participants) == 0 || slices.Contains(participants, m.Group.ID) {
		return participants
	}
	return append(slices.Clip(participants), m.Group.ID)
}

// ListWrittenGroups returns AttemptSummary.WrittenGroups. record may be nil.
func ListWrittenGroups(record *protocol.CommitRecord) (groups []kv.GroupID) {
	if record != nil && record.IsRebuildable {
		for _, participant := range record.Participants {
			groups = append(groups, participant.Group)
		}
	}
	return groups
}

// SummarizeAttempts returns the unresolved attempts, and the remembered commits in several groups. It only reads.
func (m *Machine) SummarizeAttempts() map[AttemptID]AttemptSummary {
	summaries := map[AttemptID]AttemptSummary{}
	for _, page := range m.outcomes.pages {
		for commit := range page.listOutcomes {
			if slices.ContainsFunc(commit.participants, func(group kv.GroupID) bool { return group != m.Group.ID }) {
				summary := AttemptSummary{Participants: m.addOwnGroup(commit.participants), CommittedAt: commit.commitTimestamp}
				summaries[AttemptID{commit.txn, commit.attempt}] = summary
			}
		}
	}
	isBulk := func(write protocol.Write) bool { return write.Kind == protocol.Bulk }
	for pending := range m.listAttempts {
		summaries[pending.getID()] = AttemptSummary{
			Participants: m.addOwnGroup(slices.Clone(pending.listParticipants())), IsGlobal: pending.intent.IsGlobal,
			PreparedAt: pending.timestamp, CommittedAt: pending.commitTimestamp,
			IsBulk:        slices.ContainsFunc(pending.Writes, isBulk),
			WrittenGroups: ListWrittenGroups(pending.record),
			IsAborted:     pending.isDecided() && pending.commitTimestamp == 0,
			IsDependent:   pending.Mode == protocol.Dependent, ValidThrough: pending.ValidThrough,
		}
	}
	return summaries
}

// GetLogTimestamps returns the timestamp of the last applied prepare or move step, and the highest one of a global
// commit whose outcome the log has, apart from those of GetLastRebuildableCommits. It only reads.
func (m *Machine) GetLogTimestamps() (lastWrite, lastGlobalCommit hlc.Timestamp) {
	return max(m.outcomes.lastPrepare, m.lastMoveStepAt), m.outcomes.lastGlobalCommit
}

// GetLoadedThrough bounds the commits whose rows came from storage, and which SummarizeAttempts may therefore omit.
// It only reads.
func (m *Machine) GetLoadedThrough() hlc.Timestamp { return m.outcomes.loadedThrough }

// GetLastDroppedCommits returns, for each participant, the latest commit whose outcome has expired since the last
// Load. It only reads.
func (m *Machine) GetLastDroppedCommits() map[kv.GroupID]hlc.Timestamp {
	return maps.Clone(m.outcomes.lastDroppedCommits)
}

// GetLastRebuildableCommits returns, for each participant, the latest global commit without global writes whose
// outcome the log has. It only reads.
func (m *Machine) GetLastRebuildableCommits() map[kv.GroupID]hlc.Timestamp {
	return maps.Clone(m.outcomes.lastRebuildableCommits)
}

// unrecordedCommit is a global commit that the group's log has, and this node's global log lacks. It stays so only if
// a recovery of the global group has lost its record, and so has aborted it in other groups.
type unrecordedCommit struct {
	txn                     protocol.TxnID
	preparedAt, committedAt hlc.Timestamp
}

func (m *Machine) addGlobalOutcome(resolved *attempt) {
	log := &m.outcomes
	if record := resolved.record; record == nil || !record.IsRebuildable {
		log.lastGlobalCommit = max(log.lastGlobalCommit, resolved.commitTimestamp)
	} else {
		if log.lastRebuildableCommits == nil {
			log.lastRebuildableCommits = map[kv.GroupID]hlc.Timestamp{}
		}
		for _, participant := range record.Participants {
			group := participant.Group
			log.lastRebuildableCommits[group] = max(log.lastRebuildableCommits[group], record.Timestamp)
		}
	}
	if resolved.commitTimestamp > m.GlobalDecided.Get() {
		commit := unrecordedCommit{resolved.Txn, resolved.timestamp, resolved.commitTimestamp}
		log.unrecordedCommits = append(log.unrecordedCommits, commit)
	}
}

func (m *Machine) dropRecordedCommits() {
	m.outcomes.recordCopies = slices.DeleteFunc(m.outcomes.recordCopies, func(record protocol.CommitRecord) bool {
		return record.Timestamp <= m.GlobalDecided.Get()
	})
	m.outcomes.unrecordedCommits = slices.DeleteFunc(m.outcomes.unrecordedCommits, func(commit unrecordedCommit) bool {
		record, mayBeDropped := m.globalLog.FindCommitRecord(commit.txn, m.Group.ID, commit.preparedAt)
		return record != nil || mayBeDropped
	})
}

// ListUnrecordedCommits returns the timestamps of the transactions that are committed here, but not in this node's
// global log. It only reads.
func (m *Machine) ListUnrecordedCommits() map[protocol.TxnID]hlc.Timestamp {
	commits := map[protocol.TxnID]hlc.Timestamp{}
	for _, commit := range m.outcomes.unrecordedCommits {
		commits[commit.txn] = commit.committedAt
	}
	return commits
}

// GetReleasedSpan returns the span, if any, that the group has released and not begun to purge. Since is the time of
// the release. It only reads.
func (m *Machine) GetReleasedSpan() replica.OwnedSpan { return m.released }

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
			query := pending.completeQuery(OutcomeQuery{})
			query.Groups = pending.listParticipants() // The dependent attempt may have heard of a commit.
			queries[pending.getID()] = query
		}
	}
	return queries
}

// ListWrites returns the writes of the committed attempts ids, in the order of their timestamps. It only reads.
func (m *Machine) ListWrites(ids []AttemptID) (writes []protocol.Write) {
	isListed := map[AttemptID]bool{}
	for _, id := range ids {
		isListed[id] = true
	}
	attempts := slices.DeleteFunc(m.listReplayableAttempts(), func(a *attempt) bool { return !isListed[a.getID()] })
	slices.SortFunc(attempts, func(a, b *attempt) int {
		return cmp.Or(cmp.Compare(a.commitTimestamp, b.commitTimestamp), a.Txn.Compare(b.Txn), cmp.Compare(a.Attempt, b.Attempt))
	})
	for _, committed := range attempts {
		writes = append(writes, committed.Writes...)
	}
	return writes
}
