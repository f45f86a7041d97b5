package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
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

const (
	methodEcho transport.Method = iota + 16
	methodIgnore
	methodRecord

	millisecond = time.Millisecond
	maxOffset   = 50 * millisecond
)

func echoRequest(request transport.Request) { request.Reply(request.Payload) }

type testNode struct {
	*transport.Transport
	clock *hlc.Clock
}

func startNode(t *testing.T, network *memnet.Network, id clusterid.NodeID) testNode {
	clock := hlc.NewClock(maxOffset)
	node := testNode{transporttest.Start(t, network, id, clock), clock}
	node.Handle(methodEcho, echoRequest)
	node.Handle(methodIgnore, func(transport.Request) {})
	return node
}

// runWithPair runs test in virtual time with nodes 1 and 2, roundTrip apart.
func runWithPair(t *testing.T, roundTrip time.Duration, test func(t *testing.T, network *memnet.Network, first, second testNode)) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(1)
		network.SetRoundTrip("node1", "node2", roundTrip)
		test(t, network, startNode(t, network, 1), startNode(t, network, 2))
	})
}

func expectEcho(t *testing.T, from *transport.Transport, to clusterid.NodeID, payload []byte) {
	t.Helper()
	if reply, err := from.Call(t.Context(), to, transport.Foreground, methodEcho, payload); err != nil || !bytes.Equal(reply, payload) {
		t.Errorf("echo of %d bytes to node %d returned %d bytes, %v", len(payload), to, len(reply), err)
	}
}

func expectNotSent(t *testing.T, from *transport.Transport, to clusterid.NodeID, method transport.Method) {
	t.Helper()
	if _, err := from.Call(t.Context(), to, transport.Foreground, method, nil); !errors.Is(err, transport.ErrNotSent) {
		t.Errorf("call to node %d = %v, expected ErrNotSent", to, err)
	}
}

func TestCallReachesPeerAndSelf(t *testing.T) {
	runWithPair(t, 80*millisecond, func(t *testing.T, _ *memnet.Network, first, _ testNode) {
		for _, to := range []clusterid.NodeID{1, 2} {
			for _, size := range []int{0, 1, 40000, 3 * link.WindowBytes} {
				expectEcho(t, first.Transport, to, bytes.Repeat([]byte{byte(size)}, size))
			}
			expectNotSent(t, first.Transport, to, methodRecord)
		}
		expectNotSent(t, first.Transport, 3, methodEcho)
		stats := first.GetStats()[0]
		if stats.RoundTrip != 80*millisecond || min(stats.SentBytes, stats.ReceivedBytes) < 3*link.WindowBytes {
			t.Errorf("statistics = %+v", stats)
		}
	})
}

func TestCallEndsWithContextOrClose(t *testing.T) {
	runWithPair(t, millisecond, func(t *testing.T, _ *memnet.Network, first, _ testNode) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := first.Call(ctx, 2, transport.Foreground, methodIgnore, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("call = %v, expected the error of its context", err)
		}
		time.AfterFunc(time.Second, first.Close)
		if _, err := first.Call(t.Context(), 2, transport.Foreground, methodIgnore, nil); err == nil || errors.Is(err, transport.ErrNotSent) {
			t.Errorf("call during Close = %v, expected an ambiguous error", err)
		}
		expectNotSent(t, first.Transport, 2, methodEcho)
	})
}

func TestOrderedClassKeepsOrderAcrossLossAndResets(t *testing.T) {
	runWithPair(t, 20*millisecond, func(t *testing.T, network *memnet.Network, first, second testNode) {
		network.UpdateConditions("node1", "node2", func(c *link.Conditions) { c.Loss, c.Jitter = 0.05, 5*millisecond })
		first.Send(2, transport.Log, methodIgnore, nil)
		time.Sleep(time.Second)
		var last atomic.Uint32
		second.Handle(methodRecord, func(request transport.Request) {
			if sequence := binary.LittleEndian.Uint32(request.Payload); last.Swap(sequence) >= sequence {
				t.Errorf("message %d arrived out of order", sequence)
			}
		})
		for sequence := uint32(1); sequence <= 2000; sequence++ {
			if sequence == 1900 {
				time.Sleep(5 * time.Second) // Messages are dropped while the peer is unreachable.
			}
			if sequence%700 == 0 {
				network.ResetConnections("node1")
			}
			first.Send(2, transport.Log, methodRecord, binary.LittleEndian.AppendUint32(nil, sequence))
			time.Sleep(millisecond / 10)
		}
		time.Sleep(time.Second)
		if last.Load() != 2000 {
			t.Errorf("last message = %d, expected 2000", last.Load())
		}
	})
}

