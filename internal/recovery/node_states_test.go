package recovery

import (
	"slices"
	"testing"

	"regionsql/internal/clusterid"
)

// The commits of a surviving group decide the refusal, so a plan must ask its followers if it reaches no leader.
func TestS20SurvivingGroupWithoutAReachableLeaderIsDescribedByItsCopies(t *testing.T) {
	const group = clusterid.GlobalGroup + 1
	var follower, leader replicaState
	follower.LoggedThrough, leader.LoggedThrough, leader.IsLeader = 10, 10, true
	var nodes nodeStates
	for index, replica := range []replicaState{{}, follower, follower, leader} {
		nodes = append(nodes, &nodeState{ID: clusterid.NodeID(index + 1), Replicas: map[clusterid.GroupID]replicaState{group: replica}})
	}
	for nodeCount, expected := range map[int][]clusterid.NodeID{3: {2, 3}, 4: {4}} {
		if actual := nodes[:nodeCount].selectLeadersOrCopies(group).listIDs(); !slices.Equal(actual, expected) {
			t.Errorf("of %d nodes, the plan asks %v, expected %v", nodeCount, actual, expected)
		}
	}
}
