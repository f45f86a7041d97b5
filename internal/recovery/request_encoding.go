package recovery

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kvkey"
	"regionsql/internal/recovery/recoverypb"
	"regionsql/internal/topology"
)

func encodeRequest(r *request) ([]byte, error) {
	message := &recoverypb.Request{
		Cluster: r.Cluster, Node: uint32(r.Node), Process: r.Process, Step: uint32(r.Step), Group: uint32(r.Group),
		LostGroups: codec.ConvertIntegers[uint32](r.LostGroups), Transfer: encodeTransfer(r.Transfer), Replay: encodeReplay(r.Replay),
		FirstIndex: r.FirstIndex, Global: encodeGlobalRecords(r.Global), Topology: r.Topology,
	}
	for id, timestamp := range r.Commits {
		message.Commits = append(message.Commits, &recoverypb.Outcome{Id: encodeAttemptID(id), CommitTimestamp: int64(timestamp)})
	}
	for _, report := range r.FinalReports {
		message.FinalReports = append(message.FinalReports,
			&recoverypb.WitnessReport{Group: uint32(report.Group), Node: uint32(report.Node), Closed: int64(report.Closed)})
	}
	return proto.Marshal(message)
}

func decodeRequest(data []byte) (*request, error) {
	m := new(recoverypb.Request)
	if err := proto.Unmarshal(data, m); err != nil {
		return nil, err
	}
	global, err := decodeGlobalRecords(m.Global)
	r := &request{
		Cluster: m.Cluster, Node: clusterid.NodeID(m.Node), Process: m.Process, Step: step(m.Step), Group: clusterid.GroupID(m.Group),
		LostGroups: codec.ConvertIntegers[clusterid.GroupID](m.LostGroups), Commits: regional.Outcomes{},
		Transfer: decodeTransfer(m.Transfer), Replay: decodeReplay(m.Replay), FirstIndex: m.FirstIndex, Global: global, Topology: m.Topology,
	}
	for _, outcome := range m.Commits {
		r.Commits[decodeAttemptID(outcome.Id)] = hlc.Timestamp(outcome.CommitTimestamp)
	}
	for _, report := range m.FinalReports {
		witness := frontier.Witness{Group: clusterid.GroupID(report.Group), Node: clusterid.NodeID(report.Node)}
		r.FinalReports = append(r.FinalReports, frontier.Report{Witness: witness, Closed: hlc.Timestamp(report.Closed)})
	}
	return r, err
}

func encodeAttemptID(id regional.AttemptID) *recoverypb.AttemptID {
	return &recoverypb.AttemptID{Gateway: uint32(id.Txn.Gateway), Start: int64(id.Txn.Start), Attempt: uint32(id.Attempt)}
}

func decodeAttemptID(m *recoverypb.AttemptID) regional.AttemptID {
	return regional.AttemptID{
		Txn:     protocol.TxnID{Gateway: clusterid.NodeID(m.GetGateway()), Start: hlc.Timestamp(m.GetStart())},
		Attempt: protocol.AttemptNumber(m.GetAttempt()),
	}
}

func encodeTransfer(t transfer) *recoverypb.Transfer {
	message := &recoverypb.Transfer{
		MoveId: t.Move.ID, Start: t.Move.Span.Start, End: t.Move.Span.End,
		Source: uint32(t.Move.Source), Target: uint32(t.Move.Target), Resume: t.Resume,
	}
	for prefix, isOmitted := range t.OmittedPrefixes {
		if isOmitted {
			message.OmittedPrefixes = append(message.OmittedPrefixes, []byte(prefix))
		}
	}
	return message
}

func decodeTransfer(m *recoverypb.Transfer) transfer {
	t := transfer{OmittedPrefixes: map[string]bool{}, Resume: m.GetResume(), Move: topology.Move{
		ID: m.GetMoveId(), Span: kvkey.Span{Start: m.GetStart(), End: m.GetEnd()},
		Source: clusterid.GroupID(m.GetSource()), Target: clusterid.GroupID(m.GetTarget()),
	}}
	for _, prefix := range m.GetOmittedPrefixes() {
		t.OmittedPrefixes[string(prefix)] = true
	}
	return t
}

func encodeReplay(r *replayRequest) *recoverypb.Replay {
	if r == nil {
		return nil
	}
	return &recoverypb.Replay{
		Id: r.ID, Group: uint32(r.Options.Group), Through: int64(r.Options.Through),
		UsesCheckpoint: r.Options.UsesCheckpoint, OmitsRows: r.Options.OmitsRows,
		Segments: codec.ConvertSlice(r.Segments, func(s logSegment) *recoverypb.LogSegment {
			return &recoverypb.LogSegment{Node: uint32(s.Node), Process: s.Process, LastIndex: s.LastIndex}
		}),
	}
}

func decodeReplay(m *recoverypb.Replay) *replayRequest {
	if m == nil {
		return nil
	}
	return &replayRequest{
		ID: m.Id,
		Options: host.ReplayOptions{
			Group: clusterid.GroupID(m.Group), Through: hlc.Timestamp(m.Through), UsesCheckpoint: m.UsesCheckpoint, OmitsRows: m.OmitsRows,
		},
		Segments: codec.ConvertSlice(m.Segments, func(s *recoverypb.LogSegment) logSegment {
			return logSegment{Node: clusterid.NodeID(s.Node), Process: s.Process, LastIndex: s.LastIndex}
		}),
	}
}

func encodeGlobalRecords(r globalRecords) *recoverypb.GlobalRecords {
	return &recoverypb.GlobalRecords{FenceRow: topology.EncodeRow(&r.Fence), GroupRow: topology.EncodeRow(&r.Group)}
}

func decodeGlobalRecords(m *recoverypb.GlobalRecords) (globalRecords, error) {
	if len(m.GetFenceRow()) == 0 || len(m.GetGroupRow()) == 0 {
		return globalRecords{}, codec.ErrMalformed
	}
	fenceRecord, fenceErr := topology.DecodeRow(m.FenceRow)
	groupRecord, groupErr := topology.DecodeRow(m.GroupRow)
	fence, isFence := fenceRecord.(*topology.GroupFence)
	group, isGroup := groupRecord.(*topology.Group)
	if !isFence || !isGroup {
		return globalRecords{}, errors.Join(codec.ErrMalformed, fenceErr, groupErr)
	}
	return globalRecords{*fence, *group}, nil
}
