package placement

import (
	"maps"
	"slices"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/replication/witness"
	"regionsql/internal/topology"
)

const (
	exportedGroup   clusterid.GroupID = 2
	checkpointIndex uint64            = 10
)

// newCurrentExportPlanner returns a planner to which every node reports a current witness and a standby of exportedGroup.
func newCurrentExportPlanner(view *topology.Topology) *exportPlanner {
	p := &exportPlanner{allocator: allocator{view: view, reports: Reports{}}, polledAt: hlc.Timestamp(time.Hour)}
	p.frontier = p.polledAt
	p.isLive = func(node clusterid.NodeID) bool { return p.reports[node] != nil }
	for node := range view.Nodes {
		p.reports[node] = &NodeReport{
			Replicas: []ReplicaReport{{
				Group: exportedGroup, AppliedIndex: checkpointIndex, DurableIndex: checkpointIndex, HasClosed: true, IsStoreExported: true,
			}},
			Witnesses: []WitnessReport{{
				Group: exportedGroup, Range: witness.Range{FirstIndex: checkpointIndex + 1, Closed: p.polledAt, IsContiguous: true},
			}},
		}
	}
	return p
}

// planUntilStable returns the version of exportedGroup that needs no further change. Only the first round gets stuck.
func planUntilStable(t *testing.T, p *exportPlanner, stuck ...clusterid.NodeID) *topology.Group {
	t.Helper()
	for range 10 {
		next := p.planGroup(p.view.Groups[exportedGroup], stuck)
		if next == nil {
			return p.view.Groups[exportedGroup]
		}
		p.view, stuck = p.view.Merge(next), nil
	}
	t.Fatalf("the plan keeps changing %+v", p.view.Groups[exportedGroup])
	return nil
}

func hasSameCopies(first, second *topology.Group) bool {
	return slices.Equal(first.Standbys, second.Standbys) && slices.Equal(first.Witnesses, second.Witnesses)
}

func TestNewGroupHasTwoWitnessesInOneRegionAndNeedsNoRepair(t *testing.T) {
	for regionCount, expectedCounts := range map[int][]int{1: nil, 2: {3}, 3: {2, 2}, 4: {1, 1, 2}, 5: {1, 1, 2}, 7: {1, 1, 2}} {
		p := newCurrentExportPlanner(buildTopology(regionCount, 3, kvkey.Partition{Home: 1, Class: 2}))
		group, counts := p.view.Groups[exportedGroup], map[clusterid.RegionID]int{}
		for _, node := range group.Witnesses {
			counts[p.view.Nodes[node].Region]++
		}
		extraNodes := subtractNodes(slices.Concat(group.Witnesses, group.Standbys), group.ReadReplicas)
		if !slices.Equal(slices.Sorted(maps.Values(counts)), expectedCounts) || counts[1] > 0 ||
			len(group.Standbys) != min(1, regionCount-1) || len(extraNodes) > 0 && regionCount != 2 {
			t.Errorf("with %d regions the group is %+v", regionCount, group)
		}
		if planned := planUntilStable(t, p); !hasSameCopies(planned, group) {
			t.Errorf("with %d regions %+v was changed to %+v", regionCount, group, planned)
		}
	}
}

func TestGroupsOfOneLeaderShareTheirWitnesses(t *testing.T) {
	view, err := AddInitialExportPolicies(buildTopology(5, 9), ExportSettings{Export: topology.ExportAll})
	if err != nil {
		t.Fatal(err)
	}
	p := newPlanner(view, clusterid.GlobalHome, Policy{}, nil)
	p.addPartitions([]kvkey.Partition{{Home: 1}, {Home: 1, Class: 1}})
	first, second := p.view.Groups[exportedGroup], p.view.Groups[exportedGroup+1]
	// The nearest region has one read replica but two witnesses, so both groups share one further peer there.
	others := subtractNodes(slices.Concat(first.Standbys, first.Witnesses, second.Witnesses), second.ReadReplicas)
	if len(slices.Compact(slices.Clone(others))) != 1 {
		t.Errorf("the leader of %+v and %+v has the further peers %v", first, second, others)
	}
}

func TestWitnessesMoveToTheNearestRegions(t *testing.T) {
	p := newCurrentExportPlanner(buildTopology(7, 1, kvkey.Partition{Home: 1, Class: 1}))
	p.distanceRanks = map[clusterid.RegionID]int{2: 60, 3: 50, 4: 40, 5: 30, 6: 20, 7: 10}
	if witnesses := planUntilStable(t, p).Witnesses; !slices.Equal(witnesses, []clusterid.NodeID{7, 6, 5, 4}) {
		t.Errorf("the witnesses are %v", witnesses)
	}
}

