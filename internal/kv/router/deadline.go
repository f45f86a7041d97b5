package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	// DefaultUnavailableTimeout stands in for a zero kv.StatementOptions.UnavailableTimeout.
	DefaultUnavailableTimeout = 5 * time.Second
	// noTimeout is for a call that only its context ends.
	noTimeout = 1000 * time.Hour
	// maxThrottleDuration is how long a leader may throttle writes before it counts as unavailable.
	maxThrottleDuration = 2 * time.Minute
	// minOutcomeTimeout is how long a commit may wait for its outcome even if earlier waits have used
	// up the unavailable timeout. It covers a failover, which would otherwise end in 40003.
	minOutcomeTimeout = 2 * time.Second
	// The lease of a dead node and the commit wait take about a second longer than minOutcomeTimeout. So a timeout below
	// maxLeaseWait ends a wait of that length, which leaves the abort record time within minOutcomeTimeout.
	maxLeaseWait = time.Second
	// A lookup is a read within these limits on its keys and spans, and on its result. A replica's work for it is negligible.
	maxLookupKeyCount, maxLookupBytes = 16, 4 << 10
	// A lookup has stalled if its delay reaches both minStallDelay and the timeout divided by stallTimeoutDivisor.
	minStallDelay, stallTimeoutDivisor = 200 * time.Millisecond, 10
	// A statement has met an outage if its waits exceed the timeout divided by outageTimeoutDivisor.
	outageTimeoutDivisor = 4
)

// statementDeadline is the one deadline of a statement, kept as the part of its timeout that is used.
// Failed attempts, backoffs and reported lag use it. Lock waits and progress (progress.go) do not.
type statementDeadline struct {
	timeout time.Duration
	// used points to ownUsed unless the caller keeps the sum across attempts of the statement.
	used    *kv.UnavailableTime
	ownUsed kv.UnavailableTime
	// throttledSince is zero unless a leader throttled the latest attempt.
	throttledSince time.Time
	// transferSince is zero unless a transfer of the global leadership caused the failure of the latest attempt.
	transferSince time.Time
	// deferredWait is the time of the current call's late scan pages. It counts only if the fallback fails too.
	deferredWait time.Duration
}

func (d *statementDeadline) reset(options kv.StatementOptions) {
	*d = statementDeadline{timeout: cmp.Or(options.UnavailableTimeout, DefaultUnavailableTimeout)}
	d.used = cmp.Or(options.UnavailableTime, &d.ownUsed)
}

// expireWaits starts a new sum after a whole timeout without a wait, so that a long statement
// survives any number of separate failovers.
func (d *statementDeadline) expireWaits() {
	if d.used.Total > 0 && time.Since(d.used.UpdatedAt) > d.timeout {
		d.used.Total, d.used.StallWaits = 0, 0
	}
}

func (d *statementDeadline) getRemaining() time.Duration {
	return d.timeout - d.used.Total
}

func (d *statementDeadline) isInTransfer() bool {
	return !d.transferSince.IsZero() && time.Since(d.transferSince) < maxTransferDuration
}

// addWait counts a wait that has just ended.
func (d *statementDeadline) addWait(wait time.Duration) {
	if d.isInTransfer() {
		d.addRoundTrip(wait)
		return
	}
	isThrottled := !d.throttledSince.IsZero() && time.Since(d.throttledSince) < maxThrottleDuration
	if wait > 0 && !isThrottled {
		d.used.Total += wait
		d.used.UpdatedAt = time.Now()
	}
}

// addRoundTrip counts the network time of an answered request, so that a statement of a few round trips
// ends within the timeout of its start. A long statement keeps half of the timeout for a failover.
func (d *statementDeadline) addRoundTrip(roundTrip time.Duration) {
	roundTrip = min(roundTrip, d.timeout/2-d.used.RoundTrips)
	if roundTrip <= 0 {
		return
	}
	if d.used.Total == 0 {
		d.used.UpdatedAt = time.Now()
	}
	d.used.Total += roundTrip
	d.used.RoundTrips += roundTrip
}

