package hlc

import (
	"context"
	"maps"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
)

const (
	// sampleLifetime is how long a peer's offset counts without a new measurement.
	sampleLifetime = 10 * time.Second
	// preciseSampleLifetime is how long a sample is preferred to later ones with a larger error.
	preciseSampleLifetime = 3 * time.Second
	// trustedPeerTimeout is how long after a step only peers that did not step can confirm it.
	trustedPeerTimeout = time.Second
	// awaitedPeerTimeout is how long after a start or a step an unmeasured peer delays the confirmation.
	awaitedPeerTimeout = 3 * time.Second
	// asymmetryDivisor gives the part of a sample's uncertainty that an ordinary path uses up.
	asymmetryDivisor = 16
	// confirmationAsymmetryDivisor replaces it for a clock that is not yet trusted, where any allowance
	// admits a clock that far beyond E.
	confirmationAsymmetryDivisor = 64
	// confirmationDelay is the shortest time from a start or a step to the use of the new time. By then
	// earlier readings have expired, and a lease that did not age during a suspension has ended (S3).
	confirmationDelay = MaxLeaseDuration
	// confirmationTimeout is how long after a step callers wait for the peers instead of failing.
	confirmationTimeout      = trustedPeerTimeout + confirmationDelay
	confirmationPollInterval = 10 * time.Millisecond
)

type state uint8

const (
	stateTrusted     state = iota
	stateUnvalidated       // not yet compared with any peer
	stateStepped           // the wall clock stepped, and the peers have not confirmed it
	stateExceeded          // the offset from the peers provably exceeds E
)

var stateDescriptions = [...]string{
	stateUnvalidated: "has not been validated against its peers",
	stateStepped:     "stepped, and its peers have not confirmed the new time",
	stateExceeded:    "differs too much from those of its peers",
}

// sample is a measurement of a peer's physical clock against the local monotonic clock.
type sample struct {
	base        Timestamp     // the local base at which the offset would be zero
	uncertainty time.Duration // half the round trip
	receiveTime time.Duration // monotonic
	trusted     bool          // the peer trusted its own clock
	isConfirmed bool          // and that clock was not provisional
	spread      Spread
}

// getFarthestBase returns the end of the peer's spread that is farther from base.
func (s sample) getFarthestBase(base Timestamp) Timestamp {
	lowest, highest := s.base.Add(-s.spread.Below), s.base.Add(s.spread.Above)
	if base.Sub(lowest) > highest.Sub(base) {
		return lowest
	}
	return highest
}

// estimateDistance returns the distance from base to the farthest clock that the peer knows of, unless
// the path to the peer is asymmetric.
func (s sample) estimateDistance(base Timestamp) time.Duration {
	return s.getFarthestBase(base).Sub(base).Abs() - s.uncertainty/confirmationAsymmetryDivisor
}

// Measurement is one heartbeat's reading of a peer's clock.
type Measurement struct {
	Sent, Received time.Time
	// Physical, Trusted and Spread are the peer's ReadWallClock, IsTrusted and GetSpread.
	Physical Timestamp
	Trusted  bool
	Spread   Spread
	// IsQuorumVerified and IsConfirmed are the results of the peer's methods of those names.
	IsQuorumVerified, IsConfirmed bool
}

// Check returns a 58R01 error while this node must not serve (S2). Call it after taking the
// reading to rely on: the reading is what detects a step.
func (c *Clock) Check() error {
	if !c.suspect.Load() {
		return nil
	}
	physical := c.Physical()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.state != stateTrusted {
		return pgerror.New(pgerror.RegionUnavailable, "the clock of this node %s (maximum clock offset %v)",
			stateDescriptions[c.state], c.maxOffset)
	}
	if err := c.checkErrorBoundLocked(); err != nil {
		return err
	}
	if c.isBehindQuorum.Load() { // The leases that this node has were measured on the clocks of the quorum.
		return pgerror.New(pgerror.RegionUnavailable,
			"the clock of this node has stepped back by %v, and cannot be compared with those of most global voters", c.quorumBase.Sub(c.stepBase))
	}
	if wait := max(c.floor.Sub(physical), time.Until(c.waitEnd)); wait > 0 {
		return pgerror.New(pgerror.RegionUnavailable,
			"the clock of this node must advance by %v to pass the timestamps and leases that it may have issued", wait)
	}
	c.suspect.Store(false)
	return nil
}

// WaitUntilServing is Check, but gives the peers the time to confirm a recent step.
func (c *Clock) WaitUntilServing(ctx context.Context) error {
	for {
		if err := c.Check(); err == nil || !c.hasSteppedRecently() {
			return err
		}
		if err := ctxtime.Sleep(ctx, confirmationPollInterval); err != nil {
			return err
		}
	}
}

