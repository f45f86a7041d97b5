package recovery

import (
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
	"regionsql/internal/recovery/recoverypb"
	"regionsql/internal/replication"
	"regionsql/internal/replication/witness"
)

func encodeReply(r *reply) []byte {
	message := &recoverypb.Reply{
		Failure: strings.ToValidUTF8(r.Failure, "?"), Node: encodeNodeState(r.Node),
		Owned: codec.ConvertSlice(r.Owned, encodeOwnedSpan), Released: codec.ConvertSlice(r.Released, encodeOwnedSpan),
		Topology: r.Topology, Resume: r.Resume, Entries: r.Entries, IsReplayDone: r.IsReplayDone,
	}
	for id, s := range r.Summaries {
		message.Summaries = append(message.Summaries, &recoverypb.AttemptSummary{
			Id: encodeAttemptID(id), Participants: codec.ConvertIntegers[uint32](s.Participants), IsGlobal: s.IsGlobal,
			PreparedAt: int64(s.PreparedAt), CommittedAt: int64(s.CommittedAt), IsAborted: s.IsAborted,
			MayLackRecord: s.MayLackRecord, ValidThrough: int64(s.ValidThrough),
		})
	}
	return codec.MarshalProtobuf(message)
}

func decodeReply(data []byte) (*reply, error) {
	m := new(recoverypb.Reply)
	if err := proto.Unmarshal(data, m); err != nil {
		return nil, err
	}
	node, err := decodeNodeState(m.Node)
	r := &reply{
		Failure: m.Failure, Node: node, Summaries: attemptSummaries{},
		Owned: codec.ConvertSlice(m.Owned, decodeOwnedSpan), Released: codec.ConvertSlice(m.Released, decodeOwnedSpan),
		Topology: m.Topology, Resume: m.Resume, Entries: m.Entries, IsReplayDone: m.IsReplayDone,
	}
	for _, s := range m.Summaries {
		r.Summaries[decodeAttemptID(s.Id)] = regional.AttemptSummary{
			Participants: codec.ConvertIntegers[clusterid.GroupID](s.Participants), IsGlobal: s.IsGlobal,
			PreparedAt: hlc.Timestamp(s.PreparedAt), CommittedAt: hlc.Timestamp(s.CommittedAt), IsAborted: s.IsAborted,
			MayLackRecord: s.MayLackRecord, ValidThrough: hlc.Timestamp(s.ValidThrough),
		}
	}
	return r, err
}

func encodeOwnedSpan(s replica.OwnedSpan) *recoverypb.OwnedSpan {
	return &recoverypb.OwnedSpan{
		Start: s.Span.Start, End: s.Span.End,
		Since: int64(s.Since), ChangesSince: int64(s.ChangesSince), CompleteSince: int64(s.CompleteSince),
	}
}

func decodeOwnedSpan(m *recoverypb.OwnedSpan) replica.OwnedSpan {
	return replica.OwnedSpan{
		Span:  kvkey.Span{Start: m.Start, End: m.End},
		Since: hlc.Timestamp(m.Since), ChangesSince: hlc.Timestamp(m.ChangesSince), CompleteSince: hlc.Timestamp(m.CompleteSince),
	}
}

func encodeNodeState(n nodeState) *recoverypb.NodeState {
	message := &recoverypb.NodeState{
		Id: uint32(n.ID), Process: n.Process, Global: encodeGlobalRecords(n.Global), SuspectThrough: int64(n.SuspectThrough),
		Replicas: map[uint32]*recoverypb.ReplicaState{}, Logs: map[uint32]*recoverypb.WitnessedLog{},
	}
	for group, r := range n.Replicas {
		message.Replicas[uint32(group)] = &recoverypb.ReplicaState{
			IsFenced: r.IsFenced, IsLeader: r.IsLeader, IsApplied: r.IsApplied, LeaderTerm: r.LeaderTerm, LastTerm: r.LastTerm,
			LedTerm: r.LedTerm, LastIndex: r.LastIndex, IdleNanoseconds: int64(r.IdleDuration), AppliedIndex: r.AppliedIndex,
			LoggedThrough: int64(r.LoggedThrough), Closed: int64(r.Closed), Flushed: int64(r.Flushed), LastWrite: int64(r.LastWrite),
			CheckpointIndex: r.Checkpoint.Index, CheckpointTimestamp: int64(r.Checkpoint.Timestamp),
		}
	}
	for group, log := range n.Logs {
		message.Logs[uint32(group)] = &recoverypb.WitnessedLog{
			LeaderTerm: log.LeaderTerm, IsFenced: log.IsFenced, IsOverQuota: log.IsOverQuota, IsFull: log.IsFull,
			SizeBytes: int64(log.SizeBytes),
			Ranges: codec.ConvertSlice(log.Ranges, func(r witness.Range) *recoverypb.LogRange {
				return &recoverypb.LogRange{
					FirstIndex: r.FirstIndex, LastIndex: r.LastIndex, Closed: int64(r.Closed), IsContiguous: r.IsContiguous,
				}
			}),
		}
	}
	return message
}

func decodeNodeState(m *recoverypb.NodeState) (nodeState, error) {
	global, err := decodeGlobalRecords(m.GetGlobal())
	n := nodeState{
		ID: clusterid.NodeID(m.GetId()), Process: m.GetProcess(), Global: global, SuspectThrough: hlc.Timestamp(m.GetSuspectThrough()),
		Replicas: map[clusterid.GroupID]replicaState{}, Logs: map[clusterid.GroupID]witness.LogState{},
	}
	for group, r := range m.GetReplicas() {
		n.Replicas[clusterid.GroupID(group)] = replicaState{
			replication.LogState{
				IsFenced: r.IsFenced, IsLeader: r.IsLeader, IsApplied: r.IsApplied, LeaderTerm: r.LeaderTerm, LastTerm: r.LastTerm,
				LedTerm: r.LedTerm, LastIndex: r.LastIndex, IdleDuration: time.Duration(r.IdleNanoseconds),
			},
			host.RowState{
				AppliedIndex: r.AppliedIndex, LoggedThrough: hlc.Timestamp(r.LoggedThrough), Closed: hlc.Timestamp(r.Closed),
				Flushed: hlc.Timestamp(r.Flushed), LastWrite: hlc.Timestamp(r.LastWrite),
			},
			host.Checkpoint{Index: r.CheckpointIndex, Timestamp: hlc.Timestamp(r.CheckpointTimestamp)},
		}
	}
	for group, log := range m.GetLogs() {
		n.Logs[clusterid.GroupID(group)] = witness.LogState{
			LeaderTerm: log.LeaderTerm, IsFenced: log.IsFenced, IsOverQuota: log.IsOverQuota, IsFull: log.IsFull,
			SizeBytes: int(log.SizeBytes),
			Ranges: codec.ConvertSlice(log.Ranges, func(r *recoverypb.LogRange) witness.Range {
				return witness.Range{
					FirstIndex: r.FirstIndex, LastIndex: r.LastIndex, Closed: hlc.Timestamp(r.Closed), IsContiguous: r.IsContiguous,
				}
			}),
		}
	}
	return n, err
}
