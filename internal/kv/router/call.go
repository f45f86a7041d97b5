package router

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	DefaultUnavailableTimeout = 5 * time.Second
	maxThrottleDuration       = 2 * time.Minute
	// hedgeDelay is how much longer than expected a nearby replica may take before another is asked.
	hedgeDelay = 20 * time.Millisecond
	// homeFallbackDelay is how long, beyond two round trips, the nearby replicas may lag before a
	// read goes to the home region.
	homeFallbackDelay = 250 * time.Millisecond
	// soleReplicaFallbackDelay, plus E, replaces that for a region's only replica, which may be paused.
	// The hedges round it up to more than the close interval of an idle group.
	soleReplicaFallbackDelay = 70 * time.Millisecond
	// minOutcomeTimeout is how long a commit may wait for its outcome even if earlier waits have used
	// up the unavailable timeout. It covers a failover, which would otherwise end in 40003.
	minOutcomeTimeout = 2 * time.Second
	// maxLocalReadDuration, plus E, is the longest read of this node's replica that shows no stalled log.
	maxLocalReadDuration = 250 * time.Millisecond
	// A response of up to maxSmallResponseBytes that takes maxSmallReadDuration plus E shows a wait,
	// such as for a commit in doubt, rather than work.
	maxSmallReadDuration  = 500 * time.Millisecond
	maxSmallResponseBytes = 4 << 10
)

// RetryBudget paces the attempts to reach a replica, and ends them with 58R01. The budgets of one
// statement share its timeout: each starts with what the earlier ones have left.
type RetryBudget struct {
	router       *Router
	timeout      time.Duration
	used         *kv.UnavailableTime
	deadline     time.Time
	failureCount int
	// HasSeenOutage distinguishes a wait from slow work, which later budgets do not pay for.
	HasSeenOutage bool
	// throttledAt is the time of the first protocol.Throttled, if any.
	throttledAt time.Time
}

// NewRetryBudget returns a budget that has not started. A zero timeout selects the default.
func (r *Router) NewRetryBudget(timeout time.Duration, used *kv.UnavailableTime) RetryBudget {
	return RetryBudget{router: r, timeout: cmp.Or(timeout, DefaultUnavailableTimeout), used: used}
}

// StartForOutcome starts the budget for learning the outcome of a commit.
func (b *RetryBudget) StartForOutcome() {
	b.deadline = time.Now().Add(max(b.getUnusedTimeout(), min(b.timeout, minOutcomeTimeout)))
}

// getUnusedTimeout forgets waits that ended a whole timeout ago, so that a long statement survives
// any number of separate failovers.
func (b *RetryBudget) getUnusedTimeout() time.Duration {
	if b.used.Total > 0 && time.Since(b.used.UpdatedAt) > b.timeout {
		b.used.Total = 0
	}
	return b.timeout - b.used.Total
}

// RecordUsedTime deducts the time since the budget started from the statement's later budgets.
func (b *RetryBudget) RecordUsedTime() {
	if b.HasSeenOutage {
		*b.used = kv.UnavailableTime{Total: max(b.used.Total, b.timeout-b.GetRemaining()), UpdatedAt: time.Now()}
	}
}

// GetRemaining starts the timeout on its first call.
func (b *RetryBudget) GetRemaining() time.Duration {
	if b.deadline.IsZero() {
		remaining := b.getUnusedTimeout()
		b.deadline = time.Now().Add(remaining)
		return remaining
	}
	return time.Until(b.deadline)
}

// recordThrottled restarts the timeout, since a leader that throttles is available.
func (b *RetryBudget) recordThrottled() {
	if b.throttledAt = cmp.Or(b.throttledAt, time.Now()); time.Since(b.throttledAt) < maxThrottleDuration {
		b.deadline, b.used.Total = time.Time{}, 0
	}
}

// recordLockWait counts at most kv.MaxFailureDetectionTime of the wait since startedAt against the
// timeout. startsTimeout starts it at startedAt if it is not running yet.
func (b *RetryBudget) recordLockWait(startedAt time.Time, startsTimeout bool) {
	if b.deadline.IsZero() {
		if !startsTimeout {
			return
		}
		b.deadline = startedAt.Add(b.GetRemaining())
	}
	b.deadline = b.deadline.Add(max(time.Since(startedAt)-kv.MaxFailureDetectionTime, 0))
}

