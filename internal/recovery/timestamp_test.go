package recovery

import (
	"strings"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/host"
	"regionsql/internal/kvkey"
	"regionsql/internal/replication/witness"
	"regionsql/internal/topology"
)

// planInput is a lost region with the groups 2 and 3. Node 1 is their standby, and nodes 2 and 3 are their witnesses.
type planInput struct {
	exportState
	nodes nodeStates
}

func newPlanInput() *planInput {
	input := &planInput{exportState: exportState{Region: frontier.Region{Frontier: 90, Required: 80}}}
	input.view = new(topology.Topology).Merge(&topology.ExportPolicy{Region: 1, EnforcedLosses: 1})
	for id := clusterid.NodeID(1); id <= 3; id++ {
		input.view = input.view.Merge(&topology.Node{ID: id, Region: clusterid.RegionID(id + 1)})
		input.nodes = append(input.nodes,
			&nodeState{ID: id, Replicas: map[clusterid.GroupID]replicaState{}, Logs: map[clusterid.GroupID]witness.LogState{}})
	}
	for id := clusterid.GroupID(2); id <= 3; id++ {
		input.view = input.view.Merge(&topology.Group{ID: id, Standbys: []clusterid.NodeID{1}, Witnesses: []clusterid.NodeID{2, 3}})
		input.setCheckpoint(id, 10, 50)
		input.setLog(2, id, 11, 20, 70)
		input.setLog(3, id, 15, 30, 50*hlc.Timestamp(id))
	}
	return input
}

func (i *planInput) setCheckpoint(group clusterid.GroupID, index uint64, timestamp hlc.Timestamp) {
	i.nodes[0].Replicas[group] = replicaState{Checkpoint: host.Checkpoint{Index: index, Timestamp: timestamp}}
}

func (i *planInput) setLog(node clusterid.NodeID, group clusterid.GroupID, first, last uint64, closed hlc.Timestamp) {
	i.nodes[node-1].Logs[group] = witness.LogState{Ranges: []witness.Range{{FirstIndex: first, LastIndex: last, Closed: closed}}}
}

func (i *planInput) storeTimestamp(timestamp hlc.Timestamp) {
	for group := clusterid.GroupID(2); group <= 3; group++ {
		i.view = i.view.Merge(&topology.RecoveryPoint{Group: group, Timestamp: timestamp, Required: i.Required, Frontier: i.Frontier})
	}
	i.Frontier, i.Required = 900, 800
}

