package router

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/admission"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const maxRetryDelay = 50 * time.Millisecond

// Transaction is the owner of a Session.
type Transaction interface {
	HoldsLocks() bool
	// SetPartitioned reports, after each attempt, whether it found another region unreachable.
	SetPartitioned(bool)
}

// noTransaction owns the session of a single request.
type noTransaction struct{}

func (noTransaction) HoldsLocks() bool    { return false }
func (noTransaction) SetPartitioned(bool) {}

// Session runs the calls of one statement at a time, on one goroutine.
type Session struct {
	router      *Router
	transaction Transaction
	responded   *eventloop.Signal `prefetch:"follow"`
	// admission, unless nil, counts the calls of RunCalls, which sets countsCalls. countedAt is when the first was sent, or zero.
	admission   *admission.Ticket
	countsCalls bool
	countedAt   time.Time
	// mayWaitForLocks is the CallOptions.WaitsForLocks of the counted calls.
	mayWaitForLocks bool

	progress attemptProgress

	// The fields below belong to the current statement.
	deadline     statementDeadline
	lockTimeout  time.Duration
	stats        *kv.Stats
	backOffCount int
	// interruptedWait is kv.StatementOptions.InterruptedWait.
	interruptedWait  *kv.InterruptedWait
	lockRequestCount int
	// earlierLockWait is how long earlier attempts of the statement have waited in the current lock request.
	earlierLockWait time.Duration
}

// NewSession returns a session that runs calls for transaction.
func (r *Router) NewSession(transaction Transaction) *Session {
	return &Session{router: r, transaction: transaction, responded: eventloop.NewSignal()}
}

// BeginStatement sets the timeouts of the calls that follow, and where their round trips are counted.
func (s *Session) BeginStatement(options kv.StatementOptions, stats *kv.Stats) {
	s.deadline.reset(options)
	s.lockTimeout, s.stats, s.backOffCount = options.LockTimeout, stats, 0
	s.interruptedWait, s.lockRequestCount = options.InterruptedWait, 0
}

// CallOptions describe the requests of one RunCalls.
type CallOptions struct {
	// WaitsForLocks lets a request that a leader has accepted outlast the statement's deadline.
	WaitsForLocks bool
	// GetLockGrantTime, if set, returns a time by which the latest accepted attempt had its locks, or zero.
	GetLockGrantTime func() time.Time
	// BoundsLeaseWait states that an attempt which has its locks waits only for read leases (S13).
	BoundsLeaseWait bool
	Retry           RetryPolicy
	// ReportsPartition returns a kv.PartitionedError once another region is found unreachable.
	ReportsPartition bool
	// LeavesFencedGroups answers a repetition for a fenced regional group with NotOwner (S20). An earlier attempt may
	// have reached that group, so the requests must log no write.
	LeavesFencedGroups bool
	// Deadline, if set, replaces the statement's deadline for the responses.
	Deadline time.Time
	// AttemptContext, if set, bounds the wait for responses. The context of RunCalls then only prevents retries.
	AttemptContext context.Context
	// ResolveResponse, if set, returns the response of a call whose attempt was unanswered. That is a refusal if the
	// attempt will never take effect. Its context derives from AttemptContext, and ends at GetOutcomeDeadline.
	ResolveResponse func(context.Context, *Call) *protocol.Response
}

// RunCall runs a call that belongs to no transaction.
func (r *Router) RunCall(ctx context.Context, c *Call, statement kv.StatementOptions, options CallOptions) error {
	s := r.sessions.Get().(*Session)
	defer r.sessions.Put(s)
	s.BeginStatement(statement, new(kv.Stats))
	return s.RunCalls(ctx, []*Call{c}, options)
}

// CallLeader repeats an idempotent request until its group's leader gives a final answer, or ctx ends.
func (r *Router) CallLeader(ctx context.Context, request protocol.Request) (*protocol.Response, error) {
	c := &Call{Builder: fixedRequest{request}}
	if err := r.RunCall(ctx, c, kv.StatementOptions{UnavailableTimeout: noTimeout}, CallOptions{}); err != nil {
		return nil, err
	}
	return c.Response, nil
}

type fixedRequest struct{ request protocol.Request }

func (f fixedRequest) BuildRequest() protocol.Request { return f.request }

