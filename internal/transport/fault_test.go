package transport_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/transport"
	"regionsql/internal/transport/link"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// mesh is a set of nodes that have all called each other. Node n is at index n.
type mesh struct {
	*memnet.Network
	nodes []*transport.Transport
	// isBusy makes every node report saturated processors.
	isBusy atomic.Bool
}

// runMesh runs test in virtual time with one node in each element of regions. Regions are 100 ms apart.
func runMesh(t *testing.T, regions []clusterid.RegionID, test func(*testing.T, *mesh)) {
	synctest.Test(t, func(t *testing.T) {
		m, start := &mesh{Network: memnet.New(1), nodes: make([]*transport.Transport, 1)}, time.Now()
		config := transport.Config{GetRegion: func(node clusterid.NodeID) clusterid.RegionID { return regions[node-1] }}
		config.MeasureBusyTime = func() time.Duration {
			if m.isBusy.Load() {
				return time.Since(start)
			}
			return 0
		}
		for i, region := range regions {
			id := clusterid.NodeID(i + 1)
			config.Clock = hlc.NewClock(maxOffset)
			node := transporttest.StartWithConfig(t, m.Network, id, config)
			node.Handle(methodEcho, echoRequest)
			node.Handle(methodIgnore, func(transport.Request) {})
			m.nodes = append(m.nodes, node)
			for other := clusterid.NodeID(1); other < id; other++ {
				roundTrip := 100 * millisecond
				if regions[other-1] == region {
					roundTrip = millisecond
				}
				m.SetRoundTrip(transporttest.GetHostName(id), transporttest.GetHostName(other), roundTrip)
				expectEcho(t, node, other, nil)
				expectEcho(t, m.nodes[other], id, nil)
			}
		}
		test(t, m)
	})
}

func (m *mesh) getRelay(from, to clusterid.NodeID) clusterid.NodeID {
	all := m.nodes[from].GetStats()
	return all[slices.IndexFunc(all, func(stats transport.PeerStats) bool { return stats.Node == to })].Relay
}

// requireThroughout checks condition every 10 ms for duration.
func requireThroughout(t *testing.T, description string, duration time.Duration, condition func() bool) {
	t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * millisecond) {
		if !condition() {
			t.Fatalf("false after %v: %s", time.Since(start), description)
		}
	}
}

func TestFailedLinkIsRelayed(t *testing.T) {
	for name, regions := range map[string][]clusterid.RegionID{"between regions": {1, 2, 3, 4}, "in a region": {1, 1, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			runMesh(t, regions, func(t *testing.T, m *mesh) {
				m.SetBlocked("node1", "node2", true)
				requireThroughout(t, "nodes 1 and 2 reach each other", 2*time.Second, func() bool {
					return m.nodes[1].IsReachable(2) && m.nodes[2].IsReachable(1)
				})
				expectEcho(t, m.nodes[1], 2, []byte("forward"))
				expectEcho(t, m.nodes[2], 1, make([]byte, 3*link.WindowBytes))
				expectNotSent(t, m.nodes[1], 2, methodRecord)
				senders := make(chan clusterid.NodeID, 1)
				m.nodes[2].Handle(methodRecord, func(request transport.Request) { senders <- request.From })
				m.nodes[1].Send(2, transport.Log, methodRecord, nil)
				if sender := <-senders; sender != 1 {
					t.Errorf("the message came from node %d, expected node 1", sender)
				}

				m.nodes[m.getRelay(1, 2)].Close()
				time.Sleep(time.Second)
				expectEcho(t, m.nodes[1], 2, []byte("through the other relay"))
				m.Heal()
				time.Sleep(time.Second)
				if relay := m.getRelay(1, 2); relay != 0 {
					t.Errorf("node %d relays for a link that works", relay)
				}
			})
		})
	}
}

func TestRelayedCallWithALostReplyMayHaveRun(t *testing.T) {
	runMesh(t, []clusterid.RegionID{1, 2, 3}, func(t *testing.T, m *mesh) {
		m.SetBlocked("node1", "node2", true)
		time.Sleep(2 * time.Second)
		m.SetBlocked("node2", "node3", true)
		_, err := m.nodes[1].Call(t.Context(), 2, transport.Foreground, methodEcho, nil)
		if err == nil || errors.Is(err, transport.ErrNotSent) {
			t.Errorf("error = %v, expected one that is not ErrNotSent", err)
		}
		time.Sleep(500 * millisecond)
		if m.nodes[1].IsReachable(2) {
			t.Error("node 2 counts as reachable without a route")
		}
	})
}