func TestOutcomeOfEveryCallIsTruthful(t *testing.T) {
	runWithPair(t, 30*millisecond, func(t *testing.T, network *memnet.Network, first, second testNode) {
		var deliveries, completions [3000]atomic.Int32
		var outcomes [len(deliveries)]error
		second.Handle(methodRecord, func(request transport.Request) {
			deliveries[binary.LittleEndian.Uint32(request.Payload)].Add(1)
			request.Reply(nil)
		})
		random := rand.New(rand.NewPCG(1, 2))
		for i := range uint32(len(deliveries)) {
			switch random.IntN(200) {
			case 0:
				network.ResetConnections("node2")
			case 1:
				network.SetBlocked("node2", "node1", true)
			case 2:
				network.Heal()
			}
			first.Start(2, transport.Foreground, methodRecord, binary.LittleEndian.AppendUint32(nil, i), func(_ []byte, err error) {
				outcomes[i] = err
				completions[i].Add(1)
			})
			time.Sleep(10 * millisecond)
		}
		network.Heal()
		time.Sleep(time.Minute)
		seen := make(map[[2]bool]bool)
		for i := range deliveries {
			completed, delivered := completions[i].Load(), deliveries[i].Load()
			succeeded, notSent := outcomes[i] == nil, errors.Is(outcomes[i], transport.ErrNotSent)
			if completed != 1 || delivered > 1 || succeeded && delivered == 0 || notSent && delivered == 1 {
				t.Fatalf("call %d completed %d times with %v, and was delivered %d times", i, completed, outcomes[i], delivered)
			}
			seen[[2]bool{succeeded, notSent}] = true
		}
		if len(seen) != 3 {
			t.Errorf("saw %d of the 3 kinds of outcome", len(seen))
		}
	})
}

func TestOneWayPartitionIsDetectedOnBothSides(t *testing.T) {
	for roundTrip, timeout := range map[time.Duration]time.Duration{millisecond: 550 * millisecond, 100 * millisecond: 1300 * millisecond} {
		runWithPair(t, roundTrip, func(t *testing.T, network *memnet.Network, first, second testNode) {
			expectReachable := func(after time.Duration, expected bool) {
				t.Helper()
				time.Sleep(after)
				if forward, backward := first.IsReachable(2), second.IsReachable(1); forward != expected || backward != expected {
					t.Fatalf("round trip %v: reachable = %v and %v, expected %v", roundTrip, forward, backward, expected)
				}
			}
			expectReachable(0, true)
			expectReachable(5*time.Second, true)
			network.SetBlocked("node1", "node2", true)
			expectReachable(timeout, false)
			expectReachable(8*time.Second, false)
			expectNotSent(t, first.Transport, 2, methodEcho)
			network.Heal()
			expectReachable(timeout, true)
		})
	}
}

func TestRestartedPeerIsReachableAgain(t *testing.T) {
	runWithPair(t, millisecond, func(t *testing.T, network *memnet.Network, first, second testNode) {
		expectEcho(t, first.Transport, 2, nil)
		time.Sleep(time.Second)
		second.Close()
		time.Sleep(5 * millisecond)
		if first.IsReachable(2) {
			t.Fatal("a peer that refuses connections is reachable")
		}
		startNode(t, network, 2)
		time.Sleep(150 * millisecond)
		expectEcho(t, first.Transport, 2, nil)
	})
}

func TestUnusedPeerCostsFewHeartbeats(t *testing.T) {
	runWithPair(t, millisecond, func(t *testing.T, _ *memnet.Network, first, _ testNode) {
		expectEcho(t, first.Transport, 2, nil)
		time.Sleep(time.Minute)
		before := first.GetStats()[0].WriteCount
		time.Sleep(time.Minute)
		if count := first.GetStats()[0].WriteCount - before; count == 0 || count > 13 {
			t.Errorf("%d heartbeats in a minute, expected about 12", count)
		}
	})
}