func TestX3StandbyIsRemovedOnlyOnceItsSuccessorCanRecoverTheGroup(t *testing.T) {
	for name, edit := range map[string]func(*NodeReport){
		"a store above the frontier":  func(report *NodeReport) { report.Replicas[0].IsStoreExported = false },
		"a checkpoint before the log": func(report *NodeReport) { report.Replicas[0].DurableIndex-- },
		"no reporting witness":        func(report *NodeReport) { report.Witnesses[0].IsContiguous = false },
	} {
		view := buildTopology(3, 3, kvkey.Partition{Home: 1, Class: 1})
		leaving := view.Nodes[view.Groups[exportedGroup].Standbys[0]].Edit()
		leaving.State = topology.Decommissioning
		p := newCurrentExportPlanner(view.Merge(leaving))
		for _, report := range p.reports {
			edit(report)
		}
		if standbys := planUntilStable(t, p).Standbys; len(standbys) != 2 || standbys[1] != leaving.ID {
			t.Errorf("with %s, the standbys are %v, expected node %d and its successor", name, standbys, leaving.ID)
		}
		if group := planUntilStable(t, newCurrentExportPlanner(p.view)); group.IsExportedTo(leaving.ID) {
			t.Errorf("%+v still lists the leaving node %d", group, leaving.ID)
		}
	}
}

func TestDrainedNodesAndIrreplaceableDeadOnesKeepTheirRoles(t *testing.T) {
	view := buildTopology(3, 3, kvkey.Partition{Home: 1, Class: 1})
	group := view.Groups[exportedGroup]
	drained := view.Nodes[group.Standbys[0]].Edit()
	drained.State = topology.Draining
	p := newCurrentExportPlanner(view.Merge(drained))
	if planned := planUntilStable(t, p); !hasSameCopies(planned, group) {
		t.Errorf("a drain has changed %+v to %+v", group, planned)
	}
	clear(p.reports)
	if planned := planUntilStable(t, p); !hasSameCopies(planned, group) {
		t.Errorf("without a live node, %+v was changed to %+v", group, planned)
	}
}

func TestStandbyThatFillsTheWitnessesIsReplacedUnlessTheFrontierIsStalled(t *testing.T) {
	p := newCurrentExportPlanner(buildTopology(2, 3, kvkey.Partition{Home: 1, Class: 1}))
	group := p.view.Groups[exportedGroup]
	lagging := p.reports[group.Standbys[0]]
	lagging.Replicas[0].ClosedLag, lagging.Witnesses[0].IsOverQuota = time.Minute, true
	stuck := p.listStuckStandbys(group)
	if standbys := planUntilStable(t, p, stuck...).Standbys; len(standbys) != 1 || standbys[0] == group.Standbys[0] {
		t.Errorf("the standbys %v have become %v", group.Standbys, standbys)
	}
	p.frontier = p.polledAt.Add(-time.Minute)
	if stuck := p.listStuckStandbys(group); len(stuck) > 0 {
		t.Errorf("the standbys %v count as stuck while the frontier is stalled", stuck)
	}
}

func TestStandbyOfFullWitnessesIsReplacedOnceTheFrontierHasReachedThem(t *testing.T) {
	p := newCurrentExportPlanner(buildTopology(3, 3, kvkey.Partition{Home: 1, Class: 1}))
	group, closed := p.view.Groups[exportedGroup], p.polledAt.Add(-time.Minute)
	for _, report := range p.reports {
		report.Witnesses[0].Closed, report.Witnesses[0].IsFull = closed, true
	}
	for frontier, expected := range map[hlc.Timestamp][]clusterid.NodeID{closed - 1: nil, closed: group.Standbys} {
		p.frontier = frontier
		if stuck := p.listStuckStandbys(group); !slices.Equal(stuck, expected) {
			t.Errorf("with the frontier %v before the logs' end, %v are stuck, expected %v", closed.Sub(frontier), stuck, expected)
		}
	}
}

func TestDroppedRegionKeepsALogUntilAnotherWitnessContainsIt(t *testing.T) {
	p := newCurrentExportPlanner(buildTopology(3, 1, kvkey.Partition{Home: 1, Class: 1}))
	group := p.view.Groups[exportedGroup].Edit()
	group.Standbys, group.Witnesses = []clusterid.NodeID{2}, []clusterid.NodeID{2}
	for successor, expected := range map[witness.Range]bool{
		{FirstIndex: checkpointIndex + 1, Closed: p.polledAt, IsContiguous: true}:     false,
		{FirstIndex: checkpointIndex + 2, Closed: p.polledAt, IsContiguous: true}:     true,
		{FirstIndex: checkpointIndex + 1, Closed: p.polledAt - 1, IsContiguous: true}: true,
		{}: true,
	} {
		p.reports[2].Witnesses[0].Range = successor
		if isNeeded := p.reports.isRetainedLogNeeded(p.view, group, 3); isNeeded != expected {
			t.Errorf("beside %+v the retained log has isNeeded=%t", successor, isNeeded)
		}
	}
}
