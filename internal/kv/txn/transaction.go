package txn

import (
	"errors"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/memory"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kv/txn/commit"
)

const (
	// maxRetainedEntries bounds the slices that a session reuses.
	maxRetainedEntries = 128
	// entryOverheadBytes is the memory of a recorded read or write besides its key and row.
	entryOverheadBytes = 64
)

// transaction implements kv.Txn.
type transaction struct {
	registration
	session *session
	// gateway and calls are those of session.
	gateway   *Gateway
	calls     *router.Session
	options   kv.TxnOptions
	statement statementState

	// snapshot is zero before the first read. Every read is valid at it.
	snapshot hlc.Timestamp
	// uncertaintyLimit bounds the timestamps of the commits acknowledged before the first fresh
	// read. It is zero while the transaction is bounded-stale.
	uncertaintyLimit   hlc.Timestamp
	observedTimestamps []observedTimestamp
	isSnapshotFixed    bool
	hasReadSchema      bool
	// isSnapshotProvisional is set if the snapshot may lie below acknowledged commits (provisional_snapshot.go).
	isSnapshotProvisional bool
	// mayKeepSnapshot is set during tryMoveSnapshot, and readsAtLeaders by moveSnapshotForReplicas.
	mayKeepSnapshot, readsAtLeaders bool
	// verifiesReadsAtLimit is set by endUncertainty, and avoidsReplicas once a read replica has lacked the snapshot.
	verifiesReadsAtLimit, avoidsReplicas bool
	// readsGlobalAtLeader is set once this node has lacked the global rows of a bounded-stale snapshot.
	readsGlobalAtLeader bool
	// wasStale is set once a bounded-stale snapshot has moved to the present.
	wasStale bool
	// newestGlobalChange is the latest change of a global row that a read has reflected.
	newestGlobalChange hlc.Timestamp
	validity           validityInterval
	// refreshTarget, if it is above snapshot, is where RefreshSnapshot has deferred a move to.
	refreshTarget hlc.Timestamp
	// newerSchemaTimestamp, if it is above snapshot, is where that move would have found another schema.
	newerSchemaTimestamp hlc.Timestamp
	// views are the open results of OpenReadView.
	views      []*readView
	activeView *readView

	// reads and conditions are the read set.
	reads      []protocol.Read
	conditions []conditionRead
	rejections []rejection
	// committedRow is the kv.Escrow.CommittedRow of an applied update.
	committedRow *kv.Row
	// statements divides the read set by statement (learning.go).
	statements   []statementExtent
	learnedLocks []learnedLock
	// aheadOfSnapshotFrom is set while the snapshot follows a locking read: the lowest timestamp of its results.
	aheadOfSnapshotFrom hlc.Timestamp
	// lockMeter counts the growth of requiredLocks. enforceMemoryBudget reports its lockMemoryError.
	lockMeter       memory.Meter
	lockMemoryError error
	// requiredLocks lists the rows locked since RequireLocks set requiresLocks.
	requiredLocks []protocol.Read
	requiresLocks bool
	excludesHolds bool
	// locksHotRow ends the effect of excludesHolds.
	locksHotRow bool
	// requestNumber is that of the current lock requests (withdrawal.go).
	requestNumber  protocol.RequestNumber
	statementLocks statementLocks
	// assumedKeys were reported absent without a read (assumption.go).
	assumedKeys [][]byte
	// requiredExports holds the arguments of RequireExport.
	requiredExports protocol.ExportDependencies
	durability      durabilityState
	// omitsReads is set once a read-only transaction with a fixed snapshot stops recording.
	omitsReads bool
	writes     writeBuffer
	byteCount  int

	history                 retryHistory
	locksReads, locksSchema bool
	attempts                commit.Attempts
	restartCount            int
	// releaseBatchSlot is set once the transaction has passed the batchLimiter.
	releaseBatchSlot func()
	lockedRow        lockedRow
	// locksOtherHomes is set once a global row or a row of another region may be locked.
	locksOtherHomes bool
	// stableThrough is set once one of its locks has preceded escrow holds (precedence.go).
	stableThrough hlc.Timestamp
	// hasRequestedLocks is set by the first lock or hold that is not optional (optional_lock.go).
	hasRequestedLocks, hasReleasedLocks bool
	// hasExactLock is set once a locking read is granted, and hasWaited once one has waited.
	hasExactLock, hasWaited bool
	// precededKey is the first key of the request that first preceded holds.
	precededKey []byte
	// pastBudget is a row whose exact value the transaction has used, which it may only while it is local.
	pastBudget *protocol.Read

	failure error
	// contested names the keys that caused failure, if they are known.
	contested         *protocol.Read
	hasGlobalConflict bool
	isCommitting      bool
	hasEnded          bool
}

