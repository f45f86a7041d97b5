package transport_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

const streamInterval = 50 * millisecond

// startStream sends a message of each class at each streamInterval, and returns the count of those that have arrived.
func (m *mesh) startStream(t *testing.T, from, to clusterid.NodeID, classes ...transport.Class) *atomic.Int64 {
	arrivedCount := new(atomic.Int64)
	m.nodes[to].Handle(methodRecord, func(transport.Request) { arrivedCount.Add(1) })
	go func() {
		for err := ctxtime.Sleep(t.Context(), streamInterval/3); err == nil; err = ctxtime.Sleep(t.Context(), streamInterval) {
			for _, class := range classes {
				m.nodes[from].Send(to, class, methodRecord, nil)
			}
		}
	}()
	return arrivedCount
}

func countWrites(nodes ...*transport.Transport) (writeCount int) {
	for _, node := range nodes {
		for _, stats := range node.GetStats() {
			writeCount += int(stats.WriteCount)
		}
	}
	return writeCount
}

func TestReceiptsReplaceHeartbeatsAndKeepalives(t *testing.T) {
	for name, test := range map[string]struct {
		regions         []clusterid.RegionID
		isBidirectional bool
		maxExtraRate    int
	}{
		"nearby, one direction":    {[]clusterid.RegionID{1, 1}, false, 14},
		"nearby, both directions":  {[]clusterid.RegionID{1, 1}, true, 4},
		"distant, one direction":   {[]clusterid.RegionID{1, 2}, false, 7},
		"distant, both directions": {[]clusterid.RegionID{1, 2}, true, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runMesh(t, test.regions, func(t *testing.T, m *mesh) {
				const seconds = 30
				messageRate := 2 * int(time.Second/streamInterval)
				m.startStream(t, 1, 2, transport.Log, transport.LogAlternate)
				if test.isBidirectional {
					m.startStream(t, 2, 1, transport.Log, transport.LogAlternate)
					messageRate *= 2
				}
				go func() {
					for ctxtime.Sleep(t.Context(), streamInterval) == nil {
						m.nodes[2].IsReachable(1) // The receiver monitors the sender too.
					}
				}()
				time.Sleep(15*time.Second + millisecond)
				before := countWrites(m.nodes[1:]...)
				time.Sleep(seconds * time.Second)
				if rate := (countWrites(m.nodes[1:]...)-before)/seconds - messageRate; rate > test.maxExtraRate {
					t.Errorf("%d writes a second beside the messages, expected at most %d", rate, test.maxExtraRate)
				}
			})
		})
	}
}

func TestFailureIsDetectedDuringAStream(t *testing.T) {
	for name, test := range map[string]struct {
		regions                     []clusterid.RegionID
		streamTimeout, callDuration time.Duration
	}{
		"nearby":  {[]clusterid.RegionID{1, 1}, 600 * millisecond, 500 * millisecond},
		"distant": {[]clusterid.RegionID{1, 2}, 1300 * millisecond, 1200 * millisecond},
	} {
		for _, path := range [][2]string{{"node1", "node2"}, {"node2", "node1"}} {
			for delay := 5*time.Second + millisecond; delay < 5400*millisecond; delay += 30 * millisecond {
				runFailure := func(t *testing.T, check func(*testing.T, *mesh)) {
					runMesh(t, test.regions, func(t *testing.T, m *mesh) {
						m.startStream(t, 1, 2, transport.Log)
						time.Sleep(delay)
						m.SetBlocked(path[0], path[1], true)
						check(t, m)
					})
				}
				t.Run(fmt.Sprintf("%s, from %s after %v", name, path[0], delay), func(t *testing.T) {
					runFailure(t, func(t *testing.T, m *mesh) {
						time.Sleep(test.streamTimeout)
						if forward, backward := m.nodes[1].IsReachable(2), m.nodes[2].IsReachable(1); forward || backward {
							t.Errorf("reachable = %t and %t after %v, expected neither", forward, backward, test.streamTimeout)
						}
					})
					runFailure(t, func(t *testing.T, m *mesh) {
						start := time.Now()
						_, err := m.nodes[1].Call(t.Context(), 2, transport.Foreground, methodEcho, nil)
						if err == nil || time.Since(start) > test.callDuration {
							t.Errorf("a call returned %v after %v, expected an error within %v", err, time.Since(start), test.callDuration)
						}
					})
				})
			}
		}
	}
}

