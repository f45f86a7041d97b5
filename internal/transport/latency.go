package transport

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv"
)

// A node finds out whether its own network is slow. Its latency is that to the faster of two neighbours
// in its region, which is what a commit that it leads would wait for. It is slow if their latencies
// are much lower. A fault of one link or of the whole region therefore makes no node slow.

const (
	// NeighbourCount is the number of nodes of its region that a node compares itself with.
	NeighbourCount = 2
	// The latency of a link is the highest of its last latencyWindow round trips, except for
	// ignoredOutlierCount. That shows a loss of 10%, but not of 1%. Probes do not overlap, so a pause
	// of either process delays only one.
	latencyWindow       = 128
	ignoredOutlierCount = 4
	// fastProbeInterval replaces tickInterval while a neighbour's window holds a delayed round trip.
	fastProbeInterval = 10 * time.Millisecond

	// A node is slow once its latency has exceeded slowLatencyFactor times each neighbour's, plus
	// minExcessLatency, for minSlowDuration.
	slowLatencyFactor = 3
	minExcessLatency  = 8 * time.Millisecond
	minSlowDuration   = time.Second
	// It stays slow for a hold-down time, which doubles with each relapse within maxHoldDown.
	minHoldDown = 10 * time.Second
	maxHoldDown = 10 * time.Minute
	// Above this share of its processors, a node's latency comes from its load, which would follow the
	// leaderships to another node.
	maxMeasurableUtilization = 0.7
)

// latencyMonitor holds this node's measurements of its neighbours.
type latencyMonitor struct {
	neighbours [NeighbourCount]neighbour
	// slowLatency is the highest latency since this node became slow, or zero if it is not slow.
	slowLatency atomic.Int64

	// These belong to the heartbeat goroutine.
	excessSince    time.Time // zero unless the latency is excessive
	busyTimeBefore time.Duration
	slowUntil      time.Time
	holdDown       time.Duration
}

type neighbour struct {
	node    atomic.Uint32
	latency atomic.Int64 // zero if unknown
	// pessimisticLatency ignores half as many outliers. Nodes report that, so that equal loss on all links
	// makes none slow.
	pessimisticLatency atomic.Int64
	hasDelayedProbe    atomic.Bool
}

// SetNeighbours selects the nodes of this region with which this node compares its latency.
func (t *Transport) SetNeighbours(nodes []kv.NodeID) {
	for i := range t.latency.neighbours {
		var node kv.NodeID
		if len(nodes) >= NeighbourCount {
			node = nodes[i]
		}
		t.latency.neighbours[i].node.Store(uint32(node))
	}
}

// IsSlow reports whether node, which may be this one, has found its network much slower than its neighbours'.
func (t *Transport) IsSlow(node kv.NodeID) bool {
	if t.isSelf(node) {
		return t.latency.isSlow()
	}
	return t.usePeer(node).isSlow.Load()
}

// GetSlowLatency returns this node's highest latency since it became slow, or zero if it is not slow.
func (t *Transport) GetSlowLatency() time.Duration {
	return time.Duration(t.latency.slowLatency.Load())
}

func (m *latencyMonitor) isSlow() bool { return m.slowLatency.Load() != 0 }

// probeNeighbour measures the latency of n until the transport closes.
func (t *Transport) probeNeighbour(n *neighbour) {
	var roundTrips []time.Duration
	var measured kv.NodeID
	for interval := tickInterval; ctxtime.WaitForTick(t.ctx, interval) == nil; {
		node, sentAt := kv.NodeID(n.node.Load()), time.Now()
		interval = tickInterval
		if node == 0 || node != measured || t.usePeer(node).callProbe() != nil {
			roundTrips, measured = nil, node
			n.latency.Store(0)
			n.hasDelayedProbe.Store(false)
			continue
		}
		roundTrips = append(roundTrips[max(0, len(roundTrips)+1-latencyWindow):], max(time.Since(sentAt), 1))
		sorted := slices.Sorted(slices.Values(roundTrips))
		last := len(sorted) - 1
		if last >= ignoredOutlierCount {
			n.pessimisticLatency.Store(int64(sorted[last-ignoredOutlierCount/2]))
			n.latency.Store(int64(sorted[last-ignoredOutlierCount]))
		}
		n.hasDelayedProbe.Store(sorted[last] > sorted[0]+minExcessLatency)
		interval = t.latency.getProbeInterval()
	}
}

