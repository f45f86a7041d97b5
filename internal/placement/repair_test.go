package placement

import (
	"fmt"
	"slices"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

// buildReadReplicaTopology returns a cluster whose group 2 has readReplicas, among the nodes 1 to 5 of region 1.
func buildReadReplicaTopology(readReplicas []clusterid.NodeID, leavingNodes ...clusterid.NodeID) *topology.Topology {
	view := buildTopology(2, 5, kvkey.Partition{Home: 2, Class: uint8(len(readReplicas))})
	group := view.Groups[2].Edit()
	group.ReadReplicas = readReplicas
	for _, id := range leavingNodes {
		node := view.Nodes[id].Edit()
		node.State = topology.Decommissioning
		view = view.Merge(node)
	}
	return view.Merge(group)
}

// runRepairs applies several rounds of repairs, during which only the replicas on currentNodes are current.
func runRepairs(view *topology.Topology, dead map[clusterid.NodeID]bool, currentNodes ...clusterid.NodeID) *topology.Topology {
	for range 5 {
		p := newConvergedPlanner(view, 0)
		for node, report := range p.reports {
			for i := range report.Replicas {
				report.Replicas[i].HasClosed = slices.Contains(currentNodes, node)
			}
		}
		for node := range dead {
			delete(p.reports, node)
		}
		p.planRepairs(dead)
		view = p.view
	}
	return view
}

func TestS20ReadReplicaStaysUntilItsReplacementIsCurrent(t *testing.T) {
	view := buildReadReplicaTopology([]clusterid.NodeID{5})
	balancer := newConvergedPlanner(view, 0)
	balancer.moveReplica(view.Groups[2], 5, 4, "test")
	for name, test := range map[string]struct {
		view *topology.Topology
		dead map[clusterid.NodeID]bool
	}{
		"leaving":  {view: buildReadReplicaTopology([]clusterid.NodeID{5}, 5)},
		"dead":     {view, map[clusterid.NodeID]bool{5: true}},
		"balanced": {view: balancer.view},
	} {
		t.Run(name, func(t *testing.T) {
			copying := runRepairs(test.view, test.dead, 5)
			replicas := copying.Groups[2].ReadReplicas
			if len(replicas) != 2 || replicas[1] != 5 {
				t.Fatalf("during the copy the read replicas are %v, expected a new one and node 5", replicas)
			}
			final := runRepairs(copying, test.dead, replicas...).Groups[2].ReadReplicas
			if !slices.Equal(final, replicas[:1]) {
				t.Errorf("after the copy the read replicas are %v, expected %v", final, replicas[:1])
			}
		})
	}
}

func TestDeadReplacementOfAReadReplicaIsReplaced(t *testing.T) {
	view := runRepairs(buildReadReplicaTopology([]clusterid.NodeID{5}, 5), nil, 5)
	deadNode := view.Groups[2].ReadReplicas[0]
	replicas := runRepairs(view, map[clusterid.NodeID]bool{deadNode: true}, 5).Groups[2].ReadReplicas
	if len(replicas) != 2 || !slices.Contains(replicas, 5) || slices.Contains(replicas, deadNode) {
		t.Errorf("after node %d died the read replicas are %v, expected a new one and node 5", deadNode, replicas)
	}
}

func TestDeadReadReplicaWithoutASpareNodeDoesNotBlockADecommission(t *testing.T) {
	view := buildReadReplicaTopology([]clusterid.NodeID{1, 2, 3, 4, 5}, 5)
	replicas := runRepairs(view, map[clusterid.NodeID]bool{4: true}, 1, 2, 3, 5).Groups[2].ReadReplicas
	if expected := []clusterid.NodeID{1, 2, 3, 4}; !slices.Equal(replicas, expected) {
		t.Errorf("the read replicas are %v, expected %v", replicas, expected)
	}
}

func TestSurplusGlobalVoterStaysUntilTheNewRegionHasListedItsVoter(t *testing.T) {
	view := buildTopology(3, 3).Merge(&topology.Region{ID: 4, Version: 1, Name: "region4"})
	view = view.Merge(&topology.Node{ID: 10, Region: 4, Zone: "a", State: topology.Active})
	view = runRepairs(view, nil)
	if voters := view.Groups[clusterid.GlobalGroup].Voters; len(voters) != 7 {
		t.Fatalf("before node 10 is listed the voters are %v, expected seven", voters)
	}
	group := view.Groups[clusterid.GlobalGroup].Edit()
	group.Voters = append(group.Voters, 10)
	voters := runRepairs(view.Merge(group), nil).Groups[clusterid.GlobalGroup].Voters
	if expected := []clusterid.NodeID{1, 2, 4, 5, 7, 8, 10}; !slices.Equal(voters, expected) {
		t.Errorf("the voters are %v, expected %v", voters, expected)
	}
}

func TestOnlyRegionKeepsItsGlobalVotersWhileRegionsAreAdded(t *testing.T) {
	view := buildTopology(1, 3)
	for region := clusterid.RegionID(2); region <= 3; region++ {
		view = view.Merge(&topology.Region{ID: region, Version: 1, Name: fmt.Sprint("region", region)})
		view = view.Merge(&topology.Node{ID: clusterid.NodeID(region) + 2, Region: region, Zone: "a", State: topology.Active})
		view = runRepairs(view, nil)
		if voters := view.Groups[clusterid.GlobalGroup].Voters; len(voters) != 3 {
			t.Errorf("with %d regions the voters are %v, expected three", region, voters)
		}
	}
}

func TestDeadSurplusGlobalVoterStaysUntilTheNewRegionHasListedItsVoter(t *testing.T) {
	view := buildTopology(1, 3).Merge(&topology.Region{ID: 2, Version: 1, Name: "region2"})
	view = view.Merge(&topology.Node{ID: 4, Region: 2, Zone: "a", State: topology.Active})
	if voters := runRepairs(view, map[clusterid.NodeID]bool{3: true}).Groups[clusterid.GlobalGroup].Voters; len(voters) != 3 {
		t.Errorf("the voters are %v, expected three", voters)
	}
}

func TestDeadReplacementVoterDoesNotBlockARegionDrop(t *testing.T) {
	view := buildTopology(2, 3)
	raftVoters := view.Groups[clusterid.GlobalGroup].Voters
	reports := newConvergedPlanner(view, 0).reports
	view = view.Merge(planRegionRemoval(view, 2, topology.Decommissioning, reports)...)
	group := view.Groups[clusterid.GlobalGroup].Edit()
	group.Voters = []clusterid.NodeID{1, 2, 3}
	view = view.Merge(group)
	for _, test := range []struct{ raftVoters, expected []clusterid.NodeID }{
		{[]clusterid.NodeID{1, 2, raftVoters[len(raftVoters)-1]}, []clusterid.NodeID{1, 2}},
		{[]clusterid.NodeID{1, 2, 3, raftVoters[len(raftVoters)-1]}, []clusterid.NodeID{1, 2, 3}},
		{[]clusterid.NodeID{1, 2}, []clusterid.NodeID{1, 2, 3}},
	} {
		p := newConvergedPlanner(view, 0)
		delete(p.reports, 3)
		for _, report := range p.reports {
			for i := range report.Replicas {
				report.Replicas[i].Voters = test.raftVoters
			}
		}
		p.planRepairs(map[clusterid.NodeID]bool{3: true})
		if voters := p.view.Groups[clusterid.GlobalGroup].Voters; !slices.Equal(voters, test.expected) {
			t.Errorf("with the Raft voters %v the list is %v, expected %v", test.raftVoters, voters, test.expected)
		}
	}
}
