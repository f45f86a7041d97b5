package sqltxn

import (
	"cmp"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/admission"
	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/pgcatalog"
)

// StatementStart says how a statement uses data.
type StatementStart struct {
	// Txn applies if the statement is the first of its kv.Txn.
	Txn      kv.TxnOptions
	MayWrite bool
	Locks    kv.LockRequirement
	// Staleness, if positive, lets reads lag by that much.
	Staleness time.Duration
	// IsSchemaChange exempts the statement from the setting local_only.
	IsSchemaChange bool
}

// NewStatementOptions returns the session's timeouts for a statement, also one of a side transaction.
func (t *Transaction) NewStatementOptions(staleness time.Duration) kv.StatementOptions {
	return kv.StatementOptions{MaxStaleness: staleness, LockTimeout: t.settings.LockTimeout,
		UnavailableTimeout: t.settings.UnavailableTimeout, UnavailableTime: &t.Waits.Unavailable}
}

// GetStatementOptions returns the options of the latest BeginStatement.
func (t *Transaction) GetStatementOptions() kv.StatementOptions { return t.statementOptions }

// IsStatementStale reports whether the latest BeginStatement had a staleness bound.
func (t *Transaction) IsStatementStale() bool { return t.statementOptions.MaxStaleness > 0 }

// MayHaveWritten reports whether the transaction has a kv.Txn, and has begun a statement with MayWrite.
func (t *Transaction) MayHaveWritten() bool { return t.HasSnapshot() && t.writeCount > 0 }

// BeginStatement starts a statement that uses data, and reads the schema. A nested statement is a part of the
// outermost one, and keeps its schema.
func (t *Transaction) BeginStatement(start StatementStart) error {
	c, isFirst := t.execution, !t.HasSnapshot()
	if c.Depth > 0 {
		return t.PrepareNestedStatement(true)
	} else if isFirst {
		t.beginTxn(start.Txn)
	}
	options := &t.statementOptions
	c.Timeouts, c.IsRegionDurable = t.NewStatementOptions(0), t.settings.IsRegionDurable
	*options = c.Timeouts
	options.MaxStaleness, options.Profile, options.IsLocalOnly = start.Staleness, t.Request.Profile, t.settings.IsLocalOnly
	t.StalenessBound = start.Staleness
	options.ForbidsOlderSnapshot, options.RequiresConfirmedClock = t.hasReturnedTimestamp, true
	options.ChecksSchemaUse = !t.client.CanReplay() // Otherwise a retry hides the conflict.
	if start.MayWrite {
		t.HasAccessedTables = true
		t.writeCount++
		t.writers.add(t.Request.GlobalCommits)
		if t.Request.IsSingleStatement {
			options.InterruptedWait = &t.Waits.Interrupted
		}
	}
	c.SetKeyChecker(nil)
	if t.settings.IsLocalOnly && !start.IsSchemaChange {
		c.AddKeyChecker(localOnlyChecker{t})
	}
	initialOptions := *options // A continued statement must not repeat the requirements.
	initialOptions.Snapshot, initialOptions.Locks = t.chooseSnapshot(start, isFirst), start.Locks
	initialOptions.Admission = &t.Admission
	t.ContinueStatement(initialOptions)
	t.Admission = admission.Ticket{}
	c.MayForward = isFirst && start.Txn.Forwardable && !t.settings.IsLocalOnly
	err := t.Schema.loadCatalog(start.Staleness, isFirst && t.importedSnapshot == 0)
	t.isSnapshotOutdated = t.isSnapshotOutdated && err != nil
	if err == nil && start.Staleness > 0 {
		return t.checkSharedSnapshot(start.Staleness)
	}
	return err
}

// ConfirmOutcome precedes the report of a statement that has ended with err, or nil, and has not committed. It returns
// the error to report, since an error can depend on the snapshot too.
func (t *Transaction) ConfirmOutcome(err error) error {
	c := t.execution
	if !t.HasSnapshot() || err != nil && (errors.Is(err, kv.ErrRestartStatement) || c.Ctx.Err() != nil) {
		return err
	}
	if code := pgerror.GetCode(err); code == pgerror.RegionUnavailable || code == pgerrcode.StatementCompletionUnknown {
		return err // It reveals no data, and has used up the statement's timeout.
	}
	return cmp.Or(c.Txn.ConfirmSnapshot(c.Ctx), err)
}

// checkSharedSnapshot enforces bound on a snapshot that cannot move. pg_dump and the initial copy of a slot are exempt,
// since their bound can only be a default of the role or the database.
func (t *Transaction) checkSharedSnapshot(bound time.Duration) error {
	isShared := t.hasExportedSnapshot || t.importedSnapshot != 0
	if !isShared || t.UsesSlotSnapshot || t.IsDumping() || !t.execution.Txn.ExceedsStaleness(bound) {
		return nil
	}
	return pgerror.New(pgerrcode.SerializationFailure, "the exported or imported snapshot is older than max_staleness")
}

