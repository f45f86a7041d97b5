package admission

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
)

var leaderID = DestinationID{Group: 2}

// resourceModel serves one request each serviceTime, in order.
type resourceModel struct {
	serviceTime time.Duration
	freeAt      time.Time
}

// reserve returns when a request that arrives at arrival has been served.
func (r *resourceModel) reserve(arrival time.Time) time.Time {
	if r.freeAt.Before(arrival) {
		r.freeAt = arrival
	}
	r.freeAt = r.freeAt.Add(r.serviceTime)
	return r.freeAt
}

// leaderModel is a leader with a processor and a disk, and the gateways that send it one logged call per transaction.
type leaderModel struct {
	roundTrip, syncTime, lockWait time.Duration
	processor, disk               resourceModel
	// With isBatched a sync begins only when the previous one has ended.
	isBatched bool
	// hasBusyMutex makes disk stand for the replica's mutex, which no probe waits for either.
	hasBusyMutex bool
	// stallInterval, unless 0, is the period of a stall of the processor for stallDuration.
	stallInterval, stallDuration time.Duration

	t            *testing.T
	gateways     []*Gateway
	transactions sync.WaitGroup
	mutex        sync.Mutex
}

func (m *leaderModel) start(t *testing.T, gatewayCount int) {
	m.t = t
	for range gatewayCount {
		gateway := NewGateway()
		m.gateways = append(m.gateways, gateway)
		go gateway.Run(t.Context(), GatewayConfig{
			HasManySessions: func() bool { return true }, MeasureQueueDelay: func() time.Duration { return 0 },
			ProbeNode: func(_ clusterid.NodeID, report func(time.Duration)) {
				delay := m.getDelay(false)
				// A duration of 0 can crash the race detector in virtual time.
				time.AfterFunc(max(m.roundTrip+delay, 1), func() { report(delay) })
			},
		})
	}
	time.Sleep(time.Second)
}

func (m *leaderModel) getDelay(isCall bool) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	arrival := now
	if m.stallInterval > 0 {
		arrival = now.Add(max(m.stallDuration-now.Sub(now.Truncate(m.stallInterval)), 0))
	}
	if !isCall {
		return max(m.processor.freeAt.Sub(now), arrival.Sub(now))
	}
	writtenAt := m.disk.reserve(m.processor.reserve(arrival))
	if m.isBatched {
		writtenAt = writtenAt.Truncate(m.syncTime).Add(m.syncTime)
	}
	return writtenAt.Sub(now) + m.syncTime
}

// loadResult describes the transactions that one offerLoad has started.
type loadResult struct {
	committedCount, refusedCount, waitedCount int
	maxDelay, maxRefusalTime                  time.Duration
}

// offerLoad starts rate transactions a second for duration. The result is complete after m.transactions.Wait.
func (m *leaderModel) offerLoad(rate int, duration time.Duration, getKey func(index int) string) *loadResult {
	result, random := new(loadResult), rand.New(rand.NewPCG(1, uint64(rate)))
	for index := range rate * int(duration.Milliseconds()) / 1000 {
		gateway, key := m.gateways[random.IntN(len(m.gateways))], []byte(getKey(index))
		m.transactions.Go(func() { m.runTransaction(gateway, key, result) })
		time.Sleep(time.Second / time.Duration(rate))
	}
	return result
}

func (m *leaderModel) runTransaction(gateway *Gateway, key []byte, result *loadResult) {
	start := time.Now()
	ticket, err := gateway.Admit(m.t.Context(), Block)
	if err == nil && ticket.BeginRequest() {
		err = ticket.WaitForDestination(m.t.Context(), leaderID, key)
	}
	wait, delay := time.Since(start), time.Duration(0)
	if err == nil {
		destination := ticket.BeginCall(leaderID, 1)
		delay = m.getDelay(true)
		duration := m.roundTrip + delay + m.lockWait
		time.Sleep(duration)
		kind := LogDelay
		if m.lockWait > 0 || m.hasBusyMutex {
			kind = ServiceDelay
		}
		destination.EndCall(CallResult{Duration: duration, Delay: delay, Kind: kind, IsDistant: m.roundTrip > 0})
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if wait > 0 {
		result.waitedCount++
	}
	if err != nil {
		result.refusedCount, result.maxRefusalTime = result.refusedCount+1, max(result.maxRefusalTime, wait)
	} else {
		result.committedCount, result.maxDelay = result.committedCount+1, max(result.maxDelay, delay)
	}
}

func getDistinctKey(index int) string { return fmt.Sprint(index) }

const (
	modelCapacity    = 2000
	modelServiceTime = time.Second / modelCapacity
	wanRoundTrip     = 160 * time.Millisecond
)

func TestHealthyLeaderRefusesNothing(t *testing.T) {
	processor := resourceModel{serviceTime: modelServiceTime}
	for name, m := range map[string]*leaderModel{
		"another region": {processor: processor, roundTrip: wanRoundTrip},
		"a slow disk":    {processor: processor, roundTrip: wanRoundTrip, syncTime: 200 * time.Millisecond},
		"lock waits":     {processor: processor, lockWait: 2 * time.Second},
		"short stalls":   {processor: processor, roundTrip: wanRoundTrip, stallInterval: 200 * time.Millisecond, stallDuration: 30 * time.Millisecond},
		"long stalls":    {processor: processor, roundTrip: wanRoundTrip, stallInterval: 2 * time.Second, stallDuration: 250 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			m.start(t, 3)
			result := m.offerLoad(modelCapacity*7/10, 5*time.Second, getDistinctKey)
			if m.transactions.Wait(); result.refusedCount > 0 || m.stallInterval == 0 && result.waitedCount > 0 {
				t.Errorf("%s, at 70%% of the capacity: %+v", name, *result)
			}
		})
	}
}

