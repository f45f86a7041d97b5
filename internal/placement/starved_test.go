package placement

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

// processorShares describes a node by the shares of its processors that it uses and that others take.
type processorShares struct{ own, contention float64 }

// buildLoads gives all requests to the leader of group 2, which is the first result.
func buildLoads(p *planner, leader, followers processorShares) (loads regionLoad) {
	for index, node := range p.view.Groups[2].Voters {
		shares, load := followers, &nodeLoad{node: node}
		if index == 0 {
			shares, load.ledRate, load.groupRates = leader, 1000, map[clusterid.GroupID]float64{2: 1000}
		}
		load.utilization, load.contention = shares.own+shares.contention, shares.contention
		loads = append(loads, load)
	}
	return loads
}

func TestOnlyStarvedLeaderHandsOverAllGroups(t *testing.T) {
	for name, test := range map[string]struct {
		leader, followers  processorShares
		isTransferExpected bool
	}{
		"half of its processors are stolen":    {processorShares{0.5, 0.5}, processorShares{0.65, 0}, true},
		"it has little to do on a busy host":   {processorShares{0.1, 0.7}, processorShares{0.1, 0}, false},
		"it is saturated by its own work":      {processorShares{1, 0}, processorShares{0.3, 0}, false},
		"all nodes share saturated processors": {processorShares{0.2, 0.8}, processorShares{0.6, 0.4}, false},
		"all nodes are starved":                {processorShares{0.5, 0.5}, processorShares{0.2, 0.5}, false},
	} {
		p := newConvergedPlanner(buildTopology(1, 3, kvkey.Partition{Home: 1}, kvkey.Partition{Home: 1, Class: 2}), 0)
		leader := p.view.Groups[2].Voters[0]
		p.planStarvedTransfers(buildLoads(p, test.leader, test.followers))
		first, second := p.view.Groups[2].Voters[0], p.view.Groups[3].Voters[0]
		if (first != leader) != test.isTransferExpected || first != second {
			t.Errorf("%s: nodes %d and %d lead the groups of node %d", name, first, second, leader)
		}
	}
}

func TestGroupIsDividedOnlyForItsLeadersOwnLoad(t *testing.T) {
	for name, test := range map[string]struct {
		leader, followers  processorShares
		isDivisionExpected bool
	}{
		"it is saturated by its own work":    {processorShares{1, 0}, processorShares{0.3, 0}, true},
		"it has little to do on a busy host": {processorShares{0.1, 0.7}, processorShares{0.1, 0.3}, false},
		"it is starved":                      {processorShares{0.5, 0.5}, processorShares{0.3, 0}, false},
		"its followers are starved":          {processorShares{1, 0}, processorShares{0.1, 0.5}, false},
	} {
		view, overloadCounts := buildTopology(1, 3, kvkey.Partition{Home: 1}), map[clusterid.NodeID]int{}
		var p *planner
		for range copyPeriodCount {
			p = newConvergedPlanner(view, 0)
			p.overloadCounts = overloadCounts
			p.planBalancing(buildLoads(p, test.leader, test.followers), false)
		}
		if (len(p.divisions) > 0) != test.isDivisionExpected || len(p.changes) > 0 {
			t.Errorf("%s: the divisions are %v and the changes %v", name, p.divisions, p.reasons)
		}
	}
}

// Contention takes half of the processors of whichever node leads, for pollCount polls at a time.
func TestOnlyPersistentStarvationReturnsALeadership(t *testing.T) {
	view, history := buildTopology(1, 3, kvkey.Partition{Home: 1}), newStarvationHistory()
	runPoll := func(leader processorShares) (transferCount int) {
		p := newConvergedPlanner(view, 0)
		p.starvation = history
		p.planStarvedTransfers(buildLoads(p, leader, processorShares{0.3, 0}))
		view = p.view
		return min(len(p.reasons), 1)
	}
	runBurst := func(pollCount int) (transferCount int) {
		for poll := 0; poll < pollCount && transferCount == 0; poll++ {
			transferCount = runPoll(processorShares{0.5, 0.5})
		}
		return transferCount + runPoll(processorShares{0.7, 0})
	}
	transferCount := 0
	for range 10 {
		transferCount += runBurst(persistentStarvationCount - 1)
	}
	if transferCount != 2 {
		t.Errorf("short bursts caused %d transfers, expected one to each follower", transferCount)
	}
	if runBurst(persistentStarvationCount) != 1 {
		t.Error("a leader that stays starved has not handed over")
	}
}