func (c *Clock) hasSteppedRecently() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasPeers && time.Since(c.start)-c.stepTime < confirmationTimeout
}

// ReadWallClock is Physical including a step that is not yet accepted, so that clocks which all
// stepped together can confirm each other.
func (c *Clock) ReadWallClock() Timestamp {
	base, elapsed := c.read()
	if c.isStep(base) {
		c.handleStep()
	}
	return base.Add(elapsed)
}

// IsTrusted reports whether peers should judge their clocks by this one.
func (c *Clock) IsTrusted() bool {
	if !c.suspect.Load() {
		return true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state == stateTrusted
}

// IsConfirmed reports whether the clock is trusted, and not provisional.
func (c *Clock) IsConfirmed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state == stateTrusted && !c.isProvisional
}

// SetFloor makes Check fail until the clock is above every timestamp issued before a restart.
// Those were at most E ahead of a correct clock; stored, the highest timestamp found on disk,
// covers a clock that was set back in between.
func (c *Clock) SetFloor(stored Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The wait is monotonic because the wall clock may yet turn out to be wrong.
	c.floor, c.waitEnd = max(c.floor, stored+1), time.Now().Add(c.maxOffset+1)
	c.suspect.Store(true)
}

// GetFloor returns the timestamp that Physical must reach after a restart, or after a confirmed step back.
func (c *Clock) GetFloor() Timestamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.floor
}

// EstablishFloor returns a timestamp such that, once Now has passed it and Check succeeds, Now is above
// every timestamp that any node issued before the call (S3).
func (c *Clock) EstablishFloor() Timestamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	base := c.detectStepLocked()
	if c.state != stateTrusted {
		// Other clocks may have stepped along with this one, and have been confirmed already.
		base, c.waitsAfterConfirmation = Timestamp(c.acceptedBase.Load()), true
	}
	return base.Add(time.Since(c.start) + c.MaxOffset())
}

// RequireValidation makes Check fail until peers have confirmed the clock.
func (c *Clock) RequireValidation() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasPeers, c.stepTime = true, time.Since(c.start)
	c.distrustLocked(stateUnvalidated)
}

