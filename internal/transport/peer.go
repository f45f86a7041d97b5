package transport

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/clusterid"
)

const (
	// stripeCount is the number of connections of a striped class. A lost segment stalls only its own stripe.
	stripeCount = 4
	// maxBulkStripeCount replaces stripeCount for bulk data to a distant peer, where losses limit the
	// throughput of each connection.
	maxBulkStripeCount = 16
	// handshakeCallCount is the number of calls that a bulk stripe's unfinished handshake counts as.
	handshakeCallCount = 4
	// maxStripeCallCount is the number of outstanding calls at which a nearby peer gets a further
	// stripe. One connection coalesces best, but the peer serves it on a single goroutine.
	maxStripeCallCount = 32
	// distantRoundTrip separates the peers of other regions from those of this one.
	distantRoundTrip = 10 * time.Millisecond
	// roundTripWindow is the number of measurements whose minimum is the round-trip time.
	roundTripWindow = 16
)

func (c Class) isStriped() bool { return c == Foreground || c == Bulk }

func (c Class) isPaced() bool { return c != Control && c != Bulk }

// peer holds the outgoing connections to one node.
type peer struct {
	transport        *Transport
	node             clusterid.NodeID
	unreachableError error
	receipts         *receiptState
	connections      [classCount][maxBulkStripeCount]atomic.Pointer[connection]
	nextStripe       atomic.Uint32
	unreachable      atomic.Bool // on the direct link
	roundTrip        atomic.Int64
	// lossCheck is the ClockCheck that began when the peer last became unreachable.
	lossCheck atomic.Uint64
	// hasRoundTripRisen is set while the latest measurement is far above roundTrip.
	hasRoundTripRisen atomic.Bool
	// sinceReply bounds the time since the last reply. It advances with the heartbeat ticks.
	sinceReply atomic.Int64

	// Events since the last heartbeat tick.
	used          atomic.Bool
	replied       atomic.Bool // a reply proves that both directions work; a request does not
	answeredCall  atomic.Bool // replied to anything but a heartbeat
	answeredProbe atomic.Bool // which has measured its clock
	offsetSuspect atomic.Bool // sent a timestamp more than E ahead
	detector      failureDetector

	relayState
	repliedThroughRelay atomic.Bool
	// What the peer reported of itself in its last heartbeat.
	reportedQuality atomic.Pointer[linkQuality]
	isSlow          atomic.Bool

	mutex          sync.Mutex
	roundTrips     [roundTripWindow]time.Duration
	roundTripCount int
	// shortestRoundTrip is over all measurements, so a standing queue does not raise it.
	shortestRoundTrip time.Duration
}

// setFlag avoids the write, and the contention for its cache line, when flag is already set.
func setFlag(flag *atomic.Bool) {
	if !flag.Load() {
		flag.Store(true)
	}
}

// takeFlag clears flag, and avoids the write when it is already clear.
func takeFlag(flag *atomic.Bool) (wasSet bool) { return flag.Load() && flag.Swap(false) }

// usePeer returns the peer of node, and keeps it under close monitoring.
func (t *Transport) usePeer(node clusterid.NodeID) *peer {
	p := t.getPeer(node)
	setFlag(&p.used)
	return p
}

func (t *Transport) getPeer(node clusterid.NodeID) *peer {
	p := (*t.peers.Load())[node]
	if p == nil {
		p = t.addPeer(node)
		p.getConnection(Control, 0)
	}
	return p
}

func (t *Transport) addPeer(node clusterid.NodeID) *peer {
	receipts := &t.getTrafficCounters(node).receipts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peers := maps.Clone(*t.peers.Load())
	if peers[node] == nil {
		peers[node] = &peer{transport: t, node: node, receipts: receipts,
			unreachableError: markNotSent(fmt.Errorf("node %d is unreachable", node))}
		t.peers.Store(&peers)
	}
	return peers[node]
}

func (p *peer) pickConnection(class Class) *connection {
	if !class.isStriped() {
		return p.getConnection(class, 0)
	}
	if class == Bulk && p.isDistant() {
		return p.pickBulkStripe()
	}
	// Calls that wait for the write interval are no backlog of the peer.
	maxCallCount := maxStripeCallCount * int(1+p.transport.pacer.getInterval()/time.Millisecond)
	for stripe := uint32(0); stripe < stripeCount && !p.isDistant(); stripe++ {
		if c := p.getConnection(class, stripe); c.countCalls() < maxCallCount {
			return c
		}
	}
	// A stripe that is still connecting would add its handshake to the latency.
	first := p.nextStripe.Add(1)
	for i := range uint32(stripeCount) {
		if c := p.getConnection(class, (first+i)%stripeCount); c.established.Load() {
			return c
		}
	}
	return p.getConnection(class, 0)
}