func TestTrafficInsideARegionIsNotRelayedThroughAnother(t *testing.T) {
	runMesh(t, []clusterid.RegionID{1, 1, 2}, func(t *testing.T, m *mesh) {
		m.SetBlocked("node1", "node2", true)
		time.Sleep(3 * time.Second)
		expectNotSent(t, m.nodes[1], 2, methodEcho)
	})
}

func TestUnresponsiveConnectionIsReplaced(t *testing.T) {
	runMesh(t, []clusterid.RegionID{1, 1}, func(t *testing.T, m *mesh) {
		m.BlackholeConnection("node1", 1)
		ctx, cancel := context.WithTimeout(t.Context(), 1200*millisecond)
		defer cancel()
		if _, err := m.nodes[1].Call(ctx, 2, transport.Foreground, methodEcho, nil); err == nil || ctx.Err() != nil {
			t.Fatalf("error = %v, expected the failure of the connection", err)
		}
		expectEcho(t, m.nodes[1], 2, nil)

		var messageCount atomic.Int64
		m.nodes[2].Handle(methodRecord, func(transport.Request) { messageCount.Add(1) })
		for i := range 40 {
			if i == 10 {
				synctest.Wait()
				m.BlackholeConnection("node1", 1)
			}
			m.nodes[1].Send(2, transport.Log, methodRecord, nil)
			time.Sleep(100 * millisecond)
		}
		if count := messageCount.Load(); count < 28 || count == 40 {
			t.Errorf("%d of 40 one-way messages arrived, expected a loss of 1 to 12", count)
		}
	})
}

func TestSlowHandlerKeepsItsConnection(t *testing.T) {
	runMesh(t, []clusterid.RegionID{1, 1}, func(t *testing.T, m *mesh) {
		echoLater := func(request transport.Request) {
			time.Sleep(10 * time.Second)
			echoRequest(request)
		}
		m.nodes[2].Handle(methodEcho, echoLater)
		expectEcho(t, m.nodes[1], 2, []byte("blocks the reader"))
		m.nodes[2].Handle(methodEcho, func(request transport.Request) { go echoLater(request) })
		expectEcho(t, m.nodes[1], 2, []byte("leaves the connection idle"))
	})
}

// runNeighbours runs test with three nodes of one region. degrade changes what node 1 sends.
func runNeighbours(t *testing.T, test func(t *testing.T, m *mesh, degrade func(link.Conditions))) {
	runMesh(t, []clusterid.RegionID{1, 1, 1}, func(t *testing.T, m *mesh) {
		for id := range clusterid.NodeID(3) {
			m.nodes[id+1].SetNeighbours([]clusterid.NodeID{(id+1)%3 + 1, (id+2)%3 + 1})
		}
		time.Sleep(10 * time.Second)
		test(t, m, func(degraded link.Conditions) {
			degraded.Delay += millisecond / 2
			for _, to := range []string{"node2", "node3"} {
				m.UpdateConditions("node1", to, func(conditions *link.Conditions) { *conditions = degraded })
			}
		})
	})
}

func TestOnlyTheNodeWithASlowNetworkIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		conditions             link.Conditions
		isBusy, isSlowExpected bool
	}{
		"delay":              {link.Conditions{Delay: 60 * millisecond}, false, true},
		"10% loss":           {link.Conditions{Loss: 0.1}, false, true},
		"0.5% loss":          {link.Conditions{Loss: 0.005}, false, false},
		"distant zone":       {link.Conditions{Delay: 3 * millisecond}, false, false},
		"short delay":        {link.Conditions{Delay: 20 * millisecond}, false, true},
		"busy, with a queue": {link.Conditions{Delay: 20 * millisecond}, true, false},
		"busy, with a delay": {link.Conditions{Delay: 60 * millisecond}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runNeighbours(t, func(t *testing.T, m *mesh, degrade func(link.Conditions)) {
				m.isBusy.Store(test.isBusy)
				degrade(test.conditions)
				time.Sleep(4500 * millisecond)
				requireThroughout(t, "only the expected node is slow", time.Minute, func() bool {
					return m.nodes[1].IsSlow(1) == test.isSlowExpected && !m.nodes[2].IsSlow(2) && !m.nodes[3].IsSlow(3)
				})
				if m.nodes[2].IsSlow(1) != test.isSlowExpected {
					t.Error("node 2 has not learned whether node 1 is slow")
				}
			})
		})
	}
}

