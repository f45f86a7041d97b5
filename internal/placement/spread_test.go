package placement

import (
	"encoding/binary"
	"slices"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

const testKeyCount = 600

// listGroupKeys returns the keys of each group of partition, out of testKeyCount keys of keyBytes each.
func listGroupKeys(view *topology.Topology, partition kvkey.Partition, keyBytes int64) (groupKeys []weightedKeys) {
	for _, group := range newConvergedPlanner(view, 0).listPartitionGroups(partition) {
		var keys weightedKeys
		for i := range uint16(testKeyCount) {
			key := binary.BigEndian.AppendUint16([]byte{byte(partition.Home), partition.Class, 0, 0, 0, 16}, i)
			if view.FindEntry(key).Group == group.ID {
				keys = append(keys, weightedKey{key, keyBytes})
			}
		}
		groupKeys = append(groupKeys, keys)
	}
	return groupKeys
}

// spreadUntilDone plans for region 1 and completes each round's moves at once.
func spreadUntilDone(view *topology.Topology, keyBytes int64) (_ *topology.Topology, roundCount int) {
	p, plans := newConvergedPlanner(view, 0), map[kvkey.Partition]spreadPlan{}
	for partition, input := range p.listSpreadInputs() {
		plans[partition] = buildSpreadPlan(view, input, listGroupKeys(view, partition, keyBytes), p.MinSpreadBytes)
	}
	for ; ; roundCount++ {
		p = newConvergedPlanner(view, 0)
		plans = p.continueSpreading(plans)
		if view = p.view; len(plans) == 0 {
			return view, roundCount
		}
		for _, partition := range view.Partitions {
			edited := partition.Edit()
			for _, move := range partition.Moves {
				edited.Entries, edited.Moves = topology.AssignSpan(edited.Entries, move.Span, move.Target), nil
			}
			view = view.Merge(edited)
		}
	}
}

func checkEvenSpread(t *testing.T, view *topology.Topology, partition kvkey.Partition, groupCount int) {
	t.Helper()
	checkReplicaRules(t, view)
	groupKeys := listGroupKeys(view, partition, 1)
	for _, keys := range groupKeys {
		if len(groupKeys) != groupCount || len(keys) != testKeyCount/groupCount {
			t.Fatalf("one of %d groups has %d keys, expected %d equal groups", len(groupKeys), len(keys), groupCount)
		}
	}
}

func TestPartitionsSpreadOverSharedVoterSets(t *testing.T) {
	orders, stock := kvkey.Partition{Home: 1}, kvkey.Partition{Home: 1, Class: 2}
	view, roundCount := spreadUntilDone(buildTopology(2, 60, orders, stock), 2<<20)
	checkEvenSpread(t, view, orders, 20)
	checkEvenSpread(t, view, stock, 20)
	voterSets := map[clusterid.NodeID][]clusterid.NodeID{}
	for _, group := range view.ListGroups()[1:] {
		for _, node := range group.Voters {
			if other := voterSets[node]; other != nil && !slices.Equal(other, group.Voters) {
				t.Errorf("node %d votes with both %v and %v", node, other, group.Voters)
			}
			voterSets[node] = group.Voters
		}
	}
	if len(voterSets) != 60 || roundCount != 5 {
		t.Errorf("%d nodes vote after %d rounds, expected 60 after 5", len(voterSets), roundCount)
	}
}

func TestAddedVoterSetTakesRowsFromEveryGroup(t *testing.T) {
	partition := kvkey.Partition{Home: 1}
	view, _ := spreadUntilDone(buildTopology(1, 6, partition), 1<<20)
	for _, node := range buildTopology(1, 9).ListNodes() {
		view = view.Merge(node)
	}
	repairs := newConvergedPlanner(view, 0)
	repairs.planRepairs(nil) // The global group grows too.
	view, _ = spreadUntilDone(repairs.view, 1<<20)
	checkEvenSpread(t, view, partition, 3)

	p := newConvergedPlanner(view, 200<<20)
	if p.combineSmallGroups(); len(p.changes) > 0 {
		t.Errorf("an idle region undid the spread: %v", p.reasons)
	}
}

func TestSmallPartitionUsesFewVoterSets(t *testing.T) {
	partition := kvkey.Partition{Home: 1}
	for keyBytes, groupCount := range map[int64]int{0: 1, 100: 1, 1000: 3, 10_000: 5, 150_000: 10} {
		view, _ := spreadUntilDone(buildTopology(1, 60, partition), keyBytes)
		checkEvenSpread(t, view, partition, groupCount)
	}
}

func TestIdleRegionCombinesGroupsOfSmallPartition(t *testing.T) {
	view, _ := spreadUntilDone(buildTopology(1, 60, kvkey.Partition{Home: 1}), 2<<20)
	for groupBytes, isMoveExpected := range map[uint64]bool{1 << 20: true, 30 << 20: false} {
		p := newConvergedPlanner(view, groupBytes)
		if p.combineSmallGroups(); (len(p.changes) > 0) != isMoveExpected {
			t.Errorf("20 groups of %d bytes led to the changes %v", groupBytes, p.reasons)
		}
	}
}

func TestIdleRegionGathersLeadersOfEachVoterSet(t *testing.T) {
	view, _ := spreadUntilDone(buildTopology(1, 6, kvkey.Partition{Home: 1}, kvkey.Partition{Home: 1, Class: 2}), 1<<20)
	p := newConvergedPlanner(view, 0)
	p.moveLeader(view.Groups[3], view.Groups[3].Voters[1], "busy")
	for isIdle, expectedLeaderCount := range map[bool]int{false: 3, true: 2} {
		balancing := newConvergedPlanner(p.view, 30<<20)
		if balancing.planBalancing(regionLoad{{node: 1}}, isIdle); countLeaders(balancing) != expectedLeaderCount {
			t.Errorf("%d leaders with isIdle=%t, expected %d", countLeaders(balancing), isIdle, expectedLeaderCount)
		}
	}
}

func countLeaders(p *planner) int {
	leaders := map[clusterid.NodeID]bool{}
	for _, group := range p.listHomeGroups() {
		leaders[group.Voters[0]] = true
	}
	return len(leaders)
}

// countStreams returns the number of pairs of a leader and another node that gets one of its logs.
func countStreams(p *planner) int {
	streams := map[[2]clusterid.NodeID]bool{}
	for _, group := range p.listHomeGroups() {
		for _, node := range slices.Concat(group.Voters[1:], group.ReadReplicas, group.Standbys, group.Witnesses) {
			streams[[2]clusterid.NodeID{group.Voters[0], node}] = true
		}
	}
	return len(streams)
}

func TestGrowthOfDataAddsNoLeadersOrStreams(t *testing.T) {
	const groupCount = 60
	view, _ := spreadUntilDone(buildTopology(5, 12, kvkey.Partition{Home: 1, Class: 2}), 1<<20)
	p := newConvergedPlanner(view, 9<<30)
	expectedLeaderCount, expectedStreamCount := countLeaders(p), countStreams(p)
	for len(p.listHomeGroups()) < groupCount {
		var loads regionLoad
		for _, node := range p.view.ListRegionNodes(1) {
			load := &nodeLoad{node: node.ID}
			for _, group := range p.listHomeGroups() {
				// Each voter of a group stores a little less than the one before it, so a follower is the emptiest node.
				if index := slices.Index(group.Voters, node.ID); index >= 0 {
					load.diskBytes += uint64(100 - index)
				}
			}
			loads = append(loads, load)
		}
		p.balanceData(loads, false)
		p.findOrAddTarget(p.view.Groups[p.divisions[0].request.group], p.divisions[0].leader)
		p = newConvergedPlanner(p.view, 9<<30)
	}
	checkReplicaRules(t, p.view)
	if countLeaders(p) != expectedLeaderCount || countStreams(p) != expectedStreamCount {
		t.Errorf("%d leaders and %d streams, expected %d and %d", countLeaders(p), countStreams(p), expectedLeaderCount, expectedStreamCount)
	}
	for node, report := range p.reports {
		if expected := groupCount / expectedLeaderCount; len(report.Replicas) > expected+2 {
			t.Errorf("node %d has %d replicas, expected about %d", node, len(report.Replicas), expected)
		}
	}
}