// pickBulkStripe returns the stripe with the fewest calls. It dials one more unless that is idle.
func (p *peer) pickBulkStripe() *connection {
	best := p.getConnection(Bulk, 0)
	lowestCount, unusedStripe := best.countCalls(), uint32(0)
	for stripe := uint32(1); stripe < maxBulkStripeCount && lowestCount > 0; stripe++ {
		c := p.connections[Bulk][stripe].Load()
		if c == nil {
			unusedStripe = cmp.Or(unusedStripe, stripe)
			continue
		}
		count := c.countCalls()
		if !c.established.Load() {
			count += handshakeCallCount
		}
		if count < lowestCount {
			best, lowestCount = c, count
		}
	}
	if lowestCount > 0 && unusedStripe != 0 {
		p.getConnection(Bulk, unusedStripe)
	}
	return best
}

// getConnection returns the connection of a stripe, which it begins to dial if there is none.
func (p *peer) getConnection(class Class, stripe uint32) *connection {
	slot := &p.connections[class][stripe]
	for {
		if c := slot.Load(); c != nil {
			return c
		}
		c := p.transport.newConnection(p.node)
		c.peer, c.slot, c.class = p, slot, class
		if slot.CompareAndSwap(nil, c) {
			helloMessage := hello{To: p.node, Class: class, Sequence: p.transport.dialCount.Add(1)}
			if !p.transport.spawn(func() { p.runConnection(c, helloMessage) }) {
				c.close(errClosed)
			}
			return c
		}
	}
}

func (p *peer) runConnection(c *connection, helloMessage hello) {
	s, err := p.dial(helloMessage)
	if err != nil {
		// A dial that was abandoned says nothing about the peer's present state.
		if c.slot.Load() == c {
			p.markUnreachable(err)
		}
		c.close(err)
		return
	}
	p.replied.Store(true)
	p.markReachable()
	c.attach(s)
	start := time.Now()
	c.readFrames()
	// Redialing at once detects a killed peer without waiting for the next heartbeat.
	if helloMessage.Class == Control && !p.unreachable.Load() && time.Since(start) >= tickInterval {
		p.getConnection(Control, 0)
	}
}

func (p *peer) dial(helloMessage hello) (*stream, error) {
	t := p.transport
	local := t.identity.Load()
	if local.node == 0 {
		return nil, errors.New("this node has not joined a cluster")
	}
	address := t.config.Resolve(p.node)
	if address == "" {
		return nil, errors.New("its address is unknown")
	}
	helloMessage.Cluster, helloMessage.From = local.cluster, local.node
	helloMessage.Incarnation, helloMessage.MaxOffset = t.incarnation, t.config.Clock.ConfiguredMaxOffset()
	s, roundTrip, err := t.dial(t.ctx, address, helloMessage)
	if err == nil {
		p.recordRoundTrip(roundTrip)
	}
	return s, err
}

func (p *peer) markReachable() {
	if p.unreachable.CompareAndSwap(true, false) {
		p.transport.config.Logger.Info("peer is reachable", "peer", p.node)
	}
}

// markUnreachable closes every connection: after an outage, a new one recovers faster than one
// whose retransmission timer has backed off.
func (p *peer) markUnreachable(cause error) {
	p.replied.Store(false)
	if !p.unreachable.Load() {
		p.lossCheck.Store(uint64(p.transport.BeginClockCheck()))
	}
	if !p.unreachable.Swap(true) && p.transport.ctx.Err() == nil {
		p.transport.config.Logger.Warn("peer is unreachable", "peer", p.node, "error", cause)
	}
	for class := range p.connections {
		for stripe := range p.connections[class] {
			if c := p.connections[class][stripe].Load(); c != nil {
				c.close(cause)
			}
		}
	}
}

func (p *peer) getRoundTrip() time.Duration { return time.Duration(p.roundTrip.Load()) }

func (p *peer) getRoutedRoundTrip() time.Duration {
	if current := p.getRoute(); current != nil {
		return current.roundTrip
	}
	return p.getRoundTrip()
}

func (p *peer) isReachable() bool { return !p.unreachable.Load() || p.getRoute() != nil }

func (p *peer) isDistant() bool { return p.getRoundTrip() >= distantRoundTrip }

func (p *peer) recordRoundTrip(roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTrips[p.roundTripCount%roundTripWindow] = max(roundTrip, 1) // Zero means unmeasured.
	p.roundTripCount++
	p.shortestRoundTrip = min(cmp.Or(p.shortestRoundTrip, roundTrip), roundTrip)
	// One peer's slow network is no reason to delay the writes to the others.
	if p.shortestRoundTrip < distantRoundTrip && !p.isSlow.Load() {
		p.transport.pacer.recordQueueDelay(roundTrip-p.shortestRoundTrip, p.transport.config.Scheduler.HasIdleTime())
	}
	p.roundTrip.Store(int64(slices.Min(p.roundTrips[:min(p.roundTripCount, roundTripWindow)])))
	p.hasRoundTripRisen.Store(roundTrip > p.getRoundTrip()*5/4+distantRoundTrip)
}