// recordLostLeader starts the timeout after a lock wait that ended in protocol.NotLeader. The leader
// may have lacked a quorum since startedAt, or have been available until now, so a failover still fits.
func (b *RetryBudget) recordLostLeader(startedAt time.Time) {
	if b.deadline.IsZero() {
		unused := b.getUnusedTimeout()
		remaining := unused - min(time.Since(startedAt), kv.MaxFailureDetectionTime)
		b.deadline = time.Now().Add(max(remaining, min(unused, minOutcomeTimeout)))
	}
}

// isStalled reports whether the budget has run for maxSmallReadDuration beyond its recorded time.
func (b *RetryBudget) isStalled() bool {
	return !b.deadline.IsZero() && b.timeout-b.used.Total-b.GetRemaining() > maxSmallReadDuration+b.router.Clock.MaxOffset()
}

func (b *RetryBudget) BackOff(ctx context.Context, home kv.RegionID) error {
	delay := GetRetryDelay(b.failureCount)
	if b.failureCount++; delay >= b.GetRemaining() {
		b.used.Total = 0 // The statement ends here.
		return b.router.NewUnavailableError(home)
	}
	defer b.RecordUsedTime()
	return ctxtime.Sleep(ctx, delay)
}

// Call is one request to one group.
type Call struct {
	Request protocol.Request
	Group   kv.GroupID
	Home    kv.RegionID
	// IsLocalOnly sends the request to this node rather than to the leader.
	IsLocalOnly bool
	// Nearby, if set, lists replicas to ask in turn before the leader.
	Nearby *NearbyReplicas

	node kv.NodeID
	// slot belongs to the attempt in flight. An abandoned attempt keeps its own.
	slot      *responseSlot
	firstSlot responseSlot
	Response  *protocol.Response
}

func (c *Call) IsUnanswered() bool { return c.Response.Status == protocol.Unknown }

// IsReusable reports whether no abandoned attempt may still use a call that was served.
func (c *Call) IsReusable() bool { return c.slot == &c.firstSlot }

func (c *Call) hasMissedLeader() bool { return c.Response.Status == protocol.NotLeader }

func (c *Call) hasLargeResponse() bool { return c.Response.CountBytes() > maxSmallResponseBytes }

func (c *Call) abandonAttempt() {
	c.Response = cmp.Or(c.slot.response.Load(), &protocol.Response{Status: protocol.Unknown})
}

// NearbyReplicas is the state of a read that replicas in the gateway's region should answer.
type NearbyReplicas struct {
	Nodes []kv.NodeID
	// ExpectedWait is the time until the read's timestamp should be closed in this region.
	ExpectedWait time.Duration
	// FallbackDeadline is zero for a read that does not wait, which asks each node once and never the leader.
	FallbackDeadline time.Time
	attemptCount     int
	hedgeAt          time.Time
}

// PickNearbyReplicas returns the replicas in this region that should answer read, or nil if there is none.
func (r *Router) PickNearbyReplicas(read *protocol.ReadRequest) *NearbyReplicas {
	nodes := r.ListNearbyReplicas(read.Group)
	if len(nodes) == 0 {
		return nil
	}
	nearby := &NearbyReplicas{Nodes: nodes}
	if read.OldestTimestamp == 0 {
		r.Clock.RequestTightBounds()
		roundTrip := r.Transport.RoundTrip(r.FindLeader(read.Group))
		nearby.ExpectedWait = max(read.Timestamp.Sub(r.Clock.Latest())+roundTrip/2, 0)
		delay := 2*roundTrip + homeFallbackDelay
		if len(nodes) == 1 && nodes[0] != r.Node {
			delay = min(delay, soleReplicaFallbackDelay+r.Clock.MaxOffset())
		}
		nearby.FallbackDeadline = time.Now().Add(nearby.ExpectedWait + delay)
	}
	return nearby
}

// pickNext returns the node to ask, or zero once the nearby replicas are exhausted.
func (n *NearbyReplicas) pickNext() kv.NodeID {
	now := time.Now()
	if len(n.Nodes) == 0 || n.attemptCount >= len(n.Nodes) && !now.Before(n.FallbackDeadline) {
		return 0
	}
	n.hedgeAt = now.Add(n.ExpectedWait + hedgeDelay<<min(n.attemptCount, 4))
	n.ExpectedWait = 0
	n.attemptCount++
	return n.Nodes[(n.attemptCount-1)%len(n.Nodes)]
}

