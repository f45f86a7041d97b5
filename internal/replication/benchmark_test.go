//go:build unix

package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const benchmarkCommandSize = 256

// latencyMachine stores nothing, and records the time from each command's arrival to its apply.
type latencyMachine struct {
	group     *Group
	isLeading atomic.Bool

	mu        sync.Mutex
	arrivals  []time.Time
	drained   int
	latencies []time.Duration
}

func (*latencyMachine) Restore(func() error) (uint64, error) { return 0, nil }
func (*latencyMachine) AdvanceClosed(hlc.Timestamp)          {}
func (m *latencyMachine) StartLeading()                      { m.isLeading.Store(true) }
func (m *latencyMachine) StopLeading()                       { m.isLeading.Store(false) }

func (m *latencyMachine) addCommand() {
	m.mu.Lock()
	m.arrivals = append(m.arrivals, time.Now())
	m.mu.Unlock()
	m.group.Wake()
}

func (m *latencyMachine) IsBusy() bool { return false }

func (m *latencyMachine) TakeProposals() ([]byte, hlc.Timestamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	count := len(m.arrivals) - m.drained
	m.drained += count
	return make([]byte, count*benchmarkCommandSize), 0
}

func (m *latencyMachine) Apply(_ uint64, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := 0; i < len(data)/benchmarkCommandSize && m.isLeading.Load(); i++ {
		m.latencies = append(m.latencies, time.Since(m.arrivals[len(m.latencies)]))
	}
}

// startLoopbackRegion starts three nodes on real sockets and files. Each leads one group.
func startLoopbackRegion(b *testing.B) (leaders []*latencyMachine) {
	c := newCluster(b, 1, []int{3})
	var addresses sync.Map
	for _, id := range threeVoters {
		group := regionalGroup + clusterid.GroupID(id)
		c.topology.Groups[group] = &topology.Group{ID: group, Voters: []clusterid.NodeID{id, id%3 + 1, (id+1)%3 + 1}}
	}
	for _, id := range threeVoters {
		clock := hlc.NewClock(maxClockOffset)
		listener, err := transport.TCP{}.Listen("127.0.0.1:0")
		c.requireNoError(err)
		addresses.Store(id, listener.Addr().String())
		network := transport.New(transport.Config{Clock: clock, Resolve: func(node clusterid.NodeID) string {
			address, _ := addresses.LoadOrStore(node, "")
			return address.(string)
		}})
		network.SetIdentity("benchmark", id)
		network.Serve(listener)
		engine, err := storage.Open(storage.Options{})
		c.requireNoError(err)
		manager, err := Open(Config{
			WitnessDirectory: b.TempDir(), WitnessMarker: new(WitnessMarker),
			Node: id, Clock: clock, Transport: network, Engine: engine, Logger: slog.New(slog.DiscardHandler),
			FS: vfs.Default, Directory: b.TempDir(), LogMarker: new(LogMarker), OnStorageError: func(err error) { b.Error(err) },
			GetQueueDelay: network.GetQueueDelay, IsBusy: network.GetScheduler().IsBusy,
			OpenStateMachine: func(placement *topology.Group, group *Group) StateMachine {
				machine := &latencyMachine{group: group}
				if placement.Voters[0] == id {
					leaders = append(leaders, machine)
				}
				return machine
			},
		})
		c.requireNoError(err)
		b.Cleanup(func() {
			network.Close()
			c.requireNoError(errors.Join(manager.Close(), engine.Close()))
		})
		for group := range c.topology.Groups {
			c.requireNoError(manager.Bootstrap(group, threeVoters))
		}
		c.requireNoError(manager.SetTopology(c.topology))
	}
	for _, leader := range leaders {
		c.waitUntil("the preferred leader serves", 10*time.Second, leader.isLeading.Load)
	}
	return leaders
}

// BenchmarkCommit offers commands at a Poisson rate. Its CPU and sync figures cover all three nodes.
func BenchmarkCommit(b *testing.B) {
	for _, rate := range []float64{300, 3000, 24000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			leaders, random := startLoopbackRegion(b), rand.New(rand.NewPCG(1, 0))
			startCPUTime, arrival := testutil.GetCPUTime(b), time.Now()
			for b.Loop() {
				arrival = arrival.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
				time.Sleep(time.Until(arrival))
				leaders[random.IntN(len(leaders))].addCommand()
			}
			b.ReportMetric(float64((testutil.GetCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
			var latencies []time.Duration
			var syncCount uint64
			for _, leader := range leaders {
				if err := leader.group.manager.Close(); err != nil {
					b.Fatal(err)
				}
				latencies = append(latencies, leader.latencies...)
				syncCount += leader.group.manager.writer.durableSequence
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(syncCount)/float64(b.N), "syncs/op")
			if len(latencies) > 0 {
				b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
			}
		})
	}
}
