package placement

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// planRepairs restores the number and the zone diversity of the region's replicas, and completes
// decommissions.
func (p *planner) planRepairs(dead map[clusterid.NodeID]bool) {
	for _, node := range p.view.ListRegionNodes(p.region) {
		if node.State == topology.Decommissioning && p.isUnreferenced(node.ID) && !p.hasForeignData(node.ID) {
			edited := node.Edit()
			edited.State = topology.Decommissioned
			p.addChange(edited)
			p.addReason("node %d is decommissioned", node.ID)
		}
	}
	for _, group := range p.view.ListGroups() {
		// Without a leader a group cannot add a voter, and needs its unresponsive ones back.
		canChange := group.Partition.Home != p.region || p.reports.FindLeader(group.ID) != 0
		if canChange && !p.view.IsFenced(group.ID) {
			p.repairGroup(group, dead)
		}
	}
}

// isUnreferenced reports whether no group depends on node any more.
func (p *planner) isUnreferenced(node clusterid.NodeID) bool {
	return !slices.ContainsFunc(p.view.ListGroups(), func(group *topology.Group) bool {
		return group.HasReplica(node) || group.IsExportedTo(node) || hasVotersIn(group, p.region) && !p.isConverged(group)
	})
}

// planRetirements retires the region's empty groups, and returns them.
func (p *planner) planRetirements() (retired []clusterid.GroupID) {
	for _, group := range p.listHomeGroups() {
		ownsRanges := slices.ContainsFunc(p.view.Partitions[group.Partition].Entries,
			func(entry topology.DirectoryEntry) bool { return entry.Group == group.ID })
		if ownsRanges || !p.isStable(group) || !p.reports[group.Voters[0]].FindReplica(group.ID).IsRetirable {
			continue
		}
		p.addChange(retireGroup(group))
		p.editPartition(group.Partition) // It conflicts with a concurrent move to the group.
		p.addReason("retire the empty group %d", group.ID)
		retired = append(retired, group.ID)
	}
	return retired
}

// retireGroup returns the last version of group, which has no replicas.
func retireGroup(group *topology.Group) *topology.Group {
	retired := group.Edit()
	retired.Voters, retired.ReadReplicas, retired.InitialMembers = nil, nil, nil
	clearExport(retired)
	return retired
}

// repairGroup changes at most one of group's existing replicas in the region.
func (p *planner) repairGroup(group *topology.Group, dead map[clusterid.NodeID]bool) {
	replicas := listRegionReplicas(p.view, group, p.region)
	edited := group.Edit()
	isChanged := p.fillRegion(edited, p.region)
	if isChanged {
		p.addChange(edited)
		p.addReason("add replicas to group %d", group.ID)
		return
	}
	if p.stalledGroups[group.ID] || group.ID == clusterid.GlobalGroup && p.replaceDeadBlocker(group, dead) {
		return
	}
	isDeadOrLeaving := func(id clusterid.NodeID) bool { return dead[id] || p.view.Nodes[id].IsLeaving() }
	healthyCount := len(slices.DeleteFunc(slices.Clone(replicas), isDeadOrLeaving))
	targetCount, areVoters := getTargetCount(p.view, group, p.region), hasVotersIn(group, p.region)
	hasSurplus := len(replicas) > targetCount
	// Each region changes its own global voters. Raft keeps as many voters as are listed, so the list must not shrink
	// before the other regions have added theirs.
	awaitsOtherRegions := group.ID == clusterid.GlobalGroup && len(group.Voters) <= planGlobalVoters(p.view).sum()
	for _, id := range replicas {
		if !isDeadOrLeaving(id) {
			continue
		}
		var replacement clusterid.NodeID
		if !hasSurplus || awaitsOtherRegions || !areVoters && healthyCount < targetCount {
			replacement = p.chooseNode(replaceReplica(group, id, 0), p.region)
		}
		isLeaving := p.view.Nodes[id].IsLeaving()
		isUnneeded := hasSurplus && (isLeaving || !awaitsOtherRegions) || !areVoters && isLeaving ||
			group.ID == clusterid.GlobalGroup && p.blocksRegionDrop(id)
		isAbandoned := dead[id] && isLeaving
		if replacement != 0 || isUnneeded && (isAbandoned || p.canRemoveReplica(group, id)) {
			p.moveReplica(group, id, replacement, "the node is dead or leaving")
			return
		}
	}
	if healthyCount < len(replicas) {
		return
	}
	if hasSurplus {
		if last := replicas[len(replicas)-1]; !awaitsOtherRegions && p.canRemoveReplica(group, last) {
			p.moveReplica(group, last, 0, "the region needs fewer")
		}
		return
	}
	zoneCounts := countZones(p.view, group, p.region)
	for _, id := range slices.Backward(replicas) {
		if zoneCounts[p.view.Nodes[id].Zone] > 1 {
			replacement := p.chooseNode(group, p.region)
			if replacement != 0 && p.hasDiskSpace(replacement, p.getGroupBytes(group)) &&
				zoneCounts[p.view.Nodes[replacement].Zone] < zoneCounts[p.view.Nodes[id].Zone]-1 {
				p.moveReplica(group, id, replacement, "its zone has fewer replicas")
				return
			}
		}
	}
}

