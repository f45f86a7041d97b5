package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// steppingCluster has three regions of three nodes, 200 ms apart, and E = 50 ms. Nodes 1, 4 and 7 vote
// in the global group, so every node measures their clocks.
type steppingCluster struct {
	*servertest.Cluster
	t      *testing.T
	clocks map[int]*hlc.Clock
	// offsets apply at the next start of each node.
	offsets clockOffsets
}

func runSteppingCluster(t *testing.T, offsets clockOffsets, run func(*steppingCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &steppingCluster{t: t, clocks: map[int]*hlc.Clock{}, offsets: offsets}
		c.Cluster = servertest.Start(t, servertest.Options{RoundTrip: 200 * time.Millisecond, Configure: func(id clusterid.NodeID, config *server.Config) {
			c.clocks[int(id)] = config.Clock
			c.setOffset(int(id), offsets[int(id)])
		}})
		time.Sleep(2 * time.Second)
		run(c)
	})
}

func (c *steppingCluster) setOffset(id int, offset time.Duration) {
	c.offsets[id] = offset
	c.clocks[id].SetSkew(offset * time.Millisecond)
}

func (c *steppingCluster) killNode(id int) {
	c.Kill(clusterid.NodeID(id))
	delete(c.clocks, id)
}

// checkClocks verifies for duration what fresh reads, settled timestamps and a new leader's floor
// assume of any two serving nodes. It returns the nodes that do not serve at the end.
func (c *steppingCluster) checkClocks(duration time.Duration) (stoppedNodes []int) {
	c.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(3 * time.Millisecond) {
		stoppedNodes = nil
		highest, lowestLimit := hlc.Timestamp(0), hlc.MaxTimestamp
		for id, clock := range c.clocks {
			now, limit := clock.Now(), min(clock.GetUncertaintyLimit(), clock.Physical().Add(clock.MaxOffset()))
			if clock.Check() != nil {
				stoppedNodes = append(stoppedNodes, id)
				continue
			}
			highest, lowestLimit = max(highest, now), min(lowestLimit, limit, now.Add(clock.MaxOffset()))
		}
		// Virtual time stands still while logical ticks accumulate.
		if excess := highest.Sub(lowestLimit); excess > time.Microsecond {
			c.t.Fatalf("after %v at the offsets %d ms, a read may miss the commits of the last %v", time.Since(start), c.offsets, excess)
		}
	}
	slices.Sort(stoppedNodes)
	return stoppedNodes
}

func TestS2StepsLeaveNoReadStale(t *testing.T) {
	for name, test := range map[string]struct {
		offsets      clockOffsets
		injectFault  func(*steppingCluster)
		stoppedNodes []int
	}{
		"both extremes step forward": {clockOffsets{5: -24, 8: 25}, func(c *steppingCluster) {
			c.setOffset(5, 0)
			c.killNode(5)
			c.setOffset(8, 49)
		}, nil},
		"both extremes step back": {clockOffsets{5: -24, 8: 25}, func(c *steppingCluster) {
			c.setOffset(8, 0)
			c.killNode(8)
			c.setOffset(5, -49)
		}, nil},
		"undetected steps forward": {clockOffsets{5: -25, 8: 25}, func(c *steppingCluster) { c.swingExtremes(2) }, nil},
		"undetected steps back":    {clockOffsets{5: -25, 8: 25}, func(c *steppingCluster) { c.swingExtremes(-2) }, nil},
		"away from a stopped clock": {clockOffsets{8: 25}, func(c *steppingCluster) {
			c.setOffset(8, -60_000)
			c.setOffset(5, -45)
		}, []int{8}},
		"behind a distant voter":       {clockOffsets{7: 20}, func(c *steppingCluster) { c.setOffset(5, -33) }, []int{5}},
		"behind a distant non-voter":   {clockOffsets{9: 20}, func(c *steppingCluster) { c.setOffset(5, -33) }, []int{5}},
		"ahead of a distant non-voter": {clockOffsets{9: -20}, func(c *steppingCluster) { c.setOffset(5, 33) }, []int{5}},
		// Node 10 has no witness or regional replica, so node 5 learns of its clock only through a global voter.
		"behind a distant node that is no peer": {clockOffsets{10: 20}, func(c *steppingCluster) {
			c.WaitUntilReady(c.StartNode("eu-west"))
			time.Sleep(2 * time.Second)
			c.setOffset(5, -33)
		}, []int{5}},
		"restart behind a distant voter": {clockOffsets{7: 20}, func(c *steppingCluster) {
			c.offsets[5] = -45
			c.Restart(5)
			synctest.Wait()
		}, []int{5}},
		"a drifted clock keeps sending": {clockOffsets{2: -20, 5: -20, 6: 20}, func(c *steppingCluster) {
			for range 800 {
				c.clocks[4].AddDrift(driftPerInterval)
				time.Sleep(driftInterval)
			}
		}, []int{4}},
	} {
		t.Run(name, func(t *testing.T) {
			runSteppingCluster(t, test.offsets, func(c *steppingCluster) {
				test.injectFault(c)
				if stoppedNodes := c.checkClocks(2 * time.Second); !slices.Equal(stoppedNodes, test.stoppedNodes) {
					c.t.Errorf("nodes %v do not serve, expected %v", stoppedNodes, test.stoppedNodes)
				}
			})
		})
	}
}

// swingExtremes moves the clocks of nodes 5 and 8 by -amount, and then as far to the other side.
func (c *steppingCluster) swingExtremes(amount time.Duration) {
	for _, step := range []time.Duration{-amount, 2 * amount} {
		c.checkClocks(time.Second)
		c.setOffset(5, c.offsets[5]+step)
		c.setOffset(8, c.offsets[8]+step)
	}
}

// Each step keeps the clocks within E at that instant only, so their range moves.
func TestS2RandomStepsWithinTheBoundStopNoNode(t *testing.T) {
	runSteppingCluster(t, clockOffsets{}, func(c *steppingCluster) {
		random := rand.New(rand.NewPCG(1, 0))
		for range 8 {
			for range 8 {
				id := 1 + random.IntN(len(c.clocks))
				var others []time.Duration
				for other, offset := range c.offsets {
					if other != id {
						others = append(others, offset)
					}
				}
				lowest, highest := slices.Max(others)-49, slices.Min(others)+49
				c.setOffset(id, []time.Duration{lowest, highest, (lowest + highest) / 2}[random.IntN(3)])
				c.checkClocks(time.Duration(random.IntN(150)) * time.Millisecond)
			}
			if stoppedNodes := c.checkClocks(2 * time.Second); len(stoppedNodes) > 0 {
				c.t.Fatalf("nodes %v do not serve at the offsets %d ms", stoppedNodes, c.offsets)
			}
		}
	})
}

func TestS2StepWithinTheBoundFailsNoStatement(t *testing.T) {
	runSteppingCluster(t, clockOffsets{}, func(c *steppingCluster) {
		connection := c.Connect(5)
		servertest.Execute(c.t, connection, "CREATE TABLE items (id int PRIMARY KEY) WITH (locality = 'global')")
		for id, offset := range []time.Duration{20, -20} {
			c.setOffset(5, offset)
			servertest.Execute(c.t, connection, "INSERT INTO items VALUES ($1)", id)
		}
	})
}
