package transport

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
)

// A node finds out whether its own network is slow. Its latency and its loss are those of the better of its links
// to two neighbours in its region, which is what a commit that it leads would wait for. It is slow if theirs are
// much lower. A fault of one link or of the whole region therefore makes no node slow.

const (
	// NeighbourCount is the number of nodes of its region that a node compares itself with.
	NeighbourCount = 2
	// The latency of a link is the median of its last latencyWindow round trips. Probes do not overlap, so a
	// pause of either process delays only one. Long round trips would fill the window late, so it holds only
	// those that add up to maxWindowDuration, and at least minLatencyWindow.
	latencyWindow, minLatencyWindow = 9, 3
	maxWindowDuration               = time.Second
	// fastProbeInterval replaces tickInterval above suspectLoss, so that an idle link's loss is known soon.
	fastProbeInterval          = 10 * time.Millisecond
	suspectLoss       lossRate = 5

	// A node is slow once its latency or its loss has exceeded slowFactor times each neighbour's, plus the
	// minimum excess, for minSlowDuration.
	slowFactor                = 3
	minExcessLatency          = 8 * time.Millisecond
	minExcessLoss    lossRate = 30
	minSlowDuration           = time.Second
	// lossLatency is the latency of a node that loses packets: Linux's shortest retransmission timeout.
	lossLatency = 200 * time.Millisecond
	// It stays slow for a hold-down time, which doubles with each relapse within maxHoldDown.
	minHoldDown = 10 * time.Second
	maxHoldDown = 10 * time.Minute
	// Above this share of its processors, a node's latency may come from its load, which would follow the
	// leaderships to another node. Waits for a processor vary, so such a node is slow only if even its fastest
	// round trips have minBusyExcessLatency.
	maxMeasurableUtilization = 0.7
	minBusyExcessLatency     = 25 * time.Millisecond
)

// latencyMonitor holds this node's measurements of its neighbours.
type latencyMonitor struct {
	neighbours [NeighbourCount]neighbour
	// slowLatency is the highest latency since this node became slow, or zero if it is not slow.
	slowLatency atomic.Int64
	// sendsBacklog is set by NoteBacklog until the next tick. Such a node's latency is that of its own queue.
	sendsBacklog atomic.Bool

	// These belong to the heartbeat goroutine.
	excessSince    time.Time // zero unless the latency is excessive
	busyTimeBefore time.Duration
	slowUntil      time.Time
	holdDown       time.Duration
}

type neighbour struct {
	node atomic.Uint32
	// link is nil until it has been measured.
	link atomic.Pointer[linkQuality]
	// fastestRoundTrip is the lowest of those whose median link has.
	fastestRoundTrip atomic.Int64
}

// linkQuality describes a link, or the best links of a node. A zero latency means that nothing is known.
type linkQuality struct {
	latency time.Duration
	// loss is that of the worse direction.
	loss lossRate
}

func (q *linkQuality) Code(c *codec.Codec) {
	codec.Int(c, &q.latency)
	codec.Uint(c, &q.loss)
}

// SetNeighbours selects the nodes of this region with which this node compares its latency.
func (t *Transport) SetNeighbours(nodes []clusterid.NodeID) {
	for i := range t.latency.neighbours {
		var node clusterid.NodeID
		if len(nodes) >= NeighbourCount {
			node = nodes[i]
		}
		t.latency.neighbours[i].node.Store(uint32(node))
	}
}

// IsSlow reports whether node, which may be this one, has found its network much slower than its neighbours'.
func (t *Transport) IsSlow(node clusterid.NodeID) bool {
	if t.isSelf(node) {
		return t.latency.isSlow()
	}
	return t.usePeer(node).isSlow.Load()
}

// GetSlowLatency returns this node's highest latency since it became slow, or zero if it is not slow.
func (t *Transport) GetSlowLatency() time.Duration {
	return time.Duration(t.latency.slowLatency.Load())
}

// IsMuchSlowerThan reports whether this node's network is now far worse than that of node, whatever their hold-downs are.
func (t *Transport) IsMuchSlowerThan(node clusterid.NodeID) bool {
	own, other := t.latency.getQuality(), t.usePeer(node).reportedQuality.Load()
	return other != nil && other.latency != 0 &&
		(own.loss > slowFactor*other.loss+minExcessLoss || own.latency > slowFactor*other.latency+minExcessLatency)
}

func (m *latencyMonitor) isSlow() bool { return m.slowLatency.Load() != 0 }

// probeNeighbour measures the link to n until the transport closes.
func (t *Transport) probeNeighbour(n *neighbour) {
	var roundTrips []time.Duration
	var measured clusterid.NodeID
	for ctxtime.WaitForSharedTick(t.ctx, t.latency.getProbeInterval()) == nil {
		node := clusterid.NodeID(n.node.Load())
		sample := t.measureLink(node)
		if sample.latency == 0 || node != measured {
			roundTrips, measured = nil, node
			n.link.Store(nil)
			continue
		}
		roundTrips = append(roundTrips[max(0, len(roundTrips)+1-latencyWindow):], sample.latency)
		if window := selectWindow(roundTrips); window != nil {
			median := slices.Sorted(slices.Values(window))[len(window)/2]
			n.fastestRoundTrip.Store(int64(slices.Min(window)))
			n.link.Store(&linkQuality{median, sample.loss})
		}
	}
}

