package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

const (
	// restartsBeforeEscalation is the number of statement restarts after which a transaction fixes
	// its snapshot if it is read-only, and otherwise locks as it reads.
	restartsBeforeEscalation = 3
	// maxReadOnlyReads is the number of recorded reads at which a read-only transaction fixes its
	// snapshot, and so needs no more records.
	maxReadOnlyReads = 100_000
)

func (t *transaction) setSnapshot(timestamp hlc.Timestamp) {
	t.snapshot.timestamp = timestamp
	t.pins[snapshotPin].Store(int64(timestamp))
}

// prepareToRead establishes a snapshot that satisfies the statement's bound, or a fresh one if
// needsFresh is set.
func (t *transaction) prepareToRead(ctx context.Context, needsFresh bool) error {
	if t.failure != nil {
		return t.failure
	}
	if err := t.meetSnapshotRequirement(ctx); err != nil {
		return err
	}
	if err := t.enforceMemoryBudget(); err != nil {
		return err
	}
	// A retry that locks its reads would otherwise fail on a stale one again.
	if needsFresh || t.retry.locksReads {
		t.statement.MaxStaleness, t.statement.oldestSnapshot = 0, 0
	}
	switch {
	case t.snapshot.isStale() && t.statement.oldestSnapshot == 0:
		return t.takeSnapshot(ctx)
	case t.mustReplaceSnapshot():
		return t.replaceProvisionalSnapshot(ctx)
	case t.options.ReadOnly && !t.reads.omitsSpans && len(t.reads.spans) >= maxReadOnlyReads:
		return t.fixSnapshotAtLimit(ctx)
	case t.snapshot.isUncertain() && t.gateway.host.Clock.Latest().Sub(t.snapshot.uncertaintyLimit) > protocol.PinAge:
		// Flushed versions no longer tell whether they are uncertain, so none may be.
		return t.endUncertainty(ctx)
	}
	return nil
}

func (t *transaction) register(now hlc.Timestamp) {
	t.id = protocol.TxnID{Gateway: t.gateway.host.Node, Start: now}
	t.attempts.Reset(t.id)
	t.gateway.registry.add(&t.registration)
}

