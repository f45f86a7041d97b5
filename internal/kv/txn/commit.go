package txn

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/global"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kv/txn/commit"
)

// Commit implements kv.Txn.
func (t *transaction) Commit(ctx context.Context) error {
	// This does nothing once the commit protocol has run.
	defer t.Rollback()
	if t.failure != nil {
		return t.failure
	}
	// A bulk transaction locks spans, which only a prepare can verify.
	needsPrepares := t.writes.getPosition() > 0 || t.isBulk() && t.locks.hasRequested || t.reads.hasDeferredConditions()
	if !needsPrepares {
		if err := t.ConfirmSnapshot(ctx); err != nil {
			return err
		}
		if err := t.verifyStaleReads(ctx); err != nil {
			return err
		}
		if err := t.verifyRequiredLocks(ctx); err != nil || !t.durability.isRequired {
			return err
		}
		t.Rollback()
		return t.AwaitDurableReads(ctx)
	}
	if err := t.admitCommit(ctx); err != nil {
		return err
	}
	stagedWrites, err := t.prepareToCommit(ctx)
	if err != nil {
		return err
	}
	defer t.releaseResources()
	return t.session.committer.runCommit(ctx, t, stagedWrites)
}

// prepareToCommit completes the read and write sets. It returns the writes that stand for a bulk transaction.
func (t *transaction) prepareToCommit(ctx context.Context) (stagedWrites []protocol.Write, err error) {
	t.reads.addStatementExtent(nil)
	t.statement.lastWrittenKey = nil
	if err := t.convertRejectionsToConditions(ctx); err != nil {
		return nil, err
	}
	if err := t.verifyReplacedConditions(ctx); err != nil {
		return nil, err
	}
	t.includeConditionsInCommit()
	// Nothing can restart any more, so every read counts as one of an earlier statement.
	t.markStatementStart()
	t.isCommitting = true
	if t.snapshot.isStale() {
		if err := t.prepareToRead(ctx, true); err != nil {
			return nil, err
		}
	}
	if err := t.enforceMemoryBudget(); err != nil {
		return nil, err
	}
	if err := t.gateway.commitWait(ctx, t.reads.newestGlobalChange); err != nil {
		return nil, err
	}
	if err := t.gateway.awaitClock(ctx, t.snapshot.timestamp); err != nil {
		return nil, err
	}
	if err := t.failIfGlobalReadChanged(); err != nil {
		return nil, err
	}
	if t.isBulk() {
		return t.stageWrites(ctx)
	}
	return nil, nil
}

// committer performs the I/O of a commit.Machine. A session reuses it.
type committer struct {
	machine commit.Machine
	// memory and participants are set during a commit.
	memory       *commitMemory
	participants []*commit.Participant
	calls        []*call
	results      []commit.Result
	// outcomeDeadline bounds the prepares of a local attempt together with the queries about them.
	outcomeDeadline time.Time
	// outcomeCtx is the gateway's context, which kv.FindOutcomeContext may end earlier.
	outcomeCtx context.Context
}

func (c *committer) runCommit(ctx context.Context, t *transaction, stagedWrites []protocol.Write) error {
	c.outcomeCtx = t.gateway.ctx
	if limit := kv.FindOutcomeContext(ctx); limit != nil {
		var cancel context.CancelCauseFunc
		c.outcomeCtx, cancel = context.WithCancelCause(t.gateway.ctx)
		defer cancel(nil)
		defer context.AfterFunc(limit, func() { cancel(context.Cause(limit)) })()
	}
	clock := t.gateway.host.Clock
	c.memory = commitMemoryPool.Get().(*commitMemory)
	effects := c.machine.Start(&t.attempts, commit.Options{
		Region: t.gateway.host.Region, IsBulk: t.isBulk(),
		LockOptions: t.getLockOptions(),
	})
	var now hlc.Timestamp
	hasGlobalWrites := false
	for !effects.State.IsFinal() {
		var event commit.Event
		state := effects.State
		if state == commit.Planning {
			event.Plan, event.Err = c.planAttempt(ctx, t, stagedWrites)
			hasGlobalWrites = len(event.Plan.GlobalWrites) > 0
		} else {
			c.results = c.results[:0]
			event.Err = c.performEffects(ctx, t, effects)
			event.Results = c.results
		}
		if state == commit.Planning || state == commit.PreparingGlobal {
			now = clock.Now()
		}
		// S2: the requests that follow these states depend on that reading.
		if event.Err == nil && (state == commit.Validating || state == commit.PreparingGlobal) {
			event.Err = clock.Check()
		}
		if state == commit.Preparing || state == commit.InDoubt {
			c.rejectFencedResults(t, effects.Messages, &event, now)
		}
		effects = c.machine.Step(&event, now)
		t.sendNotice(effects.Notice)
	}
	defer c.releaseMemory()
	switch {
	case effects.State == commit.Committed:
		t.statement.stats.Commit, t.statement.stats.CommitTimestamp = effects.Kind, effects.Timestamp
		if hasGlobalWrites {
			t.gateway.recordGlobalWrite(effects.Timestamp)
		}
		err := t.readAtCommit(effects.Timestamp)
		if err == nil && effects.Kind == kv.LocalCommit && t.durability.isRequired {
			kv.ReportVisibility(ctx)
			return c.awaitDurableCommit(t, effects.Timestamp)
		}
		return err
	case effects.State == commit.Unknown:
		return t.gateway.router.NewUnknownOutcomeError(effects.Refusal.Home)
	case effects.Err != nil:
		return effects.Err
	}
	refusal := &effects.Refusal
	return t.convertStatus(refusal.Status, refusal.Group, refusal.Home, refusal.ConflictingRead)
}