// selectWindow returns the latest of roundTrips from which the latency is computed, or nil if there are too few.
func selectWindow(roundTrips []time.Duration) []time.Duration {
	var sum time.Duration
	for start, roundTrip := range slices.Backward(roundTrips) {
		if sum += roundTrip; sum >= maxWindowDuration && len(roundTrips)-start >= minLatencyWindow {
			return roundTrips[start:]
		}
	}
	if len(roundTrips) <= latencyWindow/2 {
		return nil
	}
	return roundTrips
}

func (m *latencyMonitor) getProbeInterval() time.Duration {
	for i := range m.neighbours {
		if link := m.neighbours[i].link.Load(); link != nil && link.loss > suspectLoss {
			return fastProbeInterval
		}
	}
	return tickInterval
}

// measureLink probes node. It returns the zero value if node is zero or does not answer.
func (t *Transport) measureLink(node clusterid.NodeID) linkQuality {
	if node == 0 {
		return linkQuality{}
	}
	p, sentAt, w := t.usePeer(node), time.Now(), t.waiters.Get().(*waiter)
	c, callID := p.startDirectCall(Control, methodProbe, nil, w.complete)
	payload, err := t.waitForReply(t.ctx, w, c, callID)
	if err != nil {
		return linkQuality{}
	}
	roundTrip, reply := max(time.Since(sentAt), 1), p.recordReply(sentAt, payload)
	if reply == nil {
		return linkQuality{}
	}
	setFlag(&p.answeredProbe)
	return linkQuality{roundTrip, max(c.traffic.loss.getRate(), reply.LossToCaller)}
}

// getQuality returns the lowest latency and the lowest loss of the links to the neighbours.
func (m *latencyMonitor) getQuality() (best linkQuality) {
	for i := range m.neighbours {
		switch link := m.neighbours[i].link.Load(); {
		case link == nil:
		case best.latency == 0:
			best = *link
		default:
			best = linkQuality{min(best.latency, link.latency), min(best.loss, link.loss)}
		}
	}
	return best
}

// getExcessiveLatency returns this node's latency if that or its loss is far above its neighbours', or else zero.
// mayBeLoad is set if waits for a processor could explain the excess.
func (t *Transport) getExcessiveLatency() (latency time.Duration, mayBeLoad bool) {
	var worst linkQuality
	fastestRoundTrip := time.Duration(math.MaxInt64)
	for i := range t.latency.neighbours {
		n := &t.latency.neighbours[i]
		node := clusterid.NodeID(n.node.Load())
		if node == 0 || n.link.Load() == nil {
			continue
		}
		fastestRoundTrip = min(fastestRoundTrip, time.Duration(n.fastestRoundTrip.Load()))
		if reported := t.usePeer(node).reportedQuality.Load(); reported != nil {
			worst = linkQuality{max(worst.latency, reported.latency), max(worst.loss, reported.loss)}
		}
	}
	own, sendsBacklog := t.latency.getQuality(), t.latency.sendsBacklog.Swap(false)
	switch {
	case worst.latency == 0:
	case own.loss > slowFactor*worst.loss+minExcessLoss:
		return max(own.latency, lossLatency), false
	case own.latency > slowFactor*worst.latency+minExcessLatency && !sendsBacklog:
		return own.latency, own.loss <= minExcessLoss && fastestRoundTrip <= slowFactor*worst.latency+minBusyExcessLatency
	}
	return 0, false
}

// updateSlowness runs once per tick.
func (t *Transport) updateSlowness() {
	m, now := &t.latency, time.Now()
	latency, mayBeLoad := t.getExcessiveLatency()
	switch {
	case latency == 0:
		m.excessSince = time.Time{}
	case m.excessSince.IsZero():
		m.excessSince, m.busyTimeBefore = now, t.config.MeasureBusyTime()
	case now.Sub(m.excessSince) >= minSlowDuration:
		utilization := (t.config.MeasureBusyTime() - m.busyTimeBefore).Seconds() / now.Sub(m.excessSince).Seconds()
		m.excessSince = time.Time{}
		if utilization <= maxMeasurableUtilization || !mayBeLoad {
			t.markSlow(now, latency)
		}
	}
	if m.isSlow() && now.After(m.slowUntil) {
		m.slowLatency.Store(0)
		t.config.Logger.Info("this node's network is no longer slow")
	}
}

func (t *Transport) markSlow(now time.Time, latency time.Duration) {
	m := &t.latency
	if !m.isSlow() {
		if now.Sub(m.slowUntil) > maxHoldDown {
			m.holdDown = minHoldDown
		} else {
			m.holdDown = min(2*m.holdDown, maxHoldDown)
		}
		quality := m.getQuality()
		t.config.Logger.Warn("this node's network is much slower than its neighbours'",
			"latency", quality.latency, "loss_percent", float64(quality.loss)/10)
	}
	m.slowLatency.Store(max(m.slowLatency.Load(), int64(latency)))
	m.slowUntil = now.Add(m.holdDown)
}
