package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

const (
	// restartsBeforeEscalation is the number of statement restarts after which a transaction fixes
	// its snapshot if it is read-only, and otherwise locks as it reads.
	restartsBeforeEscalation = 3
	// maxReadOnlyReads is the number of recorded reads at which a read-only transaction fixes its
	// snapshot, and so needs no more records.
	maxReadOnlyReads = 100_000
)

func (t *transaction) isStale() bool { return t.uncertaintyLimit == 0 }

func (t *transaction) setSnapshot(snapshot hlc.Timestamp) {
	t.snapshot = snapshot
	t.pins[snapshotPin].Store(int64(snapshot))
}

// prepareToRead establishes a snapshot that satisfies the statement's bound, or a fresh one if
// needsFresh is set.
func (t *transaction) prepareToRead(ctx context.Context, needsFresh bool) error {
	if t.failure != nil {
		return t.failure
	}
	if err := t.enforceMemoryBudget(); err != nil {
		return err
	}
	// A retry that locks its reads would otherwise fail on a stale one again.
	if needsFresh || t.locksReads {
		t.statement.MaxStaleness, t.statement.oldestSnapshot = 0, 0
	}
	switch {
	case t.isStale() && t.statement.oldestSnapshot == 0:
		return t.takeSnapshot(ctx)
	case t.mustReplaceSnapshot():
		return t.replaceProvisionalSnapshot(ctx)
	case t.options.ReadOnly && !t.omitsReads && len(t.reads) >= maxReadOnlyReads:
		return t.fixSnapshot(ctx)
	case t.snapshot < t.uncertaintyLimit && t.gateway.host.Clock.Latest().Sub(t.uncertaintyLimit) > protocol.PinAge:
		// Flushed versions no longer tell whether they are uncertain, so none may be.
		return t.endUncertainty(ctx)
	}
	return nil
}

func (t *transaction) takeSnapshot(ctx context.Context) error {
	host := t.gateway.host
	if err := t.calls.WaitForClock(ctx); err != nil {
		return err
	}
	now := host.Clock.Now()
	limit := max(now, host.Clock.GetUncertaintyLimit())
	if err := host.Clock.Check(); err != nil {
		return err
	}
	if t.id.Start == 0 {
		t.id = protocol.TxnID{Gateway: host.Node, Start: now}
		t.attempts.Reset(t.id)
		t.gateway.registry.add(&t.registration)
	}
	if bound := t.statement.MaxStaleness; bound > 0 && limit.Add(-bound) <= cmp.Or(t.snapshot, now) {
		t.statement.oldestSnapshot = max(limit.Add(-bound), 1)
		t.setSnapshot(cmp.Or(t.snapshot, now))
		return nil
	}
	// A query with a staleness bound reports its timestamp, which should not lie in the future.
	// One that falls back to a default read has dropped its bound, but already has a snapshot.
	avoidsUncertainty := t.history.failureCount > 0 && (t.options.ReadOnly || t.history.wasRemoteReader)
	if avoidsUncertainty && t.statement.MaxStaleness == 0 && t.snapshot == 0 {
		now = limit
	}
	isProvisional := !t.gateway.isClockConfirmed(now) // The move below may wait for the confirmation.
	var err error
	if t.snapshot == 0 {
		t.setSnapshot(now)
	} else {
		t.wasStale = true
		err = t.moveSnapshot(ctx, now)
	}
	if t.snapshot >= now {
		t.uncertaintyLimit, t.isSnapshotProvisional = limit, isProvisional
		t.pins[uncertaintyLimitPin].Store(int64(limit))
	}
	if err == nil && t.mustReplaceSnapshot() {
		return t.replaceProvisionalSnapshot(ctx)
	}
	return err
}

// verifyStaleReads stands in for the prepares of a transaction whose updates changed no value. Its
// bounded-stale reads are valid at the snapshot, but an earlier commit may lie above that (S5).
func (t *transaction) verifyStaleReads(ctx context.Context) error {
	if !t.wasStale || !t.attempts.HasLocks() || t.snapshot >= t.uncertaintyLimit {
		return nil
	}
	t.markStatementStart()
	t.isCommitting = true
	return t.moveSnapshot(ctx, t.uncertaintyLimit)
}