// planAttempt returns the plan of the next attempt, once no stalled frontier would refuse it.
func (c *committer) planAttempt(ctx context.Context, t *transaction, stagedWrites []protocol.Write) (commit.Plan, error) {
	for {
		plan := t.partitionByGroup(stagedWrites)
		c.participants = plan.Participants
		if t.durability.isRequired {
			if err := t.gateway.checkRegionDurability(c.participants); err != nil {
				return plan, err
			}
		}
		stalled := c.findStalledRegion(t)
		if stalled == 0 {
			return plan, nil
		}
		if err := t.awaitCurrentFrontier(ctx, stalled); err != nil {
			return plan, err
		}
	}
}

func (c *committer) releaseMemory() {
	c.memory.release()
	c.memory, c.participants = nil, nil
}

// performEffects runs the operation that effects.State awaits, and appends to c.results. The states that
// learn an outcome use c.outcomeCtx: a client's cancellation would only make the outcome unknown.
func (c *committer) performEffects(ctx context.Context, t *transaction, effects *commit.Effects) error {
	g := t.gateway
	switch effects.State {
	case commit.Validating:
		limit := t.limitToStability(effects.Timestamp, g.host.Clock.Latest())
		validThrough, status := g.host.ValidateGlobalReads(effects.GlobalReads, limit)
		if c.hasFencedParticipant(g) {
			validThrough, status = 0, protocol.NotReady
		}
		c.addResult(status, validThrough)
		if status == protocol.Conflict {
			c.results[0].ConflictingRead = g.findChangedGlobalRead(effects.GlobalReads, validThrough+1)
		}
		return c.repeatAfterSchemaChange(ctx, t, effects)
	case commit.Preparing:
		c.outcomeDeadline = t.calls.GetOutcomeDeadline()
		options := router.CallOptions{Retry: router.RetryNever, Deadline: c.outcomeDeadline}
		return c.sendMessages(c.outcomeCtx, t, effects, options)
	case commit.InDoubt:
		c.queryParticipants(t, effects)
	case commit.AwaitingDependencies:
		options := router.CallOptions{Retry: router.RetryNever, Deadline: time.Now().Add(g.host.Clock.MaxOffset())}
		return c.sendMessages(c.outcomeCtx, t, effects, options)
	case commit.Locking:
		if err := c.sendMessages(ctx, t, effects, router.CallOptions{WaitsForLocks: true}); err != nil {
			return err
		}
		return context.Cause(ctx)
	case commit.PreparingGlobal:
		return c.sendMessages(ctx, t, effects, router.CallOptions{WaitsForLocks: true, Retry: router.RetryNever})
	case commit.Deciding:
		if err := c.requestDecision(ctx, t, effects); err != nil {
			return err
		}
		return c.repeatAfterSchemaChange(ctx, t, effects)
	case commit.LoggingAbort:
		return c.sendAbortRecord(t, effects.Messages[0].Request)
	case commit.CommitWait, commit.DependencyWait:
		t.releasePins()
		if effects.State == commit.CommitWait {
			if err := c.awaitLocalRecord(t, effects.Timestamp); err != nil {
				return err
			}
			if t.options.OnDecided != nil {
				t.options.OnDecided()
			}
		}
		return g.commitWait(c.outcomeCtx, effects.Timestamp)
	case commit.ConflictWait:
		return g.awaitAllClocks(ctx, effects.Timestamp)
	case commit.Rechecking:
		target := max(t.snapshot.timestamp, g.host.Clock.Now())
		return t.extendReadsDuring(target, func() error { return t.moveSnapshot(ctx, target) })
	case commit.BackingOff:
		if stalled := c.findStalledRegion(t); stalled != 0 {
			return t.awaitCurrentFrontier(ctx, stalled) // Its error names the cause.
		}
		return t.calls.BackOff(ctx, effects.Refusal.Home)
	default:
		invariant.Failf("commit state %d has no operation", effects.State)
	}
	return nil
}

