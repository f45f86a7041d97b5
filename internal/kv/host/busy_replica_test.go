package host

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/topology"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// tickCounter counts the ticks of a machine.
type tickCounter struct {
	replica.Machine
	tickCount int
}

func (c *tickCounter) Tick(replica.Instant) { c.tickCount++ }

func TestBusyReplicaDelaysNoTickOrFlushOfAnother(t *testing.T) {
	const busyDuration = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		engine, clock, view := openEngine(t, nil), hlc.NewClock(time.Millisecond), new(topology.Topology)
		defer engine.Close()
		host := NewHost(Config{
			Node: 1, Clock: clock, Engine: engine, Transport: transporttest.Start(t, memnet.New(1), 1, clock),
			Logger: slog.New(slog.DiscardHandler), GetTopology: func() *topology.Topology { return view },
		})
		defer host.Close()
		host.globalDecided.advance(clock.Now().Add(time.Hour))
		var replicas []*Replica
		for id := clusterid.GroupID(2); id <= 3; id++ {
			added := host.AddReplica(&topology.Group{ID: id, Partition: testGroup.Partition})
			if _, err := added.Restore(nil); err != nil {
				t.Fatal(err)
			}
			replicas = append(replicas, added)
		}
		busy, other := replicas[0], replicas[1]
		counter := &tickCounter{Machine: other.machine}
		other.mutex.Lock()
		other.machine = counter
		other.mutex.Unlock()

		busy.mutex.Lock()
		defer busy.mutex.Unlock()
		time.Sleep(busyDuration)
		synctest.Wait()
		other.flushMutex.Lock()
		defer other.flushMutex.Unlock()
		other.mutex.RLock()
		defer other.mutex.RUnlock()
		if expected := int(busyDuration/tickInterval) - 1; counter.tickCount < expected {
			t.Errorf("the other replica had %d ticks, expected %d", counter.tickCount, expected)
		}
		if age, limit := clock.Now().Sub(other.flushPassThrough), protocol.FlushDelay+time.Second; age > limit {
			t.Errorf("the last flush of the other replica has a timestamp that is %v old, expected at most %v", age, limit)
		}
	})
}
