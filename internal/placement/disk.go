package placement

import (
	"cmp"
	"fmt"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// Placement leaves a tenth of each disk, within these bounds, for the log, compactions and deletions.
const (
	reservedDiskDivisor = 10
	minReservedBytes    = 256 << 20
	maxReservedBytes    = 4 << 30
)

// GetReservedBytes returns the reserve of a disk of totalBytes, which is at most half of it.
func GetReservedBytes(totalBytes uint64) uint64 {
	return min(max(totalBytes/reservedDiskDivisor, minReservedBytes), maxReservedBytes, totalBytes/2)
}

// hasDiskSpace reports whether node's disk can take byteCount more. It is true if the disk is unknown, as
// are those of other regions, whose coordinators move a read replica that does not fit.
func (a *allocator) hasDiskSpace(node clusterid.NodeID, byteCount uint64) bool {
	report := a.reports[node]
	return report == nil || report.TotalBytes == 0 ||
		report.FreeBytes >= byteCount+GetReservedBytes(report.TotalBytes)
}

func (a *allocator) haveDiskSpace(nodes []clusterid.NodeID, byteCount uint64) bool {
	return !slices.ContainsFunc(nodes, func(node clusterid.NodeID) bool { return !a.hasDiskSpace(node, byteCount) })
}

// getGroupBytes returns the size of the largest reported replica of group.
func (a *allocator) getGroupBytes(group *topology.Group) (byteCount uint64) {
	for _, report := range a.reports {
		byteCount = max(byteCount, report.FindReplica(group.ID).DiskBytes)
	}
	return byteCount
}

// balanceData takes at most one step towards groups of a bounded size on evenly filled disks.
func (p *planner) balanceData(loads regionLoad, isIdle bool) {
	slices.SortStableFunc(loads, func(a, b *nodeLoad) int { return cmp.Compare(a.diskBytes, b.diskBytes) })
	if !p.moveFromFullDisk(loads) && !p.divideLargeGroup(loads) && !p.balanceDisks(loads) && isIdle && !p.gatherLeaders() {
		p.combineSmallGroups()
	}
}

// moveFromFullDisk moves one replica from a node without free space. loads is ordered by size.
func (p *planner) moveFromFullDisk(loads regionLoad) bool {
	return slices.ContainsFunc(loads, func(full *nodeLoad) bool {
		return !p.hasDiskSpace(full.node, 0) && slices.ContainsFunc(loads, func(spare *nodeLoad) bool {
			return p.moveReplicaBySize(full.node, spare.node, full.diskBytes/16, full.diskBytes,
				"the node's disk is nearly full")
		})
	})
}

// balanceDisks moves one replica from the node that stores most. loads is ordered by size.
func (p *planner) balanceDisks(loads regionLoad) bool {
	fullest := loads[len(loads)-1]
	return slices.ContainsFunc(loads, func(spare *nodeLoad) bool {
		gap := fullest.diskBytes - spare.diskBytes
		// A small disk that has just shed a replica must not get it back.
		return gap > p.MaxGroupBytes && p.hasDiskSpace(spare.node, 2*p.MaxGroupBytes) &&
			p.moveReplicaBySize(fullest.node, spare.node, p.MaxGroupBytes/16, gap/2, "the node stores more data")
	})
}

// moveReplicaBySize moves a regional replica of over minBytes and at most maxBytes, if one fits.
func (p *planner) moveReplicaBySize(from, to clusterid.NodeID, minBytes, maxBytes uint64, reason string) bool {
	// A replica that is still being copied or removed makes its node's size misleading.
	for _, group := range p.view.ListGroups() {
		isCopying := group.HasReplica(to) && p.reports[to].FindReplica(group.ID).AppliedIndex == 0
		isRemoving := group.ID != clusterid.GlobalGroup && !group.HasReplica(from) &&
			p.reports[from].FindReplica(group.ID).AppliedIndex != 0
		if isCopying || isRemoving {
			return false
		}
	}
	for _, group := range p.listMovableReplicas(from, to) {
		size := p.reports[from].FindReplica(group.ID).DiskBytes
		if group.ID != clusterid.GlobalGroup && size > minBytes && size <= maxBytes && p.hasDiskSpace(to, size) {
			p.moveReplica(group, from, to, reason)
			return true
		}
	}
	return false
}

// divideLargeGroup leaves a group that every node replicates: dividing it would spread nothing, and
// each disk would hold half of the rows twice during the move. loads is ordered by size.
func (p *planner) divideLargeGroup(loads regionLoad) bool {
	for _, group := range p.listHomeGroups() {
		size := p.getGroupBytes(group)
		index := slices.IndexFunc(loads, func(load *nodeLoad) bool { return p.hasDiskSpace(load.node, size) })
		if p.isStable(group) && size > p.MaxGroupBytes && len(loads) > len(group.Voters) && index >= 0 {
			p.divisions = append(p.divisions, division{
				keysRequest{group: group.ID}, 50, p.findSetLeader(loads[index].node, size), "it is too large",
			})
			return true
		}
	}
	return false
}

// findSetLeader returns the leader of a group in which node votes, or else node. A group with that leader gets the same
// followers, read replicas and witnesses, so a region has as many leaders and streams whatever the amount of its data.
func (p *planner) findSetLeader(node clusterid.NodeID, byteCount uint64) clusterid.NodeID {
	for _, group := range p.listHomeGroups() {
		if slices.Contains(group.Voters, node) && p.isStable(group) && p.haveDiskSpace(group.Voters, byteCount) {
			return group.Voters[0]
		}
	}
	return node
}

// combineSmallGroups moves one span from a small group to the smallest older group of its partition.
func (p *planner) combineSmallGroups() {
	groups := slices.DeleteFunc(p.listHomeGroups(), func(group *topology.Group) bool { return !p.isStable(group) })
	sizes := map[clusterid.GroupID]uint64{}
	for _, group := range groups {
		sizes[group.ID] = p.getGroupBytes(group)
	}
	for _, entry := range p.view.Directory {
		source := p.view.Groups[entry.Group]
		targets := slices.Clone(groups[:max(0, slices.Index(groups, source))])
		slices.SortStableFunc(targets, func(a, b *topology.Group) int { return cmp.Compare(sizes[a.ID], sizes[b.ID]) })
		for _, target := range targets {
			if target.Partition == source.Partition && sizes[source.ID]+sizes[target.ID] < p.MaxGroupBytes/2 &&
				!p.isNeededForSpread(source) && p.haveDiskSpace(target.Voters, sizes[source.ID]) {
				p.addMove(entry.Span, target, "both are small and the region is idle")
				return
			}
		}
	}
}

// isNeededForSpread reports whether spreading could create group again after its removal, if the rows doubled.
func (p *planner) isNeededForSpread(group *topology.Group) bool {
	groups := p.listPartitionGroups(group.Partition)
	others := slices.DeleteFunc(slices.Clone(groups), func(other *topology.Group) bool { return other == group })
	var totalBytes uint64
	for _, member := range groups {
		totalBytes += p.getGroupBytes(member)
	}
	return p.getGroupBytes(group) >= p.MinSpreadBytes/2 && len(p.listFreeNodes(others)) >= p.view.VoterCount &&
		p.countVoterSets(others) < countWorthwhileSets(2*totalBytes, p.MinSpreadBytes)
}

// gatherLeaders gives groups with the same voters the leader of the oldest, so that they share its messages and syncs.
func (p *planner) gatherLeaders() (isChanged bool) {
	leaders := map[string]clusterid.NodeID{}
	for _, group := range p.listHomeGroups() {
		if !p.isStable(group) {
			continue
		}
		voters := fmt.Sprint(slices.Sorted(slices.Values(group.Voters)))
		if leaders[voters] = cmp.Or(leaders[voters], group.Voters[0]); leaders[voters] != group.Voters[0] {
			p.moveLeader(group, leaders[voters], "idle")
			isChanged = true
		}
	}
	return isChanged
}