// recordRefusal stops a waiting read from asking node again: it is unreachable, not loaded or far behind.
func (n *NearbyReplicas) recordRefusal(node kv.NodeID) {
	if !n.FallbackDeadline.IsZero() {
		n.Nodes = slices.DeleteFunc(slices.Clone(n.Nodes), func(listed kv.NodeID) bool { return listed == node })
	}
}

type responseSlot struct {
	response  atomic.Pointer[protocol.Response]
	responded chan<- struct{}
}

func (s *responseSlot) Respond(response *protocol.Response) {
	// The slot may be reused as soon as it has the response.
	responded := s.responded
	s.response.Store(response)
	select {
	case responded <- struct{}{}:
	default:
	}
}

// Transaction is the owner of a Session.
type Transaction interface {
	HoldsLocks() bool
	// SetPartitioned reports, after each attempt, whether it found another region unreachable.
	SetPartitioned(bool)
}

// Session runs the calls of one goroutine.
type Session struct {
	router      *Router
	transaction Transaction
	responded   chan struct{}
	timer       *time.Timer
}

// NewSession returns a session that runs calls for transaction.
func (r *Router) NewSession(transaction Transaction) *Session {
	s := &Session{router: r, transaction: transaction, responded: make(chan struct{}, 1)}
	s.timer = time.NewTimer(time.Hour)
	s.timer.Stop()
	return s
}

// CallOptions describe the requests of one RunCalls.
type CallOptions struct {
	// WaitsForLocks replaces the unavailable timeout of an accepted request with the lock timeout.
	WaitsForLocks bool
	// SendOnce returns transient failures, and a timeout as Unknown, instead of trying again.
	SendOnce    bool
	LockTimeout time.Duration
	// Stats counts the regions and round trips.
	Stats *kv.Stats
}

// RunCalls runs calls in parallel until each has a response. NotOwner is always returned, since
// the caller must route again.
func (s *Session) RunCalls(ctx context.Context, calls []*Call, options CallOptions, retry *RetryBudget) error {
	for {
		var startedAt time.Time
		if options.WaitsForLocks {
			startedAt = time.Now()
		}
		s.StartCalls(calls, options)
		if err := s.AwaitCalls(ctx, calls, options, retry); err != nil {
			return err
		}
		if options.WaitsForLocks {
			retry.recordLockWait(startedAt, slices.ContainsFunc(calls, (*Call).IsUnanswered))
			if slices.ContainsFunc(calls, (*Call).hasMissedLeader) {
				retry.recordLostLeader(startedAt)
			}
		} else {
			retry.HasSeenOutage = retry.HasSeenOutage || retry.isStalled() && !slices.ContainsFunc(calls, (*Call).hasLargeResponse)
			retry.RecordUsedTime()
		}
		s.transaction.SetPartitioned(slices.ContainsFunc(calls, s.isPartitioned))
		var failed *Call
		for _, c := range calls {
			if status := c.Response.Status; !status.IsTransient() || status == protocol.NotOwner {
				continue
			}
			s.recordTransientFailure(c, retry)
			isExhausted := c.Nearby != nil && c.Nearby.FallbackDeadline.IsZero() && c.Nearby.attemptCount >= len(c.Nearby.Nodes)
			if !options.SendOnce && !isExhausted {
				failed, c.Response = c, nil
			}
		}
		if failed == nil {
			return nil
		}
		if err := retry.BackOff(ctx, failed.Home); err != nil {
			return err
		}
	}
}

// recordTransientFailure updates retry, and the choice of the node for c's next attempt.
func (s *Session) recordTransientFailure(c *Call, retry *RetryBudget) {
	retry.HasSeenOutage = retry.HasSeenOutage || c.Nearby == nil
	if c.Response.Status == protocol.Throttled {
		retry.recordThrottled()
	}
	if c.Nearby == nil && !c.IsLocalOnly {
		s.router.NoteResponse(c.Group, c.node, c.Response)
	} else if c.Nearby != nil && !c.IsUnanswered() {
		c.Nearby.recordRefusal(c.node)
	}
}

// isPartitioned reports whether c failed in another region, where no voter of its group is reachable.
func (s *Session) isPartitioned(c *Call) bool {
	return c.Response.Status.IsTransient() && c.Nearby == nil && s.router.IsRemote(c.Home) && s.router.monitorVoters(c.Group)
}

