package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
)

// A suspension can stop all clocks of a machine, which then cannot tell that its readings are old. A neighbour's
// reply to a call that was sent after a reading shows that they are not (S2). Any call serves, so only a reader that
// finds no such reply sends a probe, which all waiting readers share.

const (
	// minProbeTimeout, plus a round trip, is the wait for one neighbour before the next is probed too.
	minProbeTimeout = 3 * time.Millisecond
	// maxProbeTimeout bounds the doubling of a reader's wait.
	maxProbeTimeout = 50 * time.Millisecond
)

// ClockCheck identifies a reading of the clock that no peer may have confirmed yet. The zero value needs no confirmation.
type ClockCheck uint64

var (
	// ErrClockCheckVoid means that the clock was distrusted after the reading, and so may have been corrected since.
	ErrClockCheckVoid = errors.New("the clock was distrusted before a peer had confirmed its reading")
	// ErrClockCheckTimeout means that no peer has confirmed the reading in time.
	ErrClockCheckTimeout = errors.New("no other node has confirmed the clock of this node")
)

type clockCheckWaiter struct {
	check  ClockCheck
	signal *eventloop.Signal
}

type clockChecker struct {
	// The checks through lastVoid have failed, and the others through lastConfirmed have passed.
	lastBegun, lastConfirmed, lastVoid atomic.Uint64
	hasWaiters                         atomic.Bool

	mutex   sync.Mutex
	waiters []clockCheckWaiter
	// target is the peer that was probed last. probeDeadline is zero once it has confirmed that probe.
	target        *peer
	probeDeadline time.Duration
}

// BeginClockCheck follows a reading of the clock.
func (t *Transport) BeginClockCheck() ClockCheck {
	if !t.config.DetectsSuspensions {
		return 0
	}
	return ClockCheck(t.clockChecker.lastBegun.Add(1))
}

// IsClockConfirmed reports whether WaitForClockCheck would return nil without a wait.
func (t *Transport) IsClockConfirmed(check ClockCheck) bool {
	c := &t.clockChecker
	return check == 0 || uint64(check) <= c.lastConfirmed.Load() && uint64(check) > c.lastVoid.Load()
}

// WaitForClockCheck waits until deadline for a peer to confirm the reading of check.
func (t *Transport) WaitForClockCheck(ctx context.Context, check ClockCheck, deadline time.Time) error {
	c := &t.clockChecker
	w := t.waiters.Get().(*waiter)
	defer t.waiters.Put(w)
	for wait := minProbeTimeout; !t.IsClockConfirmed(check); wait = min(2*wait, maxProbeTimeout) {
		if uint64(check) <= c.lastVoid.Load() {
			return ErrClockCheckVoid
		} else if err := context.Cause(ctx); err != nil {
			return err
		} else if !time.Now().Before(deadline) {
			return ErrClockCheckTimeout
		}
		c.addWaiter(clockCheckWaiter{check, w.completed})
		if roundTrip := t.maybeProbeClock(); !t.IsClockConfirmed(check) {
			w.completed.WaitOrCancel(ctx, nil, min(wait+roundTrip, time.Until(deadline)))
		}
		c.removeWaiter(w.completed)
	}
	return nil
}

func (c *clockChecker) addWaiter(w clockCheckWaiter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = append(c.waiters, w)
	c.hasWaiters.Store(true)
}

func (c *clockChecker) removeWaiter(signal *eventloop.Signal) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = slices.DeleteFunc(c.waiters, func(w clockCheckWaiter) bool { return w.signal == signal })
	c.hasWaiters.Store(len(c.waiters) > 0)
}

// confirmThrough follows the reply to a call that was sent when last was the latest check.
func (c *clockChecker) confirmThrough(last ClockCheck) {
	for previous := c.lastConfirmed.Load(); uint64(last) > previous; previous = c.lastConfirmed.Load() {
		if c.lastConfirmed.CompareAndSwap(previous, uint64(last)) && c.hasWaiters.Load() {
			c.notifyWaiters(last)
		}
	}
}