// RunCalls runs calls in parallel until each has a response. It is the only loop that looks for a leader.
func (s *Session) RunCalls(ctx context.Context, calls []*Call, options CallOptions) error {
	if err := s.maybeReportPartition(calls, options); err != nil {
		return err
	}
	if options.WaitsForLocks {
		s.beginLockRequest()
	}
	if s.countsCalls = s.admission != nil; s.countsCalls {
		s.mayWaitForLocks = options.WaitsForLocks
		defer s.endCountedCalls(calls)
	}
	var initialWait time.Duration
	for attempt := 0; ; attempt++ {
		s.deadline.expireWaits()
		if attempt == 0 {
			initialWait, s.deadline.deferredWait = s.deadline.used.Total, 0
		}
		s.StartCalls(calls)
		if attempt == 0 && s.areServedInline(calls) {
			s.deadline.throttledSince, s.deadline.transferSince = time.Time{}, time.Time{}
			s.transaction.SetPartitioned(false)
			s.endLockRequest()
			return nil
		}
		startedAt := time.Now()
		if err := s.awaitCalls(cmp.Or(options.AttemptContext, ctx), calls, options, startedAt); err != nil {
			return err
		}
		s.recordAttempt(calls, options, startedAt)
		if err := s.maybeReportPartition(calls, options); err != nil {
			return err
		}
		s.transaction.SetPartitioned(slices.ContainsFunc(calls, s.isPartitioned))
		var failed *Call
		for _, c := range calls {
			s.router.recordFollowerResponse(c)
			s.updateNextNode(c)
			if options.ResolveResponse != nil && c.IsUnanswered() {
				resolutionCtx, endWait := s.BeginWait(options.AttemptContext, s.GetOutcomeDeadline())
				c.Response = options.ResolveResponse(resolutionCtx, c)
				endWait()
			}
			if c.needsRetry(options.Retry) {
				failed = c
			}
		}
		if failed == nil {
			s.endLockRequest()
			if attempt > 0 && areServedWithoutLag(calls, s.deadline.deferredWait > 0) {
				// The abandoned attempts were slow because of their work, or of the network if they had none.
				abandonedWait := max(s.deadline.used.Total-initialWait, 0)
				s.deadline.used.Total -= abandonedWait
				if s.areRemoteLookups(calls) {
					s.deadline.addRoundTrip(abandonedWait + s.deadline.deferredWait)
				}
			}
			return nil
		}
		if err := s.waitBeforeNextAttempt(ctx, failed, attempt); err != nil {
			return err
		}
		for _, c := range calls {
			if c.needsRetry(options.Retry) {
				c.Response = nil
				if options.LeavesFencedGroups && c.Group != clusterid.GlobalGroup && s.router.GetTopology().IsFenced(c.Group) {
					// The new slot keeps IsReusable false, since the last attempt may have been abandoned.
					c.Response, c.slot = &protocol.Response{Status: protocol.NotOwner}, new(responseSlot)
				}
			}
		}
	}
}

// areServedInline reports whether this node has served all calls at once, which leaves no wait to account for.
func (s *Session) areServedInline(calls []*Call) bool {
	for _, c := range calls {
		if c.node != s.router.Node || c.isPending() || c.Response.Status != protocol.OK || c.Response.LockWait+c.Response.LagWait > 0 {
			return false
		}
	}
	return true
}

// BackOff paces a caller that must build new calls after a refusal from home. It fails with 58R01 at
// the statement's deadline.
func (s *Session) BackOff(ctx context.Context, home clusterid.RegionID) error {
	s.backOffCount++
	return s.waitBeforeRetry(ctx, home, s.backOffCount-1)
}

func (s *Session) waitBeforeRetry(ctx context.Context, home clusterid.RegionID, attempt int) error {
	delay := min(time.Millisecond<<min(attempt, 10)-time.Millisecond, maxRetryDelay)
	// An attempt needs time too: one that the deadline interrupts has an unknown outcome.
	if s.deadline.isInTransfer() {
		delay = min(delay, max(s.deadline.getRemaining()/4, time.Millisecond))
	}
	if 2*delay >= s.deadline.getRemaining() {
		return s.failAsUnavailable(home)
	}
	startedAt := time.Now()
	err := ctxtime.Sleep(ctx, delay)
	s.deadline.addWait(time.Since(startedAt))
	return cmp.Or(err, context.Cause(ctx))
}

func (s *Session) failAsUnavailable(home clusterid.RegionID) error {
	*s.deadline.used = kv.UnavailableTime{} // The statement ends here.
	return s.router.NewUnavailableError(home)
}

// updateNextNode updates the choice of the node for c's next attempt.
func (s *Session) updateNextNode(c *Call) {
	switch {
	case !c.Response.Status.IsTransient() || c.IsLocalOnly:
	case c.Follower != 0:
		c.redirectToLeader()
	case c.Nearby == nil:
		if !s.hasFailedWithLink(c) {
			s.router.updateLeader(c.Group, c.node, c.Response)
		}
	case !c.IsUnanswered():
		c.Nearby.recordRefusal(c.node)
	}
}

