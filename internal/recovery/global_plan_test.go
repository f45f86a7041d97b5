package recovery

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/host"
	"regionsql/internal/kvkey"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

func TestS21RestartedReplicaWithFurtherRowsIsTheSource(t *testing.T) {
	var nodes nodeStates
	for i, rows := range []host.RowState{{AppliedIndex: 9, LoggedThrough: 10}, {AppliedIndex: 8, LoggedThrough: 20}} {
		nodes = append(nodes, &nodeState{ID: clusterid.NodeID(i + 1), Replicas: map[clusterid.GroupID]replicaState{clusterid.GlobalGroup: {RowState: rows}}})
	}
	if source := nodes.describeBestReplica(clusterid.GlobalGroup); source.Node != 2 {
		t.Errorf("the source is node %d, expected 2", source.Node)
	}
}

func TestS21FinalFrontierNeedsEveryCommittedGlobalEntry(t *testing.T) {
	input := newPlanInput()
	view := input.view.Merge(&topology.Group{ID: clusterid.GlobalGroup, Voters: []clusterid.NodeID{1, 2, 3}},
		&topology.Group{ID: 4, Partition: kvkey.Partition{Home: 1}, Voters: []clusterid.NodeID{4}, Witnesses: []clusterid.NodeID{2}})
	plan := &GlobalPlan{nodes: input.nodes, destroyedRegions: []clusterid.RegionID{1}}
	for i, node := range input.nodes {
		node.Replicas[clusterid.GlobalGroup] = replicaState{LogState: replication.LogState{LastTerm: 1}}
		if reports := plan.listFinalReports(view); (len(reports) > 0) != (i > 0) {
			t.Errorf("with the logs of %d of 3 voters, the final reports are %v", i+1, reports)
		}
	}
}