// requestDecision sends the commit to the global leader. If that fails, the wait for read leases (S13) counts against
// the statement's deadline, and the wait for locks does not.
func (c *committer) requestDecision(ctx context.Context, t *transaction, effects *commit.Effects) error {
	options := router.CallOptions{WaitsForLocks: true, Retry: router.RetryIfRefused}
	if request := effects.Messages[0].Request.(*protocol.CommitRequest); len(request.Writes) > 0 {
		watch := t.gateway.host.WatchAnnouncement(request.Txn)
		defer watch.Stop()
		writes := global.WriteList(request.Writes)
		options.GetLockGrantTime, options.BoundsLeaseWait = watch.GetAppliedTime, !writes.IsPaced() && !writes.NeedsPreload()
	}
	return c.sendMessages(ctx, t, effects, options)
}

// hasFencedParticipant follows the validation, which may have used global entries that the plan preceded (S20).
func (c *committer) hasFencedParticipant(g *Gateway) bool {
	view := g.host.GetTopology()
	return slices.ContainsFunc(c.participants, func(participant *commit.Participant) bool {
		return view.IsFenced(participant.Prepare.Group)
	})
}

// repeatAfterSchemaChange repeats a validation (S8) or a request for the decision (S9) that has failed on
// the schema version, with the schema rows that the transaction has used instead.
func (c *committer) repeatAfterSchemaChange(ctx context.Context, t *transaction, effects *commit.Effects) error {
	isNarrowed := t.narrowAfterConflict(c.results[0].Status, c.results[0].ConflictingRead)
	if !isNarrowed {
		return nil
	}
	repeated := commit.Effects{State: effects.State, Timestamp: effects.Timestamp, GlobalReads: t.reads.listGlobalReads()}
	if effects.State == commit.Deciding {
		// The leader may still refer to the refused request.
		message := effects.Messages[0]
		request := *message.Request.(*protocol.CommitRequest)
		request.Reads = repeated.GlobalReads
		message.Request = &request
		repeated.Messages = []commit.Message{message}
	}
	c.results = c.results[:0]
	return c.performEffects(ctx, t, &repeated)
}

// findChangedGlobalRead returns one of reads that changes at or below timestamp, or nil.
func (g *Gateway) findChangedGlobalRead(reads []protocol.Read, timestamp hlc.Timestamp) *protocol.Read {
	for i := range reads {
		_, status := g.host.ValidateGlobalReads(reads[i:i+1], timestamp)
		if status == protocol.Conflict {
			return new(reads[i])
		}
	}
	return nil
}

func (c *committer) addResult(status protocol.Status, timestamp hlc.Timestamp) {
	c.results = append(c.results, commit.Result{Status: status, Timestamp: timestamp})
}

// sendMessages gives each of effects.Messages a result, also after an error.
func (c *committer) sendMessages(ctx context.Context, t *transaction, effects *commit.Effects,
	options router.CallOptions) error {
	// The calls are new, because a late response may still reach an earlier one.
	calls := c.memory.calls.Make(len(effects.Messages))[:len(effects.Messages)]
	for i, message := range effects.Messages {
		calls[i].Request, calls[i].Group, calls[i].Home = message.Request, message.Group, message.Home
		calls[i].ResponseBuffer = c.memory.responses.New(protocol.Response{})
		c.calls = append(c.calls, &calls[i])
	}
	err := t.calls.RunCalls(ctx, c.calls, options)
	for _, sent := range c.calls {
		if !sent.IsReusable() {
			c.memory.isShared = true
		}
		if sent.Response == nil {
			c.addResult(protocol.Unknown, 0)
			continue
		}
		t.recordStability(sent.Response)
		t.session.deferral.reviewPrepare(sent.Request, sent.Response)
		c.addResult(sent.Response.Status, sent.Response.Timestamp)
		result := &c.results[len(c.results)-1]
		result.ConflictingRead, result.NeedsOutcome = sent.Response.ConflictingRead, sent.Response.NeedsOutcome
		t.attempts.RecordAlignment(sent.Response)
	}
	c.calls = recycleSlice(c.calls)
	return err
}

func (c *committer) queryParticipants(t *transaction, effects *commit.Effects) {
	ctx, endWait := t.calls.BeginWait(c.outcomeCtx, c.outcomeDeadline)
	defer endWait()
	timestamp, status := t.gateway.host.QueryRound(ctx, *effects.Query, effects.QueriedGroups)
	c.addResult(status, timestamp)
}

func (c *committer) sendAbortRecord(t *transaction, fence protocol.Request) error {
	ctx, endWait := t.calls.BeginWait(c.outcomeCtx, t.calls.GetOutcomeDeadline())
	defer endWait()
	response, err := t.gateway.router.CallLeader(ctx, fence)
	if err == nil {
		c.addResult(response.Status, response.Timestamp)
	}
	return err
}

// sendNotice sends a notice of commit.Attempts, and does not wait.
func (t *transaction) sendNotice(notice protocol.Finish) {
	if len(notice.Groups) == 0 {
		return
	}
	t.gateway.router.SendFinish(notice)
}
