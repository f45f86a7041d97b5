package faults

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
	"regionsql/internal/tools/workload/workloadtest"
)

// Clocks drift by 1%, which is twenty times the limit of NTP.
const driftInterval, driftPerInterval = 10 * time.Millisecond, 100 * time.Microsecond

// clockOffsets holds the offsets of the nodes' clocks in milliseconds. It omits those of zero.
type clockOffsets map[int]time.Duration

// driftingCluster has three regions of three nodes, 80 ms apart, with 1 ms inside a region and E = 50 ms.
type driftingCluster struct {
	*testing.T
	target  *client.Target
	clocks  map[int]*hlc.Clock
	offsets map[int]time.Duration
}

func TestS2DriftPastTheBoundStopsOnlyTheDriftingNodes(t *testing.T) {
	for name, test := range map[string]struct {
		within, beyond clockOffsets
		stoppedNodes   []int
	}{
		"global leader ahead":       {clockOffsets{1: 49}, clockOffsets{1: 52}, []int{1}},
		"regional leader behind":    {clockOffsets{4: -49}, clockOffsets{4: -52}, []int{4}},
		"beyond one neighbour only": {clockOffsets{4: 29, 5: -20}, clockOffsets{4: 45, 5: -20}, []int{4}},
		"whole region ahead":        {clockOffsets{7: 49, 8: 49, 9: 49}, clockOffsets{7: 92, 8: 92, 9: 92}, []int{7, 8, 9}},
		"whole region behind":       {clockOffsets{7: -49, 8: -49, 9: -49}, clockOffsets{7: -92, 8: -92, 9: -92}, []int{7, 8, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := startDriftingCluster(t)
				workload, err := history.Prepare(t.Context(), c.target, history.Config{Seed: 1, Duration: 4 * time.Second})
				testutil.RequireNoError(t, err)
				c.driftTo(test.within)
				c.requireStoppedNodes(nil)
				c.driftTo(test.beyond)
				c.requireStoppedNodes(test.stoppedNodes)
				workload.Run(t.Context())
				c.requireStoppedNodes(test.stoppedNodes)
				c.driftTo(test.within)
				c.requireStoppedNodes(nil)
				recorded, err := workload.Finish(t.Context())
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, history.Check(recorded).Err())
			})
		})
	}
}

func startDriftingCluster(t *testing.T) *driftingCluster {
	c := &driftingCluster{T: t, clocks: map[int]*hlc.Clock{}, offsets: map[int]time.Duration{}}
	c.target = workloadtest.DescribeCluster(servertest.Start(t, servertest.Options{
		Configure: func(id clusterid.NodeID, config *server.Config) { c.clocks[int(id)] = config.Clock },
	}))
	testutil.RequireNoError(t, history.Init(t.Context(), c.target))
	return c
}

// driftTo returns once the clocks have had the time to detect their new offsets.
func (c *driftingCluster) driftTo(target clockOffsets) {
	for isDrifting := true; isDrifting; time.Sleep(driftInterval) {
		isDrifting = false
		for id, clock := range c.clocks {
			amount := min(max(target[id]*time.Millisecond-c.offsets[id], -driftPerInterval), driftPerInterval)
			clock.AddDrift(amount)
			c.offsets[id], isDrifting = c.offsets[id]+amount, isDrifting || amount != 0
		}
	}
	time.Sleep(maxDetectionDelay)
}

// maxDetectionDelay is the bound that docs/guarantees.md states.
const maxDetectionDelay = 6 * time.Second

func (c *driftingCluster) requireStoppedNodes(expected []int) {
	c.Helper()
	var stoppedNodes []int
	for _, node := range c.target.Nodes {
		r := runner{Config: Config{Target: c.target}, ctx: c.Context()}
		if err := r.query(node, "SELECT 1", func(*client.Result) {}); client.GetSQLState(err) == pgerror.RegionUnavailable {
			stoppedNodes = append(stoppedNodes, node.ID)
		} else {
			testutil.RequireNoError(c, err)
		}
	}
	if !slices.Equal(stoppedNodes, expected) {
		c.Fatalf("nodes %v refuse statements at the offsets %v, expected %v", stoppedNodes, c.offsets, expected)
	}
}
