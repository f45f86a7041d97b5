package placement

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/replication"
	"regionsql/internal/replication/witness"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// NodeReport is a node's description of itself. Its counters restart with the node.
type NodeReport struct {
	Uptime time.Duration
	// BusyTime and ContendedTime are the results of Policy.MeasureBusyTime and Policy.MeasureContendedTime.
	BusyTime      time.Duration
	ContendedTime time.Duration `json:",omitzero" version:"6"`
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
	Group clusterid.GroupID
	// Range is the part of the log after its last gap.
	witness.Range
	// ClosedLag is the node's clock minus Closed.
	ClosedLag           time.Duration
	IsOverQuota, IsFull bool
	DiskBytes           uint64
}

// ReplicaReport describes one replica.
type ReplicaReport struct {
	Group clusterid.GroupID
	Role  replication.Role
	// Leader and Voters, which is sorted, are the Raft state as this replica knows it.
	Leader       clusterid.NodeID
	Voters       []clusterid.NodeID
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

// FindReplica returns the node's replica of group, or the zero value. r may be nil.
func (r *NodeReport) FindReplica(group clusterid.GroupID) ReplicaReport {
	for i := 0; r != nil && i < len(r.Replicas); i++ {
		if r.Replicas[i].Group == group {
			return r.Replicas[i]
		}
	}
	return ReplicaReport{}
}

// FindWitness returns the node's witness log of group, or the zero value. r may be nil.
func (r *NodeReport) FindWitness(group clusterid.GroupID) WitnessReport {
	for i := 0; r != nil && i < len(r.Witnesses); i++ {
		if r.Witnesses[i].Group == group {
			return r.Witnesses[i]
		}
	}
	return WitnessReport{}
}

// Reports holds the reports of the nodes that answered.
type Reports map[clusterid.NodeID]*NodeReport

// CanRecover reports whether the standbys and witnesses among r could rebuild group after the loss of its region.
func (r Reports) CanRecover(group *topology.Group) bool {
	return group.ExportState == topology.Exported && slices.ContainsFunc(group.Witnesses, func(witness clusterid.NodeID) bool {
		isContinued := func(standby clusterid.NodeID) bool { return r.continuesStandby(group.ID, witness, standby) }
		return r[witness].FindWitness(group.ID).FirstIndex == 1 || slices.ContainsFunc(group.Standbys, isContinued)
	})
}

// continuesStandby reports whether a recovery could replay the log that witness has of group on the store of standby.
func (r Reports) continuesStandby(group clusterid.GroupID, witness, standby clusterid.NodeID) bool {
	log, replica := r[witness].FindWitness(group), r[standby].FindReplica(group)
	return log.Closed != 0 && replica.IsStoreExported && log.FirstIndex <= replica.DurableIndex+1
}

// FindLeader returns the node that reports leading group, or 0.
func (r Reports) FindLeader(group clusterid.GroupID) clusterid.NodeID {
	for node, report := range r {
		if report.FindReplica(group).Role == replication.RoleLeader {
			return node
		}
	}
	return 0
}

// CollectReports asks every node of the cluster for its report.
func (c *Controller) CollectReports(ctx context.Context) Reports {
	return c.pollNodes(ctx, c.Registry.Get().ListNodes(), &placementpb.ReportRequest{})
}

func (c *Controller) pollNodes(ctx context.Context, nodes []*topology.Node, request *placementpb.ReportRequest) Reports {
	reports := Reports{}
	for node, reply := range c.Host.PollNodes(ctx, nodes, protocol.MethodGetPlacementReport, codec.MarshalProtobuf(request)) {
		if report, err := decodeReport(reply); err == nil {
			reports[node] = report
		}
	}
	return reports
}

func (c *Controller) serveReport(call transport.Request) {
	request := new(placementpb.ReportRequest)
	if proto.Unmarshal(call.Payload, request) == nil && request.IsFromCoordinator && call.From < c.Host.Node {
		c.unpolledCount.Store(0)
	}
	report := c.buildReport(request)
	if request.CountsOutcomes {
		for i := range report.Replicas {
			report.Replicas[i].PendingCount += c.Host.CountNeededOutcomes(report.Replicas[i].Group)
			if c.Host.RetainsChanges(report.Replicas[i].Group) {
				report.Replicas[i].PendingCount++
			}
		}
	}
	call.Reply(encodeReport(report))
}

// BuildReport describes this node.
func (c *Controller) BuildReport() *NodeReport { return c.buildReport(&placementpb.ReportRequest{}) }

func (c *Controller) buildReport(request *placementpb.ReportRequest) *NodeReport {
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
	if c.MeasureContendedTime != nil {
		report.ContendedTime = c.MeasureContendedTime()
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
		if !request.OmitsSizes {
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