// blocksRegionDrop reports whether Raft keeps a global voter of a dropped region because the listed voter node has not
// been promoted. If node is removed from the list, fillRegion adds it again when it returns.
func (p *planner) blocksRegionDrop(node clusterid.NodeID) bool {
	raftVoters := p.listGlobalRaftVoters()
	return !slices.Contains(raftVoters, node) && slices.ContainsFunc(raftVoters, func(voter clusterid.NodeID) bool {
		return p.view.Nodes[voter] != nil && !slices.Contains(p.view.ListRegions(), p.view.Nodes[voter].Region)
	})
}

// listGlobalRaftVoters returns the voters of the global group according to the most advanced replica in p.reports.
func (p *planner) listGlobalRaftVoters() []clusterid.NodeID {
	var latest ReplicaReport
	for _, report := range p.reports {
		if replica := report.FindReplica(clusterid.GlobalGroup); len(replica.Voters) > 0 &&
			replica.AppliedIndex >= latest.AppliedIndex {
			latest = replica
		}
	}
	return latest.Voters
}

// listDecommissionBlockers returns the listed global voters of other regions that have not been promoted, if a node of
// this region is being decommissioned and Raft keeps an unlisted voter of this region for them.
func (p *planner) listDecommissionBlockers() (blockers []*topology.Node) {
	nodes, listed, raftVoters := p.view.ListRegionNodes(p.region), p.view.Groups[clusterid.GlobalGroup].Voters, p.listGlobalRaftVoters()
	isDecommissioning := func(node *topology.Node) bool { return node.State == topology.Decommissioning }
	isSurplus := func(node *topology.Node) bool {
		return slices.Contains(raftVoters, node.ID) && !slices.Contains(listed, node.ID)
	}
	if !slices.ContainsFunc(nodes, isDecommissioning) || !slices.ContainsFunc(nodes, isSurplus) {
		return nil
	}
	for _, id := range listed {
		if node := p.view.Nodes[id]; node.Region != p.region && !slices.Contains(raftVoters, id) {
			blockers = append(blockers, node)
		}
	}
	return blockers
}

// replaceDeadBlocker lists a node of this region instead of a dead one of listDecommissionBlockers, whose region may
// have no coordinator. The list keeps its length, and so does Raft. fillRegion adds the dead node again when it returns.
func (p *planner) replaceDeadBlocker(group *topology.Group, dead map[clusterid.NodeID]bool) (isChanged bool) {
	for _, blocker := range p.listDecommissionBlockers() {
		if !dead[blocker.ID] {
			continue
		}
		if replacement := p.chooseNode(group, p.region); replacement != 0 {
			edited := replaceReplica(group, blocker.ID, replacement)
			p.fillRegion(edited, p.region) // It restores the order of the voters.
			p.addChange(edited)
			p.addReason("replace the dead, unpromoted global voter %d by node %d", blocker.ID, replacement)
			return true
		}
	}
	return false
}

// canRemoveReplica is false for a read replica with rows until another one of the region is current (S20), provided
// that any node remains in the region. Raft protects the rows of a voter.
func (p *planner) canRemoveReplica(group *topology.Group, node clusterid.NodeID) bool {
	isEmpty := p.reports[node] != nil && p.reports[node].FindReplica(group.ID).AppliedIndex == 0
	return hasVotersIn(group, p.region) || isEmpty || len(ListVoterCandidates(p.view, p.region)) == 0 ||
		slices.ContainsFunc(listRegionReplicas(p.view, group, p.region), func(other clusterid.NodeID) bool {
			return other != node && p.reports[other] != nil && p.reports[other].FindReplica(group.ID).isCurrent()
		})
}

// moveReplica keeps a read replica that it replaces at the end of the list, from where repairGroup removes it.
func (p *planner) moveReplica(group *topology.Group, from, to clusterid.NodeID, reason string) {
	edited := replaceReplica(group, from, to)
	if to != 0 && !hasVotersIn(group, p.region) {
		edited.ReadReplicas = append(edited.ReadReplicas, from)
	}
	p.addChange(edited)
	p.addReason("move a replica of group %d from node %d to node %d: %s", group.ID, from, to, reason)
}

// replaceReplica returns the next version of group, without from and with to unless that is 0. A new
// voter of a regional group goes last, so that one that has the data becomes the preferred leader.
func replaceReplica(group *topology.Group, from, to clusterid.NodeID) *topology.Group {
	edited := group.Edit()
	list := &edited.ReadReplicas
	if slices.Contains(edited.Voters, from) {
		list = &edited.Voters
	}
	index := slices.Index(*list, from)
	*list = slices.Delete(*list, index, index+1)
	if group.ID != clusterid.GlobalGroup {
		index = len(*list)
	}
	if to != 0 {
		*list = slices.Insert(*list, index, to)
	}
	return edited
}