type statementState struct {
	kv.StatementOptions
	// lockedAhead is a global span that is locked, recorded as read, and current at the snapshot.
	lockedAhead *kv.Span
	// queuedHolds are the calls of QueueAdd that no Add has taken.
	queuedHolds []*escrowCall
	// These count the entries of earlier statements.
	firstRead, firstCondition, firstRequiredLock, firstWrite int
	// visibleWriteCount is the number of the statement's own writes that its reads see.
	visibleWriteCount int
	// oldestSnapshot is the bound of a bounded-stale statement, once it has read.
	oldestSnapshot  hlc.Timestamp
	lowering        loweringState
	exposesSnapshot bool
	readsSchema     bool
	// lastWrittenKey is the first key of the latest request for a hold or an explicit lock.
	lastWrittenKey    []byte
	isLastWriteEscrow bool
	// lastHoldColumns are the columns that the request changes, if isLastWriteEscrow is set.
	lastHoldColumns kv.ColumnSet
	stats           kv.Stats
	// hasFailedFetch is set if the statement of a view needed a restart. It cannot make one, so its client gets 40001.
	hasFailedFetch bool
}

// observedTimestamp is a leader's clock at the transaction's first read in its group (S5).
type observedTimestamp struct {
	group kv.GroupID
	time  hlc.Timestamp
}

// BeginStatement implements kv.Txn.
func (t *transaction) BeginStatement(options kv.StatementOptions) {
	if options.Profile == nil {
		options.Profile = &t.session.defaultProfile
	}
	if len(t.statements) == 0 {
		t.recognizeRetry(options.Profile)
		if wait := options.InterruptedWait; wait != nil && t.history.firstStart == 0 {
			t.history.firstStart = wait.StartedAt
		}
	}
	t.addStatementExtent(options.Profile)
	t.beginStatementLocks()
	t.statement = statementState{StatementOptions: options}
	t.session.joinedRead.joined.Clear() // Its rows lie in the previous statement's memory.
	t.calls.BeginStatement(options, &t.statement.stats)
	t.markStatementStart()
}

// markStatementStart puts the reads and writes so far out of reach of a statement restart.
func (t *transaction) markStatementStart() {
	t.statement.firstRead, t.statement.firstCondition = len(t.reads), len(t.conditions)
	t.statement.firstRequiredLock, t.statement.firstWrite = len(t.requiredLocks), t.writes.getPosition()
	t.statement.exposesSnapshot, t.statement.visibleWriteCount = false, 0
}

// Stats implements kv.Txn.
func (t *transaction) Stats() kv.Stats { return t.statement.stats }

// Savepoint implements kv.Txn.
func (t *transaction) Savepoint() kv.Savepoint { return kv.Savepoint(t.writes.getPosition()) }

// RollbackTo implements kv.Txn.
func (t *transaction) RollbackTo(savepoint kv.Savepoint) {
	t.byteCount -= t.writes.truncate(int(savepoint))
	t.markConditionsRolledBack(int(savepoint))
	t.statement.firstWrite = min(t.statement.firstWrite, int(savepoint))
	for _, view := range t.views {
		view.writePosition = min(view.writePosition, int(savepoint))
	}
}

// Rollback implements kv.Txn.
func (t *transaction) Rollback() {
	if !t.hasEnded {
		t.sendNotice(t.attempts.Abort())
		t.releaseResources()
	}
}

// releaseResources ends a transaction whose groups have been sent its outcome.
func (t *transaction) releaseResources() {
	invariant.Assert(!t.hasEnded, "a transaction ends once")
	if t.id.Start != 0 {
		t.gateway.registry.remove(&t.registration)
	}
	for len(t.views) > 0 {
		t.views[0].Close()
	}
	t.recordOutcome()
	if t.releaseBatchSlot != nil {
		t.releaseBatchSlot()
	}
	if t.isBulk() {
		if err := t.writes.spilled.close(); err != nil {
			t.gateway.host.Logger.Warn("could not remove a transaction's temporary files", "error", err)
		}
	}
	t.reads, t.conditions, t.requiredLocks = recycleSlice(t.reads), recycleSlice(t.conditions), nil
	t.writes.recycle()
	t.statements, t.learnedLocks = recycleSlice(t.statements), nil
	t.assumedKeys, t.rejections = recycleSlice(t.assumedKeys), nil
	t.hasEnded, t.failure = true, errEnded
}

var errEnded = errors.New("txn: the transaction has ended")

func recycleSlice[T any](entries []T) []T {
	if cap(entries) > maxRetainedEntries {
		return nil
	}
	clear(entries)
	return entries[:0]
}
