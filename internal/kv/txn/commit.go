package txn

import (
	"cmp"
	"context"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// maxRechecks bounds how often a commit compares old reads by value before it fails.
const maxRechecks = 2

// share is the part of a transaction that lies in one regional group, with the call that prepares it.
type share struct {
	call
	prepare protocol.PrepareRequest
	// logged lists the rounds that already hold the whole share, unless needsPrepare is set.
	logged         []protocol.Participant
	oldestLoggedAt hlc.Timestamp
	needsPrepare   bool
}

// committer is the state of one Commit.
type committer struct {
	*transaction
	recheckCount int
	expiryCount  int

	stagedWrites []protocol.Write

	// The division of the transaction for the current attempt.
	shares       []*share
	globalReads  []protocol.Read
	globalWrites []protocol.Write
}

// Commit implements kv.Txn.
func (t *transaction) Commit(ctx context.Context) error {
	if t.hasEnded {
		return errEnded
	}
	if t.writes.getPosition() > 0 {
		t.includeConditionsInCommit()
	}
	// Nothing can restart any more, so every read counts as one of an earlier statement.
	t.statement.firstRead, t.statement.firstWrite, t.statement.exposesSnapshot = len(t.reads), t.writes.getPosition(), false
	commitTimestamp, err := t.commit(ctx)
	t.end(commitTimestamp)
	return err
}

// commit returns the timestamp to send to lockedGroups.
func (t *transaction) commit(ctx context.Context) (hlc.Timestamp, error) {
	if t.failure != nil {
		return 0, t.failure
	}
	if t.writes.getPosition() == 0 && (!t.isBulk() || len(t.lockedGroups) == 0) {
		return 0, t.verifyRequiredLocks(ctx)
	}
	if t.isStale() {
		if err := t.prepareToRead(ctx, true); err != nil {
			return 0, err
		}
	}
	if err := cmp.Or(t.enforceMemoryBudget(), t.awaitSettledReads(ctx), t.gateway.awaitClock(ctx, t.snapshot)); err != nil {
		return 0, err
	}
	c := committer{transaction: t}
	if t.isBulk() {
		var err error
		if c.stagedWrites, err = t.stageWrites(ctx); err != nil {
			return 0, err
		}
	}
	for {
		if c.divide(); c.dependent.group != 0 && !c.canCommitDependentRound() {
			c.abortDependentRound()
			continue
		}
		attempt := c.attemptLocalCommit
		if c.isGlobal() {
			attempt = c.attemptGlobalCommit
		}
		if commitTimestamp, err := attempt(ctx); commitTimestamp != 0 || err != nil {
			return commitTimestamp, err
		}
	}
}

// divide assigns the reads and writes to groups. Each attempt has its own copy, since a replica may
// still hold the previous one.
func (c *committer) divide() {
	c.shares, c.globalReads, c.globalWrites = nil, nil, nil
	for i, read := range c.reads {
		if kv.GetPartition(read.Span.Start).Home == kv.GlobalHome {
			c.globalReads = append(reserveCapacity(c.globalReads, len(c.reads)-i), read)
			continue
		}
		c.gateway.splitByGroup(read, func(group kv.GroupID, part protocol.Read) {
			target := c.findShare(group, part.Span.Start)
			target.prepare.Reads, target.needsPrepare = append(reserveCapacity(target.prepare.Reads, len(c.reads)-i), part), true
		})
	}
	if c.isBulk() {
		for i := range c.stagedWrites {
			c.assignWrite(&bufferedWrite{Write: c.stagedWrites[i]})
		}
		return
	}
	for written := range c.writes.listFinal {
		c.assignWrite(written)
	}
}

func (c *committer) assignWrite(written *bufferedWrite) {
	if group := c.gateway.router.RouteKey(written.Key); group == kv.GlobalGroup {
		write := written.Write
		if write.Kind == protocol.Replace && write.Changed&kv.Existence == 0 {
			write.Kind, write.Value = protocol.Patch, kv.ReplaceColumns(nil, nil, write.Value, write.Changed)
		}
		c.globalWrites = append(c.globalWrites, write)
	} else {
		target := c.findShare(group, written.Key)
		target.prepare.Writes = append(reserveCapacity(target.prepare.Writes, c.writes.getPosition()), written.Write)
		c.collectLoggedRounds(target, written)
	}
}

// reserveCapacity gives a nil slice room for a typical share of at most count elements.
func reserveCapacity[T any](elements []T, count int) []T {
	if elements == nil {
		return make([]T, 0, min(count, 8))
	}
	return elements
}

func (c *committer) findShare(group kv.GroupID, key []byte) *share {
	for _, candidate := range c.shares {
		if candidate.Group == group {
			return candidate
		}
	}
	added := &share{prepare: protocol.PrepareRequest{Group: group, Txn: c.id}, oldestLoggedAt: hlc.MaxTimestamp}
	added.Request, added.Group, added.Home = &added.prepare, group, kv.GetPartition(key).Home
	c.shares = append(c.shares, added)
	return added
}

// collectLoggedRounds adds the rounds of written and of its key's earlier entries to target.
func (c *committer) collectLoggedRounds(target *share, written *bufferedWrite) {
	for ; written != nil && !target.needsPrepare; written = c.writes.findBefore(written.previous, c.writes.getPosition()) {
		if written.logged.Round <= c.abortedThrough || written.logged.Group != target.Group {
			target.needsPrepare = true
			return
		}
		target.logged = append(target.logged, written.logged)
		target.oldestLoggedAt = min(target.oldestLoggedAt, written.loggedAt)
	}
}

func (c *committer) isGlobal() bool {
	isDirect := c.options.CommitsDirectly && c.expiryCount < maxDirectExpiries
	return c.isBulk() || len(c.globalWrites) > 0 || slices.Contains(c.lockedGroups, kv.GlobalGroup) ||
		!isDirect && slices.ContainsFunc(c.shares, func(part *share) bool { return c.isRemote(part.Home) })
}

// startRound makes shares the prepares of a new round, and returns their calls.
func (c *committer) startRound(shares []*share, mode protocol.PrepareMode) []*call {
	c.lastRound++
	calls := make([]*call, len(shares))
	for i, part := range shares {
		part.prepare.Round, part.prepare.Mode, calls[i] = c.lastRound, mode, &part.call
		c.recordLock(part.Group)
	}
	return calls
}

// abortRounds abandons every round so far, none of which may be in doubt, and keeps the locks
// unless a region is cut off.
func (t *transaction) abortRounds() {
	t.abortedThrough = t.lastRound
	t.gateway.router.SendFinish(protocol.Finish{Groups: t.lockedGroups, Txn: t.id, Round: t.lastRound, KeepLocks: !t.awaitsPartitionedRegion})
}

// recoverFromRefusal prepares the next attempt after a refusal, or returns the commit's error.
func (c *committer) recoverFromRefusal(ctx context.Context, refused *call) error {
	switch status := refused.Response.Status; {
	case status == protocol.TooOld && c.recheckCount < maxRechecks:
		c.recheckCount++
		return c.moveSnapshot(ctx, max(c.snapshot, c.gateway.host.Clock.Now()))
	case status == protocol.Expired:
		c.expiryCount++
		return c.calls.BackOff(ctx, refused.Home)
	case status.IsTransient():
		return c.calls.BackOff(ctx, refused.Home)
	}
	return c.convertRefusal(refused)
}

// findRefused returns a call that was refused, preferring one whose refusal ends the transaction.
func findRefused(calls []*call) (refused *call) {
	for _, c := range calls {
		switch c.Response.Status {
		case protocol.OK:
		case protocol.Conflict, protocol.Deadlock:
			return c
		default:
			if refused == nil || refused.Response.Status == protocol.Unknown {
				refused = c
			}
		}
	}
	return refused
}
