package placement

import (
	"fmt"
	"slices"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

// buildTopology returns a cluster whose nodes take the zones a, b and c in turn.
func buildTopology(regionCount, nodesPerRegion int, partitions ...kvkey.Partition) *topology.Topology {
	var regions []string
	var nodes []*topology.Node
	for region := range clusterid.RegionID(regionCount) {
		regions = append(regions, fmt.Sprint("region", region+1))
		for i := range nodesPerRegion {
			nodes = append(nodes, &topology.Node{
				ID: clusterid.NodeID(len(nodes) + 1), Region: region + 1, Zone: string(rune('a' + i%3)), State: topology.Active,
			})
		}
	}
	view := BuildInitialTopology(regions, 3, nodes)
	p := newPlanner(view, clusterid.GlobalHome, Policy{}, nil)
	p.addPartitions(partitions)
	return p.view
}

// newConvergedPlanner returns a planner for region 1, whose replicas are all where view lists them.
func newConvergedPlanner(view *topology.Topology, groupBytes uint64) *planner {
	reports := Reports{}
	for _, node := range view.ListRegionNodes(1) {
		reports[node.ID] = new(NodeReport)
		for _, group := range view.ListGroups() {
			replica := ReplicaReport{
				Group: group.ID, Leader: group.Voters[0], Voters: slices.Sorted(slices.Values(group.Voters)), AppliedIndex: 1, DiskBytes: groupBytes,
			}
			if replica.Leader == node.ID {
				replica.Role = replication.RoleLeader
			}
			if group.HasReplica(node.ID) {
				reports[node.ID].Replicas = append(reports[node.ID].Replicas, replica)
			}
		}
	}
	var policy Policy
	policy.applyDefaults()
	return newPlanner(view, 1, policy, reports)
}

func checkReplicaRules(t *testing.T, view *topology.Topology) {
	t.Helper()
	for _, group := range view.ListGroups() {
		for region := range clusterid.RegionID(len(view.Regions)) {
			expected := getTargetCount(view, group, region+1)
			if len(countZones(view, group, region+1)) != min(expected, 3) || len(listRegionReplicas(view, group, region+1)) != expected {
				t.Fatalf("%+v does not have %d replicas in different zones of region %d", group, expected, region+1)
			}
		}
	}
}

func TestGlobalGroupHasVoterInEachRegion(t *testing.T) {
	for regionCount, expected := range map[int][]clusterid.NodeID{
		1: {1, 2, 3}, 2: {1, 2, 3, 4, 5}, 3: {1, 2, 3, 4, 5, 7, 8}, 5: {1, 2, 4, 5, 7, 8, 10, 11, 13},
	} {
		if voters := buildTopology(regionCount, 3).Groups[clusterid.GlobalGroup].Voters; !slices.Equal(voters, expected) {
			t.Errorf("with %d regions the voters are %v, expected %v", regionCount, voters, expected)
		}
	}
}

func TestFirstGroupsShareLeaderWithoutReadReplicas(t *testing.T) {
	var partitions []kvkey.Partition
	for region := range clusterid.RegionID(5) {
		partitions = append(partitions, kvkey.Partition{Home: region + 1}, kvkey.Partition{Home: region + 1, Class: 2})
	}
	view := buildTopology(5, 3, partitions...)
	checkReplicaRules(t, view)
	for pair := range slices.Chunk(view.ListGroups()[1:], 2) {
		leader := pair[0].Voters[0]
		hasReadReplica := slices.ContainsFunc(view.ListGroups(), func(group *topology.Group) bool { return slices.Contains(group.ReadReplicas, leader) })
		if pair[1].Voters[0] != leader || hasReadReplica {
			t.Errorf("groups %+v and %+v have a leader with hasReadReplica=%t", pair[0], pair[1], hasReadReplica)
		}
	}
}

func TestRepairNeedsLeaderAndKeepsZones(t *testing.T) {
	view := buildTopology(1, 9, kvkey.Partition{Home: 1})
	voters := view.Groups[2].Voters
	for dead, isRepairExpected := range map[clusterid.NodeID]bool{voters[0]: false, voters[1]: true} {
		p := newConvergedPlanner(view, 0)
		delete(p.reports, dead)
		p.planRepairs(map[clusterid.NodeID]bool{dead: true})
		checkReplicaRules(t, p.view)
		if group := p.view.Groups[2]; group.HasReplica(dead) == isRepairExpected {
			t.Errorf("after node %d of %v died the voters are %v", dead, voters, group.Voters)
		}
	}
}

func TestRepairRestoresZoneDiversity(t *testing.T) {
	view := buildTopology(1, 6, kvkey.Partition{Home: 1})
	group := view.Groups[2].Edit()
	group.Voters = []clusterid.NodeID{1, 4, 2}
	p := newConvergedPlanner(view.Merge(group), 0)
	p.planRepairs(nil)
	checkReplicaRules(t, p.view)
}

// balanceUntilStable applies plans to a model in which a node's utilization is the sum of the rates
// of the groups that it leads. It returns the number of rounds that changed something.
func balanceUntilStable(t *testing.T, view *topology.Topology, rates map[clusterid.GroupID]float64, groupBytes uint64) (regionLoad, int) {
	for round := range 100 {
		p := newConvergedPlanner(view, groupBytes)
		var loads regionLoad
		for _, node := range view.ListRegionNodes(1) {
			load := &nodeLoad{node: node.ID, groupRates: map[clusterid.GroupID]float64{}}
			for _, replica := range p.reports[node.ID].Replicas {
				if load.diskBytes += replica.DiskBytes; replica.Leader == node.ID {
					load.groupRates[replica.Group], load.ledRate = rates[replica.Group], load.ledRate+rates[replica.Group]
				}
			}
			load.utilization, loads = load.ledRate, append(loads, load)
		}
		p.classifyLoads(loads) // Each round has two periods of the same load.
		p.planBalancing(loads, false)
		for _, planned := range p.divisions {
			source := planned.request.group
			moved := rates[source] * float64(planned.percent) / 100
			rates[source] -= moved
			rates[p.findOrAddTarget(p.view.Groups[source], planned.leader).ID] += moved
		}
		if view = p.view; len(p.changes) == 0 && len(p.divisions) == 0 {
			return loads, round
		}
		checkReplicaRules(t, view)
	}
	t.Fatal("balancing did not converge")
	return nil, 0
}

func TestLoadSpreadsOverSixtyNodesInFewRounds(t *testing.T) {
	view := buildTopology(2, 60, kvkey.Partition{Home: 1}, kvkey.Partition{Home: 1, Class: 2})
	loads, roundCount := balanceUntilStable(t, view, map[clusterid.GroupID]float64{2: 20, 3: 10}, 0)
	for _, load := range loads {
		if load.utilization > busyUtilization+minPressureGap || len(load.groupRates) > 3 || roundCount > 12 {
			t.Fatalf("after %d rounds node %d has utilization %.2f and leads %d groups", roundCount, load.node, load.utilization, len(load.groupRates))
		}
	}
}

func TestDataSpreadsToEmptyNodes(t *testing.T) {
	const groupBytes = 4 << 30
	var partitions []kvkey.Partition
	for class := range uint8(8) {
		partitions = append(partitions, kvkey.Partition{Home: 1, Class: class})
	}
	loads, _ := balanceUntilStable(t, buildTopology(1, 9, partitions...), nil, groupBytes)
	if emptiest, fullest := loads[0], loads[len(loads)-1]; fullest.diskBytes-emptiest.diskBytes > 2*groupBytes {
		t.Fatalf("node %d stores %d bytes and node %d stores %d", fullest.node, fullest.diskBytes, emptiest.node, emptiest.diskBytes)
	}
}

func TestSingleHotKeyDoesNotDivideGroup(t *testing.T) {
	view := buildTopology(1, 3, kvkey.Partition{Home: 1})
	makeKeys := func(weights ...int64) (keys []weightedKey) {
		for i, weight := range weights {
			keys = append(keys, weightedKey{[]byte{1, 0, 0, 0, 0, 16, byte(i)}, weight})
		}
		return keys
	}
	if span := chooseSuffix(view, 50, makeKeys(2, 95, 3)); span.Start != nil {
		t.Errorf("a hot key led to a move from %v", span.Start)
	}
	if span := chooseSuffix(view, 50, makeKeys(30, 25, 25, 20)); span.Start[kvkey.KeyspacePrefixLength] != 2 {
		t.Errorf("even load led to a move from %v, expected key 2", span.Start)
	}
}

func TestLargeGroupIsDividedOnlyWithSpareNode(t *testing.T) {
	for nodeCount, expected := range map[int]int{1: 0, 3: 0, 4: 1} {
		p := newConvergedPlanner(buildTopology(1, nodeCount, kvkey.Partition{Home: 1}), 20<<30)
		var loads regionLoad
		for node := range p.reports {
			loads = append(loads, &nodeLoad{node: node})
		}
		if p.planBalancing(loads, false); len(p.divisions) != expected {
			t.Errorf("%d nodes led to %d divisions, expected %d", nodeCount, len(p.divisions), expected)
		}
	}
}

func TestBusyNodeShedsOtherGroupDuringMove(t *testing.T) {
	p := newConvergedPlanner(buildTopology(1, 3, kvkey.Partition{Home: 1}, kvkey.Partition{Home: 1, Class: 2}), 0)
	source := p.view.Groups[2]
	busy := source.Voters[0]
	p.addMove(source.Partition.RoutingSpan(), p.findOrAddTarget(source, source.Voters[1]), "test")

	p = newConvergedPlanner(p.view, 0)
	p.planBalancing(regionLoad{
		{node: busy, utilization: 1, ledRate: 3, groupRates: map[clusterid.GroupID]float64{2: 2, 3: 1}},
		{node: source.Voters[1]}, {node: source.Voters[2], utilization: 0.2},
	}, false)
	if leader := p.view.Groups[3].Voters[0]; leader != source.Voters[2] {
		t.Errorf("node %d leads group 3, expected node %d, which takes no part in the move", leader, source.Voters[2])
	}
}

func TestConcentratedLeadershipSpreadsBeforeProcessorsAreBusy(t *testing.T) {
	for nodeCount, isChangeExpected := range map[int]bool{3: false, 12: true} {
		_, roundCount := balanceUntilStable(t, buildTopology(1, nodeCount, kvkey.Partition{Home: 1}), map[clusterid.GroupID]float64{2: 0.5}, 0)
		if (roundCount > 0) != isChangeExpected {
			t.Errorf("one leader at 50%% among %d nodes led to %d rounds of changes", nodeCount, roundCount)
		}
	}
}

// Each of six nodes leads one group, and one of them twice the requests of the others.
func TestSaturatedRegionIgnoresBriefImbalance(t *testing.T) {
	p := newConvergedPlanner(buildTopology(1, 6, kvkey.Partition{Home: 1}), 0)
	for _, node := range p.view.ListNodes() {
		if first := p.view.Groups[2]; first.Voters[0] != node.ID {
			p.findOrAddTarget(first, node.ID)
		}
	}
	view, overloadCounts := p.view, map[clusterid.NodeID]int{}
	isChangedByHotNode := func(hot clusterid.NodeID) bool {
		var loads regionLoad
		for _, group := range view.ListGroups()[1:] {
			load := &nodeLoad{node: group.Voters[0], utilization: 0.75, ledRate: 1000}
			if load.node == hot {
				load.utilization, load.ledRate = 1, 2000
			}
			load.groupRates, loads = map[clusterid.GroupID]float64{group.ID: load.ledRate}, append(loads, load)
		}
		p := newConvergedPlanner(view, 0)
		p.overloadCounts = overloadCounts
		p.planBalancing(loads, false)
		return len(p.changes)+len(p.divisions) > 0
	}
	for period := range clusterid.NodeID(60) {
		if isChangedByHotNode(2 + period/6%5) {
			t.Fatalf("a hot spot that moves every 6 periods led to a change in period %d", period)
		}
	}
	for period := 1; period <= persistentPeriodCount; period++ {
		if isChanged := isChangedByHotNode(1); isChanged != (period == persistentPeriodCount) {
			t.Fatalf("isChanged=%t in period %d of a persistent hot spot", isChanged, period)
		}
	}
}

func TestPlacementRespectsFreeDiskSpace(t *testing.T) {
	const groupBytes = 10 << 30
	view := buildTopology(1, 9, kvkey.Partition{Home: 1})
	group := view.Groups[2].Edit()
	group.Voters = []clusterid.NodeID{4, 5, 6} // Nodes 2 and 8 share the zone of node 5.
	view = view.Merge(group)
	startPlanner := func(freeBytes uint64, nodes ...clusterid.NodeID) *planner {
		p := newConvergedPlanner(view, groupBytes)
		for _, node := range nodes {
			p.reports[node].FreeBytes, p.reports[node].TotalBytes = freeBytes, 100<<30
		}
		return p
	}
	for small, expected := range map[clusterid.NodeID]clusterid.NodeID{2: 8, 8: 2} {
		p := startPlanner(groupBytes, small)
		delete(p.reports, 5)
		if p.planRepairs(map[clusterid.NodeID]bool{5: true}); !p.view.Groups[2].HasReplica(expected) {
			t.Errorf("without free space on node %d a repair chose the voters %v", small, p.view.Groups[2].Voters)
		}
	}
	if target := startPlanner(groupBytes, 1, 2, 3, 4, 5, 6, 7).findOrAddTarget(group, 0); target != nil {
		t.Errorf("with free space on two nodes a move got the target %+v", target)
	}

	p := startPlanner(1<<30, 2, 5)
	loads := regionLoad{{node: 2}, {node: 5, diskBytes: groupBytes}, {node: 8}}
	if p.planBalancing(loads, false); !slices.Equal(p.view.Groups[2].Voters, []clusterid.NodeID{4, 6, 8}) {
		t.Errorf("with the disks of nodes 2 and 5 nearly full the voters are %v", p.view.Groups[2].Voters)
	}
}