func TestDeadConnectionThatCarriesReceiptsClosesNoOther(t *testing.T) {
	for _, regions := range [][]clusterid.RegionID{{1, 1}, {1, 2}} {
		runMesh(t, regions, func(t *testing.T, m *mesh) {
			forwardCount := m.startStream(t, 1, 2, transport.Log)
			time.Sleep(millisecond)
			backwardCount := m.startStream(t, 2, 1, transport.Log)
			time.Sleep(5*time.Second + streamInterval/4)
			synctest.Wait()
			m.BlackholeConnection("node2", 1)
			forwardCount.Store(0)
			backwardCount.Store(0)
			const messageCount = 100
			time.Sleep(messageCount * streamInterval)
			if forward, backward := forwardCount.Load(), backwardCount.Load(); forward != messageCount ||
				backward == messageCount || backward < 65 {
				t.Errorf("regions %v: %d and %d of %d messages arrived, expected all and a loss of 1 to 35",
					regions, forward, backward, messageCount)
			}
		})
	}
}

func TestVersion5AcknowledgesEachConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := transport.Config{Versions: clusterversion.Range{Oldest: clusterversion.First, Latest: clusterversion.First}}
		m := &mesh{Network: memnet.New(1), nodes: make([]*transport.Transport, 3)}
		m.SetRoundTrip("node1", "node2", 100*millisecond)
		m.nodes[1], m.nodes[2] = transporttest.StartWithConfig(t, m.Network, 1, config), transporttest.StartWithConfig(t, m.Network, 2, config)
		m.startStream(t, 1, 2, transport.Log, transport.LogAlternate)
		time.Sleep(5*time.Second + millisecond)
		before := countWrites(m.nodes[2])
		time.Sleep(3 * time.Second)
		if count := countWrites(m.nodes[2]) - before; count != 40 {
			t.Errorf("%d writes in 3s, expected 15 keepalives for each of two connections and 10 replies to heartbeats", count)
		}
	})
}

func TestUnusedPeersShareHeartbeatsAndAreAllMonitored(t *testing.T) {
	const peerCount = 100
	runWithPair(t, millisecond, func(t *testing.T, network *memnet.Network, first, _ testNode) {
		for node := clusterid.NodeID(2); node < peerCount+2; node++ {
			if node > 2 {
				startNode(t, network, node)
			}
			expectEcho(t, first.Transport, node, nil)
		}
		time.Sleep(30*time.Second + millisecond/4)
		before := countWrites(first.Transport)
		time.Sleep(10 * time.Second)
		if count := countWrites(first.Transport) - before; count != 100 {
			t.Errorf("%d heartbeats in 10s, expected one per 100ms", count)
		}
		for node := clusterid.NodeID(2); node < peerCount+2; node++ {
			network.SetBlocked("node1", transporttest.GetHostName(node), true)
		}
		time.Sleep(11 * time.Second)
		for _, stats := range first.GetStats() {
			if stats.Reachable {
				t.Errorf("node %d is reachable 11s after a partition", stats.Node)
			}
		}
	})
}

func TestRoundTripFollowsARiseDuringAStream(t *testing.T) {
	runMesh(t, []clusterid.RegionID{1, 2}, func(t *testing.T, m *mesh) {
		m.startStream(t, 1, 2, transport.Log)
		time.Sleep(10 * time.Second)
		m.SetRoundTrip("node1", "node2", 200*millisecond)
		time.Sleep(9 * time.Second)
		if roundTrip := m.nodes[1].RoundTrip(2); roundTrip != 200*millisecond {
			t.Errorf("the round trip is %v, expected 200ms", roundTrip)
		}
	})
}