// RecordMeasurement stores a measurement of peer for the next EvaluateOffsets.
func (c *Clock) RecordMeasurement(peer uint32, measurement Measurement) {
	sent, received := measurement.Sent.Sub(c.start), measurement.Received.Sub(c.start)
	uncertainty := (received - sent) / 2
	next := sample{
		measurement.Physical.Add(-sent - uncertainty), uncertainty, received, measurement.Trusted, measurement.IsConfirmed,
		measurement.Spread,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasPeers = true
	if sent < c.stepTime {
		return
	}
	if measurement.Trusted && measurement.IsQuorumVerified && c.state == stateTrusted &&
		next.base.Sub(c.stepBase) <= c.maxOffset {
		c.MarkQuorumVerified()
	}
	if previous, found := c.samples[peer]; found && previous.supersedes(next) {
		previous.spread, previous.isConfirmed = next.spread, next.isConfirmed
		next = previous
	}
	c.samples[peer] = next
	c.hasSeveralPeers = c.hasSeveralPeers || len(c.samples) > 1
	c.updateBoundsLocked(reference{peer, measurement.Physical, sent, received}, measurement.Trusted)
}

// supersedes reports whether s is recent, more precise than next, and consistent with it.
func (s sample) supersedes(next sample) bool {
	return s.trusted == next.trusted && s.uncertainty < next.uncertainty &&
		next.receiveTime-s.receiveTime < preciseSampleLifetime &&
		s.base.Sub(next.base).Abs() <= s.uncertainty+next.uncertainty
}

// GetOffsets returns the estimate of each measured peer's clock minus this node's wall clock.
func (c *Clock) GetOffsets() map[uint32]time.Duration {
	base := c.measureBase()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	offsets := make(map[uint32]time.Duration, len(c.samples))
	for peer, sample := range c.samples {
		offsets[peer] = sample.base.Sub(base)
	}
	return offsets
}

// EvaluateOffsets decides from the recorded measurements whether the clock is trusted. It is
// called once per heartbeat round, so that the first reply of a round does not decide alone.
// A confirmation waits for the measurements of awaitedPeers.
func (c *Clock) EvaluateOffsets(awaitedPeers ...uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	base := c.detectStepLocked()
	now := time.Since(c.start)
	maps.DeleteFunc(c.samples, func(_ uint32, s sample) bool { return now-s.receiveTime > sampleLifetime })

	votes, isOutlier := c.countVotesLocked(base, true), c.isOutlierLocked(base)
	if c.hasQuorum != nil && (c.state != stateTrusted || c.isProvisional) {
		// Neighbours that started together confirm each other, however wrong they are. So a reachable quorum must agree.
		c.isProvisional = !c.hasQuorum(c.listAgreeingPeersLocked(base)) && (c.lacksQuorumLocked() || !c.agreesWithServingPeersLocked(base))
		isOutlier = isOutlier || c.isProvisional && !c.lacksQuorumLocked()
	}
	if c.state == stateTrusted {
		if isOutlier || c.isRefutedLocked(votes) {
			c.distrustLocked(stateExceeded)
		} else if c.isBehindQuorum.Load() && c.hasQuorum(c.listAgreeingPeersLocked(base)) {
			c.quorumBase = c.stepBase // The other clocks have stepped back too.
			c.isBehindQuorum.Store(false)
		}
		return
	}
	if isOutlier || now-c.stepTime < confirmationDelay {
		return
	}
	for _, peer := range awaitedPeers {
		if _, isMeasured := c.samples[peer]; !isMeasured && now-c.stepTime < awaitedPeerTimeout {
			return // The neighbours answer first, and may all be within E of a clock that others are not.
		}
	}
	if c.state == stateStepped && (votes.exceeded > 0 || votes.worsened > 0) {
		return // The clock that stepped is the one at fault in any disagreement.
	}
	if votes.total <= 1 && c.lacksQuorumForStepLocked(base) {
		return // A single trusted peer may have restarted, and have been confirmed by the clocks that stepped.
	}
	if votes.total <= 1 && (c.state != stateStepped || now-c.stepTime >= trustedPeerTimeout) {
		votes = c.countVotesLocked(base, false) // Most of the cluster restarted or stepped.
	}
	if votes.within > votes.exceeded || !c.isRefutedLocked(votes) && 2*votes.plausible > votes.total || c.hasExclusiveQuorumLocked(base) {
		c.acceptStepLocked()
	}
}

// SetQuorumCheck sets the function that reports whether this node and peers can run the cluster without
// the other nodes. hasQuorum must not use the clock.
func (c *Clock) SetQuorumCheck(hasQuorum func(peers []uint32) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasQuorum = hasQuorum
}

// AwaitsQuorum reports whether the clock has yet to be compared with a quorum, all within the lifetime of a sample.
func (c *Clock) AwaitsQuorum() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isProvisional || c.isBehindQuorum.Load()
}

// lacksQuorumForStepLocked reports whether base is a step forward by more than E that too few peers can confirm.
// No HLC returns from such a step, so a partitioned minority would stay ahead of the cluster.
func (c *Clock) lacksQuorumForStepLocked(base Timestamp) bool {
	return c.state == stateStepped && base.Sub(max(c.quorumBase, Timestamp(c.acceptedBase.Load()))) > c.maxOffset &&
		c.lacksQuorumLocked()
}

func (c *Clock) lacksQuorumLocked() bool {
	return c.hasQuorum != nil && !c.hasQuorum(slices.Collect(maps.Keys(c.samples)))
}

// listAgreeingPeersLocked returns the peers whose clocks, and those of their neighbours, are estimated within E of base.
func (c *Clock) listAgreeingPeersLocked(base Timestamp) (peers []uint32) {
	for peer, sample := range c.samples {
		if sample.estimateDistance(base) <= c.maxOffset {
			peers = append(peers, peer)
		}
	}
	return peers
}

// hasExclusiveQuorumLocked reports whether a quorum agrees with base, and no other peer can be confirmed at the same time: each
// is untrusted, and provably more than E from every agreeing clock. Such peers then do not count against base.
func (c *Clock) hasExclusiveQuorumLocked(base Timestamp) bool {
	agreeingPeers := c.listAgreeingPeersLocked(base)
	for peer, other := range c.samples {
		mayAgreeWith := func(member sample) bool {
			return other.base.Sub(member.base).Abs()-other.uncertainty-member.uncertainty <= c.maxOffset
		}
		if !slices.Contains(agreeingPeers, peer) && (other.trusted || mayAgreeWith(sample{base: base}) ||
			slices.ContainsFunc(agreeingPeers, func(member uint32) bool { return mayAgreeWith(c.samples[member]) })) {
			return false
		}
	}
	return len(agreeingPeers) > 0 && c.hasQuorum != nil && c.hasQuorum(agreeingPeers)
}