func TestS20RecoveryTimestampIsTheLowestOfTheBestWitnesses(t *testing.T) {
	const noCheckpoint, refused = "no reachable node has a checkpoint of group 3", "cannot be kept whole"
	for name, test := range map[string]struct {
		change                 func(*planInput)
		timestamp              hlc.Timestamp
		refusal, zeroLossDoubt string
	}{
		"logs of two witnesses": {func(*planInput) {}, 100, "", ""},
		"required at T":         {func(i *planInput) { i.Required = 100 }, 100, "", ""},
		"required above T":      {func(i *planInput) { i.Required = 101 }, 100, "global commits depend", refused},
		"checkpoint at T":       {func(i *planInput) { i.setCheckpoint(3, 10, 100) }, 100, "", ""},
		"checkpoint above T":    {func(i *planInput) { i.setCheckpoint(3, 10, 101) }, 100, noCheckpoint, refused},
		"gap after checkpoint":  {func(i *planInput) { i.setCheckpoint(3, 9, 50) }, 100, noCheckpoint, refused},
		"gap between witnesses": {func(i *planInput) { i.setLog(3, 3, 22, 30, 150) }, 100, noCheckpoint, refused},
		"log from index 1":      {func(i *planInput) { i.setCheckpoint(3, 0, 0); i.setLog(2, 3, 1, 20, 70) }, 100, "", ""},
		"global recovery":       {func(i *planInput) { i.isDestroyed = true }, 90, "", "global group"},
		"stored timestamp":      {func(i *planInput) { i.storeTimestamp(95) }, 95, "", ""},
		"stored above the logs": {func(i *planInput) { i.storeTimestamp(101) }, 100, "an earlier run", refused},
		"frontier above T":      {func(i *planInput) { i.Frontier = 101 }, 100, "", "has lost entries"},
		"stored below frontier": {func(i *planInput) { i.Frontier = 101; i.storeTimestamp(100) }, 100, "", "has lost entries"},
		"group assigned later":  {func(i *planInput) { i.emptyThrough = map[clusterid.GroupID]hlc.Timestamp{2: 120} }, 120, "", ""},
		"silent witness":        {func(i *planInput) { i.nodes, i.Region = i.nodes[:2], frontier.Region{} }, 70, "", "does not answer"},
		"witness suspect at T":  {func(i *planInput) { i.nodes[1].SuspectThrough = 100 }, 100, "", ""},
		"witness without a log": {func(i *planInput) { delete(i.nodes[1].Logs, 2); i.setLog(3, 2, 11, 30, 100) }, 100, "", ""},
		"suspect above T":       {func(i *planInput) { i.nodes[1].SuspectThrough = 101 }, 100, "", "node 2 may have lost"},
		"witness in a region that was recovered since": {func(i *planInput) {
			i.view = i.view.Merge(&topology.Group{ID: 9, Partition: kvkey.Partition{Home: 3}}, &topology.GroupFence{Group: 9, Time: 500})
		}, 100, "", "node 2 may have lost"},
	} {
		input := newPlanInput()
		test.change(input)
		plan := RegionPlan{Region: 1, IsWholeRegion: true, groups: []clusterid.GroupID{2, 3}, nodes: input.nodes}
		plan.chooseTimestamp(input.exportState)
		if plan.Timestamp != test.timestamp {
			t.Errorf("%s: T is %d, expected %d", name, plan.Timestamp, test.timestamp)
		}
		for _, texts := range [][2]string{
			{strings.Join(plan.Refusals, "; "), test.refusal}, {plan.findZeroLossDoubt(input.exportState), test.zeroLossDoubt},
		} {
			if actual, expected := texts[0], texts[1]; !strings.Contains(actual, expected) || expected == "" && actual != "" {
				t.Errorf("%s: got %q, expected %q", name, actual, expected)
			}
		}
		for group, source := range plan.Sources {
			if test.refusal == "" && (!source.isExact() || source.CompleteThrough != test.timestamp) {
				t.Errorf("%s: the source of group %d is %+v, expected its state at T", name, group, source)
			}
		}
	}
}

func TestX2LongestLogMustReachItsEarlyWatermark(t *testing.T) {
	for computedAt, refusalCount := range map[hlc.Timestamp]int{100: 0, 101: 1} {
		input := newPlanInput()
		input.earlyWatermarks = frontier.Watermarks{2: {Resolved: 95, ComputedAt: computedAt}}
		plan := RegionPlan{Region: 1, groups: []clusterid.GroupID{2}, nodes: input.nodes}
		if plan.chooseTimestamp(input.exportState); len(plan.Refusals) != refusalCount {
			t.Errorf("ComputedAt = %d gives the refusals %q, expected %d", computedAt, plan.Refusals, refusalCount)
		}
	}
}

func TestS20GroupWithoutWitnessedLogsIsNotTakenForEmpty(t *testing.T) {
	input := newPlanInput()
	input.Required, input.emptyThrough = 5, map[clusterid.GroupID]hlc.Timestamp{2: 10}
	for _, node := range input.nodes {
		delete(node.Logs, 2)
	}
	for run := range 2 {
		plan := RegionPlan{Region: 1, IsWholeRegion: true, groups: []clusterid.GroupID{2, 3}, nodes: input.nodes}
		if plan.chooseTimestamp(input.exportState); len(plan.Refusals) == 0 || plan.Sources[2].Kind == EmptyGroup {
			t.Errorf("run %d has the refusals %q and the source %+v", run, plan.Refusals, plan.Sources[2])
		}
		input.storeTimestamp(plan.Timestamp)
	}
}