// addLookupDelay counts the time that answered lookups took beyond their round trip. While most lookups of the statement
// have stalled, stalls are waits. Otherwise the limit of addRoundTrip applies to them, earlier ones included, or occasional
// retransmissions would add up to a refusal of any long statement.
func (d *statementDeadline) addLookupDelay(delay time.Duration, options CallOptions) {
	if options.WaitsForLocks {
		d.addRoundTrip(delay) // The delay may include a wait for another transaction.
		return
	}
	used := d.used
	isStalled := delay >= max(minStallDelay, d.timeout/stallTimeoutDivisor)
	used.LookupCount++
	if isStalled {
		used.StalledLookupCount++
	}
	switch {
	case 2*used.StalledLookupCount <= used.LookupCount:
		used.Total = max(used.Total-used.StallWaits, 0)
		d.addRoundTrip(used.StallWaits + delay)
		used.StallWaits = 0
	case isStalled:
		previousTotal := used.Total
		d.addWait(delay)
		used.StallWaits += used.Total - previousTotal
	default:
		d.addRoundTrip(delay)
	}
}

// recordAttempt counts one attempt of calls, which ran in parallel since startedAt, against the deadline.
func (s *Session) recordAttempt(calls []*Call, options CallOptions, startedAt time.Time) {
	var lockWait, lagWait, roundTrip, handshakeWait time.Duration
	var hasFailed, hasLatePage, isThrottled, isTransferring bool
	for _, c := range calls {
		lockWait, lagWait = max(lockWait, c.Response.LockWait), max(lagWait, c.Response.LagWait)
		roundTrip = max(roundTrip, s.router.Transport.RoundTrip(c.node))
		if c.path == transport.Connecting {
			handshakeWait = max(handshakeWait, transport.HandshakeRoundTrips*s.router.Transport.RoundTrip(c.node))
		}
		if c.IsUnanswered() && c.waitsForLocks(options) {
			// There is no report, but the node was available until its last reply to any request.
			lockWait = max(lockWait, time.Since(startedAt)-s.router.Transport.GetTimeSinceReply(c.node))
		}
		if s.isLatePage(c) {
			hasLatePage = true
		} else if s.isRefusedByTransfer(c) {
			isTransferring = true
		} else {
			hasFailed = hasFailed || c.hasFailed()
		}
		isThrottled = isThrottled || c.Response.Status == protocol.Throttled
	}
	s.stats.LockWait += lockWait
	duration := s.measureTimeWithoutProgress(calls, startedAt)
	d := &s.deadline
	if isThrottled {
		d.throttledSince = cmp.Or(d.throttledSince, startedAt)
	} else {
		d.throttledSince = time.Time{}
	}
	if isTransferring && !hasFailed {
		d.transferSince = cmp.Or(d.transferSince, time.Now())
	} else {
		d.transferSince = time.Time{}
	}
	if hasFailed || isTransferring {
		if options.GetLockGrantTime != nil {
			if grantedAt := options.GetLockGrantTime(); !grantedAt.Before(startedAt) {
				lockWait = min(lockWait, grantedAt.Sub(startedAt))
			}
		}
		d.addWait(d.deferredWait + duration - lockWait)
		d.deferredWait = 0
		return
	}
	if hasLatePage {
		d.deferredWait += max(duration-lagWait, 0)
		d.addWait(lagWait)
		return
	}
	// The time beyond the estimated round trip is a replica's work, unless a handshake or a lookup shows otherwise.
	if areLookups := s.areRemoteLookups(calls); areLookups || handshakeWait > 0 {
		if s.progress.hasLateProbe {
			duration += s.progress.scanDuration
		}
		networkDelay := max(duration-lockWait-lagWait-roundTrip, 0)
		handshakeDelay := min(networkDelay, handshakeWait)
		roundTrip += handshakeDelay
		if areLookups {
			d.addLookupDelay(networkDelay-handshakeDelay, options)
		}
	}
	d.addWait(lagWait)
	d.addRoundTrip(roundTrip)
}

// areRemoteLookups reports whether calls, which have their responses, are lookups, and at least one went to
// another node. Their time, other than reported waits, is then spent in retransmissions and queues.
func (s *Session) areRemoteLookups(calls []*Call) bool {
	mayNeedWork := func(c *Call) bool {
		read, isRead := c.Request.(*protocol.ReadRequest)
		return !isRead || len(read.Checks) > 0 || len(read.Keys)+len(read.Cursors) > maxLookupKeyCount ||
			c.Response.CountBytes() > maxLookupBytes
	}
	isRemote := func(c *Call) bool { return c.node != s.router.Node }
	return slices.ContainsFunc(calls, isRemote) && !slices.ContainsFunc(calls, mayNeedWork)
}