func TestOccasionalPeersShareHeartbeatBudget(t *testing.T) {
	const peerCount = 60
	runWithPair(t, millisecond, func(t *testing.T, network *memnet.Network, first, _ testNode) {
		for node := range clusterid.NodeID(peerCount - 1) {
			startNode(t, network, node+3)
		}
		callAllAndCountWrites := func() (writeCount uint64) {
			for range 5 {
				time.Sleep(time.Second)
				for node := range clusterid.NodeID(peerCount) {
					expectEcho(t, first.Transport, node+2, nil)
				}
			}
			for _, stats := range first.GetStats() {
				writeCount += stats.WriteCount
			}
			return writeCount
		}
		before := callAllAndCountWrites()
		if rate := (callAllAndCountWrites() - before) / 5; rate > 3*peerCount {
			t.Errorf("%d writes a second for %d calls a second", rate, peerCount)
		}

		network.SetBlocked("node1", "node2", true)
		start := time.Now()
		if _, err := first.Call(t.Context(), 2, transport.Foreground, methodEcho, nil); err == nil || time.Since(start) > 700*millisecond {
			t.Errorf("a call to a silent peer returned %v after %v", err, time.Since(start))
		}
	})
}

func TestWritesArePacedOnlyWhileMessagesQueue(t *testing.T) {
	const callCount = 200
	runWithPair(t, 2*millisecond, func(t *testing.T, network *memnet.Network, first, second testNode) {
		countWrites := func() uint64 { return first.GetStats()[0].WriteCount + second.GetStats()[0].WriteCount }
		for _, queueDelay := range []time.Duration{0, 4 * millisecond, 0} {
			network.SetRoundTrip("node1", "node2", 2*millisecond+queueDelay)
			expectEcho(t, first.Transport, 2, nil)
			expectEcho(t, second.Transport, 1, nil)
			time.Sleep(2 * time.Second)
			before := countWrites()
			var calls sync.WaitGroup
			for range callCount {
				calls.Go(func() { expectEcho(t, first.Transport, 2, nil) })
				time.Sleep(millisecond / 4)
			}
			calls.Wait()
			if count := countWrites() - before; (count < callCount/4) != (queueDelay > 0) {
				t.Errorf("%d calls took %d writes at a queueing delay of %v", callCount, count, queueDelay)
			}
		}
	})
}

func TestS2FramesCarryTheClockWithinMaxOffset(t *testing.T) {
	runWithPair(t, millisecond, func(t *testing.T, network *memnet.Network, first, second testNode) {
		// A bad clock has pushed the HLC of a healthy node to 80 ms ahead of its peer.
		first.clock.SetSkew(40 * millisecond)
		sent := first.clock.Physical().Add(40 * millisecond)
		if err := first.clock.Update(sent); err != nil {
			t.Fatal(err)
		}
		expectEcho(t, first.Transport, 2, nil)
		if now := second.clock.Now(); now <= sent || now.Sub(second.clock.Physical()) > maxOffset {
			t.Errorf("the receiver's HLC is %v after the frame's timestamp", now.Sub(sent))
		}

		time.Sleep(time.Second)
		bad := startNode(t, network, 3)
		bad.clock.SetSkew(time.Hour)
		bad.clock.Now()
		expectNotSent(t, bad.Transport, 1, methodEcho)
		expectNotSent(t, bad.Transport, 2, methodEcho)
		expectEcho(t, second.Transport, 1, nil)
		time.Sleep(time.Second)
		if err := errors.Join(first.clock.Check(), second.clock.Check()); err != nil || bad.clock.Check() == nil {
			t.Errorf("healthy nodes: %v; bad node: %v", err, bad.clock.Check())
		}
	})
}

func TestS2ValidateClockWaitsForAgreement(t *testing.T) {
	runWithPair(t, millisecond, func(t *testing.T, _ *memnet.Network, first, _ testNode) {
		first.clock.SetSkew(time.Hour)
		first.clock.SetFloor(0)
		start := time.Now()
		time.AfterFunc(time.Minute, func() { first.clock.SetSkew(0) })
		if err := first.ValidateClock(t.Context(), []clusterid.NodeID{1, 2}); err != nil || time.Since(start).Truncate(time.Second) != time.Minute {
			t.Errorf("ValidateClock = %v after %v, expected success once the clock was corrected", err, time.Since(start))
		}
	})
}

