package placement

import (
	"context"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication"
	"regionsql/internal/replication/witness"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// NodeReport is a node's description of itself. Its counters restart with the node.
type NodeReport struct {
	Uptime time.Duration
	// BusyTime is the result of Policy.MeasureBusyTime.
	BusyTime time.Duration
	// FreeBytes and TotalBytes are the results of Policy.MeasureDisk.
	FreeBytes, TotalBytes uint64
	// IsLowOnSpace is set while the node drops its read replicas.
	IsLowOnSpace bool
	Replicas     []ReplicaReport
	// Witnesses includes the logs that the node retains for groups that no longer list it.
	Witnesses []WitnessReport
}

// WitnessReport describes the log of one witness.
type WitnessReport struct {
	Group kv.GroupID
	// Range is the part of the log after its last gap.
	witness.Range
	// ClosedLag is the node's clock minus Closed.
	ClosedLag           time.Duration
	IsOverQuota, IsFull bool
	DiskBytes           uint64
}

// ReplicaReport describes one replica.
type ReplicaReport struct {
	Group kv.GroupID
	Role  replication.Role
	// Leader and Voters, which is sorted, are the Raft state as this replica knows it.
	Leader       kv.NodeID
	Voters       []kv.NodeID
	AppliedIndex uint64
	// ClosedLag is the node's clock minus the closed timestamp, if HasClosed.
	HasClosed      bool
	ClosedLag      time.Duration
	DiskBytes      uint64
	UnflushedBytes int
	IsRewriting    bool
	RequestCount   uint64
	// PendingCount is the number of transactions with an unresolved prepare or announcement.
	PendingCount int
	// LockCount is the number of transactions that hold or await a lock.
	LockCount int
	// IsRetirable is set on the leader of a group that owns nothing and that no transaction needs.
	IsRetirable bool
	// DurableIndex is the index of the checkpoint that a crash would keep.
	DurableIndex uint64
	// IsStoreExported is that of host.Status.
	IsStoreExported bool
	// ToleratedLosses is that of the leader's ExportStatus.
	ToleratedLosses int
}

// Code implements codec.Message.
func (r *NodeReport) Code(c *codec.Codec) {
	codec.Int(c, &r.Uptime)
	codec.Int(c, &r.BusyTime)
	codec.Uint(c, &r.FreeBytes)
	codec.Uint(c, &r.TotalBytes)
	codec.Bool(c, &r.IsLowOnSpace)
	codec.Messages(c, &r.Replicas)
	codec.Messages(c, &r.Witnesses)
}

// Code implements codec.Message.
func (r *WitnessReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.Uint(c, &r.FirstIndex)
	codec.Uint(c, &r.LastIndex)
	codec.Int(c, &r.Closed)
	codec.Bool(c, &r.IsContiguous)
	codec.Int(c, &r.ClosedLag)
	codec.Bool(c, &r.IsOverQuota)
	codec.Bool(c, &r.IsFull)
	codec.Uint(c, &r.DiskBytes)
}

// Code implements codec.Message.
func (r *ReplicaReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.String(c, &r.Role)
	codec.Uint(c, &r.Leader)
	codec.Slice(c, &r.Voters, codec.Uint)
	codec.Uint(c, &r.AppliedIndex)
	codec.Bool(c, &r.HasClosed)
	codec.Int(c, &r.ClosedLag)
	codec.Uint(c, &r.DiskBytes)
	codec.Int(c, &r.UnflushedBytes)
	codec.Bool(c, &r.IsRewriting)
	codec.Uint(c, &r.RequestCount)
	codec.Int(c, &r.PendingCount)
	codec.Int(c, &r.LockCount)
	codec.Bool(c, &r.IsRetirable)
	codec.Uint(c, &r.DurableIndex)
	codec.Bool(c, &r.IsStoreExported)
	codec.Int(c, &r.ToleratedLosses)
}

// FindReplica returns the node's replica of group, or the zero value. r may be nil.
func (r *NodeReport) FindReplica(group kv.GroupID) ReplicaReport {
	for i := 0; r != nil && i < len(r.Replicas); i++ {
		if r.Replicas[i].Group == group {
			return r.Replicas[i]
		}
	}
	return ReplicaReport{}
}

// FindWitness returns the node's witness log of group, or the zero value. r may be nil.
func (r *NodeReport) FindWitness(group kv.GroupID) WitnessReport {
	for i := 0; r != nil && i < len(r.Witnesses); i++ {
		if r.Witnesses[i].Group == group {
			return r.Witnesses[i]
		}
	}
	return WitnessReport{}
}

// Reports holds the reports of the nodes that answered.
type Reports map[kv.NodeID]*NodeReport

// FindLeader returns the node that reports leading group, or 0.
func (r Reports) FindLeader(group kv.GroupID) kv.NodeID {
	for node, report := range r {
		if report.FindReplica(group).Role == replication.RoleLeader {
			return node
		}
	}
	return 0
}

type reportRequest struct {
	isFromCoordinator bool
	// countsOutcomes adds host.Host.CountNeededOutcomes to each PendingCount, and 1 for changes that a feed needs.
	countsOutcomes bool
	// omitsSizes leaves each ReplicaReport.DiskBytes zero, which spares the node a search of its store.
	omitsSizes bool
}

func (r *reportRequest) Code(c *codec.Codec) {
	codec.Bool(c, &r.isFromCoordinator)
	codec.Bool(c, &r.countsOutcomes)
	codec.Bool(c, &r.omitsSizes)
}

// CollectReports asks every node of the cluster for its report.
func (c *Controller) CollectReports(ctx context.Context) Reports {
	return c.pollNodes(ctx, c.Registry.Get().ListNodes(), reportRequest{})
}

func (c *Controller) pollNodes(ctx context.Context, nodes []*topology.Node, request reportRequest) Reports {
	reports := Reports{}
	for node, reply := range c.Host.PollNodes(ctx, nodes, protocol.MethodGetPlacementReport,
		codec.Append(nil, &request)) {
		if report := new(NodeReport); codec.Decode(reply, report) == nil {
			reports[node] = report
		}
	}
	return reports
}

func (c *Controller) serveReport(call transport.Request) {
	var request reportRequest
	if codec.Decode(call.Payload, &request) == nil && request.isFromCoordinator && call.From < c.Host.Node {
		c.unpolledCount.Store(0)
	}
	report := c.buildReport(request)
	if request.countsOutcomes {
		for i := range report.Replicas {
			report.Replicas[i].PendingCount += c.Host.CountNeededOutcomes(report.Replicas[i].Group)
			if c.Host.RetainsChanges(report.Replicas[i].Group) {
				report.Replicas[i].PendingCount++
			}
		}
	}
	call.Reply(codec.Append(nil, report))
}

// BuildReport describes this node.
func (c *Controller) BuildReport() *NodeReport { return c.buildReport(reportRequest{}) }

func (c *Controller) buildReport(request reportRequest) *NodeReport {
	report := &NodeReport{Uptime: time.Since(c.startTime), IsLowOnSpace: c.Replication.DropsReadReplicas()}
	for group, log := range c.Replication.DescribeWitnessedLogs() {
		report.Witnesses = append(report.Witnesses, WitnessReport{
			Group: group, Range: log.GetLastRange(), ClosedLag: c.Host.Clock.Physical().Sub(log.GetLastRange().Closed),
			IsOverQuota: log.IsOverQuota, IsFull: log.IsFull, DiskBytes: uint64(log.SizeBytes),
		})
	}
	if c.MeasureBusyTime != nil {
		report.BusyTime = c.MeasureBusyTime()
	}
	if c.MeasureDisk != nil {
		report.FreeBytes, report.TotalBytes = c.MeasureDisk()
	}
	machines := c.Host.ListStatuses()
	for _, status := range c.Replication.GetStatus() {
		replica := ReplicaReport{
			Group: status.Group, Role: status.Role, Leader: status.Leader, Voters: status.Voters,
			AppliedIndex: status.AppliedIndex, DurableIndex: status.DurableIndex,
			RequestCount: c.Host.CountRequests(status.Group), IsRetirable: c.Host.IsRetirable(status.Group),
		}
		if !request.omitsSizes {
			// The engine reports a failed read itself; the size is then 0.
			replica.DiskBytes, _ = c.Host.Engine.Group(status.Group).EstimateBytes(storage.AllKeys)
		}
		export, _ := c.GetExportStatus(status.Group)
		replica.ToleratedLosses = export.ToleratedLosses
		for _, machine := range machines {
			if machine.Group == status.Group {
				replica.HasClosed, replica.ClosedLag = machine.Closed != 0, c.Host.Clock.Physical().Sub(machine.Closed)
				replica.PendingCount, replica.LockCount = machine.PendingCount, machine.LockOwnerCount
				replica.UnflushedBytes, replica.IsRewriting = machine.UnflushedBytes, machine.IsRewriting
				replica.IsStoreExported = machine.IsStoreExported
			}
		}
		report.Replicas = append(report.Replicas, replica)
	}
	return report
}
