package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
)

const (
	methodHeartbeat Method = iota + 1
	methodProbe            // a heartbeat that counts as traffic, and so replaces most others
	methodRelay            // from the source to the relay
	methodRelayed          // from the relay to the destination
)

const (
	tickInterval = 100 * time.Millisecond

	// The time without a reply after which a heartbeat is sent.
	nearbyHeartbeatInterval  = tickInterval
	distantHeartbeatInterval = 3 * tickInterval
	unusedHeartbeatInterval  = 5 * time.Second
	maxRedialInterval        = time.Second
	// The time between the receipts for a stream of one-way messages, for which each postpones a heartbeat.
	nearbyReceiptInterval  = tickInterval
	distantReceiptInterval = keepaliveInterval

	// The time from an unanswered heartbeat until the peer is unreachable. A distant peer also gets
	// retransmissionRoundTrips, which covers a lost heartbeat followed by a lost reply.
	nearbyTimeout            = 400 * time.Millisecond
	minDistantTimeout        = 900 * time.Millisecond
	retransmissionRoundTrips = 4
	firstContactTimeout      = 1500 * time.Millisecond

	// offsetInterval is the time between clock measurements of a nearby peer whose replies or receipts make heartbeats
	// unnecessary. A distant one, whose measurements are imprecise, gets maxOffsetInterval.
	offsetInterval = time.Second
	// A node that uses more than maxCloselyMonitoredCount peers uses most of them only now and then. It
	// sends those that have replied since their last use about one heartbeat per sharedHeartbeatInterval
	// in total, and at least one per maxOffsetInterval each.
	maxCloselyMonitoredCount = 16
	sharedHeartbeatInterval  = 25 * time.Millisecond
	maxOffsetInterval        = 3 * time.Second
	// referenceInterval is the time between measurements of a nearby peer that bounds the clock, for
	// tightBoundsDuration after hlc.Clock.RequestTightBounds.
	referenceInterval   = tickInterval / 5
	tightBoundsDuration = 3 * time.Second
	// unusedAfter is the time without use after which a peer is monitored only loosely.
	unusedAfter = 10 * time.Second
	// The unused peers share one heartbeat per tick, and one more for each usedPeersPerUnusedHeartbeat peers in use.
	// A clock sample lasts 100 ticks, so theirs can still outvote those of the peers in use (S2).
	usedPeersPerUnusedHeartbeat = 50
	// validationPollInterval is how often ValidateClock checks the clock.
	validationPollInterval = 10 * time.Millisecond
)

// MaxFailureDetectionTime bounds the time until a call to a dead peer fails, at round trips of up to 300 ms.
const MaxFailureDetectionTime = 2 * time.Second

// failureDetector belongs to the heartbeat goroutine. Its durations advance by tickInterval per
// tick, not with the clock, so time during which this process did not run counts against no peer.
type failureDetector struct {
	sinceUse       time.Duration
	sinceHeartbeat time.Duration // or since the last answered probe
	sinceReceipt   time.Duration // rounded to the nearest tick
	sinceTraffic   time.Duration // since the last reply to anything but a heartbeat
	awaitsReply    bool          // the peer was used after the tick of its last reply
	waiting        bool          // a heartbeat was sent after the last reply
	waitTime       time.Duration // since the first such heartbeat
}

type heartbeatReply struct {
	IsQuorumVerified bool
	Physical         hlc.Timestamp
	Trusted          bool
	Spread           hlc.Spread
	Quality          linkQuality
	IsSlow           bool
	// LossToCaller is the loss of what the replying node sends to the caller.
	LossToCaller lossRate
}

func (r *heartbeatReply) Code(c *codec.Codec) {
	codec.Int(c, &r.Physical)
	codec.Bool(c, &r.Trusted)
	codec.Int(c, &r.Spread.Below)
	codec.Int(c, &r.Spread.Above)
	r.Quality.Code(c)
	codec.Bool(c, &r.IsSlow)
	codec.Uint(c, &r.LossToCaller)
	codec.Bool(c, &r.IsQuorumVerified)
}

// heartbeatTrailer follows a heartbeatReply once the cluster requires version 6.
type heartbeatTrailer struct{ IsConfirmed bool }

func (r *heartbeatTrailer) Code(c *codec.Codec) { codec.Bool(c, &r.IsConfirmed) }

// ValidateClock blocks until the clock may be used: peers have confirmed it, unless there are
// none, and it has passed its floor. Call it before anything takes a timestamp, so that a wrong
// wall clock never enters the HLC.
func (t *Transport) ValidateClock(ctx context.Context, peers []clusterid.NodeID) error {
	clock := t.config.Clock
	peers = slices.DeleteFunc(slices.Clone(peers), t.isSelf)
	if len(peers) > 0 {
		clock.RequireValidation()
	}
	for {
		for _, node := range peers {
			t.usePeer(node)
		}
		err := clock.Check()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || ctxtime.Sleep(t.ctx, validationPollInterval) != nil {
			return errors.Join(ctx.Err(), err)
		}
	}
}

