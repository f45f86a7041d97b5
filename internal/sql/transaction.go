package sql

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
)

// maxSavepoints bounds the savepoints that exist at one time in a transaction.
const maxSavepoints = 100_000

// uncheckedSavepointCount is the number of savepoints that a transaction may have on a node without memory.
const uncheckedSavepointCount = 4

// phase is the state of a session's transaction. Except for phaseImplicit, which ends before the
// response does, its value is the status byte of ReadyForQuery.
type phase byte

const (
	phaseIdle     phase = 'I'
	phaseImplicit phase = 'i'
	phaseExplicit phase = 'T'
	phaseFailed   phase = 'E'
)

// transaction is a transaction as the client sees it. Its kv.Txn, Session.execution.Txn, begins with
// the first statement that uses data, and is replaced by each server-side retry.
type transaction struct {
	phase      phase
	isReadOnly bool
	// isDeferrable is only reported: a read-only transaction never fails in a conflict.
	isDeferrable bool
	// isSentAtOnce is set once a block is known to have arrived together with its COMMIT (pipeline.go).
	isSentAtOnce bool
	// initialSettings are restored by a rollback.
	initialSettings *settings.Values
	// savepoints is shared with the replayLog, so its elements are never overwritten.
	savepoints []savepoint

	isAdmitted, hasAccessedTables, hasSuspendedPortals, isCommitting bool
	statementOptions                                                 kv.StatementOptions
	// countedStats is the part of Txn.Stats that Session.work already includes.
	countedStats kv.Stats

	// writeCount counts the statements that may have written.
	writeCount int
	writers    writerSet
	// isSnapshotOutdated is set by an advisory or table lock: the next statement must see what the
	// previous holder committed.
	isSnapshotOutdated bool
	// hasReturnedTimestamp is set once a statement has evaluated read_timestamp().
	hasReturnedTimestamp bool
	// hasStaleQueries is set once a query has had a staleness bound.
	hasStaleQueries bool

	// createdSequences are the uncommitted sequences that have a currval.
	createdSequences []schema.OID
	// hasStartTime is set in phaseIdle once a Bind has fixed the value of now().
	hasStartTime bool
	// baseCatalog is the committed schema at the snapshot: it lacks the transaction's own changes.
	baseCatalog *schema.Catalog
	// hasChangedSchema is set once the kv.Txn has schema changes. pendingChanges are not in it yet.
	hasChangedSchema bool
	pendingChanges   ddl.Pending
	// alteredSequences belong to the kv.Txn (sequence_altered.go).
	alteredSequences []*alteredSequence
	// locksCatalog is set once schema changes cannot be pending any more.
	locksCatalog bool
	overlay      accessOverlay
	// schemaCheck is set while runWithoutSchemaRestart runs.
	schemaCheck *schemaCheck
}

// restorableState is the session state that a rollback to a savepoint restores.
type restorableState struct {
	settings, committedSettings *settings.Values
	isReadOnly                  bool
}

type savepoint struct {
	name     string
	position kv.Savepoint
	state    restorableState
	// lockCount is the number of advisory and table locks that the transaction held.
	lockCount      int
	pendingChanges ddl.Pending
	writeCount     int
	// deferredKeyCount is the length of exec.Context.DeferredKeys.
	deferredKeyCount int
}

func (s *Session) getRestorableState() restorableState {
	return restorableState{s.settings.Values, s.settings.Committed, s.transaction.isReadOnly}
}

func (s *Session) restoreState(state restorableState) {
	s.settings.Replace(state.settings, state.committedSettings)
	s.transaction.isReadOnly = state.isReadOnly
}

func (s *Session) startTransaction() {
	s.transaction = transaction{
		phase: phaseImplicit, initialSettings: s.settings.Values,
		isReadOnly: s.settings.IsReadOnlyByDefault, isDeferrable: s.settings.IsDeferrableByDefault,
	}
}

