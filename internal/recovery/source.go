package recovery

import (
	"cmp"
	"math"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/host"
	"regionsql/internal/topology"
)

// This file finds, without any I/O, what a group can be rebuilt from.

// SourceKind says where the rows of a Source come from.
type SourceKind uint8

const (
	NoSource SourceKind = iota
	// EmptyGroup needs no source, because the group had no write yet.
	EmptyGroup
	// ReplayedLog is a checkpoint, or an empty state, with the witnesses' entries after it.
	ReplayedLog
	// Voter and ReadReplica are the current state of a replica.
	Voter
	ReadReplica
)

// Source is the state from which a group is rebuilt.
type Source struct {
	Kind SourceKind
	// Node has the replica, or runs the replay.
	Node clusterid.NodeID
	// CompleteThrough is the timestamp through which the source has every commit.
	CompleteThrough hlc.Timestamp
	// UnappliedVoter, unless zero, has entries that it applies after the fence, which may give the group a later source.
	UnappliedVoter clusterid.NodeID

	// replay and segments are set for ReplayedLog.
	replay   host.ReplayOptions
	segments []logSegment
	// lastIndex is that of the last log entry that the source has.
	lastIndex uint64
}

// isExact reports whether the source has no local commit above CompleteThrough.
func (s Source) isExact() bool {
	return s.Kind == EmptyGroup || s.Kind == ReplayedLog && s.replay.Through == s.CompleteThrough
}

// logSegment names the witness of the entries that follow the previous segment, through LastIndex.
type logSegment struct {
	Node      clusterid.NodeID
	Process   uint64
	LastIndex uint64
}

func (node *nodeState) getWitnessedClosed(group clusterid.GroupID) hlc.Timestamp {
	return nodeStates{node}.findWitnessedClosed(group)
}

// findClosedAt returns the highest timestamp that a witness shows to be closed by the entries through lastIndex.
func (nodes nodeStates) findClosedAt(group clusterid.GroupID, lastIndex uint64) (closed hlc.Timestamp) {
	for _, node := range nodes {
		for _, entries := range node.Logs[group].Ranges {
			if entries.LastIndex <= lastIndex {
				closed = max(closed, entries.Closed)
			}
		}
	}
	return closed
}

// findWitnessedClosed returns the closed timestamp of the best witness of group, or zero.
func (nodes nodeStates) findWitnessedClosed(group clusterid.GroupID) hlc.Timestamp {
	return nodes.findClosedAt(group, math.MaxUint64)
}

// chainLogs returns the longest replay of group that node can run after the log entry at lastIndex.
func (nodes nodeStates) chainLogs(group clusterid.GroupID, node clusterid.NodeID, lastIndex uint64) Source {
	source := Source{Kind: ReplayedLog, Node: node, lastIndex: lastIndex}
	source.replay = host.ReplayOptions{Group: group, Through: hlc.MaxTimestamp, UsesCheckpoint: lastIndex > 0}
	for {
		next := logSegment{LastIndex: source.lastIndex}
		for _, witness := range nodes {
			for _, entries := range witness.Logs[group].Ranges {
				if entries.FirstIndex <= source.lastIndex+1 && entries.LastIndex > next.LastIndex {
					next = logSegment{witness.ID, witness.Process, entries.LastIndex}
				}
			}
		}
		if next.Node == 0 {
			source.CompleteThrough = nodes.findClosedAt(group, source.lastIndex)
			return source
		}
		source.segments, source.lastIndex = append(source.segments, next), next.LastIndex
	}
}

// listReplays returns the replays of group from the checkpoints at or below limit, and from log index 1. Those of the
// standbys come first, because any other checkpoint can advance until the group is fenced.
func (nodes nodeStates) listReplays(group *topology.Group, limit hlc.Timestamp) []Source {
	var fromStandbys, others []Source
	for _, node := range nodes {
		checkpoint := node.Replicas[group.ID].Checkpoint
		if checkpoint.Index == 0 || checkpoint.Timestamp > limit {
			continue
		}
		if source := nodes.chainLogs(group.ID, node.ID, checkpoint.Index); slices.Contains(group.Standbys, node.ID) {
			fromStandbys = append(fromStandbys, source)
		} else {
			others = append(others, source)
		}
	}
	for _, node := range nodes {
		if ranges := node.Logs[group.ID].Ranges; len(ranges) > 0 && ranges[0].FirstIndex == 1 {
			others = append(others, nodes.chainLogs(group.ID, node.ID, 0))
		}
	}
	return append(fromStandbys, others...)
}

// findReplay returns a source with exactly the state of group at timestamp, or NoSource.
func (nodes nodeStates) findReplay(group *topology.Group, timestamp hlc.Timestamp) Source {
	for _, source := range nodes.listReplays(group, timestamp) {
		if source.CompleteThrough >= timestamp {
			source.CompleteThrough, source.replay.Through = timestamp, timestamp
			return source
		}
	}
	return Source{}
}

// findLongestSource returns the source with the most entries of group.
func (nodes nodeStates) findLongestSource(group *topology.Group) Source {
	longest := nodes.describeBestReplica(group.ID)
	var flushed hlc.Timestamp
	if longest.Kind != NoSource {
		// After a restart, a replica's rows are ahead of its index, and its closed timestamp is behind.
		flushed = nodes.findNode(longest.Node).Replicas[group.ID].Flushed
		longest.CompleteThrough = max(longest.CompleteThrough, nodes.findClosedAt(group.ID, longest.lastIndex))
	}
	for _, source := range nodes.listReplays(group, hlc.MaxTimestamp) {
		if source.lastIndex > longest.lastIndex && source.CompleteThrough >= flushed {
			longest = source
		}
	}
	for _, node := range nodes.selectWholeLogVoters(group) {
		if replica := node.Replicas[group.ID]; replica.LastIndex > replica.AppliedIndex {
			longest.UnappliedVoter = node.ID
		}
	}
	return longest
}

func (nodes nodeStates) describeBestReplica(group clusterid.GroupID) Source {
	node := nodes.findBestReplica(group)
	if node == nil {
		return Source{}
	}
	state := node.Replicas[group]
	source := Source{Kind: ReadReplica, Node: node.ID, CompleteThrough: state.LoggedThrough, lastIndex: state.AppliedIndex}
	if state.isVoter() {
		source.Kind = Voter
	}
	return source
}

// findBestReplica returns the node with the most advanced replica of group, or nil. The index alone does not tell: after
// a restart, a read replica's rows are ahead of it. Of equal replicas the earliest wins, since one that was copied from
// it after the loss lacks the outcomes of commit records that had expired by then.
func (nodes nodeStates) findBestReplica(group clusterid.GroupID) *nodeState {
	copies := nodes.selectCopies(group)
	if len(copies) == 0 {
		return nil
	}
	return slices.MaxFunc(copies, func(a, b *nodeState) int {
		first, second := a.Replicas[group], b.Replicas[group]
		if group == clusterid.GlobalGroup {
			first.IdleDuration = second.IdleDuration // Concurrent recoveries with one fence must agree.
		}
		return cmp.Or(
			cmp.Compare(first.LoggedThrough, second.LoggedThrough),
			cmp.Compare(first.AppliedIndex, second.AppliedIndex),
			cmp.Compare(first.IdleDuration, second.IdleDuration))
	})
}
