package txn

import (
	"context"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
)

// attemptGlobalCommit logs the regional shares as pending and asks the global leader to commit
// them. It returns the commit timestamp, or zero and no error if the commit needs another attempt.
func (c *committer) attemptGlobalCommit(ctx context.Context) (hlc.Timestamp, error) {
	request, refused, err := c.prepareGlobalRound(ctx)
	if err != nil {
		return 0, err
	}
	if refused == nil {
		decision := &call{Request: request, Group: kv.GlobalGroup}
		isKnown, interruption := c.decideGlobalCommit(ctx, decision, request)
		if !isKnown || decision.Response.Status == protocol.OK {
			return c.finishGlobalCommit(request, decision, isKnown)
		} else if interruption != nil {
			return 0, interruption
		}
		refused = decision
	}
	switch refused.Response.Status {
	case protocol.Conflict:
		// A retry must see the conflicting version, which may lie in the future (S10).
		c.gateway.router.SendFinish(protocol.Finish{Groups: c.lockedGroups, Txn: c.id, Round: c.lastRound})
		c.lockedGroups = c.lockedGroups[:0]
		if err := c.gateway.awaitSettled(ctx, refused.Response.Timestamp); err != nil {
			return 0, err
		}
	case protocol.Expired:
		c.abortRounds()
	}
	return 0, c.recoverFromRefusal(ctx, refused)
}

// prepareGlobalRound returns the commit request, or a call that was refused.
func (c *committer) prepareGlobalRound(ctx context.Context) (*protocol.CommitRequest, *call, error) {
	host := c.gateway.host
	now := host.Clock.Now()
	request := &protocol.CommitRequest{Txn: c.id, OldestPrepare: hlc.MaxTimestamp, Reads: c.globalReads, Writes: c.globalWrites}
	var unprepared []*share
	for _, part := range c.shares {
		// Asking again also refuses the commit if the share's region has been cut off meanwhile.
		if part.needsPrepare || now.Sub(part.oldestLoggedAt) > protocol.MaxGlobalAttemptAge/2 ||
			!host.Transport.IsReachable(host.Router.FindLeader(part.Group)) {
			unprepared = append(unprepared, part)
		} else {
			request.Participants = append(request.Participants, part.logged...)
			request.OldestPrepare = min(request.OldestPrepare, part.oldestLoggedAt)
		}
	}
	calls := c.startRound(unprepared, protocol.Global)
	if err := c.calls.RunCalls(ctx, calls, router.CallOptions{WaitsForLocks: true, Retry: router.RetryNever}); err != nil {
		return nil, nil, err
	}
	if refused := findRefused(calls); refused != nil {
		c.abortRounds()
		return nil, refused, nil
	}
	for _, prepared := range calls {
		request.Participants = append(request.Participants, protocol.Participant{Group: prepared.Group, Round: c.lastRound})
		request.OldestPrepare = min(request.OldestPrepare, prepared.Response.Timestamp)
	}
	request.OldestPrepare = min(request.OldestPrepare, host.Clock.Now())
	return request, nil, host.Clock.Check()
}

// decideGlobalCommit gives decision the global leader's answer, and reports whether it got one.
// The request is never sent again after it may have arrived: a fence settles that case (S9).
// interruption is the lock timeout or cancellation that ended the wait, if any.
func (c *committer) decideGlobalCommit(ctx context.Context, decision *call, request *protocol.CommitRequest) (isKnown bool, interruption error) {
	if len(request.Writes) > 0 {
		c.recordLock(kv.GlobalGroup)
	}
	options := router.CallOptions{WaitsForLocks: true, Retry: router.RetryIfRefused}
	interruption = c.calls.RunCalls(ctx, []*call{decision}, options)
	if decision.Response != nil && !decision.IsUnanswered() {
		return true, interruption
	}
	fenceContext, endWait := c.calls.BeginWait(c.gateway.ctx, c.calls.GetOutcomeDeadline())
	defer endWait()
	response, err := c.gateway.router.CallLeader(fenceContext, &protocol.FenceRequest{Txn: c.id, Through: request.OldestPrepare})
	if err != nil || response.Status == protocol.TooOld {
		return false, interruption
	}
	if decision.Response = (&protocol.Response{Timestamp: response.Timestamp}); response.Status != protocol.Committed {
		decision.Response.Status = protocol.Expired
	}
	return true, interruption
}

// finishGlobalCommit acknowledges a commit once its timestamp is settled (S10).
func (c *committer) finishGlobalCommit(request *protocol.CommitRequest, decision *call, isKnown bool) (hlc.Timestamp, error) {
	// The participants learn the outcome from the global log. Other groups have only rounds to abort.
	c.lockedGroups = slices.DeleteFunc(c.lockedGroups, func(group kv.GroupID) bool {
		return slices.ContainsFunc(request.Participants, func(named protocol.Participant) bool { return named.Group == group })
	})
	c.lastRound++
	if isKnown && c.options.OnDecided != nil {
		c.options.OnDecided()
	}
	if !isKnown || c.gateway.awaitSettled(c.gateway.ctx, decision.Response.Timestamp) != nil {
		return 0, c.gateway.router.NewUnknownOutcomeError(kv.GlobalHome)
	}
	return decision.Response.Timestamp, nil
}