func (m *latencyMonitor) getProbeInterval() time.Duration {
	for i := range m.neighbours {
		if m.neighbours[i].hasDelayedProbe.Load() {
			return fastProbeInterval
		}
	}
	return tickInterval
}

func (p *peer) callProbe() error {
	t := p.transport
	sentAt, w := time.Now(), t.waiters.Get().(*waiter)
	c, callID := p.startDirectCall(Control, methodProbe, nil, w.complete)
	payload, err := t.waitForReply(t.ctx, w, c, callID)
	if err != nil {
		return err
	}
	var reply heartbeatReply
	if err := codec.Decode(payload, &reply); err != nil {
		return err
	}
	p.recordLatency(time.Since(sentAt), &reply)
	return nil
}

func (p *peer) recordLatency(roundTrip time.Duration, reply *heartbeatReply) {
	p.reportedLatency.Store(int64(reply.Latency))
	p.isSlow.Store(reply.IsSlow)
	p.recordRoundTrip(roundTrip)
}

// getLatency returns the lowest latencies to a neighbour, or zero if none is known.
func (m *latencyMonitor) getLatency() (lowest, lowestPessimistic time.Duration) {
	for i := range m.neighbours {
		n := &m.neighbours[i]
		latency, pessimistic := time.Duration(n.latency.Load()), time.Duration(n.pessimisticLatency.Load())
		if latency != 0 {
			lowest = min(cmp.Or(lowest, latency), latency)
			lowestPessimistic = min(cmp.Or(lowestPessimistic, pessimistic), pessimistic)
		}
	}
	return lowest, lowestPessimistic
}

func (t *Transport) hasExcessLatency() bool {
	var highestReported time.Duration
	for i := range t.latency.neighbours {
		n := &t.latency.neighbours[i]
		if node := kv.NodeID(n.node.Load()); node != 0 && n.latency.Load() != 0 {
			highestReported = max(highestReported, time.Duration(t.usePeer(node).reportedLatency.Load()))
		}
	}
	own, _ := t.latency.getLatency()
	return highestReported != 0 && own > slowLatencyFactor*highestReported+minExcessLatency
}

// updateSlowness runs once per tick.
func (t *Transport) updateSlowness() {
	m, now := &t.latency, time.Now()
	switch {
	case !t.hasExcessLatency():
		m.excessSince = time.Time{}
	case m.excessSince.IsZero():
		m.excessSince, m.busyTimeBefore = now, t.config.MeasureBusyTime()
	case now.Sub(m.excessSince) >= minSlowDuration:
		utilization := (t.config.MeasureBusyTime() - m.busyTimeBefore).Seconds() / now.Sub(m.excessSince).Seconds()
		m.excessSince = time.Time{}
		if utilization <= maxMeasurableUtilization {
			t.markSlow(now)
		}
	}
	if m.isSlow() && now.After(m.slowUntil) {
		m.slowLatency.Store(0)
		t.config.Logger.Info("this node's network is no longer slow")
	}
}

func (t *Transport) markSlow(now time.Time) {
	m := &t.latency
	latency, _ := m.getLatency()
	if !m.isSlow() {
		if now.Sub(m.slowUntil) > maxHoldDown {
			m.holdDown = minHoldDown
		} else {
			m.holdDown = min(2*m.holdDown, maxHoldDown)
		}
		t.config.Logger.Warn("this node's network is much slower than its neighbours'", "latency", latency)
	}
	m.slowLatency.Store(max(m.slowLatency.Load(), int64(latency)))
	m.slowUntil = now.Add(m.holdDown)
}
