package placement

import (
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/replication"
	"regionsql/internal/replication/witness"
)

func encodeReport(r *NodeReport) []byte {
	return codec.MarshalProtobuf(&placementpb.NodeReport{
		UptimeNanoseconds: int64(r.Uptime), BusyNanoseconds: int64(r.BusyTime), ContendedNanoseconds: int64(r.ContendedTime),
		FreeBytes: r.FreeBytes, TotalBytes: r.TotalBytes, IsLowOnSpace: r.IsLowOnSpace,
		Replicas: codec.ConvertSlice(r.Replicas, encodeReplicaReport), Witnesses: codec.ConvertSlice(r.Witnesses, encodeWitnessReport),
	})
}

func decodeReport(data []byte) (*NodeReport, error) {
	m := new(placementpb.NodeReport)
	if err := proto.Unmarshal(data, m); err != nil {
		return nil, err
	}
	return &NodeReport{
		Uptime: time.Duration(m.UptimeNanoseconds), BusyTime: time.Duration(m.BusyNanoseconds),
		ContendedTime: time.Duration(m.ContendedNanoseconds),
		FreeBytes:     m.FreeBytes, TotalBytes: m.TotalBytes, IsLowOnSpace: m.IsLowOnSpace,
		Replicas: codec.ConvertSlice(m.Replicas, decodeReplicaReport), Witnesses: codec.ConvertSlice(m.Witnesses, decodeWitnessReport),
	}, nil
}

func encodeReplicaReport(r ReplicaReport) *placementpb.ReplicaReport {
	return &placementpb.ReplicaReport{
		Group: uint32(r.Group), Role: string(r.Role), Leader: uint32(r.Leader), Voters: codec.ConvertIntegers[uint32](r.Voters),
		AppliedIndex: r.AppliedIndex, HasClosed: r.HasClosed, ClosedLagNanoseconds: int64(r.ClosedLag), DiskBytes: r.DiskBytes,
		UnflushedBytes: int64(r.UnflushedBytes), IsRewriting: r.IsRewriting, RequestCount: r.RequestCount,
		PendingCount: int64(r.PendingCount), LockCount: int64(r.LockCount), IsRetirable: r.IsRetirable,
		DurableIndex: r.DurableIndex, IsStoreExported: r.IsStoreExported, ToleratedLosses: int64(r.ToleratedLosses),
	}
}

func decodeReplicaReport(m *placementpb.ReplicaReport) ReplicaReport {
	return ReplicaReport{
		Group: clusterid.GroupID(m.Group), Role: replication.Role(m.Role), Leader: clusterid.NodeID(m.Leader),
		Voters:       codec.ConvertIntegers[clusterid.NodeID](m.Voters),
		AppliedIndex: m.AppliedIndex, HasClosed: m.HasClosed, ClosedLag: time.Duration(m.ClosedLagNanoseconds), DiskBytes: m.DiskBytes,
		UnflushedBytes: int(m.UnflushedBytes), IsRewriting: m.IsRewriting, RequestCount: m.RequestCount,
		PendingCount: int(m.PendingCount), LockCount: int(m.LockCount), IsRetirable: m.IsRetirable,
		DurableIndex: m.DurableIndex, IsStoreExported: m.IsStoreExported, ToleratedLosses: int(m.ToleratedLosses),
	}
}

func encodeWitnessReport(r WitnessReport) *placementpb.WitnessReport {
	return &placementpb.WitnessReport{
		Group: uint32(r.Group), FirstIndex: r.FirstIndex, LastIndex: r.LastIndex, Closed: int64(r.Closed), IsContiguous: r.IsContiguous,
		ClosedLagNanoseconds: int64(r.ClosedLag), IsOverQuota: r.IsOverQuota, IsFull: r.IsFull, DiskBytes: r.DiskBytes,
	}
}

func decodeWitnessReport(m *placementpb.WitnessReport) WitnessReport {
	return WitnessReport{
		Group:     clusterid.GroupID(m.Group),
		Range:     witness.Range{FirstIndex: m.FirstIndex, LastIndex: m.LastIndex, Closed: hlc.Timestamp(m.Closed), IsContiguous: m.IsContiguous},
		ClosedLag: time.Duration(m.ClosedLagNanoseconds), IsOverQuota: m.IsOverQuota, IsFull: m.IsFull, DiskBytes: m.DiskBytes,
	}
}
