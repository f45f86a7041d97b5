package txn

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
	"regionsql/internal/kv/replica"
	"regionsql/internal/transport"
)

const (
	defaultUnavailableTimeout = 5 * time.Second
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

// retryBudget paces the attempts to reach a replica, and ends them with 58R01. The budgets of one
// statement share its timeout: each starts with what the earlier ones have left.
type retryBudget struct {
	gateway      *Gateway
	timeout      time.Duration
	used         *kv.UnavailableTime
	deadline     time.Time
	failureCount int
	// hasSeenOutage distinguishes a wait from slow work, which later budgets do not pay for.
	hasSeenOutage bool
	// throttledAt is the time of the first protocol.Throttled, if any.
	throttledAt time.Time
}

func (t *transaction) newRetryBudget() retryBudget {
	return t.gateway.newRetryBudget(t.statement.UnavailableTimeout, cmp.Or(t.statement.UnavailableTime, &t.statement.unavailableTime))
}

func (g *Gateway) newRetryBudget(timeout time.Duration, used *kv.UnavailableTime) retryBudget {
	return retryBudget{gateway: g, timeout: cmp.Or(timeout, defaultUnavailableTimeout), used: used}
}

// startOutcomeBudget returns the budget for learning the outcome of a commit.
func (t *transaction) startOutcomeBudget() retryBudget {
	b := t.newRetryBudget()
	b.deadline = time.Now().Add(max(b.getUnusedTimeout(), min(b.timeout, minOutcomeTimeout)))
	return b
}

// getUnusedTimeout forgets waits that ended a whole timeout ago, so that a long statement survives
// any number of separate failovers.
func (b *retryBudget) getUnusedTimeout() time.Duration {
	if b.used.Total > 0 && time.Since(b.used.UpdatedAt) > b.timeout {
		b.used.Total = 0
	}
	return b.timeout - b.used.Total
}

// recordUsedTime deducts the time since the budget started from the statement's later budgets.
func (b *retryBudget) recordUsedTime() {
	if b.hasSeenOutage {
		*b.used = kv.UnavailableTime{Total: max(b.used.Total, b.timeout-b.getRemaining()), UpdatedAt: time.Now()}
	}
}

// getRemaining starts the timeout on its first call.
func (b *retryBudget) getRemaining() time.Duration {
	if b.deadline.IsZero() {
		remaining := b.getUnusedTimeout()
		b.deadline = time.Now().Add(remaining)
		return remaining
	}
	return time.Until(b.deadline)
}

// recordThrottled restarts the timeout, since a leader that throttles is available.
func (b *retryBudget) recordThrottled() {
	if b.throttledAt = cmp.Or(b.throttledAt, time.Now()); time.Since(b.throttledAt) < maxThrottleDuration {
		b.deadline, b.used.Total = time.Time{}, 0
	}
}

// recordLockWait counts at most kv.MaxFailureDetectionTime of the wait since startedAt against the
// timeout. startsTimeout starts it at startedAt if it is not running yet.
func (b *retryBudget) recordLockWait(startedAt time.Time, startsTimeout bool) {
	if b.deadline.IsZero() {
		if !startsTimeout {
			return
		}
		b.deadline = startedAt.Add(b.getRemaining())
	}
	b.deadline = b.deadline.Add(max(time.Since(startedAt)-kv.MaxFailureDetectionTime, 0))
}

// recordLostLeader starts the timeout after a lock wait that ended in protocol.NotLeader. The leader
// may have lacked a quorum since startedAt, or have been available until now, so a failover still fits.
func (b *retryBudget) recordLostLeader(startedAt time.Time) {
	if b.deadline.IsZero() {
		unused := b.getUnusedTimeout()
		remaining := unused - min(time.Since(startedAt), kv.MaxFailureDetectionTime)
		b.deadline = time.Now().Add(max(remaining, min(unused, minOutcomeTimeout)))
	}
}

// isStalled reports whether the budget has run for maxSmallReadDuration beyond its recorded time.
func (b *retryBudget) isStalled() bool {
	return !b.deadline.IsZero() && b.timeout-b.used.Total-b.getRemaining() > maxSmallReadDuration+b.gateway.host.Clock.MaxOffset()
}

func (b *retryBudget) backOff(ctx context.Context, home kv.RegionID) error {
	delay := replica.GetRetryDelay(b.failureCount)
	if b.failureCount++; delay >= b.getRemaining() {
		b.used.Total = 0 // The statement ends here.
		return b.gateway.newUnavailableError(home)
	}
	defer b.recordUsedTime()
	return ctxtime.Sleep(ctx, delay)
}

// call is one request to one group.
type call struct {
	request protocol.Request
	group   kv.GroupID
	home    kv.RegionID
	// isLocalOnly sends the request to this node rather than to the leader.
	isLocalOnly bool
	// nearby, if set, lists replicas to ask in turn before the leader.
	nearby *nearbyReplicas

	node kv.NodeID
	// slot belongs to the attempt in flight. An abandoned attempt keeps its own.
	slot      *responseSlot
	firstSlot responseSlot
	response  *protocol.Response
}

func (c *call) isUnanswered() bool { return c.response.Status == protocol.Unknown }

func (c *call) hasMissedLeader() bool { return c.response.Status == protocol.NotLeader }

func (c *call) hasLargeResponse() bool { return c.response.CountBytes() > maxSmallResponseBytes }

func (c *call) abandonAttempt() {
	c.response = cmp.Or(c.slot.response.Load(), &protocol.Response{Status: protocol.Unknown})
}

// nearbyReplicas is the state of a read that replicas in the gateway's region should answer.
type nearbyReplicas struct {
	nodes []kv.NodeID
	// expectedWait is the time until the read's timestamp should be closed in this region.
	expectedWait time.Duration
	// fallbackDeadline is zero for a read that does not wait, which asks each node once and never the leader.
	fallbackDeadline time.Time
	attemptCount     int
	hedgeAt          time.Time
}

// pickNext returns the node to ask, or zero once the nearby replicas are exhausted.
func (n *nearbyReplicas) pickNext() kv.NodeID {
	now := time.Now()
	if len(n.nodes) == 0 || n.attemptCount >= len(n.nodes) && !now.Before(n.fallbackDeadline) {
		return 0
	}
	n.hedgeAt = now.Add(n.expectedWait + hedgeDelay<<min(n.attemptCount, 4))
	n.expectedWait = 0
	n.attemptCount++
	return n.nodes[(n.attemptCount-1)%len(n.nodes)]
}

// recordRefusal stops a waiting read from asking node again: it is unreachable, not loaded or far behind.
func (n *nearbyReplicas) recordRefusal(node kv.NodeID) {
	if !n.fallbackDeadline.IsZero() {
		n.nodes = slices.DeleteFunc(slices.Clone(n.nodes), func(listed kv.NodeID) bool { return listed == node })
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

// callOptions describe the requests of one runCalls.
type callOptions struct {
	// waitsForLocks replaces the unavailable timeout of an accepted request with the lock timeout.
	waitsForLocks bool
	// sendOnce returns transient failures, and a timeout as Unknown, instead of trying again.
	sendOnce bool
}

// runCalls runs calls in parallel until each has a response. NotOwner is always returned, since
// the caller must route again.
func (t *transaction) runCalls(ctx context.Context, calls []*call, options callOptions, retry *retryBudget) error {
	for {
		var startedAt time.Time
		if options.waitsForLocks {
			startedAt = time.Now()
		}
		t.startCalls(calls)
		if err := t.awaitCalls(ctx, calls, options, retry); err != nil {
			return err
		}
		if options.waitsForLocks {
			retry.recordLockWait(startedAt, slices.ContainsFunc(calls, (*call).isUnanswered))
			if slices.ContainsFunc(calls, (*call).hasMissedLeader) {
				retry.recordLostLeader(startedAt)
			}
		} else {
			retry.hasSeenOutage = retry.hasSeenOutage || retry.isStalled() && !slices.ContainsFunc(calls, (*call).hasLargeResponse)
			retry.recordUsedTime()
		}
		if t.awaitsCutOffRegion = slices.ContainsFunc(calls, t.isCutOff); t.awaitsCutOffRegion {
			// Its locks would stall the other regions for the whole timeout. A prepare takes them again (S7).
			t.gateway.host.SendFinish(protocol.Finish{Groups: t.lockedGroups, Txn: t.id})
		}
		var failed *call
		for _, c := range calls {
			if status := c.response.Status; !status.IsTransient() || status == protocol.NotOwner {
				continue
			}
			t.recordTransientFailure(c, retry)
			isExhausted := c.nearby != nil && c.nearby.fallbackDeadline.IsZero() && c.nearby.attemptCount >= len(c.nearby.nodes)
			if !options.sendOnce && !isExhausted {
				failed, c.response = c, nil
			}
		}
		if failed == nil {
			return nil
		}
		if err := retry.backOff(ctx, failed.home); err != nil {
			return err
		}
	}
}

// recordTransientFailure updates retry, and the choice of the node for c's next attempt.
func (t *transaction) recordTransientFailure(c *call, retry *retryBudget) {
	retry.hasSeenOutage = retry.hasSeenOutage || c.nearby == nil
	if c.response.Status == protocol.Throttled {
		retry.recordThrottled()
	}
	if c.nearby == nil && !c.isLocalOnly {
		t.gateway.host.NoteResponse(c.group, c.node, c.response)
	} else if c.nearby != nil && !c.isUnanswered() {
		c.nearby.recordRefusal(c.node)
	}
}

// isCutOff reports whether c failed in another region, where no voter of its group is reachable.
func (t *transaction) isCutOff(c *call) bool {
	return c.response.Status.IsTransient() && c.nearby == nil && t.isRemote(c.home) && t.gateway.monitorVoters(c.group)
}

// monitorVoters has the transport watch every voter of a group, which it does only once asked about it.
func (g *Gateway) monitorVoters(id kv.GroupID) (areAllUnreachable bool) {
	group := g.host.GetTopology().Groups[id]
	if group == nil {
		return false
	}
	areAllUnreachable = len(group.Voters) > 0
	for _, voter := range group.Voters {
		areAllUnreachable = !g.host.Transport.IsReachable(voter) && areAllUnreachable
	}
	return areAllUnreachable
}

// startCalls sends the calls that lack a response. Those to this node run last, as they run inline.
func (t *transaction) startCalls(calls []*call) {
	host := t.gateway.host
	var regions uint64
	for _, c := range calls {
		if c.group == 0 {
			c.response = &protocol.Response{Status: protocol.NotOwner}
		}
		if c.response != nil {
			continue
		}
		regions |= 1 << t.pickNode(c)
		if c.slot == nil {
			c.slot = &c.firstSlot
		} else {
			c.slot = new(responseSlot)
		}
		if c.slot.responded = t.responded; c.node != host.Node {
			host.Start(c.node, c.request, c.slot)
		}
	}
	for _, c := range calls {
		if c.response == nil && c.node == host.Node {
			host.Start(c.node, c.request, c.slot)
		}
	}
	if t.statement.stats.Regions |= regions; regions&^(1<<host.Region) != 0 {
		t.statement.stats.CrossRegionRoundTrips++
	}
}

// pickNode sets the node of c's next attempt, and returns its region.
func (t *transaction) pickNode(c *call) kv.RegionID {
	host := t.gateway.host
	if c.isLocalOnly {
		c.node = host.Node
		return host.Region
	}
	if c.nearby != nil {
		if c.nearby.attemptCount == len(c.nearby.nodes) {
			// Every replica has been late, so the handshake for a fallback starts now.
			host.Transport.Connect(host.FindLeader(c.group), transport.Foreground)
		}
		if c.node = c.nearby.pickNext(); c.node != 0 {
			return host.Region
		}
		c.nearby = nil
	}
	if c.node = host.FindLeader(c.group); c.home != kv.GlobalHome {
		if t.isRemote(c.home) && len(t.lockedGroups) > 0 {
			// After a cut the locks stay until every voter has timed out, so those timeouts must overlap.
			t.gateway.monitorVoters(c.group)
		}
		return c.home
	}
	if node := host.GetTopology().Nodes[c.node]; node != nil {
		return node.Region
	}
	return kv.PrimaryRegion
}

// awaitCalls gives each call a response. An attempt that it abandons gets Unknown.
func (t *transaction) awaitCalls(ctx context.Context, calls []*call, options callOptions, retry *retryBudget) error {
	var lockDeadline time.Time
	for {
		index := slices.IndexFunc(calls, func(c *call) bool {
			if c.response == nil {
				c.response = c.slot.response.Load()
			}
			return c.response == nil
		})
		if index < 0 {
			return nil
		}
		pending := calls[index]
		waitsForLocks := options.waitsForLocks && !pending.isLocalOnly
		var timeout <-chan time.Time
		var stallsAt time.Time
		if pending.isLocalOnly {
			stallsAt = time.Now().Add(maxLocalReadDuration + t.gateway.host.Clock.MaxOffset())
		}
		switch {
		case pending.nearby != nil:
			timeout = t.startTimer(min(time.Until(pending.nearby.hedgeAt), retry.getRemaining()))
		case !waitsForLocks:
			timeout = t.startTimer(retry.getRemaining())
		case t.statement.LockTimeout > 0:
			lockDeadline = cmp.Or(lockDeadline, time.Now().Add(t.statement.LockTimeout))
			timeout = t.startTimer(time.Until(lockDeadline))
		}
		select {
		case <-t.responded:
			retry.hasSeenOutage = retry.hasSeenOutage || pending.isLocalOnly && time.Now().After(stallsAt)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-t.gateway.host.WatchLeader(pending.group, pending.node):
			pending.abandonAttempt()
		case <-timeout:
			if waitsForLocks {
				return pgerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
			}
			pending.abandonAttempt()
		}
	}
}

func (s *session) startTimer(duration time.Duration) <-chan time.Time {
	s.timer.Reset(duration)
	return s.timer.C
}