// FixSnapshot implements kv.Txn.
func (t *transaction) FixSnapshot(ctx context.Context) error {
	if t.statement.stats.HasSpeculated {
		return kv.ErrRestartStatement // The client is about to see rows that rest on a guess.
	}
	if err := t.prepareToRead(ctx, false); err != nil {
		return err
	}
	if t.activeView != nil && t.isRefreshDeferred() {
		return nil // The snapshot of a view is fixed, and the deferred move could only conflict with it.
	}
	if err := t.CompleteRefresh(ctx); err != nil {
		return err
	}
	if t.snapshot < t.uncertaintyLimit && !t.validity.hasSkipped() {
		if err := t.endUncertainty(ctx); err != nil {
			return err
		}
		if t.verifiesReadsAtLimit {
			t.isSnapshotFixed = true
			return nil
		}
	}
	return t.fixSnapshot(ctx)
}

// FixFreshSnapshot implements kv.Txn.
func (t *transaction) FixFreshSnapshot(ctx context.Context) error {
	if err := t.FixSnapshot(ctx); err != nil || !t.wasStale {
		return err
	}
	// FixSnapshot keeps a snapshot below the uncertainty limit if an earlier read has changed there.
	return t.fixSnapshot(ctx)
}

// ExcludeLaterCommits implements kv.Txn.
func (t *transaction) ExcludeLaterCommits(ctx context.Context) error {
	return t.gateway.commitWait(ctx, t.snapshot)
}

func (t *transaction) fixSnapshot(ctx context.Context) error {
	if t.snapshot < t.uncertaintyLimit || t.validity.hasSkipped() {
		if err := t.moveSnapshot(ctx, max(t.snapshot, t.uncertaintyLimit)); err != nil {
			return err
		}
	}
	t.isSnapshotFixed = true
	t.omitsReads = t.omitsReads || t.options.ReadOnly && len(t.reads) >= maxReadOnlyReads
	return nil
}

// ReadTimestamp implements kv.Txn.
func (t *transaction) ReadTimestamp() hlc.Timestamp {
	if t.snapshot == 0 {
		// The first snapshot waits, briefly, and fails only for the clock, which fails the commit too.
		t.failure = t.takeSnapshot(context.Background())
	}
	t.statement.exposesSnapshot = true
	if t.validity.hasSkipped() {
		return t.validity.skippedPrepare - 1
	}
	return t.snapshot
}

var errSnapshotKept = errors.New("txn: an earlier read prevents the move of the snapshot")

// tryMoveSnapshot is moveSnapshot for a caller that has another way to read. If an earlier statement's read has
// changed, a transaction that has only read gets errSnapshotKept and stays usable. One that writes could not commit.
func (t *transaction) tryMoveSnapshot(ctx context.Context, target hlc.Timestamp) error {
	t.mayKeepSnapshot = t.hasOnlyRead()
	err := t.moveSnapshot(ctx, target)
	t.mayKeepSnapshot = false
	return err
}

