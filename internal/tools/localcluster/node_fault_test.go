package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/testutil"
	"regionsql/internal/transport/link"
)

func TestAgentAppliesTheFaultsOfItsNode(t *testing.T) {
	cluster := &Cluster{directory: t.TempDir()}
	initial := &state{Version: stateVersion, Topology: NewDefaultTopology()}
	for id := 1; id <= 3; id++ {
		initial.Nodes = append(initial.Nodes, &nodeState{ID: id, Region: "us-east", Blocked: map[int]bool{}})
	}
	degradation := Degradation{Delay: 60 * time.Millisecond, LossPercent: 10, IsStoreStalled: true}
	agent := &Agent{cluster: cluster, id: 1, clock: hlc.NewClock(time.Second)}
	testutil.RequireNoError(t, errors.Join(
		os.Mkdir(filepath.Join(cluster.directory, runDirectoryName), 0o700),
		cluster.saveState(initial),
		cluster.UpdateDegradation(1, func(current *Degradation) { *current = degradation }),
		cluster.PartitionNodes(3, 1, false),
		cluster.BlackholeConnection(1),
		agent.applyState(),
	))
	defer agent.Network.Close()
	current, err := cluster.loadState()
	testutil.RequireNoError(t, err)
	routes := current.buildRoutes(current.Nodes[0])
	expected := []link.Conditions{
		{Delay: degradation.Delay, Loss: 0.1}, {Delay: degradation.Delay, Loss: 0.1, Blocked: true},
	}
	if !slices.Equal(routes.Conditions[2:], expected) || routes.BlackholeCount != 1 {
		t.Errorf("the routes of node 1 are %+v", routes)
	}
	if !agent.storeStall.Load() {
		t.Error("the store of node 1 is not stalled")
	}
	for description, err := range map[string]error{
		"a negative delay":        cluster.UpdateDegradation(1, func(current *Degradation) { current.Delay = -1 }),
		"a loss above 100%":       cluster.UpdateDegradation(1, func(current *Degradation) { current.LossPercent = 101 }),
		"a link to the same node": cluster.PartitionNodes(1, 1, false),
		"an unknown node":         cluster.IsolateNode(4),
	} {
		if err == nil {
			t.Errorf("%s was accepted", description)
		}
	}
}
