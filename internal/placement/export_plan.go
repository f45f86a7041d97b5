package placement

import (
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/topology"
)

// maxCurrentExportLag bounds how far a witness that keeps up is behind the leader's clock at the start of a poll.
const maxCurrentExportLag = 500 * time.Millisecond

// exportPlanner derives the next witnesses, standbys and export state of the groups of one leader, without any I/O.
//
// It lists the intended nodes first, and removes the others only once the intended ones can recover the group (X3). For
// example, if node 4 of the standbys [4] dies, the list becomes [7, 4]. It becomes [7] once node 7 has a durable
// checkpoint that the frontier has passed and that the witnesses' logs continue.
type exportPlanner struct {
	// The allocator's reports come from the witnesses and standbys, and from the candidates that isLive has accepted.
	allocator
	// polledAt is the leader's clock before it requested the reports.
	polledAt hlc.Timestamp
	// frontier is the logged frontier of the leader's region.
	frontier hlc.Timestamp
}

// planGroup returns the next version of group, or nil if it needs no change. It replaces the standbys in stuck.
func (p *exportPlanner) planGroup(group *topology.Group, stuck []clusterid.NodeID) *topology.Group {
	next := group.Edit()
	if p.view.IsExcluded(group.Partition) {
		clearExport(next)
	} else {
		standbys := p.planStandbys(next, stuck)
		p.planWitnesses(next, standbys)
		p.planState(next)
	}
	if slices.Equal(next.Standbys, group.Standbys) && slices.Equal(next.Witnesses, group.Witnesses) &&
		next.ExportState == group.ExportState {
		return nil
	}
	return next
}

// clearExport makes edited an excluded group.
func clearExport(edited *topology.Group) {
	edited.Standbys, edited.Witnesses, edited.ExportState = nil, nil, topology.Unexported
}

// convergeNodes returns the next list of the witnesses or the standbys of group. It keeps all current nodes until the
// intended ones are in enough regions, and isReady accepts each.
func (p *exportPlanner) convergeNodes(
	group *topology.Group, current, intended []clusterid.NodeID, isReady func(clusterid.NodeID) bool,
) []clusterid.NodeID {
	var candidates []clusterid.NodeID
	for _, node := range p.listExportCandidates(group) {
		candidates = append(candidates, node.ID)
	}
	surplus := subtractNodes(current, intended)
	isPending := func(node clusterid.NodeID) bool { return !slices.Contains(current, node) || !isReady(node) }
	switch {
	case len(surplus) == 0 && len(intended) == len(current):
		return current
	case slices.ContainsFunc(intended, isPending),
		p.countRegions(intended) < min(p.countStandbyRegions(group), p.countRegions(candidates)):
		return slices.Concat(intended, surplus)
	}
	return intended
}

func (p *exportPlanner) planStandbys(edited *topology.Group, stuck []clusterid.NodeID) (intended []clusterid.NodeID) {
	intended = p.chooseStandbys(edited, stuck)
	if len(intended) > 0 && slices.Contains(stuck, intended[0]) && p.hasGap(edited) {
		// The frontier waits for a checkpoint above it, and no other node can store one. So this node stops being a
		// standby until it is current, or has destroyed its replica.
		edited.Standbys = subtractNodes(edited.Standbys, intended[:1])
		return intended
	}
	witnessCount := len(p.listCurrentWitnesses(edited))
	edited.Standbys = p.convergeNodes(edited, edited.Standbys, intended, func(node clusterid.NodeID) bool {
		return p.countContinuingWitnesses(edited, node) >= max(1, witnessCount)
	})
	return intended
}

func (p *exportPlanner) planWitnesses(edited *topology.Group, standbys []clusterid.NodeID) {
	intended, current := p.chooseWitnesses(edited, standbys), p.listCurrentWitnesses(edited)
	edited.Witnesses = p.convergeNodes(edited, edited.Witnesses, intended, func(node clusterid.NodeID) bool {
		return slices.Contains(current, node)
	})
}

func (p *exportPlanner) planState(edited *topology.Group) {
	enforcedLosses := p.view.GetExportPolicy(edited.Partition.Home).EnforcedLosses
	switch {
	case p.countRegions(p.listCurrentWitnesses(edited)) >= max(1, enforcedLosses):
		edited.ExportState = topology.Exported
	case enforcedLosses == 0 && (edited.ExportState == topology.AwaitingExport || len(edited.Witnesses) == 0):
		edited.ExportState = topology.Unexported
	}
}

