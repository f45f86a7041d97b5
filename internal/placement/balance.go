package placement

import (
	"cmp"
	"math"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// Few groups with few leaders batch best, so load is spread only from a node that is a bottleneck.
const (
	// A busy node sheds load to one whose pressure is at least minPressureGap lower. A step that copies rows
	// needs minCopyGap and an overload of copyPeriodCount periods, because it also leaves more groups or
	// more peers, which cost the whole region.
	minPressureGap  = 0.1
	minCopyGap      = 0.2
	copyPeriodCount = 2
	// A node gives up led requests only while it leads over maxLedRatio times the region's mean, and only
	// to a node below the mean. One below underusedLedRatio gets them at once. Any other step needs an
	// overload of persistentPeriodCount periods of measurement: noise, a hot key or a slow minute of one
	// machine make no other node underused, so a saturated region settles.
	maxLedRatio           = 1.2
	underusedLedRatio     = 0.5
	persistentPeriodCount = 12
	// ledPressureShare estimates the part of a region's load that follows its leaders.
	ledPressureShare = 0.25
	// maxLedGroupCount is the number of led groups at which a node gets no further one for load.
	maxLedGroupCount = 12
)

// planBalancing evens out load and data among the region's active nodes. Each node takes part in at
// most one step, since a step invalidates its measurements.
func (p *planner) planBalancing(loads regionLoad, isIdle bool) {
	loads = slices.DeleteFunc(loads, func(load *nodeLoad) bool {
		return p.view.Nodes[load.node].State != topology.Active
	})
	// A bulk load says nothing about the traffic that follows it.
	if len(loads) > 0 && (loads.isBulkLoading() || !p.balanceLoad(slices.Clone(loads))) && !p.isSpreading {
		p.balanceData(loads, isIdle)
	}
}

// classifyLoads relates each load to the region's mean, and counts the periods of overload.
func (p *planner) classifyLoads(loads regionLoad) {
	meanLedRate := loads.computeMean(func(load *nodeLoad) float64 { return load.ledRate })
	for _, load := range loads {
		load.ledRatio = load.ledRate / cmp.Or(meanLedRate, 1)
		load.isConcentrated = load.ledRatio > maxLedRatio*float64(p.view.VoterCount)
	}
	meanPressure := loads.computeMean((*nodeLoad).getPressure)
	p.ledRatePerPressure = meanLedRate / (ledPressureShare * meanPressure)
	for _, load := range loads {
		if load.isBusy() && (load.ledRatio > maxLedRatio || load.getPressure() > meanPressure+minPressureGap) {
			p.overloadCounts[load.node]++
		} else {
			delete(p.overloadCounts, load.node)
		}
	}
}

func (p *planner) balanceLoad(loads regionLoad) (isChanged bool) {
	p.classifyLoads(loads)
	// The load of a changing group's leader is about to change, so it gets no more. While a range
	// is copied, which can take minutes, it may still shed its other groups.
	isChanging, isTransferring := map[clusterid.NodeID]bool{}, map[clusterid.NodeID]bool{}
	for _, group := range p.listHomeGroups() {
		if leader := p.reports.FindLeader(group.ID); leader != group.Voters[0] {
			isTransferring[leader], isTransferring[group.Voters[0]] = true, true
		} else if !p.isStable(group) {
			isChanging[leader] = true
		}
	}
	loads = slices.DeleteFunc(loads, func(load *nodeLoad) bool { return isTransferring[load.node] })
	slices.SortStableFunc(loads, func(a, b *nodeLoad) int { return cmp.Compare(a.getPressure(), b.getPressure()) })
	for len(loads) > 1 && loads[len(loads)-1].getPressure() > busyUtilization {
		busy := loads[len(loads)-1]
		loads = loads[:len(loads)-1]
		for _, spare := range p.rankSpareNodes(busy, loads) {
			if busy.isBusy() && !isChanging[spare.node] && spare.getPressure() < busy.getPressure()-minPressureGap &&
				!spare.isStarvedAgainst(busy) && !p.starvation.isHeldDown(spare.node) && p.shedLoad(busy, spare) {
				loads, isChanged = slices.DeleteFunc(loads, func(load *nodeLoad) bool { return load == spare }), true
				delete(p.overloadCounts, busy.node)
				break
			}
		}
	}
	return isChanged
}

// rankSpareNodes returns loads with the followers of busy first, which need no copy to lead and are
// its peers already. That does not help a concentrated load, which is too much for one voter set.
func (p *planner) rankSpareNodes(busy *nodeLoad, loads regionLoad) regionLoad {
	ranks := map[clusterid.NodeID]int{}
	for _, group := range p.listHomeGroups() {
		if group.Voters[0] == busy.node && !busy.isConcentrated {
			for _, follower := range group.Voters[1:] {
				ranks[follower] = -1
			}
		}
	}
	return slices.SortedStableFunc(slices.Values(loads), func(a, b *nodeLoad) int {
		return cmp.Compare(ranks[a.node], ranks[b.node])
	})
}

func (p *planner) shedLoad(busy, spare *nodeLoad) bool {
	isPersistent := p.overloadCounts[busy.node] >= persistentPeriodCount
	isUneven := busy.ledRatio > maxLedRatio &&
		(spare.ledRatio < underusedLedRatio || isPersistent && spare.ledRatio < 1)
	hasShed := false
	if isUneven {
		hasShed = p.shedLedRequests(busy, spare)
	}
	if hasShed || !isPersistent || p.isSpreading {
		return hasShed
	}
	return p.shedReplica(busy, spare)
}

// shedLedRequests evens out the requests that two nodes lead: by a whole group if one is about the
// right size, and otherwise by a share of the busiest one.
func (p *planner) shedLedRequests(busy, spare *nodeLoad) bool {
	groups := slices.DeleteFunc(p.listHomeGroups(), func(group *topology.Group) bool {
		return group.Voters[0] != busy.node || !p.isStable(group)
	})
	if len(groups) == 0 || spare.ledGroupCount >= maxLedGroupCount {
		return false
	}
	gap := busy.getPressure() - spare.getPressure()
	// Equal led rates would overload a spare node that has more other work, such as read replicas.
	excess := min(busy.ledRate-spare.ledRate, gap*p.ledRatePerPressure) / 2
	getError := func(group *topology.Group) float64 { return math.Abs(busy.groupRates[group.ID] - excess) }
	closest := slices.MinFunc(groups, func(a, b *topology.Group) int { return cmp.Compare(getError(a), getError(b)) })
	busiest := slices.MaxFunc(groups, func(a, b *topology.Group) int {
		return cmp.Compare(busy.groupRates[a.ID], busy.groupRates[b.ID])
	})
	isWhole := getError(closest) <= excess*3/4 || busy.groupRates[busiest.ID] <= excess
	mayCopy := !p.isSpreading && gap > minCopyGap && p.overloadCounts[busy.node] >= copyPeriodCount &&
		!busy.isStarvedAgainst(spare)
	switch {
	case isWhole && (slices.Contains(closest.Voters, spare.node) ||
		mayCopy && p.hasDiskSpace(spare.node, p.getGroupBytes(closest))):
		p.moveLeader(closest, spare.node, "busy")
	case !isWhole && mayCopy:
		percent := int(100 * excess / busy.groupRates[busiest.ID])
		p.divisions = append(p.divisions, division{
			keysRequest{busiest.ID, true}, percent, spare.node, "its leader's node is busy",
		})
	default:
		return false
	}
	return true
}

// moveLeader makes node the preferred leader. If it is no voter, it replaces the one in its zone,
// or else the old leader, whose condition is for the log.
func (p *planner) moveLeader(group *topology.Group, node clusterid.NodeID, condition string) {
	index := slices.Index(group.Voters, node)
	if index < 0 {
		index = max(0, slices.IndexFunc(group.Voters, func(voter clusterid.NodeID) bool {
			return p.view.Nodes[voter].Zone == p.view.Nodes[node].Zone
		}))
	}
	edited := group.Edit()
	edited.Voters = slices.Insert(slices.Delete(edited.Voters, index, index+1), 0, node)
	p.addChange(edited)
	p.addReason("move the leader of group %d from the %s node %d to node %d", group.ID, condition, group.Voters[0], node)
}

func (p *planner) shedReplica(busy, spare *nodeLoad) bool {
	groups := slices.DeleteFunc(p.listMovableReplicas(busy.node, spare.node), func(group *topology.Group) bool {
		return group.Voters[0] == busy.node || !p.hasDiskSpace(spare.node, p.getGroupBytes(group))
	})
	if len(groups) == 0 || len(busy.groupRates) < len(spare.groupRates)+2 {
		return false
	}
	p.moveReplica(groups[len(groups)-1], busy.node, spare.node, "the node is busy")
	return true
}

// listMovableReplicas returns the groups whose replica on from can move to to without a
// loss of zone diversity.
func (p *planner) listMovableReplicas(from, to clusterid.NodeID) []*topology.Group {
	fromZone, toZone := p.view.Nodes[from].Zone, p.view.Nodes[to].Zone
	return slices.DeleteFunc(p.view.ListGroups(), func(group *topology.Group) bool {
		if !group.ServesReads(from) || group.ServesReads(to) || p.stalledGroups[group.ID] {
			return true
		}
		if p.isChanged(group) || (hasVotersIn(group, p.region) && !p.isConverged(group)) {
			return true
		}
		if !hasVotersIn(group, p.region) &&
			len(listRegionReplicas(p.view, group, p.region)) > getTargetCount(p.view, group, p.region) {
			return true // An earlier move of a read replica is in progress.
		}
		zoneCounts := countZones(p.view, group, p.region)
		return fromZone != toZone && zoneCounts[toZone] >= zoneCounts[fromZone]
	})
}