func (s *Session) beginTxn(options kv.TxnOptions) {
	t := &s.transaction
	// A rollback to a savepoint can make the transaction writable again.
	allowsWrites := func(restorable savepoint) bool { return !restorable.state.isReadOnly }
	options.ReadOnly = options.ReadOnly || t.isReadOnly && !slices.ContainsFunc(t.savepoints, allowsWrites)
	options.ProcessID = s.pid
	options.IsInteractive = t.phase == phaseExplicit && !t.isSentAtOnce
	options.SchemaUser = s
	s.usedObjects.Reset()
	s.execution.SerialRecordReads = s.execution.SerialRecordReads[:0]
	s.execution.Txn = s.store.Begin(options)
	t.countedStats, t.hasChangedSchema, t.isSnapshotOutdated = kv.Stats{}, false, false
	t.pendingChanges, t.hasReturnedTimestamp = ddl.Pending{}, false
	for i := range t.savepoints {
		t.savepoints[i].position, t.savepoints[i].pendingChanges = s.execution.Txn.Savepoint(), ddl.Pending{}
		t.savepoints[i].deferredKeyCount = 0
	}
}

// discardTxn rolls back the kv.Txn, if there is one. The next statement that uses data begins another.
func (s *Session) discardTxn() {
	if txn := s.execution.Txn; txn != nil {
		s.collectStats()
		s.execution.Txn, s.execution.DeferredKeys, s.transaction.alteredSequences = nil, nil, nil
		txn.Rollback()
	}
}

// renewUnusedSnapshot spares a transaction that began with an advisory lock the 40001 that a schema
// change by the previous holder would cause.
func (s *Session) renewUnusedSnapshot() {
	if !s.transaction.hasAccessedTables && !s.transaction.hasSuspendedPortals {
		s.discardTxn()
	}
}

func (s *Session) collectStats() {
	if s.execution.Txn == nil {
		return
	}
	stats, counted := s.execution.Txn.Stats(), &s.transaction.countedStats
	s.work.roundTripCount += int64(stats.CrossRegionRoundTrips - counted.CrossRegionRoundTrips)
	s.work.lockWait += stats.LockWait - counted.LockWait
	s.work.hasSpeculated = s.work.hasSpeculated || stats.HasSpeculated
	*counted = stats
}

// commitTransaction ends the transaction. After an error the transaction is implicit, so that the
// caller can either replay it or let Fail roll it back.
func (s *Session) commitTransaction() error {
	s.transaction.phase = phaseImplicit
	if s.execution.Txn != nil {
		if err := s.commitTxn(); err != nil {
			return err
		}
	} else if err := s.locks.CheckBeforeCommit(s.execution.Ctx, nil, kv.StatementOptions{}); err != nil {
		return err
	}
	s.closePortals(func(p *portal) bool {
		p.isHeld = p.isHoldable
		return !p.isHeld
	})
	s.endTransaction(s.settings.Committed)
	return nil
}

// commitTxn commits the kv.Txn, after the checks that are left to the commit.
func (s *Session) commitTxn() error {
	t, txn := &s.transaction, s.execution.Txn
	if err := s.holdCursors(); err != nil {
		return err
	}
	if err := s.verifyDeferredKeys(noDeferral); err != nil {
		return err
	}
	if err := s.checkAssignmentsRepeated(); err != nil {
		return err
	}
	if err := s.saveAlteredSequences(); err != nil {
		return err
	}
	if err := s.savePendingChanges(); err != nil {
		return err
	}
	if err := s.locks.CheckBeforeCommit(s.execution.Ctx, txn, s.getStatementOptions(0)); err != nil {
		return err
	}
	if s.proxy != nil && t.writeCount > 0 {
		if err := s.checkForwardedCommit(s.execution.Ctx, txn, s.simpleStatement.plan.tableLocks); err != nil {
			return err
		}
	}
	if s.settings.IsRegionDurable {
		txn.RequireRegionDurability()
	}
	t.isCommitting = true
	err := txn.Commit(s.execution.Ctx)
	t.isCommitting = false
	s.discardTxn()
	if err != nil {
		return convertRestart(err)
	}
	s.engine.metrics.commits.Inc()
	s.deadlockCount = 0
	t.writers.recordCommit(t.countedStats.Commit)
	return nil
}

func (s *Session) rollBackTransaction() {
	s.transaction.hasStartTime = false
	s.closePortals(func(p *portal) bool { return !p.isHeld })
	if s.transaction.phase != phaseIdle {
		s.discardTxn()
		s.forgetCreatedSequences(0)
		s.engine.metrics.rollbacks.Inc()
		s.endTransaction(s.transaction.initialSettings)
	}
}

func (s *Session) endTransaction(final *settings.Values) {
	s.settings.Replace(final, final)
	s.transaction = transaction{phase: phaseIdle}
	s.execution.TemporaryFiles.CloseAll()
	s.locks.ReleaseAfter(0)
}