func TestOverloadedLeaderKeepsItsThroughputAndAShortQueue(t *testing.T) {
	bottleneck := resourceModel{serviceTime: modelServiceTime}
	for _, factor := range []int{2, 4} {
		for name, test := range map[string]struct {
			*leaderModel
			maxDelay time.Duration
		}{
			"a nearby processor":  {&leaderModel{processor: bottleneck}, 150 * time.Millisecond},
			"a distant processor": {&leaderModel{processor: bottleneck, roundTrip: wanRoundTrip}, 150 * time.Millisecond},
			"a mutex":             {&leaderModel{disk: bottleneck, hasBusyMutex: true}, 150 * time.Millisecond},
			"a disk":              {&leaderModel{disk: bottleneck}, 1000 * time.Millisecond},
		} {
			synctest.Test(t, func(t *testing.T) {
				m := test.leaderModel
				m.start(t, 3)
				onset := m.offerLoad(factor*modelCapacity, 3*time.Second, getDistinctKey)
				steady := m.offerLoad(factor*modelCapacity, 2*time.Second, getDistinctKey)
				m.offerLoad(modelCapacity/2, 2*time.Second, getDistinctKey)
				after := m.offerLoad(modelCapacity/2, time.Second, getDistinctKey)
				m.transactions.Wait()
				if steady.committedCount < 2*modelCapacity*9/10 || steady.maxDelay > test.maxDelay {
					t.Errorf("%s at %d times: %+v, expected 90%% of the capacity and delays up to %v", name, factor, *steady, test.maxDelay)
				}
				if refusalTime := max(onset.maxRefusalTime, steady.maxRefusalTime); refusalTime > burstTimeout+tickInterval || onset.maxDelay > 2*time.Second {
					t.Errorf("%s at %d times: a refusal took %v, and a call %v", name, factor, refusalTime, onset.maxDelay)
				}
				if after.waitedCount > 0 || m.gateways[0].hasLimitedDestination.Load() {
					t.Errorf("%s at %d times: 2 s after the overload, %+v", name, factor, *after)
				}
			})
		}
	}
}

func TestVerySlowDiskKeepsItsThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &leaderModel{syncTime: 600 * time.Millisecond, isBatched: true}
		m.start(t, 3)
		m.offerLoad(modelCapacity, 6*time.Second, getDistinctKey)
		result := m.offerLoad(modelCapacity, 3*time.Second, getDistinctKey)
		if m.transactions.Wait(); result.committedCount < 3*modelCapacity*7/10 {
			t.Errorf("%+v, expected 70%% of %d commits a second", *result, modelCapacity)
		}
	})
}

func TestHotRowsDoNotDisplaceOtherRowsOfTheirGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &leaderModel{processor: resourceModel{serviceTime: modelServiceTime}, roundTrip: wanRoundTrip}
		m.start(t, 3)
		getHotKey := func(index int) string { return fmt.Sprint("hot", index%5) }
		m.offerLoad(2*modelCapacity, 2*time.Second, getHotKey)
		var hot *loadResult
		m.transactions.Go(func() { hot = m.offerLoad(2*modelCapacity, 3*time.Second, getHotKey) })
		others := m.offerLoad(modelCapacity/20, 3*time.Second, getDistinctKey)
		if m.transactions.Wait(); others.refusedCount*100 > others.committedCount || hot.refusedCount == 0 {
			t.Errorf("the hot rows: %+v; the others: %+v, expected at most 1%% refusals", *hot, *others)
		}
	})
}

func TestSaturatedGatewayToleratesTheQueueOfANearbyLeader(t *testing.T) {
	for _, test := range []struct{ hasBacklog, isDistant, expectsLimit bool }{{true, false, false}, {false, false, true}, {true, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			const delay = 160 * time.Millisecond
			var w window
			for range 2 * minLateTickCount {
				w.recordCall(CallResult{Duration: delay, Delay: delay, Kind: ServiceDelay, IsDistant: test.isDistant})
				time.Sleep(tickInterval)
				w.endTick(localLoad{queueDelay: 20 * time.Millisecond, hasBacklog: test.hasBacklog}, 100, false)
			}
			if (w.limit > 0) != test.expectsLimit {
				t.Errorf("%+v: the limit is %d", test, w.limit)
			}
		})
	}
}