// isLatePage reports whether c's attempt is a scan that a nearby replica is probably still working on: those replicas
// have served the statement before, so they do not lag, or that one is too busy to answer a probe. The fallback to a
// reachable home bounds such attempts.
func (s *Session) isLatePage(c *Call) bool {
	if c.Nearby == nil || !c.IsUnanswered() {
		return false
	}
	isBusy := s.progress.probe != nil && !s.progress.isScanDenied
	if !isBusy && s.stats.ReplicaHomes&(1<<c.Home) == 0 {
		return false
	}
	read, isRead := c.Request.(*protocol.ReadRequest)
	return isRead && len(read.Cursors) > 0 && !s.router.monitorVoters(c.Group)
}

// hasFailed reports whether c's attempt found its group unavailable. One nearby replica's refusal does not show that.
func (c *Call) hasFailed() bool {
	if c.Nearby != nil || c.Follower != 0 {
		return c.IsUnanswered()
	}
	status := c.Response.Status
	return status.IsTransient() || status == protocol.Expired || status == protocol.NotExported
}

// isHandshakeTooLate reports whether a request to node would wait for a handshake that may outlast the deadline of a
// statement that has met an outage. Round trips alone must not cause a refusal, however short the timeout is.
func (s *Session) isHandshakeTooLate(node clusterid.NodeID) bool {
	d, network := &s.deadline, s.router.Transport
	if d.used.Total-d.used.RoundTrips <= d.timeout/outageTimeoutDivisor {
		return false
	}
	return d.getRemaining() < transport.HandshakeRoundTrips*network.RoundTrip(node) &&
		node != s.router.Node && network.IsReachable(node) && network.GetPath(node) == transport.Connecting
}

// checkLeaseWait is checkLockWait, whose result was timeout, for a commit that has had its locks since grantedAt.
func (s *Session) checkLeaseWait(grantedAt, startedAt time.Time, timeout time.Duration) (time.Duration, error) {
	if s.deadline.timeout >= maxLeaseWait || grantedAt.Before(startedAt) {
		return timeout, nil
	}
	if remaining := maxLeaseWait - time.Since(grantedAt); remaining > 0 {
		return min(timeout, remaining), nil
	}
	return 0, s.failAsUnavailable(clusterid.GlobalHome)
}

// GetOutcomeDeadline returns the deadline for learning the outcome of a commit that is sent now.
func (s *Session) GetOutcomeDeadline() time.Time {
	return time.Now().Add(max(s.deadline.getRemaining(), minOutcomeTimeout))
}

// WaitForClock is hlc.Clock.WaitUntilServing within the statement's deadline.
func (s *Session) WaitForClock(parent context.Context) error {
	clock := s.router.Clock
	if clock.Check() == nil {
		return nil
	}
	s.deadline.expireWaits()
	ctx, endWait := s.BeginWait(parent, time.Now().Add(s.deadline.getRemaining()))
	err := clock.WaitUntilServing(ctx)
	endWait()
	if err == nil || parent.Err() != nil {
		return err
	}
	if err = clock.Check(); err != nil {
		*s.deadline.used = kv.UnavailableTime{} // The statement ends here.
	}
	return err
}

// WaitForClockCheck is that of transport.Transport within the statement's deadline.
func (s *Session) WaitForClockCheck(ctx context.Context, check transport.ClockCheck) error {
	s.deadline.expireWaits()
	startedAt := time.Now()
	err := s.router.Transport.WaitForClockCheck(ctx, check, startedAt.Add(s.deadline.getRemaining()))
	s.deadline.addWait(time.Since(startedAt))
	if errors.Is(err, transport.ErrClockCheckTimeout) {
		*s.deadline.used = kv.UnavailableTime{} // The statement ends here.
	}
	return err
}

// BeginWait returns a context that ends at deadline. endWait cancels it, and counts the time that has
// passed against the statement's deadline.
func (s *Session) BeginWait(parent context.Context, deadline time.Time) (ctx context.Context, endWait func()) {
	startedAt := time.Now()
	ctx, cancel := context.WithDeadline(parent, deadline)
	return ctx, func() {
		cancel()
		s.deadline.addWait(time.Since(startedAt))
	}
}