// Sync commits an implicit transaction.
func (s *Session) Sync() error {
	switch s.transaction.phase {
	case phaseImplicit:
		return s.runStep(step{})
	case phaseExplicit:
		return s.StartBoundPortals()
	case phaseIdle:
		s.transaction.hasStartTime = false
		s.closePortals(func(p *portal) bool { return !p.isHeld })
	}
	return nil
}

// Fail aborts the transaction because of err. An explicit one stays failed until the client ends it,
// but keeps its locks only if a savepoint could revive it. It returns the error to report.
func (s *Session) Fail(err error) error {
	err = s.recordFailedUse(err)
	s.engine.recordError(err, s.activity.query)
	s.isFailingAsUnavailable = pgerror.GetCode(err) == pgerror.RegionUnavailable
	defer func() { s.isFailingAsUnavailable = false }()
	s.replay.reset(true)
	s.sequences.forgetCalls()
	s.stopTimer()
	switch t := &s.transaction; {
	case t.phase == phaseIdle || t.phase == phaseImplicit:
		s.rollBackTransaction()
	case len(t.savepoints) == 0:
		t.phase = phaseFailed
		s.discardTxn()
		s.locks.ReleaseAfter(0)
	default:
		t.phase = phaseFailed
		s.locks.ReleaseAfter(t.savepoints[len(t.savepoints)-1].lockCount)
	}
	return err
}

// checkUsable refuses p in a failed transaction, unless p ends that state.
func (s *Session) checkUsable(p *prepared) error {
	if s.transaction.phase != phaseFailed || p.statement == nil {
		return nil
	}
	switch p.statement.Node.GetTransactionStmt().GetKind() {
	case pg_query.TransactionStmtKind_TRANS_STMT_COMMIT, pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK,
		pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return nil
	}
	return pgerror.New(pgerrcode.InFailedSQLTransaction,
		"current transaction is aborted, commands ignored until end of transaction block")
}

