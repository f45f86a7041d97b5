package recovery

import (
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
)

func TestS21RestartedReplicaWithFurtherRowsIsTheSource(t *testing.T) {
	var nodes survey
	for i, rows := range []host.RowState{{AppliedIndex: 9, LoggedThrough: 10}, {AppliedIndex: 8, LoggedThrough: 20}} {
		nodes = append(nodes, &nodeState{ID: kv.NodeID(i + 1), Replicas: map[kv.GroupID]replicaState{kv.GlobalGroup: {RowState: rows}}})
	}
	if source := nodes.describeBestReplica(kv.GlobalGroup); source.Node != 2 {
		t.Errorf("the source is node %d, expected 2", source.Node)
	}
}
