package lock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

const (
	simulatedClientCount = 8
	simulationStep       = 10 * time.Millisecond
	simulatedDuration    = 40 * time.Second
	maxLockDuration      = 200 * time.Millisecond
	// maxOldestWait bounds a request of the oldest transaction. The locks that it meets end, then those of their
	// bypassers, and then each other client goes at most once.
	maxOldestWait = maxBypass + simulationStep + (simulatedClientCount+1)*maxLockDuration
)

// simulatedClient repeats a transaction of one request without a pause, so that no lock is ever idle.
type simulatedClient struct {
	template    scriptRequest
	duration    time.Duration
	turnsGlobal bool

	request *scriptRequest
	// oldestSince is zero unless the transaction is the oldest, and releaseAt while it waits.
	oldestSince, releaseAt hlc.Timestamp
}

func drawClient(s *script, random *rand.Rand) *simulatedClient {
	requests := []scriptRequest{
		{verb: "hold"}, {verb: "hold"}, {verb: "hold", options: []string{"needs-all"}}, {verb: "hold", options: []string{"restocks"}},
		{verb: "lock"}, {verb: "precede"}, {verb: "write"}, {verb: "read"},
		{verb: "read", keys: "a-c"}, {verb: "write", keys: "a-c"}, {verb: "write", keys: "b-d"},
	}
	c := &simulatedClient{template: requests[random.IntN(len(requests))], turnsGlobal: random.IntN(8) == 0}
	c.template.script, c.duration = s, simulationStep*time.Duration(2+random.IntN(4))
	if c.template.keys == "" {
		c.template.keys = []string{"a", "a", "b"}[random.IntN(3)]
	}
	for _, option := range []string{"global", "has-lock", "victim"} {
		if random.IntN(4) == 0 && c.template.verb != "precede" {
			c.template.options = append(c.template.options, option)
		}
	}
	if c.turnsGlobal || slices.Contains(c.template.options, "global") {
		c.duration = maxLockDuration - simulationStep*time.Duration(random.IntN(8))
	}
	return c
}

func (c *simulatedClient) advance(s *script) {
	if c.releaseAt != 0 && c.releaseAt <= s.now {
		s.table.Release(s.table.FindOwner(c.request.txn), protocol.NotReady)
		s.resumeWaiters("a release")
		c.request = nil
	}
	if c.request == nil {
		s.now++ // Each transaction has its own start.
		c.request, c.oldestSince, c.releaseAt = new(c.template), 0, 0
		c.request.txn.Start = s.now
		c.request.resume()
		s.resumeWaiters("a request")
	}
}

func (c *simulatedClient) recordGrant(s *script) {
	if c.releaseAt != 0 || c.request.waiter.queue != nil {
		return
	}
	c.releaseAt = s.now.Add(c.duration - simulationStep)
	if c.turnsGlobal && c.template.verb != "precede" {
		s.table.SetGlobalTxn(s.table.FindOwner(c.request.txn), true)
		s.resumeWaiters("a change of class")
	}
}

// Each transaction becomes the oldest once those before it have ended, so a bound for the oldest bounds every wait.
func TestEveryWaitIsBounded(t *testing.T) {
	t.Parallel()
	var longestWait time.Duration
	for seed := range uint64(100) {
		s, random := &script{T: t, now: hlc.Timestamp(time.Hour)}, rand.New(rand.NewPCG(seed, 0))
		clients := make([]*simulatedClient, simulatedClientCount)
		for i := range clients {
			clients[i] = drawClient(s, random)
		}
		for end := s.now.Add(simulatedDuration); s.now < end; s.now = s.now.Add(simulationStep) {
			s.output.Reset()
			for _, c := range clients {
				c.advance(s)
			}
			s.table.ReviewWaiters(s.now)
			s.resumeWaiters("a tick")
			oldest := clients[0]
			for _, c := range clients {
				if c.recordGrant(s); c.request.txn.Start < oldest.request.txn.Start {
					oldest = c
				}
			}
			if oldest.oldestSince == 0 {
				oldest.oldestSince = s.now
			}
			if wait := s.now.Sub(oldest.oldestSince); oldest.releaseAt == 0 {
				if longestWait = max(longestWait, wait); wait > maxOldestWait {
					t.Fatalf("seed %d: the oldest request, %s %s %v, has waited %v, expected at most %v",
						seed, oldest.template.verb, oldest.template.keys, oldest.template.options, wait, maxOldestWait)
				}
			}
		}
	}
	t.Logf("the longest wait of an oldest request was %v, of at most %v", longestWait, maxOldestWait)
}
