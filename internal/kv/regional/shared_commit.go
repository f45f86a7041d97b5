package regional

import (
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
)

// A shared commit has participants in several regions, or a commit record, and no global writes. A read replica keeps
// its reads and writes as long as the versions that precede it, so that a recovery can replay it after a rollback (S20).

// SharedCommit describes an attempt of a shared commit.
type SharedCommit struct {
	Participants []protocol.Participant
	// CommittedAt is zero if the attempt is undecided.
	CommittedAt hlc.Timestamp
	// LastDependencyAt is at least the timestamp of every earlier change of what the attempt has read or written.
	LastDependencyAt hlc.Timestamp
}

// SharedCommitList is the result of Machine.ListSharedCommits.
type SharedCommitList struct {
	Commits map[AttemptID]SharedCommit
	// CompleteFrom is a timestamp above which Commits omits none that was applied since Load. Zero means unknown.
	CompleteFrom hlc.Timestamp
}

// listSharedParticipants returns nil unless candidate belongs to a shared commit, or may yet.
func (m *Machine) listSharedParticipants(candidate *attempt) (participants []protocol.Participant) {
	switch {
	case candidate.isDecided() && candidate.commitTimestamp == 0:
	case candidate.Mode == protocol.Global:
		if candidate.record != nil && candidate.record.IsRebuildable {
			return candidate.record.Participants
		}
	case m.IsRemoteGroup != nil && slices.ContainsFunc(candidate.listParticipants(), m.IsRemoteGroup):
		for _, group := range candidate.listParticipants() {
			participants = append(participants, protocol.Participant{Group: group, Attempt: candidate.Attempt})
		}
	}
	return participants
}

func (m *Machine) maybeRetainSharedCommit(resolved *attempt) {
	log := &m.outcomes
	if m.IsReadReplica == nil || !m.IsReadReplica() {
		log.sharedCommitsFrom = max(log.sharedCommitsFrom, resolved.commitTimestamp)
	} else if m.listSharedParticipants(resolved) != nil {
		log.sharedCommits = append(log.sharedCommits, resolved.retain())
	}
}

// DropSharedCommits forgets those that storage has.
func (m *Machine) DropSharedCommits() {
	log := &m.outcomes
	flushed, _ := m.Versions.DescribeRetention()
	for len(log.sharedCommits) > 0 && log.sharedCommits[0].commitTimestamp <= flushed {
		log.sharedCommitsFrom = max(log.sharedCommitsFrom, log.sharedCommits[0].commitTimestamp)
		log.sharedCommits[0], log.sharedCommits = nil, log.sharedCommits[1:]
	}
}

// listReplayableAttempts returns the unresolved attempts, and those of the retained shared commits.
func (m *Machine) listReplayableAttempts() []*attempt {
	return slices.AppendSeq(slices.Clone(m.outcomes.sharedCommits), m.listAttempts)
}

// ListSharedCommits includes the unresolved attempts. It only reads.
func (m *Machine) ListSharedCommits() SharedCommitList {
	list := SharedCommitList{map[AttemptID]SharedCommit{}, max(m.outcomes.sharedCommitsFrom, 1)}
	for _, shared := range m.listReplayableAttempts() {
		if participants := m.listSharedParticipants(shared); participants != nil {
			list.Commits[shared.getID()] = SharedCommit{
				slices.Clone(participants), shared.commitTimestamp, m.findLastDependency(shared),
			}
		}
	}
	return list
}

// findLastDependency returns SharedCommit.LastDependencyAt. A write depends on its whole row: a replacement has the
// columns that it does not change, and a delta has conditions.
func (m *Machine) findLastDependency(shared *attempt) hlc.Timestamp {
	reads, err := shared.decodeReads()
	if err != nil {
		return hlc.MaxTimestamp
	}
	probe := mvcc.Probe{Timestamp: shared.timestamp}
	if shared.commitTimestamp != 0 {
		probe.Timestamp = shared.commitTimestamp - 1
	}
	for _, read := range reads {
		probe.Columns = read.Columns
		m.Versions.Inspect(read.Span, &probe)
	}
	probe.Columns = kv.AllColumns
	for _, write := range shared.Writes {
		if write.Kind == protocol.Bulk {
			return hlc.MaxTimestamp // The attempt does not have its rows.
		}
		m.Versions.Inspect(write.GetSpan(), &probe)
	}
	return probe.LastChange
}
