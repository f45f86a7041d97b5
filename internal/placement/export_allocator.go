package placement

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// witnessCount lets any three witnesses fail while one loss is enforced.
const witnessCount = 4

// rankTrueFirst is a sort key.
func rankTrueFirst(condition bool) int {
	if condition {
		return 0
	}
	return 1
}

// listExportCandidates returns the nodes outside the home of group that are not leaving.
func (a *allocator) listExportCandidates(group *topology.Group) []*topology.Node {
	return slices.DeleteFunc(a.view.ListNodes(), func(node *topology.Node) bool {
		return node.Region == group.Partition.Home || node.IsLeaving()
	})
}

// countStandbyRegions returns the intended number of regions with a standby of group.
func (a *allocator) countStandbyRegions(group *topology.Group) int {
	return max(1, a.view.GetTargetLosses(group.Partition.Home))
}

// chooseExportNodes returns up to count of the candidates. Each is the usable one with the lowest getRank, given those
// chosen before it. Among equals it prefers a peer of the group's leader, and then the least weight. A nil rank rules a
// node out. A drained node keeps its role, since it is about to restart, but gets no new one.
func (a *allocator) chooseExportNodes(
	group *topology.Group, count int, isUsable func(clusterid.NodeID) bool,
	getRank func(node *topology.Node, chosen []*topology.Node) []int,
) (chosenIDs []clusterid.NodeID) {
	candidates := slices.DeleteFunc(a.listExportCandidates(group), func(node *topology.Node) bool {
		return node.State == topology.Draining && !group.IsExportedTo(node.ID)
	})
	sharedCounts, weights := a.countSharedGroups(group), a.computeWeights()
	for chosen := []*topology.Node(nil); len(chosen) < count; {
		ranks := map[clusterid.NodeID][]int{}
		for _, node := range candidates {
			if rank := getRank(node, chosen); rank != nil {
				ranks[node.ID] = append(rank, rankTrueFirst(sharedCounts[node.ID] > 0), weights[node.ID], int(node.ID))
			}
		}
		slices.SortFunc(candidates, func(x, y *topology.Node) int { return slices.Compare(ranks[x.ID], ranks[y.ID]) })
		index := slices.IndexFunc(candidates, func(node *topology.Node) bool {
			return ranks[node.ID] != nil && isUsable(node.ID)
		})
		if index < 0 {
			break
		}
		chosen, chosenIDs = append(chosen, candidates[index]), append(chosenIDs, candidates[index].ID)
		candidates = candidates[index+1:]
	}
	return chosenIDs
}

// countNeighbours returns how many of others are in the region of node, and how many in its zone.
func countNeighbours(node *topology.Node, others []*topology.Node) (regionCount, zoneCount int) {
	for _, other := range others {
		if other.Region == node.Region {
			regionCount++
			zoneCount += rankTrueFirst(other.Zone != node.Zone)
		}
	}
	return regionCount, zoneCount
}

// chooseStandbys returns the intended standbys of group, in different regions. A read replica is the best one, since it
// costs no further copy of the rows, unless it is being replaced. The nodes in stuck are a last resort.
func (a *allocator) chooseStandbys(group *topology.Group, stuck []clusterid.NodeID) []clusterid.NodeID {
	count := a.countStandbyRegions(group)
	isUsable := func(node clusterid.NodeID) bool {
		if !a.isLive(node) {
			return false
		}
		// As a standby, a lagging replica might have to refuse the snapshot that it needs.
		replica := a.reports[node].FindReplica(group.ID)
		return slices.Contains(group.Standbys, node) || replica.AppliedIndex == 0 || replica.isCurrent()
	}
	return a.chooseExportNodes(group, count, isUsable, func(node *topology.Node, chosen []*topology.Node) []int {
		if regionCount, _ := countNeighbours(node, chosen); regionCount > 0 {
			return nil
		}
		index, isReadReplica, rotation := slices.Index(group.Standbys, node.ID), slices.Contains(group.ReadReplicas, node.ID), 0
		if isReadReplica {
			// The role adds no weight to a read replica, so all homes would otherwise choose the same region.
			rotation = (int(node.Region) - int(group.Partition.Home) + len(a.view.Regions)) % len(a.view.Regions)
		}
		return []int{
			rankTrueFirst(!slices.Contains(stuck, node.ID)),
			rankTrueFirst(isReadReplica && index < count),
			rankTrueFirst(index >= 0),
			index,
			rankTrueFirst(slices.Contains(group.Witnesses, node.ID)),
			a.distanceRanks[node.Region],
			rotation,
		}
	})
}

// chooseWitnesses returns the intended witnesses of group, spread over the other regions. Within a region it
// prefers a node that receives the log anyway: one of the intended standbys, or a read replica.
//
// If the frontier needs only one region, the nearest gets two. A lost packet stalls one connection for a round trip, and
// the frontier would otherwise fall back to the second nearest region for several percent of the time.
func (a *allocator) chooseWitnesses(group *topology.Group, standbys []clusterid.NodeID) []clusterid.NodeID {
	getRank := func(node *topology.Node, chosen []*topology.Node) []int {
		regionCount, zoneCount := countNeighbours(node, chosen)
		return []int{
			rankTrueFirst(len(chosen) == 1 && regionCount == 1 && a.countStandbyRegions(group) == 1),
			regionCount,
			a.distanceRanks[node.Region],
			rankTrueFirst(slices.Contains(standbys, node.ID)),
			rankTrueFirst(slices.Contains(group.ReadReplicas, node.ID)),
			rankTrueFirst(slices.Contains(group.Witnesses, node.ID)),
			slices.Index(group.Witnesses, node.ID),
			zoneCount,
		}
	}
	return a.chooseExportNodes(group, witnessCount, a.isLive, getRank)
}

// placeOutsideHome gives a new regional group its read replicas, standbys and witnesses, and its first export state.
func (a *allocator) placeOutsideHome(group *topology.Group) {
	a.fillAllRegions(group)
	group.ExportState = topology.Unexported
	if a.view.IsExcluded(group.Partition) {
		return
	}
	group.Standbys = a.chooseStandbys(group, nil)
	group.Witnesses = a.chooseWitnesses(group, group.Standbys)
	if a.view.GetExportPolicy(group.Partition.Home).EnforcedLosses > 0 {
		group.ExportState = topology.AwaitingExport
	}
}