func (s *Session) checkWritable(command string) error {
	if s.transaction.isReadOnly {
		return pgerror.New(pgerrcode.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return nil
}

func newNoBlockError(command string) *pgerror.Error {
	return pgerror.New(pgerrcode.NoActiveSQLTransaction, "%s can only be used in transaction blocks", command)
}

func (s *Session) runTransactionStatement(_ *step, node *pg_query.TransactionStmt) (completion, error) {
	switch node.Kind {
	case pg_query.TransactionStmtKind_TRANS_STMT_BEGIN:
		return newCompletion("BEGIN"), s.beginBlock(node.Options)
	case pg_query.TransactionStmtKind_TRANS_STMT_START:
		return newCompletion("START TRANSACTION"), s.beginBlock(node.Options)
	case pg_query.TransactionStmtKind_TRANS_STMT_COMMIT:
		if s.transaction.phase != phaseFailed {
			return newCompletion("COMMIT"), s.endBlock(true, node.Chain)
		}
		fallthrough
	case pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return newCompletion("ROLLBACK"), s.endBlock(false, node.Chain)
	case pg_query.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return newCompletion("SAVEPOINT"), s.defineSavepoint(node.SavepointName)
	case pg_query.TransactionStmtKind_TRANS_STMT_RELEASE:
		return newCompletion("RELEASE"), s.releaseSavepoint(node.SavepointName)
	case pg_query.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return newCompletion("ROLLBACK"), s.rollBackToSavepoint(node.SavepointName)
	}
	return completion{}, pgerror.Unsupported("two-phase commit (PREPARE TRANSACTION)")
}

func (s *Session) beginBlock(modes []*pg_query.Node) error {
	if s.transaction.phase == phaseExplicit {
		s.writeNotice("WARNING",
			pgerror.New(pgerrcode.ActiveSQLTransaction, "there is already a transaction in progress"))
	}
	s.transaction.phase = phaseExplicit
	return s.applyTransactionModes(modes, "", settings.ScopeTransaction)
}

func (s *Session) setReadOnly(isReadOnly bool) error {
	if s.transaction.isReadOnly && !isReadOnly && s.execution.Txn != nil {
		return pgerror.New(pgerrcode.ActiveSQLTransaction, "transaction read-write mode must be set before any query")
	}
	if s.transaction.isReadOnly && !isReadOnly && len(s.transaction.savepoints) > 0 {
		return pgerror.New(pgerrcode.ActiveSQLTransaction,
			"cannot set transaction read-write mode inside a read-only transaction")
	}
	s.transaction.isReadOnly = isReadOnly
	return nil
}

func (s *Session) setDeferrable(isDeferrable bool) error {
	if s.execution.Txn != nil || len(s.transaction.savepoints) > 0 {
		return pgerror.New(pgerrcode.ActiveSQLTransaction,
			"SET TRANSACTION [NOT] DEFERRABLE must be called before any query or savepoint")
	}
	s.transaction.isDeferrable = isDeferrable
	return nil
}

func (s *Session) endBlock(commits, chains bool) error {
	if s.transaction.phase == phaseImplicit && chains {
		return newNoBlockError("AND CHAIN")
	} else if s.transaction.phase == phaseImplicit {
		s.writeNotice("WARNING", pgerror.New(pgerrcode.NoActiveSQLTransaction, "there is no transaction in progress"))
	}
	isReadOnly, isDeferrable := s.transaction.isReadOnly, s.transaction.isDeferrable
	if !commits {
		s.rollBackTransaction()
	} else if err := s.commitTransaction(); err != nil {
		return err
	}
	if chains {
		s.startTransaction()
		s.transaction.isReadOnly, s.transaction.isDeferrable = isReadOnly, isDeferrable
		s.transaction.phase, s.execution.TransactionTime = phaseExplicit, s.execution.StatementTime
	}
	return nil
}

func (s *Session) defineSavepoint(name string) error {
	t := &s.transaction
	if t.phase == phaseImplicit {
		return newNoBlockError("SAVEPOINT")
	} else if len(t.savepoints) == maxSavepoints {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "a transaction may have at most %d savepoints",
			maxSavepoints)
	}
	// Each savepoint can keep its own version of the settings and of the schema.
	if len(t.savepoints) >= uncheckedSavepointCount {
		if err := memory.Check(); err != nil {
			return err
		}
	}
	defined := savepoint{name: name, state: s.getRestorableState(), lockCount: s.locks.CountTransactionLocks()}
	if s.execution.Txn != nil {
		defined.position, defined.pendingChanges = s.execution.Txn.Savepoint(), t.pendingChanges
		defined.writeCount, defined.deferredKeyCount = t.writeCount, len(s.execution.DeferredKeys)
	}
	t.savepoints = append(t.savepoints, defined)
	return nil
}

// findSavepoint returns the index of the newest savepoint name.
func (s *Session) findSavepoint(command, name string) (int, error) {
	if s.transaction.phase == phaseImplicit {
		return 0, newNoBlockError(command)
	}
	for i, candidate := range slices.Backward(s.transaction.savepoints) {
		if candidate.name == name {
			return i, nil
		}
	}
	return 0, pgerror.New(pgerrcode.InvalidSavepointSpecification, `savepoint "%s" does not exist`, name)
}

func (s *Session) truncateSavepoints(count int) {
	t := &s.transaction
	t.savepoints = t.savepoints[:count]
	if count < len(s.replay.savepoints) {
		t.savepoints = slices.Clip(t.savepoints)
	}
}

func (s *Session) releaseSavepoint(name string) error {
	index, err := s.findSavepoint("RELEASE SAVEPOINT", name)
	if err != nil {
		return err
	}
	s.transaction.isReadOnly = s.transaction.savepoints[index].state.isReadOnly
	s.truncateSavepoints(index)
	for _, p := range s.portals {
		p.savepointCount = min(p.savepointCount, index)
	}
	return nil
}

func (s *Session) rollBackToSavepoint(name string) error {
	index, err := s.findSavepoint("ROLLBACK TO SAVEPOINT", name)
	if err != nil {
		return err
	}
	target := s.transaction.savepoints[index]
	s.truncateSavepoints(index + 1)
	s.closePortals(func(p *portal) bool { return !p.isHeld && p.savepointCount > index })
	hadOwnSchema := s.transaction.hasOwnSchema()
	if s.execution.Txn != nil {
		s.execution.Txn.RollbackTo(target.position)
		s.transaction.pendingChanges = target.pendingChanges
		s.execution.DeferredKeys = s.execution.DeferredKeys[:target.deferredKeyCount]
	}
	s.locks.ReleaseAfter(target.lockCount)
	s.restoreState(target.state)
	s.transaction.phase = phaseExplicit
	if hadOwnSchema {
		if err := s.refreshPortalCatalog(); err != nil {
			return err
		}
	}
	if err := s.rollBackCreatedSequences(); err != nil {
		return err
	}
	return s.rollBackAlteredSequences(target)
}