// monitorVoters has the transport watch every voter of a group, which it does only once asked about it.
func (r *Router) monitorVoters(id kv.GroupID) (areAllUnreachable bool) {
	group := r.GetTopology().Groups[id]
	if group == nil {
		return false
	}
	areAllUnreachable = len(group.Voters) > 0
	for _, voter := range group.Voters {
		areAllUnreachable = !r.Transport.IsReachable(voter) && areAllUnreachable
	}
	return areAllUnreachable
}

// StartCalls sends the calls that lack a response. Those to this node run last, as they run inline.
func (s *Session) StartCalls(calls []*Call, options CallOptions) {
	r := s.router
	var regions uint64
	for _, c := range calls {
		if c.Group == 0 {
			c.Response = &protocol.Response{Status: protocol.NotOwner}
		}
		if c.Response != nil {
			continue
		}
		regions |= 1 << s.pickNode(c)
		if c.slot == nil {
			c.slot = &c.firstSlot
		} else {
			c.slot = new(responseSlot)
		}
		if c.slot.responded = s.responded; c.node != r.Node {
			r.Start(c.node, c.Request, c.slot)
		}
	}
	for _, c := range calls {
		if c.Response == nil && c.node == r.Node {
			r.Start(c.node, c.Request, c.slot)
		}
	}
	if options.Stats.Regions |= regions; regions&^(1<<r.Region) != 0 {
		options.Stats.CrossRegionRoundTrips++
	}
}

// pickNode sets the node of c's next attempt, and returns its region.
func (s *Session) pickNode(c *Call) kv.RegionID {
	r := s.router
	if c.IsLocalOnly {
		c.node = r.Node
		return r.Region
	}
	if c.Nearby != nil {
		if c.Nearby.attemptCount == len(c.Nearby.Nodes) {
			// Every replica has been late, so the handshake for a fallback starts now.
			r.Transport.Connect(r.FindLeader(c.Group), transport.Foreground)
		}
		if c.node = c.Nearby.pickNext(); c.node != 0 {
			return r.Region
		}
		c.Nearby = nil
	}
	if c.node = r.FindLeader(c.Group); c.Home != kv.GlobalHome {
		if s.router.IsRemote(c.Home) && s.transaction.HoldsLocks() {
			// After a cut the locks stay until every voter has timed out, so those timeouts must overlap.
			s.router.monitorVoters(c.Group)
		}
		return c.Home
	}
	if node := r.GetTopology().Nodes[c.node]; node != nil {
		return node.Region
	}
	return kv.PrimaryRegion
}

// AwaitCalls gives each call a response. An attempt that it abandons gets Unknown.
func (s *Session) AwaitCalls(ctx context.Context, calls []*Call, options CallOptions, retry *RetryBudget) error {
	var lockDeadline time.Time
	for {
		index := slices.IndexFunc(calls, func(c *Call) bool {
			if c.Response == nil {
				c.Response = c.slot.response.Load()
			}
			return c.Response == nil
		})
		if index < 0 {
			return nil
		}
		pending := calls[index]
		waitsForLocks := options.WaitsForLocks && !pending.IsLocalOnly
		var timeout <-chan time.Time
		var stallsAt time.Time
		if pending.IsLocalOnly {
			stallsAt = time.Now().Add(maxLocalReadDuration + s.router.Clock.MaxOffset())
		}
		switch {
		case pending.Nearby != nil:
			timeout = s.startTimer(min(time.Until(pending.Nearby.hedgeAt), retry.GetRemaining()))
		case !waitsForLocks:
			timeout = s.startTimer(retry.GetRemaining())
		case options.LockTimeout > 0:
			lockDeadline = cmp.Or(lockDeadline, time.Now().Add(options.LockTimeout))
			timeout = s.startTimer(time.Until(lockDeadline))
		}
		select {
		case <-s.responded:
			retry.HasSeenOutage = retry.HasSeenOutage || pending.IsLocalOnly && time.Now().After(stallsAt)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.router.WatchLeader(pending.Group, pending.node):
			pending.abandonAttempt()
		case <-timeout:
			if waitsForLocks {
				return pgerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
			}
			pending.abandonAttempt()
		}
	}
}

func (s *Session) startTimer(duration time.Duration) <-chan time.Time {
	s.timer.Reset(duration)
	return s.timer.C
}
