package replication

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
)

// makeMemberID returns a Raft identity. A node that loses its Raft state never reuses an identity.
func makeMemberID(node clusterid.NodeID, identity uint32) uint64 {
	return uint64(identity)<<32 | uint64(node)
}

func getNode(member uint64) clusterid.NodeID { return clusterid.NodeID(member) }

// raftLog is the in-memory copy of a member's persistent state. It runs ahead of the disk; messages
// that depend on it wait for requiredSequence.
type raftLog struct {
	*raft.MemoryStorage
	group     clusterid.GroupID
	member    uint64
	hardState raftpb.HardState
	// base describes the last compacted entry. The entries in (stateIndex, base.Index] have no data,
	// so a state machine at stateIndex or later can resume from this log.
	base       raftpb.SnapshotMetadata
	stateIndex uint64
	// configurations holds the results of the membership changes in (base.Index, committedIndex].
	configurations []raftpb.SnapshotMetadata
	committedIndex uint64
	// ledTerm is that of the last leaderCommitRecord, or zero. savedCommitIndex is the commit index of the last record.
	ledTerm, savedCommitIndex uint64

	requiredSequence uint64
	// marks is ascending by sequence; the first mark's index is at most base.Index.
	marks []logMark
}

// logMark states that the entries after index are in frames at or after sequence.
type logMark struct{ index, sequence uint64 }

func newRaftLog(state *baseRecord) *raftLog {
	l := &raftLog{
		MemoryStorage: raft.NewMemoryStorage(), group: state.group, member: state.member, hardState: state.hardState,
		base: state.base, stateIndex: state.stateIndex, committedIndex: state.base.Index, marks: []logMark{{}},
	}
	if l.base.Index > 0 {
		assertNoError(l.ApplySnapshot(raftpb.Snapshot{Metadata: l.base}))
	}
	return l
}

// assertNoError checks the result of an in-memory operation whose arguments were validated.
func assertNoError(err error) {
	if err != nil {
		invariant.Failf("replication: %v", err)
	}
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return l.hardState, *l.getConfiguration(), nil
}

// Snapshot implements raft.Storage. A snapshot has no data: the recipient obtains the state as a read
// replica does, and then adopts the metadata as the base of its log.
func (l *raftLog) Snapshot() (raftpb.Snapshot, error) { return raftpb.Snapshot{Metadata: l.base}, nil }

func (l *raftLog) getConfiguration() *raftpb.ConfState {
	if count := len(l.configurations); count > 0 {
		return &l.configurations[count-1].ConfState
	}
	return &l.base.ConfState
}

func (l *raftLog) hasUncommittedMembershipChange(throughIndex uint64) bool {
	if throughIndex <= l.committedIndex {
		return false
	}
	entries, err := l.Entries(l.committedIndex+1, throughIndex+1, math.MaxUint64)
	return err == nil && slices.ContainsFunc(entries, func(entry raftpb.Entry) bool {
		return entry.Type == raftpb.EntryConfChange
	})
}

// getConfigurationIndex returns the lowest index of the log at which getConfiguration holds.
func (l *raftLog) getConfigurationIndex() uint64 {
	if count := len(l.configurations); count > 0 {
		return l.configurations[count-1].Index
	}
	return l.base.Index
}

func (l *raftLog) getVoters() []uint64 { return l.getConfiguration().Voters }

func (l *raftLog) hasVoter(member uint64) bool { return slices.Contains(l.getVoters(), member) }

func (l *raftLog) hasMember(member uint64) bool {
	return l.hasVoter(member) || slices.Contains(l.getConfiguration().Learners, member)
}

func (l *raftLog) getLastIndex() uint64 {
	index, err := l.LastIndex()
	assertNoError(err)
	return index
}

func (l *raftLog) getEnd() logEnd {
	index := l.getLastIndex()
	term, err := l.Term(index)
	assertNoError(err)
	return logEnd{term, index}
}

// getCommittedAfter returns nil unless the entry after index is committed and in the log.
func (l *raftLog) getCommittedAfter(index uint64) []raftpb.Entry {
	if index < l.base.Index || index >= l.committedIndex {
		return nil
	}
	entries, err := l.Entries(index+1, l.committedIndex+1, math.MaxUint64)
	assertNoError(err)
	return entries
}

// getAllEntries returns the entries of a log that has at least one, and their size.
func (l *raftLog) getAllEntries() (entries []raftpb.Entry, size int) {
	entries, err := l.Entries(l.base.Index+1, l.getLastIndex()+1, math.MaxUint64)
	assertNoError(err)
	for i := range entries {
		size += entries[i].Size()
	}
	return entries, size
}

// compact drops the committed entries through index, whose effects are durable at stateIndex.
func (l *raftLog) compact(index, stateIndex uint64) {
	index = min(index, l.committedIndex)
	if index <= l.base.Index {
		return
	}
	term, err := l.Term(index)
	assertNoError(err)
	assertNoError(l.Compact(index))
	for len(l.configurations) > 0 && l.configurations[0].Index <= index {
		l.base.ConfState, l.configurations = l.configurations[0].ConfState, l.configurations[1:]
	}
	l.base.Index, l.base.Term, l.stateIndex = index, term, min(index, stateIndex)
}

// updateMarks records that later entries go to frames from nextSequence on, and returns the first
// frame that may hold an entry of the log.
func (l *raftLog) updateMarks(nextSequence uint64) uint64 {
	mark := logMark{l.getLastIndex(), nextSequence}
	if last := &l.marks[len(l.marks)-1]; last.index == mark.index {
		*last = mark
	} else {
		l.marks = append(l.marks, mark)
	}
	for len(l.marks) > 1 && l.marks[1].index <= l.base.Index {
		l.marks = l.marks[1:]
	}
	if mark.index <= l.base.Index {
		l.marks = l.marks[len(l.marks)-1:] // earlier marks may describe a suffix that was overwritten
	}
	return l.marks[0].sequence
}

func (l *raftLog) getBaseRecord() *baseRecord {
	return &baseRecord{group: l.group, member: l.member, hardState: l.hardState, base: l.base, stateIndex: l.stateIndex}
}
