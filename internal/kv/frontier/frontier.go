// Package frontier computes how far each region's state would survive the loss of that region. It does no I/O.
//
// A regional group is exported through the highest closed timestamp that witnesses in k other regions have synced. The
// frontier F of a region is the minimum over its groups (X1). The global leader logs F, and appends a command that
// depends on a region's state only once F has reached that state (X2).
//
// A frontier is in one of two states (X5):
//
//	advancing -> frozen      an exported group is fenced, or a recovery of the global group names it as lost
//	frozen    -> advancing   each such group has its topology.RecoveryPoint, or has retired
//
// For example, with k = 1, group a of eu-west has witnesses at 1000 and 940, and group b at 980 and 300. F is 980, so
// a commit that prepared in a at 990 waits: it may have read a local commit at 985 whose other half is in b.
package frontier

import (
	"maps"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/topology"
)

// Witness names the witness of Group on Node.
type Witness struct {
	Group clusterid.GroupID
	Node  clusterid.NodeID
}

// Report says that a witness has synced its group's log through the closed timestamp Closed.
type Report struct {
	Witness
	Closed hlc.Timestamp
}

// Code implements codec.Message.
func (r *Report) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.Uint(c, &r.Node)
	codec.Int(c, &r.Closed)
}

// Progress holds the highest closed timestamp that each witness has reported.
type Progress map[Witness]hlc.Timestamp

// AddReports records reports, which may be repeated or out of order.
func (p Progress) AddReports(reports []Report) {
	for _, report := range reports {
		p[report.Witness] = max(p[report.Witness], report.Closed)
	}
}

// DropUnlisted forgets the witnesses that view does not list.
func (p Progress) DropUnlisted(view *topology.Topology) {
	maps.DeleteFunc(p, func(witness Witness, _ hlc.Timestamp) bool {
		group := view.Groups[witness.Group]
		return group == nil || !slices.Contains(group.Witnesses, witness.Node)
	})
}

// ComputeExported returns the highest closed timestamp that listed witnesses of group have reported from regionCount
// regions other than its home, or zero. regionCount is at least 1.
func (p Progress) ComputeExported(view *topology.Topology, group *topology.Group, regionCount int) hlc.Timestamp {
	var exported hlc.Timestamp
	countedRegions := uint64(1) << group.Partition.Home
	for range regionCount {
		var bestRegion clusterid.RegionID
		exported = 0
		for _, id := range group.Witnesses {
			node, closed := view.Nodes[id], p[Witness{group.ID, id}]
			if node != nil && countedRegions&(1<<node.Region) == 0 && closed > exported {
				exported, bestRegion = closed, node.Region
			}
		}
		countedRegions |= 1 << bestRegion
	}
	return exported
}

// ComputeFrontier returns the frontier of region that p proves, or zero while that is frozen. view and logged must
// reflect the global log through limit, which caps the result: a group that view lacks has no write at or below it.
func (p Progress) ComputeFrontier(
	view *topology.Topology, logged *State, region clusterid.RegionID, limit hlc.Timestamp,
) hlc.Timestamp {
	frontier := limit
	regionCount := max(view.GetExportPolicy(region).EnforcedLosses, 1)
	for _, group := range view.Groups {
		switch {
		case group.Partition.Home != region:
		case logged.freezesFrontier(view, group):
			return 0
		case view.LimitsFrontier(group):
			frontier = min(frontier, max(p.ComputeExported(view, group, regionCount), logged.EmptyThrough[group.ID]))
		}
	}
	return frontier
}