// hasFailedWithLink reports whether c's attempt used a direct link that a relay has replaced since. The node
// probably still leads, so it gets the next attempt. That one is relayed, so its failure starts the search.
func (s *Session) hasFailedWithLink(c *Call) bool {
	if c.Response.Leader != 0 || c.node == s.router.Node {
		return false
	}
	return c.path != transport.Relayed && s.router.Transport.GetPath(c.node) == transport.Relayed
}

func (s *Session) maybeReportPartition(calls []*Call, options CallOptions) error {
	if !options.ReportsPartition {
		return nil
	}
	if index := slices.IndexFunc(calls, s.isPartitioned); index >= 0 {
		return &kv.PartitionedError{Home: calls[index].Home}
	}
	return nil
}

// isPartitioned reports whether c still needs another region, where no quorum of its group is reachable.
func (s *Session) isPartitioned(c *Call) bool {
	isUnserved := c.Response == nil || c.Response.Status.IsTransient()
	return isUnserved && c.Nearby == nil && s.router.IsRemote(c.Home) && s.router.monitorVoters(c.Group)
}

// monitorVoters has the transport watch every voter of a group, which it does only once asked about it.
func (r *Router) monitorVoters(id clusterid.GroupID) (isQuorumUnreachable bool) {
	group := r.GetTopology().Groups[id]
	return group != nil && len(group.Voters) > 0 && !group.HasQuorum(r.Transport.IsReachable)
}

// StartCalls sends the calls that are neither in flight nor answered. RunCalls then awaits them.
func (s *Session) StartCalls(calls []*Call) {
	r := s.router
	var regions uint64
	localCalls := make([]*Call, 0, 4)
	for _, c := range calls {
		if c.isInFlight || c.Response != nil {
			continue
		}
		if c.Builder != nil {
			c.Request = c.Builder.BuildRequest()
			c.Group, _ = c.Request.Route()
		}
		if c.Group == 0 {
			c.node, c.Response = r.Node, &protocol.Response{Status: protocol.NotOwner}
			continue
		}
		regions |= 1 << s.pickNode(c)
		if c.IsForwarded && s.isHandshakeTooLate(c.node) {
			r.Transport.Connect(c.node, transport.Foreground)
			c.Response = &protocol.Response{Status: protocol.NotReady}
			continue
		}
		if c.slot == nil {
			c.slot = &c.firstSlot
			c.slot.buffer, c.slot.replyMemory = c.ResponseBuffer, c.ReplyMemory
		} else {
			c.slot = new(responseSlot)
		}
		c.slot.responded, c.isInFlight = s.responded, true
		s.maybeCountCall(c)
		if c.node == r.Node {
			localCalls = append(localCalls, c)
		} else {
			c.path = r.Transport.GetPath(c.node)
			r.Start(c.node, c.Request, c.slot)
		}
	}
	// These come last, because they run inline.
	for _, c := range localCalls {
		r.Start(c.node, c.Request, c.slot)
	}
	s.stats.Regions |= regions
	if regions&^(1<<r.Region) != 0 {
		s.stats.CrossRegionRoundTrips++
	}
}

// pickNode sets the node of c's next attempt, and returns its region.
func (s *Session) pickNode(c *Call) clusterid.RegionID {
	r := s.router
	if c.IsLocalOnly {
		c.node = r.Node
		return r.Region
	}
	if c.Follower != 0 {
		c.node = c.Follower
		return r.Region
	}
	if c.Nearby != nil {
		if c.Nearby.attemptCount == len(c.Nearby.Nodes) {
			// Every replica has been late, so the handshake for a fallback starts now.
			r.Transport.Connect(r.FindLeader(c.Group), transport.Foreground)
		}
		if c.node = c.Nearby.pickNext(s.deadline.getRemaining() - min(s.deadline.timeout/2, maxFallbackReserve)); c.node != 0 {
			return r.Region
		}
		c.Nearby = nil
	}
	if c.node = r.FindLeader(c.Group); c.Home != clusterid.GlobalHome {
		if s.router.IsRemote(c.Home) && s.transaction.HoldsLocks() {
			// After a cut the locks stay until every voter has timed out, so those timeouts must overlap.
			s.router.monitorVoters(c.Group)
		}
		return c.Home
	}
	if node := r.GetTopology().Nodes[c.node]; node != nil {
		return node.Region
	}
	return clusterid.PrimaryRegion
}

