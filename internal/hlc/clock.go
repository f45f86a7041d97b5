package hlc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/ctxtime"
)

// A change of the base up to E / stepToleranceDivisor is no step. minStepTolerance covers the jitter
// between a wall and a monotonic reading.
const (
	stepToleranceDivisor = 25
	minStepTolerance     = 500 * time.Microsecond
)

const (
	// rateToleranceDivisor lets one clock run up to a fifth faster than another. By default chrony slews
	// the wall and the monotonic clock by up to 1/12, so two rates can have the ratio 13/11.
	rateToleranceDivisor = 5
	// MaxLeaseDuration bounds a lease on the monotonic clock of any node (S3).
	MaxLeaseDuration = 500 * time.Millisecond
	// LeaseDuration is the time on the slowest clock in which the fastest advances by MaxLeaseDuration.
	LeaseDuration = MaxLeaseDuration * rateToleranceDivisor / (rateToleranceDivisor + 1)
)

// Clock is a hybrid logical clock that knows when it cannot be trusted.
//
// The wall clock minus the monotonic clock, called the base, is constant unless the wall clock
// steps. Every reading compares its base with the accepted one. After a step, Physical continues
// from the accepted base, Now follows messages only and Check fails, until the peers confirm the
// new base (monitor.go).
type Clock struct {
	maxOffset     time.Duration
	stepTolerance time.Duration
	start         time.Time // origin of monotonic readings

	skew             atomic.Int64
	acceptedBase     atomic.Int64
	suspect          atomic.Bool                 // set whenever Check may fail; written under mutex
	bounds           atomic.Pointer[clockBounds] // never nil; written under mutex
	needsTightBounds atomic.Bool
	// wasQuorumVerified is never cleared. isBehindQuorum is set after a step back that only a minority has confirmed.
	wasQuorumVerified, isBehindQuorum atomic.Bool

	mutex   sync.Mutex
	state   state
	floor   Timestamp // Check fails while the physical clock is below it
	waitEnd time.Time // Check fails until then
	// stepCeiling is at or above every node's HLC when this clock last stepped from a trusted time.
	stepCeiling Timestamp
	// waitsAfterConfirmation is set by an EstablishFloor that could not use the current time.
	waitsAfterConfirmation bool
	hasPeers               bool
	// hasQuorum, unless nil, is the function of SetQuorumCheck.
	hasQuorum  func(peers []uint32) bool
	errorBound errorBound
	// isProvisional is set until a quorum, or every serving peer, has agreed with the clock since its start or its last step.
	isProvisional bool
	// hasSeveralPeers is set once two peers have been measured.
	hasSeveralPeers bool
	samples         map[uint32]sample
	stepTime        time.Duration // monotonic time of the last step or RequireValidation; earlier samples are void
	stepBase        Timestamp     // the base after the last step, accepted or not
	quorumBase      Timestamp     // acceptedBase before any steps that only a minority confirmed

	_      [64]byte // keeps writes to latest off the cache line of the read-mostly fields
	latest atomic.Int64
}

// NewClock returns a trusted clock. maxOffset is E, the bound on the difference between any two
// nodes' physical clocks.
func NewClock(maxOffset time.Duration) *Clock {
	c := &Clock{
		maxOffset:     maxOffset,
		stepTolerance: max(maxOffset/stepToleranceDivisor, minStepTolerance),
		start:         time.Now(),
		samples:       make(map[uint32]sample),
	}
	c.stepBase = c.measureBase()
	c.quorumBase = c.stepBase
	c.acceptedBase.Store(int64(c.stepBase))
	c.bounds.Store(new(clockBounds))
	return c
}

// ConfiguredMaxOffset returns E.
func (c *Clock) ConfiguredMaxOffset() time.Duration { return c.maxOffset }

// MaxOffset bounds how far any HLC is ahead of a serving node's physical clock. It exceeds E, because
// all clocks can take an undetected step back, which no HLC follows.
func (c *Clock) MaxOffset() time.Duration { return c.maxOffset + c.getMaxUndetectedStep() }