// listStuckStandbys returns the standbys that keep the witnesses of group from reporting, or from releasing entries above
// their quota. It returns none while a standby is waiting for its first snapshot.
func (p *exportPlanner) listStuckStandbys(group *topology.Group) []clusterid.NodeID {
	isSeeding := func(node clusterid.NodeID) bool {
		return p.reports[node] != nil && p.reports[node].FindReplica(group.ID).AppliedIndex == 0
	}
	isOverQuota := func(node clusterid.NodeID) bool { return p.reports[node].FindWitness(group.ID).IsOverQuota }
	// While the frontier is stalled, any other standby would stop as well.
	isReplaceable := p.polledAt.Sub(p.frontier) < maxActiveClosedLag && len(group.Standbys) <= p.countStandbyRegions(group)
	switch {
	case slices.ContainsFunc(group.Standbys, isSeeding):
	case p.hasGap(group):
		return group.Standbys
	case isReplaceable && slices.ContainsFunc(group.Witnesses, isOverQuota):
		return slices.DeleteFunc(slices.Clone(group.Standbys), func(node clusterid.NodeID) bool {
			return p.reports[node].FindReplica(group.ID).isCurrent()
		})
	}
	return nil
}

// hasGap reports whether enough witnesses receive the log of group, but too few continue the checkpoint of a standby.
func (p *exportPlanner) hasGap(group *topology.Group) bool {
	requiredCount := max(1, p.view.GetExportPolicy(group.Partition.Home).EnforcedLosses)
	return p.countRegions(p.listCurrentWitnesses(group)) < requiredCount &&
		p.countRegions(p.listReceivingWitnesses(group)) >= requiredCount
}

// listReceivingWitnesses returns the witnesses that have synced a recent closed timestamp of group, and the full ones that
// need a new standby. One whose report the frontier has not reached needs none yet: the standby waits for the frontier.
func (p *exportPlanner) listReceivingWitnesses(group *topology.Group) []clusterid.NodeID {
	return slices.DeleteFunc(slices.Clone(group.Witnesses), func(node clusterid.NodeID) bool {
		log := p.reports[node].FindWitness(group.ID)
		if log.IsFull {
			return log.IsContiguous && log.Closed > p.frontier
		}
		return log.Closed < p.polledAt.Add(-maxCurrentExportLag)
	})
}

// listCurrentWitnesses returns those of listReceivingWitnesses that report to the global leader.
func (p *exportPlanner) listCurrentWitnesses(group *topology.Group) []clusterid.NodeID {
	return slices.DeleteFunc(p.listReceivingWitnesses(group), func(node clusterid.NodeID) bool {
		log := p.reports[node].FindWitness(group.ID)
		return !log.IsContiguous || log.IsFull
	})
}

// countContinuingWitnesses returns the number of current witnesses whose log a recovery could replay on the store of
// standby.
func (p *exportPlanner) countContinuingWitnesses(group *topology.Group, standby clusterid.NodeID) (count int) {
	for _, node := range p.listCurrentWitnesses(group) {
		if p.reports.continuesStandby(group.ID, node, standby) {
			count++
		}
	}
	return count
}

func (p *exportPlanner) describeExport(group *topology.Group) (status ExportStatus) {
	witnesses := p.listCurrentWitnesses(group)
	standbys := slices.DeleteFunc(slices.Clone(group.Standbys), func(node clusterid.NodeID) bool {
		return p.countContinuingWitnesses(group, node) == 0
	})
	return ExportStatus{
		ToleratedLosses: min(p.countRegions(standbys), p.countRegions(witnesses)),
		UnreadyNodes:    slices.Concat(subtractNodes(group.Standbys, standbys), subtractNodes(group.Witnesses, witnesses)),
	}
}

func subtractNodes(nodes, removed []clusterid.NodeID) []clusterid.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node clusterid.NodeID) bool { return slices.Contains(removed, node) })
}

func (p *exportPlanner) countRegions(nodes []clusterid.NodeID) int {
	regions := map[clusterid.RegionID]bool{}
	for _, node := range nodes {
		regions[p.view.Nodes[node].Region] = true
	}
	return len(regions)
}