// Random delays of up to 15 ms on every link, as between busy machines, hide a retransmission in round trips.
func TestLossIsFoundInEitherDirectionAmidJitter(t *testing.T) {
	for name, lossyPaths := range map[string][][2]string{
		"sent":     {{"node1", "node2"}, {"node1", "node3"}},
		"received": {{"node2", "node1"}, {"node3", "node1"}},
	} {
		t.Run(name, func(t *testing.T) {
			runNeighbours(t, func(t *testing.T, m *mesh, _ func(link.Conditions)) {
				m.updateAllPaths(func(conditions *link.Conditions) { conditions.Jitter = 15 * millisecond })
				requireThroughout(t, "no node is slow", 20*time.Second, func() bool { return m.listSlowNodes() == nil })
				for _, path := range lossyPaths {
					m.UpdateConditions(path[0], path[1], func(conditions *link.Conditions) { conditions.Loss = 0.1 })
				}
				for range 450 {
					m.nodes[1].Start(2, transport.Foreground, methodEcho, nil, func([]byte, error) {})
					m.nodes[1].Start(3, transport.Foreground, methodEcho, nil, func([]byte, error) {})
					time.Sleep(10 * millisecond)
				}
				if slow := m.listSlowNodes(); !slices.Equal(slow, []clusterid.NodeID{1}) {
					t.Errorf("nodes %v are slow after 4.5s, expected node 1", slow)
				}
			})
		})
	}
}

func TestEqualLossOnAllLinksMakesNoNodeSlow(t *testing.T) {
	for _, loss := range []float64{0.02, 0.1} {
		runNeighbours(t, func(t *testing.T, m *mesh, _ func(link.Conditions)) {
			m.updateAllPaths(func(conditions *link.Conditions) { conditions.Loss = loss })
			requireThroughout(t, "no node is slow", time.Minute, func() bool { return m.listSlowNodes() == nil })
		})
	}
}

func (m *mesh) updateAllPaths(update func(*link.Conditions)) {
	for from := range clusterid.NodeID(len(m.nodes) - 1) {
		for to := range clusterid.NodeID(len(m.nodes) - 1) {
			m.UpdateConditions(transporttest.GetHostName(from+1), transporttest.GetHostName(to+1), update)
		}
	}
}

func (m *mesh) listSlowNodes() (slow []clusterid.NodeID) {
	for id := clusterid.NodeID(1); int(id) < len(m.nodes); id++ {
		if m.nodes[id].IsSlow(id) {
			slow = append(slow, id)
		}
	}
	return slow
}

func TestIntermittentDelayRarelyChangesSlowness(t *testing.T) {
	runNeighbours(t, func(t *testing.T, m *mesh, degrade func(link.Conditions)) {
		recoveryCount := 0
		for range 10 {
			degrade(link.Conditions{Delay: 60 * millisecond})
			time.Sleep(5 * time.Second)
			degrade(link.Conditions{})
			time.Sleep(30 * time.Second)
			if !m.nodes[1].IsSlow(1) {
				recoveryCount++
			}
		}
		if recoveryCount != 2 {
			t.Errorf("node 1 recovered %d times, expected twice: after hold-downs of 10 and 20 s", recoveryCount)
		}
	})
}

func TestTheOnlyWorkingRelayIsFoundQuickly(t *testing.T) {
	for _, working := range []clusterid.NodeID{3, 4, 5, 6} {
		runMesh(t, []clusterid.RegionID{1, 2, 3, 3, 3, 3}, func(t *testing.T, m *mesh) {
			for from := clusterid.NodeID(1); from <= 6; from++ {
				m.SetBlocked(transporttest.GetHostName(from), "node2", from != working)
			}
			time.Sleep(2 * time.Second)
			expectEcho(t, m.nodes[1], 2, nil)
		})
	}
}