func (t *Transport) runHeartbeats() {
	clock := t.config.Clock
	wasTrusted, usedCount := true, 0
	var tightBoundsUntil time.Time
	for ctxtime.WaitForSharedTick(t.ctx, tickInterval) == nil {
		var awaitedPeers []uint32
		if !clock.IsTrusted() {
			awaitedPeers = t.listReachablePeers()
		}
		clock.EvaluateOffsets(awaitedPeers...)
		trusted := clock.IsTrusted()
		if trusted && !wasTrusted {
			t.config.Logger.Info("peers confirmed the clock")
		} else if !trusted && wasTrusted {
			t.config.Logger.Warn("not serving until peers confirm the clock", "error", clock.Check())
		}
		if wasTrusted = trusted; !trusted {
			t.clockChecker.voidChecks()
		}
		usedCount = t.monitorPeers(trusted, usedCount)
		t.checkConnections()
		t.updateSlowness()
		if clock.TakeTightBoundsRequest() {
			tightBoundsUntil = time.Now().Add(tightBoundsDuration)
		}
		if time.Now().Before(tightBoundsUntil) {
			t.config.Scheduler.StartUrgentTask(t.measureReferences)
		}
	}
}

// monitorPeers runs once per tick, and returns the number of peers in use.
func (t *Transport) monitorPeers(isClockTrusted bool, previousUsedCount int) (usedCount int) {
	var dueUnusedPeers []*peer
	references, awaitsQuorum := t.config.Clock.ListReferences(), t.config.Clock.AwaitsQuorum()
	for _, p := range *t.peers.Load() {
		p.detectFailure()
		p.maintainRoute()
		d := &p.detector
		if d.sinceUse < unusedAfter {
			usedCount++
		}
		isUnmeasuredReference := d.sinceHeartbeat > 0 && slices.Contains(references, uint32(p.node))
		switch {
		case takeFlag(&p.offsetSuspect) || !isClockTrusted || isUnmeasuredReference:
			p.sendHeartbeat()
		case !p.isHeartbeatDue(previousUsedCount):
		case d.sinceUse >= unusedAfter && !p.unreachable.Load() && !awaitsQuorum:
			dueUnusedPeers = append(dueUnusedPeers, p)
		default:
			p.sendHeartbeat()
		}
	}
	for range min(1+usedCount/usedPeersPerUnusedHeartbeat, len(dueUnusedPeers)) {
		slices.MaxFunc(dueUnusedPeers, func(a, b *peer) int {
			return cmp.Compare(a.detector.sinceHeartbeat, b.detector.sinceHeartbeat)
		}).sendHeartbeat()
	}
	return usedCount
}

// measureReferences measures the nearby peers that bound the clock, until the next tick.
func (t *Transport) measureReferences() {
	var references []*peer
	for _, node := range t.config.Clock.ListReferences() {
		if p := t.getPeer(clusterid.NodeID(node)); !p.isDistant() && !p.unreachable.Load() {
			references = append(references, p)
		}
	}
	for range tickInterval/referenceInterval - 1 {
		if len(references) == 0 || ctxtime.WaitForSharedTick(t.ctx, referenceInterval) != nil {
			return
		}
		for _, p := range references {
			p.measureClock()
		}
	}
}

func (t *Transport) listReachablePeers() (nodes []uint32) {
	for _, p := range *t.peers.Load() {
		if !p.unreachable.Load() {
			nodes = append(nodes, uint32(p.node))
		}
	}
	return nodes
}

func (p *peer) detectFailure() {
	d := &p.detector
	d.sinceUse += tickInterval
	d.sinceHeartbeat += tickInterval
	d.sinceTraffic += tickInterval
	d.sinceReceipt += tickInterval
	if receivedAt := p.receipts.receivedAt.Load(); receivedAt != 0 {
		p.receipts.receivedAt.CompareAndSwap(receivedAt, 0)
		d.sinceReceipt = 0
		// A distant peer holds its receipts back for a tick on average.
		if p.isDistant() || p.transport.readMonotonicClock()-time.Duration(receivedAt) > tickInterval/2 {
			d.sinceReceipt = tickInterval
		}
	}
	if takeFlag(&p.answeredProbe) {
		d.sinceHeartbeat = 0
	}
	if takeFlag(&p.used) {
		d.sinceUse, d.awaitsReply = 0, true
	}
	if takeFlag(&p.answeredCall) {
		d.sinceTraffic = 0
	}
	hasReplied, hasRepliedThroughRelay := takeFlag(&p.replied), takeFlag(&p.repliedThroughRelay)
	if hasReplied || hasRepliedThroughRelay {
		p.sinceReply.Store(int64(2 * tickInterval)) // the past tick and the next
	} else {
		p.sinceReply.Add(int64(tickInterval))
	}
	if hasReplied || p.unreachable.Load() {
		d.awaitsReply, d.waiting, d.waitTime = false, false, 0
	} else if d.waiting {
		d.waitTime += tickInterval
		if d.waitTime >= p.getTimeout() {
			p.markUnreachable(errNoHeartbeat)
		}
	}
}

