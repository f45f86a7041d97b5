package sessionlock

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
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
	// acceptedBase accounts for every step since observedSince.
	observedSince time.Time
	// hasAnswered is true for the peers whose expiryTime was adopted, and false for those with a call in progress.
	hasAnswered map[clusterid.NodeID]bool
}

func newExpiryClock() *expiryClock {
	now := time.Now()
	base := hlc.Timestamp(now.UnixNano())
	return &expiryClock{
		origin: now, acceptedBase: base, pendingBase: base, pendingSince: now,
		observedSince: now, hasAnswered: map[clusterid.NodeID]bool{},
	}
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
	return min(timestamp, c.acceptedBase.Add(time.Since(c.origin)+maxIgnoredStep))
}

// expiryTime is a reading of an expiryClock.
type expiryTime struct {
	timestamp        hlc.Timestamp
	observedDuration time.Duration
}

func (t *expiryTime) Code(c *codec.Codec) {
	codec.Int(c, &t.timestamp)
	codec.Int(c, &t.observedDuration)
}

func (m *Manager) serveGetExpiryTime(request transport.Request) {
	c := m.expiryClock
	c.mutex.Lock()
	reading := expiryTime{c.acceptedBase.Add(time.Since(c.origin)), time.Since(c.observedSince)}
	c.mutex.Unlock()
	request.Reply(codec.Append(nil, &reading))
}

// isGrantExpired reports whether the holder of g has stopped relying on it at timestamp.
func (m *Manager) isGrantExpired(g grant, timestamp hlc.Timestamp) bool {
	// removeRecentSteps comes last, so that it includes the reading that satisfied tryAccountForSteps.
	return g.expiry < timestamp && m.tryAccountForSteps(m.config.FindNode(g.owner.getPID())) &&
		g.expiry < m.expiryClock.removeRecentSteps(timestamp)
}

// tryAccountForSteps reports whether expiryClock accounts for every step during a valid lease of a session on node.
// Otherwise it requests the expiryTime of node: a step before the start of this node looks like a long outage.
func (m *Manager) tryAccountForSteps(node clusterid.NodeID) bool {
	c := m.expiryClock
	c.mutex.Lock()
	isAccounted := time.Since(c.observedSince) >= leaseDuration || c.hasAnswered[node]
	c.mutex.Unlock()
	if isAccounted || m.isLocal(node) || !slices.Contains(m.config.ListPeers(), node) {
		return true
	}
	m.requestExpiryTime(node)
	return false
}

// requestPeerExpiryTimes accounts for the steps that preceded the start of this node, if a peer has observed them.
func (m *Manager) requestPeerExpiryTimes() {
	peers := m.config.ListPeers()
	for _, index := range rand.Perm(len(peers))[:min(len(peers), maxExpiryClockPeers)] {
		m.requestExpiryTime(peers[index])
	}
}

// requestExpiryTime adopts the expiryTime of peer in the background, unless that is done or in progress.
func (m *Manager) requestExpiryTime(peer clusterid.NodeID) {
	c := m.expiryClock
	c.mutex.Lock()
	hasAnswered, isRequested := c.hasAnswered[peer]
	c.hasAnswered[peer] = hasAnswered
	c.mutex.Unlock()
	if isRequested {
		return
	}
	m.startTask(func() {
		var reading expiryTime
		err := m.callNode(m.ctx, peer, protocol.MethodGetExpiryTime, new(expiryTime), &reading)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err != nil {
			delete(c.hasAnswered, peer)
			return
		}
		c.hasAnswered[peer] = true
		c.acceptedBase = min(c.acceptedBase, reading.timestamp.Add(-time.Since(c.origin)))
		c.observedSince = time.Now().Add(-max(time.Since(c.observedSince), reading.observedDuration))
	})
}