// ContinueStatement starts a statement of the kv.Txn that keeps the schema: the next part of one that began with options.
func (t *Transaction) ContinueStatement(options kv.StatementOptions) {
	invariant.AssertLocal(t.execution.Depth == 0, "only the outermost statement can be restarted")
	t.collectStats()
	t.countedStats, t.execution.Frame = kv.Stats{}, exec.Frame{}
	t.execution.Txn.BeginStatement(options)
	t.markWrites(&t.retries.statementStart)
}

func (t *Transaction) chooseSnapshot(start StatementStart, isFirst bool) kv.SnapshotRequirement {
	mayDefer := !start.MayWrite && start.Staleness == 0
	switch {
	case t.importedSnapshot != 0:
		return kv.AnySnapshot
	case isFirst && start.Staleness == 0 && t.IsDumping():
		return kv.FixedSnapshot
	case t.isSnapshotOutdated && mayDefer:
		return kv.RefreshedSnapshot
	case t.isSnapshotOutdated:
		return kv.CurrentSnapshot
	case mayDefer:
		return kv.AnySnapshot
	}
	return kv.UndeferredSnapshot
}

// IsDumping reports whether the transaction is that of pg_dump, which reads the whole schema first and never retries.
// Its snapshot could not move past a schema change, so it is fixed at once, and stays after a table lock.
func (t *Transaction) IsDumping() bool {
	return t.isReadOnly && t.phase == Explicit && t.settings.GetText("application_name") == pgcatalog.DumpApplicationName
}

// RunSilentStatement runs body as a statement of its own, and restarts it alone. So body must have no output, and no
// effect outside the kv.Txn.
func (t *Transaction) RunSilentStatement(start StatementStart, body func() error) error {
	if t.execution.Depth > 0 { // Only the outermost statement can restart.
		if err := t.BeginStatement(start); err != nil {
			return err
		}
		return body()
	}
	err := kv.ErrRestartStatement
	for i := 0; i < maxStatementRestarts && errors.Is(err, kv.ErrRestartStatement); i++ {
		if err = t.BeginStatement(start); err == nil {
			err = t.execution.CheckStatement(body())
		}
		if err != nil {
			t.acknowledgeDiscard()
		}
	}
	return ConvertRestart(err)
}

// RunRestartableStatement is RunSilentStatement for a body that runs nested statements. A restart also undoes their
// notifications and settings, and repeats their sequence values.
func (t *Transaction) RunRestartableStatement(start StatementStart, body func() error) error {
	var initial Savepoint
	t.markRestart(&initial)
	return t.RunSilentStatement(start, func() error {
		err := t.execution.CheckStatement(body())
		if errors.Is(err, kv.ErrRestartStatement) && t.execution.Depth == 0 {
			t.repeatFrom(&initial)
		}
		return err
	})
}

// RefreshCatalog reads the schema for a statement that uses no data. It takes no snapshot for the transaction.
func (t *Transaction) RefreshCatalog(staleness time.Duration) error {
	if !t.HasSnapshot() {
		return t.Schema.LoadLatestCatalog(staleness)
	}
	return t.RunSilentStatement(StatementStart{Staleness: staleness}, func() error { return nil })
}

// LimitStaleness precedes the BeginStatement of a query with bound, and returns the staleness for it. If the
// transaction's snapshot is older than a positive bound, the query moves it to the present.
func (t *Transaction) LimitStaleness(bound time.Duration) time.Duration {
	r := &t.retries
	if r.needsFreshSchema {
		// Only a fresh snapshot satisfies the smallest bound, and the query still reports its timestamp.
		bound = min(bound, time.Nanosecond)
	}
	if bound > 0 && bound != r.enforcedStaleness {
		t.hasStaleQueries = true
		if t.HasSnapshot() && t.execution.Txn.ExceedsStaleness(bound) {
			t.MarkSnapshotOutdated()
		}
	}
	r.enforcedStaleness = bound
	return bound
}

// RetryOnFreshSchema returns the error for a statement whose planning failed with planErr. A bounded-stale one
// restarts at a lagging replica's snapshot, which may precede the table, column or grant that it needs.
func (t *Transaction) RetryOnFreshSchema(planErr error) error {
	if !t.IsStatementStale() || t.Work.RetryCount == 0 || t.retries.needsFreshSchema {
		return planErr
	}
	t.retries.needsFreshSchema = true
	return kv.ErrRestartStatement
}

// RestartUnlessWithin precedes a nested query whose hint is bound. It shares the snapshot of the outermost statement,
// which runs again at a fresh one if it may be staler.
func (t *Transaction) RestartUnlessWithin(bound time.Duration) error {
	if t.StalenessBound <= max(bound, time.Nanosecond) {
		return nil
	}
	t.retries.needsFreshSchema = true
	return kv.ErrRestartStatement
}

// RevealReadTimestamp returns the snapshot for read_timestamp(). The snapshot then moves back no more.
func (t *Transaction) RevealReadTimestamp() time.Time {
	t.hasReturnedTimestamp = true
	return t.execution.Txn.ReadTimestamp().Time()
}