// agreesWithServingPeersLocked reports whether base is estimated within E of every trusted peer, one of which is confirmed.
// That replaces the agreement of a quorum, whose other clocks may have been excluded.
func (c *Clock) agreesWithServingPeersLocked(base Timestamp) (hasConfirmedPeer bool) {
	for _, sample := range c.samples {
		if sample.trusted && sample.estimateDistance(base) > c.maxOffset {
			return false
		}
		hasConfirmedPeer = hasConfirmedPeer || sample.trusted && sample.isConfirmed
	}
	return hasConfirmedPeer
}

// voteCounts classifies the peers by their offset from the local clock.
type voteCounts struct {
	total     int
	exceeded  int // provably more than E
	within    int // provably at most E
	plausible int // at most E if the path to the peer is symmetric
	worsened  int // more than E unless the path is clearly asymmetric, and more than before the step
}

func (c *Clock) countVotesLocked(base Timestamp, onlyTrusted bool) voteCounts {
	var votes voteCounts
	for _, sample := range c.samples {
		if onlyTrusted && !sample.trusted {
			continue
		}
		votes.total++
		offset := sample.base.Sub(base).Abs()
		if offset <= c.maxOffset {
			votes.plausible++
		}
		if sample.estimateDistance(base) > max(c.maxOffset, sample.estimateDistance(Timestamp(c.acceptedBase.Load()))) {
			votes.worsened++
		}
		if offset-sample.uncertainty > c.maxOffset {
			votes.exceeded++
		} else if offset+sample.uncertainty <= c.maxOffset {
			votes.within++
		}
	}
	return votes
}

// isRefutedLocked takes the majority among the peers whose measurement proves something, so that many
// distant peers cannot outvote the neighbours. One peer of several is never enough: it may be the
// one that is wrong.
func (c *Clock) isRefutedLocked(votes voteCounts) bool {
	return votes.exceeded > votes.within && (votes.exceeded > 1 || !c.hasSeveralPeers)
}

// isOutlierLocked reports whether a serving peer is provably more than E away, and most serving
// clocks, this one included, are nearer to that peer's. Reads between the two can be stale, so one must stop.
// A clock that does not serve yet yields to an estimate, and to a peer that may be confirmed at the same time.
func (c *Clock) isOutlierLocked(base Timestamp) bool {
	for _, divergent := range c.samples {
		divergentBase, isDivergent := divergent.getFarthestBase(base), divergent.estimateDistance(base) > c.maxOffset
		isProven := divergent.base.Sub(base).Abs()-divergent.uncertainty > c.maxOffset
		if c.state == stateTrusted {
			divergentBase, isDivergent = divergent.base, divergent.trusted && isProven
		}
		if !isDivergent {
			continue
		}
		clockCount, nearerCount := 1, 0
		if !isProven {
			clockCount = 0 // A serving peer yields only to proof, so this clock must not win a tie against it.
		}
		for _, other := range c.samples {
			if !other.trusted {
				continue
			}
			clockCount++
			if other.base.Sub(divergentBase).Abs() < other.base.Sub(base).Abs() {
				nearerCount++
			}
		}
		if 2*nearerCount > clockCount {
			return true
		}
	}
	return false
}

// detectStepLocked returns the current base, and stops trusting the clock if that is a step.
func (c *Clock) detectStepLocked() Timestamp {
	base := c.measureBase()
	if base.Sub(c.stepBase).Abs() <= c.stepTolerance {
		return base
	}
	c.stepBase = base
	if c.hasPeers {
		// The monotonic clock may have stopped during a suspension, which voids the samples.
		c.stepTime = time.Since(c.start)
		clear(c.samples)
		if c.state == stateTrusted {
			c.stepCeiling = Timestamp(c.acceptedBase.Load()).Add(c.stepTime + c.MaxOffset())
		}
		c.distrustLocked(stateStepped)
	} else {
		c.acceptStepLocked()
	}
	return base
}

func (c *Clock) distrustLocked(reason state) {
	c.state = reason
	c.suspect.Store(true)
	c.bounds.Store(new(clockBounds))
}

// acceptStepLocked trusts the clock at stepBase. After a step back any HLC may be ahead of every
// physical clock, which S1 forbids, so the node waits until its own has caught up.
func (c *Clock) acceptStepLocked() {
	c.suspect.Store(true)
	c.floor = max(c.floor, c.Latest(), c.stepCeiling)
	if c.waitsAfterConfirmation {
		c.waitEnd, c.waitsAfterConfirmation = time.Now().Add(c.MaxOffset()), false
	}
	if c.state != stateStepped || !c.lacksQuorumLocked() {
		c.quorumBase = c.stepBase
	}
	c.isBehindQuorum.Store(c.quorumBase.Sub(c.stepBase) > c.maxOffset)
	c.acceptedBase.Store(int64(c.stepBase))
	c.state = stateTrusted
}