// awaitCalls gives each call a response. An attempt that it abandons gets protocol.Unknown.
func (s *Session) awaitCalls(ctx context.Context, calls []*Call, options CallOptions, startedAt time.Time) error {
	s.progress = attemptProgress{} // An earlier probe refers to a call that another session may have reused.
	for _, c := range calls {
		waitsForLocks := c.waitsForLocks(options)
		for c.isPending() {
			var timeout time.Duration
			var err error
			if waitsForLocks {
				timeout, err = s.checkLockWait(startedAt)
				if err == nil && options.BoundsLeaseWait {
					timeout, err = s.checkLeaseWait(options.GetLockGrantTime(), startedAt, timeout)
				}
			} else {
				s.collectProbe(startedAt)
				timeout = s.getResponseTimeout(c, options, startedAt)
			}
			if err != nil {
				return err
			}
			isProbeNext := !waitsForLocks && timeout > minProbeDelay && s.shouldProbe(c)
			if isProbeNext {
				timeout = min(max(timeout/probeDelayDivisor, minProbeDelay), maxProbeDelay)
			}
			leaderReplaced := s.router.watchLeader(c.Group, c.node)
			if s.responded.WaitOrCancel(ctx, leaderReplaced, timeout) {
				continue
			}
			select {
			case <-ctx.Done():
				if waitsForLocks {
					s.recordInterruptedWait(startedAt)
				}
				return context.Cause(ctx)
			case <-leaderReplaced:
				c.abandonAttempt()
			default:
				if isProbeNext {
					s.sendProbe(c)
				} else if !waitsForLocks && !s.maybeCancelHedge(c) && !s.updateReplyBacklog(c, startedAt) {
					c.abandonAttempt()
				}
			}
		}
	}
	return nil
}

// getResponseTimeout returns the time until c's attempt, which began at startedAt, is abandoned.
func (s *Session) getResponseTimeout(c *Call, options CallOptions, startedAt time.Time) time.Duration {
	deadline := options.Deadline
	if deadline.IsZero() {
		deadline = startedAt.Add(s.progress.getDuration() + s.deadline.getRemaining())
	}
	if c.Nearby != nil && c.Nearby.hedgeAt.Before(deadline) {
		deadline = c.Nearby.hedgeAt
	}
	if hedgeAt := startedAt.Add(hedgeDelay); c.Follower != 0 && hedgeAt.Before(deadline) {
		deadline = hedgeAt
	}
	return time.Until(deadline)
}

func (s *Session) beginLockRequest() {
	s.lockRequestCount++
	s.earlierLockWait = 0
	if wait := s.interruptedWait; wait != nil && wait.RequestNumber == s.lockRequestCount {
		s.earlierLockWait = wait.Duration
	}
}

// recordInterruptedWait records the current lock request, which this attempt has sent at startedAt.
func (s *Session) recordInterruptedWait(startedAt time.Time) {
	if wait := s.interruptedWait; wait != nil {
		wait.RequestNumber, wait.Duration = s.lockRequestCount, s.earlierLockWait+time.Since(startedAt)
		wait.StartedAt = cmp.Or(wait.StartedAt, s.router.Clock.Physical().Add(-wait.Duration))
	}
}

// endLockRequest keeps a wait that is over from shortening the timeout of a retry of the statement.
func (s *Session) endLockRequest() {
	if wait := s.interruptedWait; wait != nil && wait.RequestNumber == s.lockRequestCount {
		*wait = kv.InterruptedWait{}
	}
}

// checkLockWait returns the error that ends a lock wait which began at startedAt, or else the time until
// the next check. While the global log does not reach this node, the wait counts against the deadline:
// the holder of the lock may be a global transaction, whose outcome this region cannot learn.
func (s *Session) checkLockWait(startedAt time.Time) (time.Duration, error) {
	elapsed := time.Since(startedAt)
	remaining := s.deadline.getRemaining()
	if elapsed >= remaining {
		lag := s.router.getGlobalLogLag()
		if lag > 0 && lag >= remaining {
			return 0, s.failAsUnavailable(clusterid.GlobalHome)
		}
		remaining = max(remaining-max(lag, 0), maxRetryDelay)
	} else {
		remaining -= elapsed
	}
	elapsed += s.earlierLockWait
	switch {
	case s.lockTimeout <= 0:
		return remaining, nil
	case elapsed < s.lockTimeout:
		return min(remaining, s.lockTimeout-elapsed), nil
	}
	return 0, pgerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
}

// getGlobalLogLag returns how far this node's replica of the global log is behind the present. It is
// negative while the log flows.
func (r *Router) getGlobalLogLag() time.Duration { return r.Clock.Physical().Sub(r.GetGlobalClosed()) }