func (c *clockChecker) notifyWaiters(last ClockCheck) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waiters = slices.DeleteFunc(c.waiters, func(w clockCheckWaiter) bool {
		if w.check <= last {
			w.signal.Notify()
		}
		return w.check <= last
	})
	c.hasWaiters.Store(len(c.waiters) > 0)
}

// voidChecks runs in every tick in which the clock is distrusted.
func (c *clockChecker) voidChecks() { c.lastVoid.Store(c.lastBegun.Load()) }

// maybeProbeClock sends a probe unless a timely one is under way, and returns the round-trip time to its target.
// A node that is alone in its region confirms all checks itself, because its reads would otherwise leave the region.
func (t *Transport) maybeProbeClock() time.Duration {
	c, now := &t.clockChecker, t.readMonotonicClock()
	c.mutex.Lock()
	target, isAlone := c.target, false
	isDue := target == nil || now >= c.probeDeadline
	if isDue && (target == nil || c.probeDeadline != 0 || target.unreachable.Load() || target.isSlow.Load() || !target.isNeighbour()) {
		target, isAlone = t.findNextProbeTarget(target)
	}
	if c.target = target; isDue && target != nil {
		c.probeDeadline = now + minProbeTimeout + target.getRoundTrip()
	}
	c.mutex.Unlock()
	if isAlone {
		c.confirmThrough(ClockCheck(c.lastBegun.Load()))
	}
	if target == nil {
		return 0
	} else if isDue {
		t.probeClock(target)
	}
	return target.getRoundTrip()
}

func (p *peer) isNeighbour() bool {
	getRegion := p.transport.config.GetRegion
	region := getRegion(p.node)
	return region != 0 && region == getRegion(p.transport.identity.Load().node)
}

// findNextProbeTarget returns the reachable neighbour that follows previous, which may be nil, in a cycle. A suspension
// may be why none is reachable, so the node is alone only once a distant peer has confirmed its clock since.
func (t *Transport) findNextProbeTarget(previous *peer) (target *peer, isAlone bool) {
	var neighbours, others []*peer
	hasLostNeighbour := false
	for node, p := range *t.peers.Load() {
		switch {
		case t.isSelf(node):
		case p.unreachable.Load():
			hasLostNeighbour = hasLostNeighbour || p.isNeighbour() && p.lossCheck.Load() > t.clockChecker.lastConfirmed.Load()
		case p.isNeighbour():
			neighbours = append(neighbours, p)
		default:
			others = append(others, p)
		}
	}
	if len(neighbours) == 0 && hasLostNeighbour {
		neighbours = others
	}
	if len(neighbours) == 0 {
		return nil, !hasLostNeighbour
	}
	// The cycle starts after this node, so the nodes of a region probe different peers.
	last := t.identity.Load().node
	if previous != nil {
		last = previous.node
	}
	return slices.MinFunc(neighbours, func(a, b *peer) int { return cmp.Compare(a.node-last-1, b.node-last-1) }), false
}

func (t *Transport) probeClock(target *peer) {
	c, clock := &t.clockChecker, t.config.Clock
	last := ClockCheck(c.lastBegun.Load())
	setFlag(&target.used)
	target.getConnection(Control, 0).sendRequest(methodHeartbeat, nil, func(payload []byte, err error) {
		var reply heartbeatReply
		if err == nil {
			_, err = codec.DecodePrefix(payload, &reply)
		}
		if err != nil {
			return
		} else if reply.Trusted && reply.Physical.Sub(clock.Physical()) > clock.ConfiguredMaxOffset() {
			target.offsetSuspect.Store(true)
			return
		}
		c.mutex.Lock()
		if c.target == target {
			c.probeDeadline = 0
		}
		c.mutex.Unlock()
		if c.confirmThrough(last); c.hasWaiters.Load() {
			t.maybeProbeClock()
		}
	})
}
