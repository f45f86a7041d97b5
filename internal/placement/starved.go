package placement

import (
	"cmp"
	"slices"
	"time"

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
	// Contention recurs. For starvationHoldDown after its handover a node gets no load from balancing, and
	// a leadership only from a node that has been starved in persistentStarvationCount consecutive polls.
	starvationHoldDown        = time.Minute
	persistentStarvationCount = 3
)

// starvationHistory outlives the planner.
type starvationHistory struct {
	handOverTimes map[clusterid.NodeID]time.Time
	// pollCounts holds the consecutive polls in which a leader was starved against a follower that is held down.
	pollCounts map[clusterid.NodeID]int
}

func newStarvationHistory() *starvationHistory {
	return &starvationHistory{handOverTimes: map[clusterid.NodeID]time.Time{}}
}

func (h *starvationHistory) isHeldDown(node clusterid.NodeID) bool {
	return time.Since(h.handOverTimes[node]) < starvationHoldDown
}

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
	history, earlierCounts := p.starvation, p.starvation.pollCounts
	history.pollCounts = map[clusterid.NodeID]int{}
	for _, starved := range slices.Backward(loads) {
		if !starved.isBusy() {
			continue
		}
		for _, group := range p.view.ListGroups() {
			if group.Voters[0] != starved.node || p.view.IsFenced(group.ID) || p.isChanged(group) ||
				p.reports.FindLeader(group.ID) != starved.node || !p.isConverged(group) {
				continue
			}
			canTakeOver := func(follower *nodeLoad) bool {
				return slices.Contains(group.Voters, follower.node) && starved.isStarvedAgainst(follower) &&
					follower.utilization < starved.utilization-minPressureGap &&
					cmp.Or(predecessors[follower.node], starved.node) == starved.node
			}
			index := slices.IndexFunc(loads, func(follower *nodeLoad) bool { return canTakeOver(follower) && !history.isHeldDown(follower.node) })
			if heldIndex := slices.IndexFunc(loads, canTakeOver); index < 0 && heldIndex >= 0 {
				history.pollCounts[starved.node] = earlierCounts[starved.node] + 1
				if history.pollCounts[starved.node] >= persistentStarvationCount {
					index = heldIndex
				}
			}
			if index >= 0 {
				history.handOverTimes[starved.node] = time.Now()
				predecessors[loads[index].node] = starved.node
				p.moveLeader(group, loads[index].node, "starved")
			}
		}
	}
}
