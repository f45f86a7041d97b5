package frontier

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

const (
	home                   clusterid.RegionID = 1
	regionCount, nodeCount                    = 5, 10
	maxTimestamp           hlc.Timestamp      = 30
)

// drawCluster returns groups of two homes in any state, and reports from listed and unlisted witnesses of any region.
func drawCluster(random *rand.Rand, lossCount int) (*topology.Topology, *State, Progress) {
	records := []topology.Record{&topology.ExportPolicy{Region: home, EnforcedLosses: lossCount}}
	for node := range clusterid.NodeID(nodeCount) {
		records = append(records, &topology.Node{ID: node + 1, Region: clusterid.RegionID(node%regionCount + 1)})
	}
	logged, progress := &State{EmptyThrough: map[clusterid.GroupID]hlc.Timestamp{}}, Progress{}
	for id := clusterid.GlobalGroup + 1; id < 6; id++ {
		group := &topology.Group{ID: id, Partition: kvkey.Partition{Home: home}, Voters: []clusterid.NodeID{1}}
		switch random.IntN(10) {
		case 0:
			group.Partition.Home++
		case 1:
			group.ExportState = topology.Unexported
		case 2:
			group.Voters = nil
		case 3:
			logged.EmptyThrough[id] = hlc.Timestamp(random.IntN(int(maxTimestamp)))
		}
		for range 8 {
			node := clusterid.NodeID(random.IntN(nodeCount) + 1)
			progress.AddReports([]Report{{Witness{id, node}, hlc.Timestamp(random.IntN(int(maxTimestamp)))}})
			if random.IntN(2) == 0 {
				group.Witnesses = append(group.Witnesses, node)
			}
		}
		records = append(records, group)
	}
	return new(topology.Topology).Merge(records...), logged, progress
}

// The frontier is the highest timestamp that every group can be replayed to after any loss of k regions with its home.
func TestX1FrontierIsWhatSurvivesEveryToleratedLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 2000 {
		lossCount, limit := random.IntN(topology.MaxToleratedLosses+1), hlc.Timestamp(random.IntN(int(2*maxTimestamp)))
		view, logged, progress := drawCluster(random, lossCount)
		expected := limit
		for lostRegions := uint(0); lostRegions < 2<<regionCount; lostRegions += 2 {
			if lostRegions&(1<<home) == 0 || bits.OnesCount(lostRegions) > max(lossCount, 1) {
				continue
			}
			for _, group := range view.ListGroups() {
				surviving := logged.EmptyThrough[group.ID]
				for _, node := range group.Witnesses {
					if lostRegions&(1<<view.Nodes[node].Region) == 0 {
						surviving = max(surviving, progress[Witness{group.ID, node}])
					}
				}
				if group.Partition.Home == home && group.ExportState == topology.Exported {
					expected = min(expected, surviving)
				}
			}
		}
		if actual := progress.ComputeFrontier(view, logged, home, limit); actual != expected {
			t.Fatalf("round %d with k = %d: the frontier is %d, expected %d", round, lossCount, actual, expected)
		}
	}
}

func TestLagMonitorAcceptsALastingChangeButNoStall(t *testing.T) {
	var monitor LagMonitor
	var results []bool
	now := hlc.Timestamp(1000 * time.Hour)
	observe := func(elapsed, lag time.Duration) {
		now = now.Add(elapsed)
		results = append(results, monitor.Observe(now.Add(-lag), now))
	}
	observe(0, 200*time.Millisecond)
	observe(time.Second, 300*time.Millisecond)
	observe(time.Second, 400*time.Millisecond)
	observe(10*time.Second, 400*time.Millisecond)
	observe(time.Minute, time.Minute)
	if expected := []bool{false, false, true, false, true}; !slices.Equal(results, expected) {
		t.Errorf("got %v, expected %v", results, expected)
	}
}

func FuzzDecodeState(f *testing.F) {
	state := new(State).UpdateRegions(Regions{home: {2, 1}}).AddGlobalRecovery([]clusterid.GroupID{2}, LostPeriod{3, 4})
	f.Add(codec.Append(nil, state))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded State
		if codec.Decode(data, &decoded) != nil {
			return
		}
		if err := codec.Decode(codec.Append(nil, &decoded), new(State)); err != nil {
			t.Errorf("the encoding of %+v does not decode: %v", decoded, err)
		}
	})
}