// This is what a cluster on one machine sees when the machine resumes from sleep.
func TestClocksThatStepTogetherConfirmEachOther(t *testing.T) {
	runWithPair(t, millisecond, func(t *testing.T, _ *memnet.Network, first, second testNode) {
		expectEcho(t, first.Transport, 2, nil)
		expectEcho(t, second.Transport, 1, nil)
		time.Sleep(time.Second)
		first.clock.SetSkew(time.Hour)
		second.clock.SetSkew(time.Hour)
		time.Sleep(2 * time.Second)
		if err := errors.Join(first.clock.Check(), second.clock.Check()); err != nil {
			t.Error(err)
		}
	})
}

func TestHandshakeRefusesMismatchedPeers(t *testing.T) {
	for _, test := range []struct {
		cluster   string
		to        clusterid.NodeID
		maxOffset time.Duration
		expected  string
	}{
		{"other", 2, maxOffset, "another cluster"},
		{"test", 7, maxOffset, "id 2, not 7"},
		{"test", 2, time.Second, "--max-clock-offset 50ms"},
	} {
		runWithPair(t, 0, func(t *testing.T, network *memnet.Network, _, _ testNode) {
			network.SetRoundTrip("client", "node2", millisecond)
			client := transport.New(transport.Config{Clock: hlc.NewClock(test.maxOffset), Network: network.Host("client"),
				Resolve: func(clusterid.NodeID) string { return transporttest.GetAddress(2) }})
			defer client.Close()
			client.SetIdentity(test.cluster, 9)
			_, err := client.Call(t.Context(), test.to, transport.Control, methodEcho, nil)
			if !errors.Is(err, transport.ErrNotSent) || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("call = %v, expected a refusal that mentions %q", err, test.expected)
			}
		})
	}
}

func TestAnonymousCallReachesOnlyAnonymousHandlers(t *testing.T) {
	runWithPair(t, 0, func(t *testing.T, network *memnet.Network, first, _ testNode) {
		first.HandleAnonymous(methodRecord, echoRequest)
		client := transport.New(transport.Config{Network: network.Host("client")})
		defer client.Close()
		address := transporttest.GetAddress(1)
		if reply, err := client.CallAddress(t.Context(), address, methodRecord, []byte("join")); string(reply) != "join" {
			t.Errorf("anonymous call = %q, %v", reply, err)
		}
		if _, err := client.CallAddress(t.Context(), address, methodEcho, nil); !errors.Is(err, transport.ErrNotSent) {
			t.Errorf("anonymous call of a member's method = %v", err)
		}
	})
}

// FuzzInput checks that no byte stream stops a node from serving its peers.
func FuzzInput(f *testing.F) {
	anonymousHello := "RSQL\x01\x00\x07\x00" + strings.Repeat("\x00", 7)
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Add([]byte("RSQL\x02\x00\x00\x00"))
	f.Add([]byte(anonymousHello + strings.Repeat("\xff", 22)))
	f.Add([]byte(anonymousHello + "\x01\x00\x00\x00\x03\x10" + strings.Repeat("\x01", 17)))
	f.Fuzz(func(t *testing.T, input []byte) {
		runWithPair(t, 0, func(t *testing.T, network *memnet.Network, first, _ testNode) {
			connection, err := network.Host("client").Dial(t.Context(), transporttest.GetAddress(2))
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			if _, err := connection.Write(input); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			expectEcho(t, first.Transport, 2, nil)
		})
	})
}

func TestBackloggedConnectionToNearbyPeerIsBypassed(t *testing.T) {
	runWithPair(t, 2*millisecond, func(t *testing.T, _ *memnet.Network, first, second testNode) {
		second.Handle(methodRecord, func(request transport.Request) {
			time.Sleep(5 * millisecond)
			request.Reply(nil)
		})
		for range 40 {
			first.Start(2, transport.Foreground, methodRecord, nil, func([]byte, error) {})
		}
		start := time.Now()
		expectEcho(t, first.Transport, 2, nil)
		if elapsed := time.Since(start); elapsed > 100*millisecond {
			t.Errorf("a call behind 200 ms of requests took %v", elapsed)
		}
	})
}
