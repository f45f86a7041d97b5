package placement

import (
	"cmp"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// A busy node is starved if a hypervisor or another process leaves it much less capacity than its followers have. Its
// load is not the cause, so dividing its groups would not help, and the copies would take more of its CPU time.
const (
	// starvationPollCount is the number of poll intervals over which starvation is measured.
	starvationPollCount = 2
	// maxStarvedCapacityRatio relates a starved node's capacity to that of another node.
	maxStarvedCapacityRatio = 0.75
)

// isStarvedAgainst reports whether l has much less capacity than other.
func (l *nodeLoad) isStarvedAgainst(other *nodeLoad) bool {
	return l.getCapacity() < maxStarvedCapacityRatio*other.getCapacity()
}

// planStarvedTransfers gives each leadership of a starved node to the follower with the most spare capacity, so groups
// with the same voters keep a common leader. Nodes that share processors have equal spare capacity, and keep theirs.
func (p *planner) planStarvedTransfers(loads regionLoad) {
	loads = slices.DeleteFunc(loads, func(load *nodeLoad) bool { return p.view.Nodes[load.node].State != topology.Active })
	slices.SortStableFunc(loads, func(a, b *nodeLoad) int { return cmp.Compare(a.utilization, b.utilization) })
	// predecessors limits a follower to the leaderships of one node.
	predecessors := map[clusterid.NodeID]clusterid.NodeID{}
	for _, starved := range slices.Backward(loads) {
		if !starved.isBusy() {
			continue
		}
		for _, group := range p.view.ListGroups() {
			if group.Voters[0] != starved.node || p.view.IsFenced(group.ID) || p.isChanged(group) ||
				p.reports.FindLeader(group.ID) != starved.node || !p.isConverged(group) {
				continue
			}
			index := slices.IndexFunc(loads, func(follower *nodeLoad) bool {
				return slices.Contains(group.Voters, follower.node) && starved.isStarvedAgainst(follower) &&
					follower.utilization < starved.utilization-minPressureGap &&
					cmp.Or(predecessors[follower.node], starved.node) == starved.node
			})
			if index >= 0 {
				predecessors[loads[index].node] = starved.node
				p.moveLeader(group, loads[index].node, "starved")
			}
		}
	}
}
