package global

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// The witness has more of the lost region's log than the surviving global log accounts for.
func TestX5GlobalRecoveryFreezesTheFrontierAcrossARestart(t *testing.T) {
	const lostRegion, witnessNode = 1, 2
	view := (&topology.Topology{Regions: []string{"lost", "surviving"}}).Merge(
		&topology.Node{ID: witnessNode, Region: 2},
		&topology.Group{
			ID: participantGroup, Partition: kvkey.Partition{Home: lostRegion},
			Voters: []clusterid.NodeID{1}, Witnesses: []clusterid.NodeID{witnessNode},
		})
	leader := newTestLeader(t)
	leader.getTopology = func() *topology.Topology { return view }
	expectFrontier := func(reported, expected hlc.Timestamp) {
		t.Helper()
		witness := frontier.Witness{Group: participantGroup, Node: witnessNode}
		leader.ReceiveWitnessReports([]frontier.Report{{Witness: witness, Closed: reported}})
		logEntry(t, leader, reported+10)
		logEntry(t, leader, reported+20)
		if actual := leader.GetExports().Regions[lostRegion].Frontier; actual != expected {
			t.Errorf("the frontier is %d after a report of %d, expected %d", actual, reported, expected)
		}
	}
	expectFrontier(100, 100)

	leader.StopLeading()
	for range 2 {
		entry, err := leader.DecodeEntry(EncodeRecoveryEntry([]clusterid.GroupID{participantGroup}, 190, nil))
		if err != nil {
			t.Fatal(err)
		}
		leader.ApplyEntry(entry, leader.AppliedIndex+1, 0)
	}
	checkpoint := leader.CaptureCheckpoint()
	if err := leader.Load(storage.State{Index: checkpoint.Index, Checkpoint: codec.Append(nil, checkpoint)}); err != nil {
		t.Fatal(err)
	}
	leader.StartLeading(200)
	expectFrontier(200, 100)
	logged := leader.GetExports()
	if !slices.Equal(logged.LostPeriods, []frontier.LostPeriod{{After: 120, Through: 190}}) ||
		!logged.IsFrozenByGlobalRecovery(view, lostRegion) {
		t.Errorf("got %+v, expected a frozen region and the lost period from 120 to 190", logged)
	}

	view = view.Merge(&topology.RecoveryPoint{Group: participantGroup, Timestamp: 100, DiscardedThrough: 250})
	expectFrontier(300, 300)
}

func TestX2EarlyWatermarkWaitsForItsGroupAndForTheFlush(t *testing.T) {
	const witnessNode, stalledGroup, second = 2, participantGroup + 1, hlc.Timestamp(time.Second)
	view := (&topology.Topology{Regions: []string{"home", "other"}}).Merge(
		&topology.Node{ID: witnessNode, Region: 2}, &topology.ExportPolicy{Region: 1, EnforcedLosses: 1})
	for _, id := range []clusterid.GroupID{participantGroup, stalledGroup} {
		view = view.Merge(&topology.Group{
			ID: id, Partition: kvkey.Partition{Home: 1, Class: 1}, Voters: []clusterid.NodeID{1}, Witnesses: []clusterid.NodeID{witnessNode},
		})
	}
	leader := newTestLeader(t)
	leader.getTopology = func() *topology.Topology { return view }
	for _, reportedAt := range []hlc.Timestamp{100, 200} {
		resolved := replica.Watermarks{participantGroup: reportedAt - 10}
		leader.ReceiveReport(&Report{Node: 1, Pins: PinList{ReportedAt: reportedAt}, Resolved: resolved})
	}
	for i, step := range []struct{ exported, flushed, expected hlc.Timestamp }{{199, 200, 0}, {200, 199, 0}, {200, 200, 190}} {
		witness := frontier.Witness{Group: participantGroup, Node: witnessNode}
		leader.ReceiveWitnessReports([]frontier.Report{{Witness: witness, Closed: step.exported}})
		logEntry(t, leader, hlc.Timestamp(10+i)*second)
		resolved, _ := leader.GetReportedState()
		if actual := leader.GetExports().EarlyWatermarks.RaiseResolved(resolved, step.flushed)[participantGroup]; actual != step.expected {
			t.Errorf("the usable watermark is %d in step %+v", actual, step)
		}
	}
}
