package sessionlock

import (
	"math/rand/v2"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// maxIgnoredStep is how much of a forward step counts at once. It covers clock skew and drift.
const maxIgnoredStep = time.Second

// maxExpiryClockPeers bounds the nodes that a starting one asks for their expiryClock.
const maxExpiryClockPeers = 16

// expiryClock is the time by which grants expire. A holder relies on its grant by the monotonic clock, so a forward
// step of the cluster's clocks counts only after leaseDuration, when every live holder has renewed.
type expiryClock struct {
	origin time.Time

	mutex sync.Mutex
	// acceptedBase and pendingBase are timestamps of origin. pendingBase is the lowest one since pendingSince.
	acceptedBase, pendingBase hlc.Timestamp
	pendingSince              time.Time
	// No grant expires while awaitsPeers is set.
	awaitsPeers bool
}

func newExpiryClock() *expiryClock {
	now := time.Now()
	base := hlc.Timestamp(now.UnixNano())
	return &expiryClock{origin: now, acceptedBase: base, pendingBase: base, pendingSince: now}
}

// recordRead accounts for a read of the global group at timestamp, which was chosen after start.
func (c *expiryClock) recordRead(start time.Time, timestamp hlc.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	base := timestamp.Add(-start.Sub(c.origin))
	c.acceptedBase, c.pendingBase = min(c.acceptedBase, base), min(c.pendingBase, base)
	if time.Since(c.pendingSince) >= leaseDuration {
		c.acceptedBase, c.pendingBase, c.pendingSince = c.pendingBase, base, time.Now()
	}
}

// removeRecentSteps returns timestamp without the forward steps that do not count yet.
func (c *expiryClock) removeRecentSteps(timestamp hlc.Timestamp) hlc.Timestamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.awaitsPeers {
		return 0
	}
	return min(timestamp, c.acceptedBase.Add(time.Since(c.origin)+maxIgnoredStep))
}

// expiryTime is a reading of an expiryClock.
type expiryTime struct{ timestamp hlc.Timestamp }

func (t *expiryTime) Code(c *codec.Codec) { codec.Int(c, &t.timestamp) }

func (m *Manager) serveGetExpiryTime(request transport.Request) {
	c := m.expiryClock
	c.mutex.Lock()
	reading := expiryTime{c.acceptedBase.Add(time.Since(c.origin))}
	c.mutex.Unlock()
	request.Reply(codec.Append(nil, &reading))
}

// adoptPeerExpiryTimes accounts for the steps that preceded the start of this node, and clears awaitsPeers.
func (m *Manager) adoptPeerExpiryTimes() {
	c, peers := m.expiryClock, m.config.ListPeers()
	var calls sync.WaitGroup
	for _, index := range rand.Perm(len(peers))[:min(len(peers), maxExpiryClockPeers)] {
		calls.Go(func() {
			var reading expiryTime
			if m.callNode(m.ctx, peers[index], protocol.MethodGetExpiryTime, new(expiryTime), &reading) == nil {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.acceptedBase = min(c.acceptedBase, reading.timestamp.Add(-time.Since(c.origin)))
			}
		})
	}
	calls.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.awaitsPeers = false
}
