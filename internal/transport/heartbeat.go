package transport

import (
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

	// The time from an unanswered heartbeat until the peer is unreachable. A distant peer also gets
	// retransmissionRoundTrips, which covers a lost heartbeat followed by a lost reply.
	nearbyTimeout            = 400 * time.Millisecond
	minDistantTimeout        = 900 * time.Millisecond
	retransmissionRoundTrips = 4
	firstContactTimeout      = 1500 * time.Millisecond

	// offsetInterval is the time between clock measurements of a peer whose replies make heartbeats
	// unnecessary.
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
	// validationPollInterval is how often ValidateClock checks the clock.
	validationPollInterval = 10 * time.Millisecond
)

// MaxFailureDetectionTime bounds the time until a call to a dead peer fails, at round trips of up to 300 ms.
const MaxFailureDetectionTime = 2 * time.Second

// failureDetector belongs to the heartbeat goroutine. Its durations advance by tickInterval per
// tick, not with the clock, so time during which this process did not run counts against no peer.
type failureDetector struct {
	sinceUse       time.Duration
	sinceHeartbeat time.Duration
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
	for ctxtime.WaitForTick(t.ctx, tickInterval) == nil {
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
		wasTrusted = trusted
		previousUsedCount := usedCount
		usedCount = 0
		for _, p := range *t.peers.Load() {
			p.detectFailure()
			p.maintainRoute()
			if p.detector.sinceUse < unusedAfter {
				usedCount++
			}
			if p.offsetSuspect.Swap(false) || !trusted || p.isHeartbeatDue(previousUsedCount) ||
				clock.IsReference(uint32(p.node)) {
				p.sendHeartbeat()
			}
		}
		t.updateSlowness()
		if clock.TakeTightBoundsRequest() {
			tightBoundsUntil = time.Now().Add(tightBoundsDuration)
		}
		if time.Now().Before(tightBoundsUntil) {
			t.config.Scheduler.StartUrgentTask(t.measureReferences)
		}
	}
}

// measureReferences measures the nearby peers that bound the clock, until the next tick.
func (t *Transport) measureReferences() {
	var references []*peer
	for _, p := range *t.peers.Load() {
		if !p.isDistant() && !p.unreachable.Load() && t.config.Clock.IsReference(uint32(p.node)) {
			references = append(references, p)
		}
	}
	for range tickInterval/referenceInterval - 1 {
		if len(references) == 0 || ctxtime.WaitForTick(t.ctx, referenceInterval) != nil {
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
	if p.used.Swap(false) {
		d.sinceUse, d.awaitsReply = 0, true
	}
	if p.answeredCall.Swap(false) {
		d.sinceTraffic = 0
	}
	hasReplied, hasRepliedThroughRelay := p.replied.Swap(false), p.repliedThroughRelay.Swap(false)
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

func (p *peer) isHeartbeatDue(usedPeerCount int) bool {
	d := &p.detector
	interval := nearbyHeartbeatInterval
	if d.sinceUse >= unusedAfter {
		interval = unusedHeartbeatInterval
	} else if p.isDistant() {
		interval = distantHeartbeatInterval
	}
	if p.unreachable.Load() {
		// Callers avoid an unreachable peer, so disuse must not delay noticing its return.
		interval = min(interval, maxRedialInterval)
	}
	if d.sinceHeartbeat < interval {
		return false
	}
	if d.sinceHeartbeat >= min(max(offsetInterval, time.Duration(usedPeerCount)*sharedHeartbeatInterval),
		maxOffsetInterval) {
		return true
	}
	if d.sinceTraffic < interval {
		return false
	}
	isAwaited := d.awaitsReply || d.waiting
	return usedPeerCount <= maxCloselyMonitoredCount || isAwaited || p.unreachable.Load() || p.hasOutstandingCall()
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
	p.detector.sinceHeartbeat, p.detector.waiting = 0, true
	p.measureClock()
}

func (p *peer) measureClock() {
	c := p.getConnection(Control, 0)
	if !c.established.Load() {
		return // The handshake serves as the heartbeat.
	}
	sent := time.Now()
	c.sendRequest(methodHeartbeat, nil, func(payload []byte, err error) {
		var reply heartbeatReply
		var trailer heartbeatTrailer
		if err == nil {
			payload, err = codec.DecodePrefix(payload, &reply)
		}
		if err != nil || len(payload) > 0 && codec.Decode(payload, &trailer) != nil {
			return
		}
		received := time.Now()
		p.markReachable()
		p.recordReply(received.Sub(sent), &reply)
		p.transport.config.Clock.RecordMeasurement(uint32(p.node),
			hlc.Measurement{
				Sent: sent, Received: received, Physical: reply.Physical, Trusted: reply.Trusted, Spread: reply.Spread,
				IsQuorumVerified: reply.IsQuorumVerified, IsConfirmed: trailer.IsConfirmed,
			})
	})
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
