package placement

import (
	"slices"

	"regionsql/internal/topology"
)

// toleratedMachineCount is the number of machines, anywhere, whose loss the global group should survive.
const toleratedMachineCount = 3

// voterCounts holds the number of global voters of clusterid.RegionID n at index n-1.
type voterCounts []int

// planGlobalVoters gives no voter to a region without nodes, such as one that is being added or was dropped.
func planGlobalVoters(view *topology.Topology) voterCounts {
	nodeCounts := make([]int, len(view.Regions))
	for _, node := range view.Nodes {
		if !node.IsLeaving() {
			nodeCounts[node.Region-1]++
		}
	}
	nonzeroCounts := slices.DeleteFunc(slices.Clone(nodeCounts), func(count int) bool { return count == 0 })
	remaining := distributeVoters(nonzeroCounts, view.VoterCount)
	counts := make(voterCounts, len(nodeCounts))
	for i, nodeCount := range nodeCounts {
		if nodeCount > 0 {
			counts[i], remaining = remaining[0], remaining[1:]
		}
	}
	return counts
}

// distributeVoters returns the fewest voters that survive any minority of the regions, and as many machines
// as the nodes allow, up to toleratedMachineCount. The first regions get the most. For five regions of three
// nodes that is 2, 2, 2, 2 and 1: with seven voters, the two regions that have two would be a majority.
func distributeVoters(nodeCounts []int, minVoterCount int) voterCounts {
	regionCount := len(nodeCounts)
	counts := make(voterCounts, regionCount)
	// The least is one voter in each region, and as many in all as a regional group has.
	for i := range counts {
		counts[i] = max(1, min(nodeCounts[i], (minVoterCount+regionCount-i-1)/regionCount))
	}
	best := slices.Clone(counts)
	for step := range (2*toleratedMachineCount + 1) * regionCount {
		if best.countToleratedMachines() >= toleratedMachineCount {
			break
		}
		i, level := step%regionCount, 1+step/regionCount
		counts[i] = max(counts[i], min(level, nodeCounts[i]))
		if counts.countToleratedMachines() > best.countToleratedMachines() && counts.toleratesRegionLoss() {
			best = slices.Clone(counts)
		}
	}
	return best
}

func (c voterCounts) sum() (total int) {
	for _, count := range c {
		total += count
	}
	return total
}

func (c voterCounts) countToleratedMachines() int { return (c.sum() - 1) / 2 }

// toleratesRegionLoss reports whether a quorum is left without any minority of the regions, or without
// the second of two.
func (c voterCounts) toleratesRegionLoss() bool {
	lost := voterCounts(slices.Sorted(slices.Values(c)))[len(c)/2+1:]
	if len(c) == 2 {
		lost = c[1:]
	}
	return lost.sum() <= c.countToleratedMachines()
}