func (p *peer) getTimeout() time.Duration {
	switch roundTrip := p.getRoundTrip(); {
	case roundTrip == 0:
		return firstContactTimeout
	case p.isDistant():
		return max(minDistantTimeout, nearbyTimeout+retransmissionRoundTrips*roundTrip)
	}
	return nearbyTimeout
}

func (p *peer) getIntervals() (heartbeatInterval, receiptInterval time.Duration) {
	if p.isDistant() {
		return distantHeartbeatInterval, distantReceiptInterval
	}
	return nearbyHeartbeatInterval, nearbyReceiptInterval
}

func (p *peer) isHeartbeatDue(usedPeerCount int) bool {
	d := &p.detector
	interval, receiptInterval := p.getIntervals()
	measurementInterval := min(max(offsetInterval, time.Duration(usedPeerCount)*sharedHeartbeatInterval), maxOffsetInterval)
	if p.isDistant() {
		measurementInterval = maxOffsetInterval
	}
	if d.sinceUse >= unusedAfter {
		interval = unusedHeartbeatInterval
	}
	if p.unreachable.Load() {
		// Callers avoid an unreachable peer, so disuse must not delay noticing its return.
		return d.sinceHeartbeat >= min(interval, maxRedialInterval)
	}
	switch {
	case d.sinceHeartbeat < interval:
		return false
	case d.sinceHeartbeat >= measurementInterval, p.isDistant() && p.hasRoundTripRisen.Load():
		return true
	case d.sinceTraffic < interval:
		return false
	case d.waiting:
		return true
	case d.sinceReceipt > receiptInterval && (usedPeerCount <= maxCloselyMonitoredCount || d.awaitsReply):
		return true
	}
	return p.hasOutstandingCall() // A receipt may be older than the call.
}

func (p *peer) hasOutstandingCall() bool {
	for class := range p.connections {
		for stripe := range p.connections[class] {
			if c := p.connections[class][stripe].Load(); c != nil && c.countCalls() > 0 {
				return true
			}
		}
	}
	return false
}

// sendHeartbeat also redials an unreachable peer.
func (p *peer) sendHeartbeat() {
	d := &p.detector
	// If only a receipt has postponed this heartbeat, the timeout began a tick ago, when the next receipt was due.
	if interval, receiptInterval := p.getIntervals(); !d.waiting && d.sinceReceipt == receiptInterval+tickInterval &&
		min(d.sinceHeartbeat, d.sinceTraffic) > interval {
		d.waitTime = tickInterval
	}
	d.sinceHeartbeat, d.waiting = 0, true
	p.measureClock()
}

func (p *peer) measureClock() {
	c := p.getConnection(Control, 0)
	if !c.established.Load() {
		return // The handshake serves as the heartbeat.
	}
	sent := time.Now()
	c.sendRequest(methodHeartbeat, nil, func(payload []byte, err error) {
		if err == nil && p.recordReply(sent, payload) != nil {
			p.markReachable()
		}
	})
}

// recordReply takes the reply to a heartbeat or a probe. It returns nil if payload is malformed.
func (p *peer) recordReply(sent time.Time, payload []byte) *heartbeatReply {
	received := time.Now()
	var reply heartbeatReply
	var trailer heartbeatTrailer
	payload, err := codec.DecodePrefix(payload, &reply)
	if err != nil || len(payload) > 0 && codec.Decode(payload, &trailer) != nil {
		return nil
	}
	p.reportedQuality.Store(&reply.Quality)
	p.isSlow.Store(reply.IsSlow)
	p.recordRoundTrip(received.Sub(sent))
	p.transport.config.Clock.RecordMeasurement(uint32(p.node), hlc.Measurement{
		Sent: sent, Received: received, Physical: reply.Physical, Trusted: reply.Trusted, Spread: reply.Spread,
		IsQuorumVerified: reply.IsQuorumVerified, IsConfirmed: trailer.IsConfirmed,
	})
	return &reply
}

func (t *Transport) handleHeartbeat(request Request) {
	clock := t.config.Clock
	reply := heartbeatReply{
		Physical: clock.ReadWallClock(), Trusted: clock.IsTrusted(), Spread: clock.GetSpread(),
		Quality: t.latency.getQuality(), IsSlow: t.latency.isSlow(), IsQuorumVerified: clock.IsQuorumVerified(),
	}
	if request.connection != nil {
		reply.LossToCaller = request.connection.traffic.loss.getRate()
	}
	payload := codec.Append(nil, &reply)
	if t.GetRequiredVersion() >= clusterversion.Version6 {
		payload = codec.Append(payload, &heartbeatTrailer{clock.IsConfirmed()})
	}
	request.Reply(payload)
}