// moveSnapshot makes target the snapshot if everything read so far is the same there. If only reads
// of the current statement differ, it discards those and returns kv.ErrRestartStatement.
func (t *transaction) moveSnapshot(ctx context.Context, target hlc.Timestamp) error {
	if t.omitsReads {
		return t.fail(newSerializationError("a snapshot that is no longer available"))
	}
	t.pins[targetPin].Store(int64(target))
	target, err := t.findSnapshotForConditions(ctx, target)
	if err != nil {
		return err
	}
	t.pins[targetPin].Store(int64(target))
	// Locked reads are checked too. A leader change or an eviction may have dropped their locks, and
	// although the prepare would notice, the client would have seen two snapshots by then.
	needsCheck := func(read *protocol.Read) bool { return read.Timestamp < target || target < t.snapshot }
	changed, err := t.findChangedRead(ctx, t.reads[:t.statement.firstRead], target, needsCheck)
	if err != nil {
		return err
	}
	isNarrowed := false
	if changed != nil && isGlobalRead(*changed) && target >= t.snapshot {
		isNarrowed = t.narrowSchemaRead()
	}
	if isNarrowed {
		changed, err = t.findChangedRead(ctx, t.reads[:t.statement.firstRead], target, needsCheck)
		if err != nil {
			return err
		}
	}
	if changed != nil && t.mayKeepSnapshot {
		return errSnapshotKept
	}
	if changed != nil {
		return t.failWithConflict(kv.GetPartition(changed.Span.Start).Home, changed)
	}
	// S4: a step back is caused by a lagging replica, which knows nothing of the changes that another has
	// returned. Global rows come from this node's replica alone.
	isRegional := func(read protocol.Read) bool { return kv.GetPartition(read.Span.Start).Home != kv.GlobalHome }
	mayBeNewer := target < t.snapshot && slices.ContainsFunc(t.reads[t.statement.firstRead:], isRegional)
	isValid := false
	// The rest of the statement could use a part of the old schema that is not among the reads.
	needsNewSchema := isNarrowed && !t.isCommitting && !t.options.SchemaUser.VerifiesSchemaUse()
	if !needsNewSchema && !t.statement.exposesSnapshot && !mayBeNewer {
		changed, err := t.findChangedRead(ctx, t.reads[t.statement.firstRead:], target, needsCheck)
		if err != nil {
			return err
		}
		isValid = changed == nil
	}
	t.setSnapshot(target)
	t.validity.skippedPrepare = 0
	if isValid {
		return nil
	}
	return t.restartStatement()
}

// discardReads forgets the reads from index on.
func (t *transaction) discardReads(index int) {
	invariant.Assert(index >= t.statement.firstRead, "the reads of earlier statements are never discarded")
	for _, discarded := range t.reads[index:] {
		t.byteCount -= getReadSize(discarded)
	}
	t.reads = slices.Delete(t.reads, index, len(t.reads))
}

func (t *transaction) restartStatement() error {
	t.statement.lockedAhead, t.statementLocks.isRestarting = nil, true
	t.discardReads(t.statement.firstRead)
	t.requiredLocks = t.requiredLocks[:t.statement.firstRequiredLock]
	t.conditions = slices.Delete(t.conditions, t.statement.firstCondition, len(t.conditions))
	t.lockedRow = lockedRow{}
	t.RollbackTo(kv.Savepoint(t.statement.firstWrite))
	t.hasReadSchema = t.hasReadSchema && !t.statement.readsSchema
	t.restartCount++
	t.statement.hasFailedFetch = t.activeView != nil
	if t.restartCount >= restartsBeforeEscalation && !t.isStale() {
		t.locksReads = !t.options.ReadOnly
		if t.options.ReadOnly && len(t.reads) == 0 {
			t.setSnapshot(max(t.snapshot, t.uncertaintyLimit))
		}
	}
	return kv.ErrRestartStatement
}

// commitWaitForReads holds a default read until every clock has passed the global changes that it
// reflects, so that no later read misses them (S6).
func (t *transaction) commitWaitForReads(ctx context.Context) error {
	if t.isStale() {
		return nil
	}
	return t.gateway.commitWait(ctx, t.newestGlobalChange)
}

// commitWait waits until every clock has passed timestamp.
func (g *Gateway) commitWait(ctx context.Context, timestamp hlc.Timestamp) error {
	return g.awaitClock(ctx, timestamp.Add(g.host.Clock.MaxOffset()))
}

func (g *Gateway) awaitClock(ctx context.Context, timestamp hlc.Timestamp) error {
	clock := g.host.Clock
	if timestamp <= clock.Latest() {
		return nil
	}
	if err := clock.WaitUntil(ctx, timestamp); err != nil {
		return err
	}
	return clock.WaitUntilServing(ctx)
}