// Now returns a timestamp above every one that the clock has returned or accepted. It follows the
// fastest nearby clock between that node's messages too, and never passes it (S1).
func (c *Clock) Now() Timestamp {
	base, elapsed := c.readAccepted()
	physical := int64(max(base.Add(elapsed),
		c.bounds.Load().fastest.getLowerBound(elapsed).Add(-c.getMaxUndetectedStep())))
	if !c.IsTrusted() {
		physical = 0 // This node still sends messages, which would carry a wrong time to those that serve.
	}
	for {
		latest := c.latest.Load()
		next := max(physical, latest+1)
		if c.latest.CompareAndSwap(latest, next) {
			return Timestamp(next)
		}
	}
}

// Latest returns the highest timestamp returned or accepted so far, without reading the wall clock.
func (c *Clock) Latest() Timestamp { return Timestamp(c.latest.Load()) }

// Physical returns the wall clock plus the injected skew, excluding any step not yet accepted.
func (c *Clock) Physical() Timestamp {
	base, elapsed := c.readAccepted()
	return base.Add(elapsed)
}

// Update advances the clock to remote. It rejects a timestamp more than E ahead of Physical (S2).
func (c *Clock) Update(remote Timestamp) error {
	latest := c.latest.Load()
	if int64(remote) <= latest {
		return nil
	}
	if lead := remote.Sub(c.Physical()); lead > c.maxOffset {
		return fmt.Errorf("timestamp is %v ahead of the local clock; the maximum offset is %v", lead, c.maxOffset)
	}
	for int64(remote) > latest && !c.latest.CompareAndSwap(latest, int64(remote)) {
		latest = c.latest.Load()
	}
	return nil
}

// WaitUntil blocks until Now is at least target, ctx ends, or WaitUntilServing fails.
func (c *Clock) WaitUntil(ctx context.Context, target Timestamp) error {
	for {
		// Messages can hold the HLC ahead of the physical clock, so remaining is the shortest
		// possible wait. Without them the HLC stands still, which the lower limit allows for.
		remaining := target.Sub(c.Now())
		if remaining <= 0 {
			return nil
		}
		if !c.IsTrusted() {
			if err := c.WaitUntilServing(ctx); err != nil {
				return err
			}
			continue
		}
		c.RequestTightBounds()
		remaining = max(remaining, min(target.Sub(c.Physical()), time.Millisecond))
		if err := ctxtime.Sleep(ctx, remaining); err != nil {
			return err
		}
	}
}

// SetSkew sets the offset added to the wall clock. Once the clock is in use, a change is a step.
func (c *Clock) SetSkew(skew time.Duration) {
	c.skew.Store(int64(skew))
	c.Physical()
}

// AddDrift simulates drift, which moves the wall and the monotonic clock alike and so is no step.
// amount must be below the step tolerance.
func (c *Clock) AddDrift(amount time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.skew.Add(int64(amount))
	c.acceptedBase.Add(int64(amount))
	c.stepBase, c.quorumBase = c.stepBase.Add(amount), c.quorumBase.Add(amount)
	for peer, shifted := range c.samples {
		shifted.base = shifted.base.Add(amount)
		c.samples[peer] = shifted
	}
}

func (c *Clock) read() (base Timestamp, elapsed time.Duration) {
	now := time.Now()
	elapsed = now.Sub(c.start)
	return Timestamp(now.UnixNano() + c.skew.Load()).Add(-elapsed), elapsed
}

// readAccepted is read without any step that is not yet accepted.
func (c *Clock) readAccepted() (base Timestamp, elapsed time.Duration) {
	base, elapsed = c.read()
	if c.isStep(base) {
		base = c.handleStep()
	}
	return base, elapsed
}

// measureBase returns the median of three readings, because a thread that is preempted between
// the two halves of one reading gets a wrong base.
func (c *Clock) measureBase() Timestamp {
	first, _ := c.read()
	second, _ := c.read()
	third, _ := c.read()
	return max(min(first, second), min(max(first, second), third))
}

func (c *Clock) isStep(base Timestamp) bool {
	return base.Sub(Timestamp(c.acceptedBase.Load())).Abs() > c.stepTolerance
}

// handleStep records a suspected step and returns the base that readings must use.
func (c *Clock) handleStep() Timestamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.detectStepLocked()
	return Timestamp(c.acceptedBase.Load())
}
