package placement

import (
	"slices"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

func TestGlobalVotersSurviveThreeMachinesAndAMinorityOfRegions(t *testing.T) {
	for _, test := range []struct{ nodeCounts, expected voterCounts }{
		{voterCounts{3, 3, 3, 3, 3}, voterCounts{2, 2, 2, 2, 1}},
		{voterCounts{1, 3, 3, 3, 3}, voterCounts{1, 2, 2, 2, 2}},
		{voterCounts{3, 3, 1, 1, 1}, voterCounts{1, 1, 1, 1, 1}},
		{voterCounts{3, 3, 3, 3, 3, 3, 3}, voterCounts{1, 1, 1, 1, 1, 1, 1}},
		{voterCounts{3, 3, 3, 3}, voterCounts{2, 2, 2, 1}},
		{voterCounts{3, 3, 3}, voterCounts{3, 2, 2}},
		{voterCounts{3, 3}, voterCounts{3, 2}},
		{voterCounts{9, 9}, voterCounts{4, 3}},
		{voterCounts{1}, voterCounts{1}},
		{voterCounts{4}, voterCounts{3}},
		{voterCounts{60}, voterCounts{7}},
	} {
		var nodes []*topology.Node
		for i, count := range test.nodeCounts {
			for range count {
				nodes = append(nodes, &topology.Node{
					ID: clusterid.NodeID(len(nodes) + 1), Region: clusterid.RegionID(i + 1), State: topology.Active,
				})
			}
		}
		view := BuildInitialTopology(make([]string, len(test.nodeCounts)), 3, nodes)
		actual := make(voterCounts, len(test.nodeCounts))
		for _, voter := range view.Groups[clusterid.GlobalGroup].Voters {
			actual[view.Nodes[voter].Region-1]++
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("regions of %v nodes have %v voters, expected %v", test.nodeCounts, actual, test.expected)
		}
	}
}

// Earlier releases gave the global group one voter in each region.
func TestRepairAddsGlobalVotersToAnExistingCluster(t *testing.T) {
	view := buildTopology(5, 3)
	group := view.Groups[clusterid.GlobalGroup].Edit()
	group.Voters = []clusterid.NodeID{1, 4, 7, 10, 13}
	p := newConvergedPlanner(view.Merge(group), 0)
	p.planRepairs(nil)
	expected := []clusterid.NodeID{1, 2, 4, 7, 10, 13}
	if voters := p.view.Groups[clusterid.GlobalGroup].Voters; !slices.Equal(voters, expected) {
		t.Errorf("after the primary region's repair the voters are %v, expected %v", voters, expected)
	}
}