func (t *transaction) takeSnapshot(ctx context.Context) error {
	host := t.gateway.host
	if err := t.calls.WaitForClock(ctx); err != nil {
		return err
	}
	if t.id.Start == 0 {
		t.routing.formerOwners.reassignmentCount = host.GetTopology().ReassignmentCount
	}
	now := host.Clock.Now()
	limit := max(now, host.Clock.GetUncertaintyLimit())
	if err := host.Clock.Check(); err != nil {
		return err
	}
	if t.id.Start == 0 {
		t.register(now)
	}
	if bound := t.statement.MaxStaleness; bound > 0 && limit.Add(-bound) <= cmp.Or(t.snapshot.timestamp, now) {
		t.statement.oldestSnapshot = max(limit.Add(-bound), 1)
		t.setSnapshot(cmp.Or(t.snapshot.timestamp, now))
		if t.snapshot.state == snapshotUnset {
			t.snapshot.setState(snapshotStale)
		}
		return nil
	}
	// A query with a staleness bound reports its timestamp, which should not lie in the future.
	// One that falls back to a default read has dropped its bound, but already has a snapshot.
	avoidsUncertainty := t.retry.isRetry() && (t.options.ReadOnly || t.retry.history.wasRemoteReader)
	if avoidsUncertainty && t.statement.MaxStaleness == 0 && t.snapshot.timestamp == 0 {
		now = limit
	}
	t.snapshot.clockCheck = host.Transport.BeginClockCheck()
	isProvisional := !t.gateway.isClockConfirmed(now) // The move below may wait for the confirmation.
	var err error
	if t.snapshot.timestamp == 0 {
		t.setSnapshot(now)
	} else {
		t.snapshot.wasStale = true
		err = t.moveSnapshot(ctx, now)
	}
	if t.snapshot.timestamp >= now {
		t.snapshot.markFresh(limit, isProvisional)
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
	if !t.snapshot.wasStale || !t.attempts.HasLocks() || !t.snapshot.isUncertain() {
		return nil
	}
	t.markStatementStart()
	t.isCommitting = true
	return t.moveSnapshot(ctx, t.snapshot.uncertaintyLimit)
}

// ReadTimestamp implements kv.Txn.
func (t *transaction) ReadTimestamp() hlc.Timestamp {
	if t.snapshot.timestamp == 0 {
		// The first snapshot waits, briefly, and fails only for the clock, which fails the commit too.
		t.failure = t.takeSnapshot(context.Background())
	}
	t.statement.exposesSnapshot = true
	return t.getValidTimestamp()
}

var errSnapshotKept = errors.New("txn: an earlier read prevents the move of the snapshot")

// tryMoveSnapshot is moveSnapshot for a caller that has another way to read. If an earlier statement's read has
// changed, a transaction that has only read gets errSnapshotKept and stays usable. One that writes could not commit.
func (t *transaction) tryMoveSnapshot(ctx context.Context, target hlc.Timestamp) error {
	return t.moveOrKeepSnapshot(ctx, target, t.hasOnlyRead())
}

// moveSnapshot makes target the snapshot if everything read so far is the same there. If only reads
// of the current statement differ, it discards those and returns kv.ErrRestartStatement.
func (t *transaction) moveSnapshot(ctx context.Context, target hlc.Timestamp) error {
	return t.moveOrKeepSnapshot(ctx, target, false)
}

func (t *transaction) moveOrKeepSnapshot(ctx context.Context, target hlc.Timestamp, mayKeep bool) error {
	if t.reads.omitsSpans {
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
	needsCheck := func(read *protocol.Read) bool { return read.Timestamp < target || target < t.snapshot.timestamp }
	changed, err := t.findChangedRead(ctx, t.reads.spans[:t.statement.firstRead], target, needsCheck)
	if err != nil {
		return err
	}
	isNarrowed := false
	if changed != nil && isGlobalRead(*changed) && target >= t.snapshot.timestamp {
		isNarrowed = t.narrowSchemaRead()
	}
	if isNarrowed {
		changed, err = t.findChangedRead(ctx, t.reads.spans[:t.statement.firstRead], target, needsCheck)
		if err != nil {
			return err
		}
	}
	if changed != nil && mayKeep {
		return errSnapshotKept
	}
	if changed != nil {
		return t.failWithConflict(kvkey.GetPartition(changed.Span.Start).Home, changed)
	}
	// S4: a step back is caused by a lagging replica, which knows nothing of the changes that another has
	// returned. Global rows come from this node's replica alone.
	isRegional := func(read protocol.Read) bool { return kvkey.GetPartition(read.Span.Start).Home != clusterid.GlobalHome }
	mayBeNewer := target < t.snapshot.timestamp && slices.ContainsFunc(t.reads.spans[t.statement.firstRead:], isRegional)
	isValid := false
	// The rest of the statement could use a part of the old schema that is not among the reads.
	needsNewSchema := isNarrowed && !t.isCommitting && !t.options.SchemaUser.VerifiesSchemaUse()
	if !needsNewSchema && !t.statement.exposesSnapshot && !mayBeNewer {
		changed, err := t.findChangedRead(ctx, t.reads.spans[t.statement.firstRead:], target, needsCheck)
		if err != nil {
			return err
		}
		isValid = changed == nil
	}
	t.setSnapshot(target)
	t.reads.validity.skippedPrepare, t.reads.validity.isEndPinned = 0, false
	t.pins[validityEndPin].Store(0)
	if isValid {
		return nil
	}
	return t.restartStatement()
}

// discardReads forgets the reads from index on.
func (t *transaction) discardReads(index int) {
	invariant.AssertLocal(index >= t.statement.firstRead, "the reads of earlier statements are never discarded")
	for _, discarded := range t.reads.spans[index:] {
		t.byteCount -= getReadSize(discarded)
	}
	t.reads.spans = slices.Delete(t.reads.spans, index, len(t.reads.spans))
}

// commitWaitForReads holds a default read until every clock has passed the global changes that it
// reflects, so that no later read misses them (S6).
func (t *transaction) commitWaitForReads(ctx context.Context) error {
	if t.snapshot.isStale() {
		return nil
	}
	t.pollClockCheck()
	return t.gateway.awaitAllClocks(ctx, t.reads.newestGlobalChange)
}

// commitWait waits until every later read is serialized above timestamp (S25).
func (g *Gateway) commitWait(ctx context.Context, timestamp hlc.Timestamp) error {
	return g.awaitClock(ctx, timestamp.Add(protocol.GetCommitWait(g.host.Clock.MaxOffset())))
}

// awaitAllClocks waits until every clock has passed timestamp.
func (g *Gateway) awaitAllClocks(ctx context.Context, timestamp hlc.Timestamp) error {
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
