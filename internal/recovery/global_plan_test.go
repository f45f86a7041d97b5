package recovery

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
)

func describeTestNode(id kv.NodeID, global, regional host.RowState) *nodeState {
	return &nodeState{ID: id, Replicas: map[kv.GroupID]replicaState{
		kv.GlobalGroup: {RowState: global}, kv.GlobalGroup + 1: {RowState: regional},
	}}
}

func TestS21RestartedReplicaWithFurtherRowsIsTheSource(t *testing.T) {
	plan := GlobalPlan{nodes: survey{
		describeTestNode(1, host.RowState{AppliedIndex: 9, LoggedThrough: 10}, host.RowState{}),
		describeTestNode(2, host.RowState{AppliedIndex: 8, LoggedThrough: 20}, host.RowState{}),
	}}
	plan.chooseSource()
	if plan.Node != 2 {
		t.Errorf("the source is node %d, expected 2", plan.Node)
	}
}

func TestGlobalPlanCountsTheAppliedCommitsThatItsSourceLacks(t *testing.T) {
	type commits = map[protocol.TxnID]hlc.Timestamp
	kept, lost := protocol.TxnID{Gateway: 1}, protocol.TxnID{Gateway: 2}
	behind := host.RowState{UnrecordedCommits: commits{kept: 20, lost: 21}}
	plan := GlobalPlan{nodes: survey{
		describeTestNode(1, host.RowState{LoggedThrough: 10}, behind),
		describeTestNode(2, host.RowState{LoggedThrough: 20}, host.RowState{UnrecordedCommits: commits{lost: 21}}),
	}}
	plan.chooseSource()
	if plan.PartialCount != 1 {
		t.Errorf("the plan counts %d partial commits, expected 1", plan.PartialCount)
	}
}
