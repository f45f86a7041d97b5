package hlc

import (
	"slices"
	"time"
)

// referenceLifetime is how long after its request a reading of a peer's clock is extrapolated. Whichever
// clocks step after the reading, it expires within their confirmationDelay, before a new time is used.
const referenceLifetime = LeaseDuration

// reference extrapolates one reading of a peer's clock. The zero value has expired.
type reference struct {
	peer    uint32
	reading Timestamp
	// The peer read its clock between these monotonic times.
	sent, received time.Duration
}

func (r *reference) isValid(now time.Duration) bool {
	return r.reading != 0 && now < r.sent+referenceLifetime
}

// getUpperBound returns a timestamp that the peer's clock has not passed at the monotonic time now.
func (r *reference) getUpperBound(now time.Duration) Timestamp {
	if !r.isValid(now) {
		return MaxTimestamp
	}
	age := max(now-r.sent, 0)
	return r.reading.Add(age + age/rateToleranceDivisor)
}

// getLowerBound returns a timestamp that the peer's clock has reached by the monotonic time now.
func (r *reference) getLowerBound(now time.Duration) Timestamp {
	if !r.isValid(now) {
		return 0
	}
	age := now - r.received
	return r.reading.Add(age * rateToleranceDivisor / (rateToleranceDivisor + 1))
}

// clockBounds holds the peers that are provably slowest and fastest. It is immutable once published.
// Neither bound assumes anything of the network; journal/design/clock-bounds.md has the argument.
type clockBounds struct {
	slowest, fastest reference
	// highestBase is the base of the fastest trusted clock, unless the path to it is clearly asymmetric.
	highestBase Timestamp
}

// getMaxUndetectedStep is how far every clock can move after a reading without being confirmed anew.
func (c *Clock) getMaxUndetectedStep() time.Duration { return 2 * c.stepTolerance }

// GetUncertaintyLimit returns a timestamp at or above every node's HLC. That is MaxOffset above
// the slowest clock that this node can bound, its own included.
func (c *Clock) GetUncertaintyLimit() Timestamp {
	base, elapsed := c.readAccepted()
	bounds, physical := c.bounds.Load(), base.Add(elapsed)
	limit := min(physical, bounds.slowest.getUpperBound(elapsed)).Add(c.MaxOffset())
	// A peer that has drifted more than E behind some clock must not make this node's reads stale.
	return min(max(limit, bounds.highestBase.Add(elapsed)), physical.Add(c.MaxOffset()))
}

// Spread is how far the clocks of a node's peers provably extend below and above its own. It tells a
// distant node of clocks that it does not measure.
type Spread struct{ Below, Above time.Duration }

// GetSpread is relative to ReadWallClock, and zero unless the clock is trusted.
func (c *Clock) GetSpread() (spread Spread) {
	base, now := c.readAccepted()
	bounds := c.bounds.Load()
	if r := bounds.slowest; r.isValid(now) {
		spread.Below = base.Add(r.sent).Sub(r.reading)
	}
	if r := bounds.fastest; r.isValid(now) {
		spread.Above = r.reading.Sub(base.Add(r.received))
	}
	return spread
}

// ListReferences returns the peers from which the bounds come, which should be measured frequently.
func (c *Clock) ListReferences() (peers []uint32) {
	bounds, now := c.bounds.Load(), time.Since(c.start)
	for _, r := range []reference{bounds.slowest, bounds.fastest} {
		if r.isValid(now) && !slices.Contains(peers, r.peer) {
			peers = append(peers, r.peer)
		}
	}
	return peers
}

// RequestTightBounds asks for frequent measurements of the reference peers. A bound loosens by a fifth
// of its age, which lengthens commit waits and reads of other regions' rows.
func (c *Clock) RequestTightBounds() {
	if !c.needsTightBounds.Load() {
		c.needsTightBounds.Store(true)
	}
}

// TakeTightBoundsRequest reports whether RequestTightBounds was called since the previous call.
func (c *Clock) TakeTightBoundsRequest() bool { return c.needsTightBounds.Swap(false) }

// updateBoundsLocked publishes the bounds that follow from the samples and from a new reading.
func (c *Clock) updateBoundsLocked(next reference, isTrusted bool) {
	bounds, now := *c.bounds.Load(), next.received
	lower, upper := next.getLowerBound(now), next.getUpperBound(now)
	for _, current := range []*reference{&bounds.slowest, &bounds.fastest} {
		if current.peer == next.peer &&
			(!isTrusted || lower > current.getUpperBound(now) || upper < current.getLowerBound(now)) {
			*current = reference{}
		}
	}
	if physical := Timestamp(c.acceptedBase.Load()).Add(now); isTrusted && c.state == stateTrusted {
		if upper < min(physical, bounds.slowest.getUpperBound(now)) && physical.Sub(upper) <= c.maxOffset {
			bounds.slowest = next
		}
		if lower > max(physical, bounds.fastest.getLowerBound(now)) && lower.Sub(physical) <= c.maxOffset {
			bounds.fastest = next
		}
	}
	bounds.highestBase = 0
	for _, s := range c.samples {
		if s.trusted {
			bounds.highestBase = max(bounds.highestBase, s.base.Add(s.spread.Above+s.uncertainty/asymmetryDivisor))
		}
	}
	c.bounds.Store(&bounds)
}
