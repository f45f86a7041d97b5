package recovery

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/host"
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
