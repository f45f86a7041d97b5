package txn

import (
	"cmp"
	"context"
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
)

// A prepare must reach its leader within a window, which doubles each time that it does not. A
// short one keeps recovery quick and does not delay writes to leased global rows.
const (
	minPrepareWindow     = 60 * time.Millisecond
	prepareWindowPerByte = 20 * time.Nanosecond
)

// attemptLocalCommit runs one round of a local or direct commit. It returns the commit timestamp, or
// zero and no error if the commit needs another attempt.
func (c *committer) attemptLocalCommit(ctx context.Context) (hlc.Timestamp, error) {
	host := c.gateway.host
	now := host.Clock.Now()
	window := minPrepareWindow + time.Duration(c.byteCount)*prepareWindowPerByte + c.getPrepareDelay()
	window = min(window<<min(c.expiryCount, 8), protocol.MaxPrepareWindow)
	validThrough, status := host.ValidateGlobalReads(c.globalReads, c.limitToStability(now.Add(window), now))
	if err := host.Clock.Check(); err != nil {
		return 0, err
	}
	if validThrough <= now {
		status = cmp.Or(status, protocol.NotReady)
		return 0, c.recoverFromRefusal(ctx, &call{Group: kv.GlobalGroup, Response: &protocol.Response{Status: status}})
	}

	dependent, validThrough := c.takeDependentRound(validThrough)
	mode := protocol.OnePhase
	var participants []kv.GroupID
	if len(c.shares) > 1 {
		mode, participants = protocol.Parallel, make([]kv.GroupID, len(c.shares))
		for i, part := range c.shares {
			participants[i] = part.Group
		}
	}
	for _, part := range c.shares {
		part.prepare.ValidThrough, part.prepare.Participants, part.prepare.Dependent = validThrough, participants, dependent
	}
	calls := c.startRound(c.shares, mode)
	commitTimestamp, refused, isKnown := c.runLocalRound(calls, protocol.QueryRequest{Txn: c.id, Round: c.lastRound, SentAt: now, ValidThrough: validThrough})
	switch {
	case !isKnown:
		// The participants decide this round among themselves.
		c.lastRound--
		return 0, c.gateway.router.NewUnknownOutcomeError(findUnanswered(calls).Home)
	case refused == nil:
		if mode == protocol.OnePhase {
			// The leader released the locks when it applied the commit, so it needs no notice.
			c.lockedGroups = slices.DeleteFunc(c.lockedGroups, func(group kv.GroupID) bool { return group == calls[0].Group })
		}
		return commitTimestamp, nil
	case mode == protocol.Parallel || dependent != 0:
		c.abortRounds()
	}
	if status := refused.Response.Status; status == protocol.Blocked || status == protocol.NotLeader || status == protocol.NotReady || status == protocol.Throttled {
		return 0, c.awaitLocks(ctx, refused)
	}
	return 0, c.recoverFromRefusal(ctx, refused)
}

// runLocalRound sends the prepares. The round is committed unless one is refused or isKnown is false.
func (c *committer) runLocalRound(calls []*call, query protocol.QueryRequest) (commitTimestamp hlc.Timestamp, refused *call, isKnown bool) {
	// A client's cancellation would only turn a known outcome into an unknown one.
	options := router.CallOptions{Retry: router.RetryNever, Deadline: c.calls.GetOutcomeDeadline()}
	if c.calls.RunCalls(c.gateway.ctx, calls, options) != nil {
		return 0, nil, false
	}
	var silent []kv.GroupID
	for _, sent := range calls {
		c.recordStability(sent.Response)
		if commitTimestamp = max(commitTimestamp, sent.Response.Timestamp); sent.IsUnanswered() {
			silent = append(silent, sent.Group)
		}
	}
	if refused = findRefused(calls); refused == nil || refused.Response.Status != protocol.Unknown {
		return commitTimestamp, refused, true
	}
	ctx, endWait := c.calls.BeginWait(c.gateway.ctx, options.Deadline)
	defer endWait()
	switch timestamp, status := c.gateway.host.QueryRound(ctx, query, silent); status {
	case protocol.Committed:
		return max(commitTimestamp, timestamp), nil, true
	case protocol.Aborted:
		return 0, refused, true
	}
	return 0, nil, false
}

// findUnanswered returns a call without a definite response, or else the first call.
func findUnanswered(calls []*call) *call {
	return calls[max(0, slices.IndexFunc(calls, func(c *call) bool { return c.Response == nil || c.IsUnanswered() }))]
}

// awaitLocks waits, with no prepare outstanding (S14), until the group that refused has a leader
// and has granted all locks. Preparing again at once would keep blocking readers in the others.
func (c *committer) awaitLocks(ctx context.Context, refused *call) error {
	request := *refused.Request.(*protocol.PrepareRequest)
	request.Mode, request.Round = protocol.LockOnly, c.lastRound+1
	waiting := &call{Request: &request, Group: refused.Group, Home: refused.Home}
	if err := c.calls.RunCalls(ctx, []*call{waiting}, router.CallOptions{WaitsForLocks: true}); err != nil {
		return err
	}
	if waiting.Response.Status != protocol.OK {
		return c.recoverFromRefusal(ctx, waiting)
	}
	return context.Cause(ctx)
}
