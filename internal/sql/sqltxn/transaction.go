// Package sqltxn holds a transaction as SQL sees it: its phase and savepoints, its view of the schema, its sequence
// values and table locks, and the decision to retry it. It knows nothing of plans, portals or output.
//
//	Idle --Start--> Implicit --BeginBlock--> Explicit --Fail--> Failed --ReturnToSavepoint--> Explicit
//
// Commit and RollBack lead back to Idle. A Request is one statement of the client. It takes one or more attempts, each
// of which begins one or more statements of the kv.Txn. That begins with the first statement that uses data, and each
// replay replaces it.
package sqltxn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/admission"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/notify"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/settings"
)

// Phase is the state of a transaction. Except for Implicit, which ends before the response does, its value is the
// status byte of ReadyForQuery.
type Phase byte

// The phases.
const (
	Idle     Phase = 'I'
	Implicit Phase = 'i'
	Explicit Phase = 'T'
	Failed   Phase = 'E'
)

// Client is what a transaction needs to know of the connection that sends its requests.
type Client interface {
	// CheckLogin precedes each use of catalog, by a statement that allows staleness.
	CheckLogin(catalog *schema.Catalog, staleness time.Duration) error
	// CanReplay reports whether the earlier requests of the transaction can run again unnoticed.
	CanReplay() bool
	// HasSentCommit reports whether the end of the block was sent without waiting for the running request.
	// Without mayWait, it ignores messages that have not been read.
	HasSentCommit(mayWait bool) bool
}

// Transaction is the current transaction of one session, which reuses it for the next. One goroutine drives it.
type Transaction struct {
	// ProcessID names the client's session in the transaction's locks.
	ProcessID     int32
	Locks         LockHolder `prefetch:"follow"`
	Schema        Schema
	Sequences     Sequences
	Notifications Notifications
	Request       Request
	Work          Work
	Waits         Waits

	node     *Node
	client   Client
	store    kv.Session `prefetch:"follow"`
	settings *settings.State
	// execution has the kv.Txn, and the context of the running request.
	execution *exec.Context
	// txnCount numbers the kv.Txn values. txnStart is the position of the latest before its first write.
	txnCount int
	txnStart kv.Savepoint
	block
	retries   retryState
	deadlocks deadlockHistory
}

// block is the state that ends with the transaction.
type block struct {
	phase      Phase
	isReadOnly bool
	// isDeferrable is only reported: a read-only transaction never fails in a conflict.
	isDeferrable bool
	// isPipelined is set once the block is known to have arrived together with its COMMIT.
	isPipelined bool
	// initialSettings are restored by a rollback.
	initialSettings *settings.Values
	// savepoints is shared with retryState.transactionStart, so its elements are never overwritten.
	savepoints []Savepoint
	Cursors    StoredCursors
	// importedSnapshot, unless zero, is the snapshot of every kv.Txn. endCalls are the arguments of CallAtEnd.
	importedSnapshot hlc.Timestamp
	endCalls         []func()

	// UsesSlotSnapshot is set if importedSnapshot is that of CREATE_REPLICATION_SLOT.
	UsesSlotSnapshot bool
	// IsAdmitted is set once admission control has decided on the transaction.
	IsAdmitted bool
	// Admission goes to the first statement that uses data, provided that the admitted request runs it.
	Admission admission.Ticket
	// HasAccessedTables is set once a statement has started to read or write a table, and HasSuspendedQueries
	// once one has been left to continue during later ones.
	HasAccessedTables, HasSuspendedQueries bool
	// StalenessBound is that with which the running query or cursor began.
	StalenessBound time.Duration

	isCommitting     bool
	statementOptions kv.StatementOptions
	// countedStats is the part of Txn.Stats that Work already includes.
	countedStats kv.Stats
	// writeCount counts the statements that may have written.
	writeCount int
	writers    writerSet
	// isSnapshotOutdated is set by an advisory or table lock: the next statement must see what the
	// previous holder committed.
	isSnapshotOutdated bool
	// hasExportedSnapshot is set by KeepSnapshot.
	hasExportedSnapshot bool
	// hasReturnedTimestamp is set once a statement has evaluated read_timestamp().
	hasReturnedTimestamp bool
	// hasStaleQueries is set once a query has had a staleness bound.
	hasStaleQueries bool
}

// New returns an idle transaction, which keeps its kv.Txn and its schema in execution and rolls back current.
// The caller sets Locks.
func New(node *Node, client Client, execution *exec.Context, current *settings.State) *Transaction {
	t := &Transaction{node: node, client: client, store: node.Store.NewSession(), settings: current, execution: execution}
	t.phase, t.Schema.txn, t.Sequences.txn, t.Notifications.txn = Idle, t, t, t
	t.Schema.Resolver.Used, execution.Catalog = &t.Schema.used, &t.Schema.Resolver
	execution.LocalRegion, execution.Sequences = node.Store.LocalRegion(), node.Sequences
	return t
}

// GetPhase returns the state of the transaction.
func (t *Transaction) GetPhase() Phase { return t.phase }

// HasSnapshot reports whether a statement has used data, and so the kv.Txn exists.
func (t *Transaction) HasSnapshot() bool { return t.execution.Txn != nil }

// IsCommitting reports whether a commit is in progress, whose outcome a panic would leave unknown.
func (t *Transaction) IsCommitting() bool { return t.isCommitting }

// Modes are the characteristics that SET TRANSACTION changes.
type Modes struct{ IsReadOnly, IsDeferrable bool }

// GetModes returns the modes in force.
func (t *Transaction) GetModes() Modes { return Modes{t.isReadOnly, t.isDeferrable} }

// Start begins an implicit transaction with the default modes.
func (t *Transaction) Start() {
	t.phase, t.initialSettings = Implicit, t.settings.Values
	t.isReadOnly, t.isDeferrable = t.settings.IsReadOnlyByDefault, t.settings.IsDeferrableByDefault
}

// BeginBlock makes the transaction explicit.
func (t *Transaction) BeginBlock() { t.phase = Explicit }

// StartChained begins the block that follows AND CHAIN.
func (t *Transaction) StartChained(modes Modes) {
	t.Start()
	t.phase, t.isReadOnly, t.isDeferrable = Explicit, modes.IsReadOnly, modes.IsDeferrable
	t.execution.TransactionTime = t.execution.StatementTime
}

// SetReadOnly changes the setting transaction_read_only.
func (t *Transaction) SetReadOnly(isReadOnly bool) error {
	if t.isReadOnly && !isReadOnly && (t.HasSnapshot() || t.importedSnapshot != 0) {
		return pgerror.New(pgerrcode.ActiveSQLTransaction, "transaction read-write mode must be set before any query")
	}
	if t.isReadOnly && !isReadOnly && len(t.savepoints) > 0 {
		return pgerror.New(pgerrcode.ActiveSQLTransaction,
			"cannot set transaction read-write mode inside a read-only transaction")
	}
	t.isReadOnly = isReadOnly
	return nil
}

// SetDeferrable changes the setting transaction_deferrable.
func (t *Transaction) SetDeferrable(isDeferrable bool) error {
	if t.HasSnapshot() || len(t.savepoints) > 0 {
		return pgerror.New(pgerrcode.ActiveSQLTransaction,
			"SET TRANSACTION [NOT] DEFERRABLE must be called before any query or savepoint")
	}
	t.isDeferrable = isDeferrable
	return nil
}

// ImportSnapshot makes a block that has used no data read-only, and fixes its snapshot, which stays pinned until its end.
func (t *Transaction) ImportSnapshot(timestamp hlc.Timestamp) error {
	t.importedSnapshot = timestamp
	return t.SetReadOnly(true)
}

// CallAtEnd arranges for call to run once the transaction has committed or rolled back.
func (t *Transaction) CallAtEnd(call func()) { t.endCalls = append(t.endCalls, call) }

// CheckWritable returns 25006 for command if the transaction is read-only.
func (t *Transaction) CheckWritable(command string) error {
	if t.isReadOnly {
		return pgerror.New(pgerrcode.ReadOnlySQLTransaction, "cannot execute %s in a read-only transaction", command)
	}
	return nil
}

func (t *Transaction) beginTxn(options kv.TxnOptions) {
	// A rollback to a savepoint can make the transaction writable again.
	allowsWrites := func(restorable Savepoint) bool { return !restorable.isReadOnly }
	options.ReadOnly = options.ReadOnly || t.isReadOnly && !slices.ContainsFunc(t.savepoints, allowsWrites)
	options.ProcessID, options.SchemaUser, options.Receipt = t.ProcessID, &t.Schema, t.Request.Receipt
	options.Snapshot = t.importedSnapshot
	// A hot row refuses only interactive transactions (53400). HasSentCommit covers the blocks that could not be replayed.
	options.IsInteractive = t.phase == Explicit && !t.isPipelined && !t.client.HasSentCommit(false)
	t.Schema.used.Reset()
	t.Schema.hasSavedChanges, t.Schema.pendingChanges = false, ddl.Pending{}
	t.execution.SerialRecordReads, t.execution.RecordedTables = t.execution.SerialRecordReads[:0], nil
	t.execution.Txn = t.store.Begin(options)
	t.txnCount, t.txnStart = t.txnCount+1, t.execution.Txn.Savepoint()
	t.countedStats, t.isSnapshotOutdated, t.hasReturnedTimestamp = kv.Stats{}, false, false
}

// DiscardTxn rolls back the kv.Txn, if there is one. The next statement that uses data begins another.
func (t *Transaction) DiscardTxn() {
	if txn := t.execution.Txn; txn != nil {
		t.collectStats()
		t.execution.Txn, t.execution.DeferredKeys, t.execution.DeferredTriggers, t.Sequences.altered = nil, nil, nil, nil
		txn.Rollback()
	}
}

// MarkSnapshotOutdated follows an advisory or table lock: the next statement must see what its previous holder
// committed.
func (t *Transaction) MarkSnapshotOutdated() { t.isSnapshotOutdated = !t.hasExportedSnapshot }

// KeepSnapshot follows the export of the snapshot, which advisory and table locks then no longer move.
func (t *Transaction) KeepSnapshot() { t.hasExportedSnapshot, t.isSnapshotOutdated = true, false }

// RenewUnusedSnapshot spares a transaction that began with an advisory lock the 40001 that a schema
// change by the previous holder would cause.
func (t *Transaction) RenewUnusedSnapshot() {
	if t.isSnapshotOutdated && !t.HasAccessedTables && !t.HasSuspendedQueries {
		t.DiscardTxn()
	}
}

// EndBlock precedes all work of a commit. After an error the transaction is implicit, so that the caller can either
// replay it or let Fail roll it back.
func (t *Transaction) EndBlock() { t.phase = Implicit }

// CommitTxn commits the kv.Txn, if there is one. The caller has verified the deferred keys, and calls FinishCommit.
func (t *Transaction) CommitTxn() error {
	if len(t.Notifications.notifications) > 0 {
		return t.commitWithNotifications()
	}
	err := t.commitWrites(t.execution.Ctx)
	if err == nil {
		t.Notifications.applyChannelChanges()
		t.Notifications.rollBackTo(notificationMark{})
	}
	return err
}

// commitWithNotifications holds back those of other sessions only once its writes are visible, so never while it waits for a lock.
func (t *Transaction) commitWithNotifications() error {
	n, hasTxn := &t.Notifications, t.HasSnapshot()
	beginDelivery := sync.OnceValue(func() *notify.Commit { return t.node.Notifications.BeginCommit(n.notifications) })
	defer func() {
		if t.isCommitting { // A panic has left the outcome unknown.
			beginDelivery().Finish(0, true)
		}
	}()
	isVisible := false
	err := t.commitWrites(kv.WithVisibilityObserver(t.execution.Ctx, func() {
		isVisible = true
		beginDelivery()
	}))
	if err == nil {
		n.applyChannelChanges()
	} else if !isVisible && pgerror.GetCode(err) != pgerrcode.StatementCompletionUnknown {
		return err
	}
	var timestamp hlc.Timestamp
	if hasTxn {
		timestamp = t.countedStats.CommitTimestamp
	}
	// A listener that reads after a notification sees its commit.
	beginDelivery().Finish(timestamp, err != nil)
	n.rollBackTo(notificationMark{})
	return err
}

func (t *Transaction) commitWrites(ctx context.Context) error {
	txn := t.execution.Txn
	if txn == nil {
		return t.Locks.CheckBeforeCommit(ctx, nil, kv.StatementOptions{})
	}
	if err := t.Cursors.checkCommit(); err != nil {
		return err
	}
	if err := t.Sequences.CheckAssignmentsRepeated(); err != nil {
		return err
	}
	if err := t.Sequences.saveAltered(); err != nil {
		return err
	}
	if err := t.Schema.savePendingChanges(); err != nil {
		return err
	}
	if err := t.Locks.CheckBeforeCommit(ctx, txn, t.NewStatementOptions(0)); err != nil {
		return err
	}
	if t.settings.IsRegionDurable {
		txn.RequireRegionDurability()
	}
	t.isCommitting = true
	err := txn.Commit(ctx)
	t.isCommitting = false
	t.DiscardTxn()
	if err != nil {
		return ConvertRestart(err)
	}
	t.node.Commits.Inc()
	t.deadlocks.count = 0
	t.writers.recordCommit(t.countedStats.Commit)
	return nil
}

// FinishCommit ends the transaction after CommitTxn.
func (t *Transaction) FinishCommit() { t.end(t.settings.Committed) }

// RollBack ends the transaction, unless it is idle.
func (t *Transaction) RollBack() {
	if t.phase != Idle {
		t.DiscardTxn()
		t.Sequences.forgetCreated(0)
		t.node.Rollbacks.Inc()
		t.end(t.initialSettings)
	}
}

func (t *Transaction) end(final *settings.Values) {
	t.Notifications.rollBackTo(notificationMark{})
	t.settings.Replace(final, final)
	for _, call := range t.endCalls {
		call()
	}
	t.block, t.Schema.schemaChanges, t.Sequences.created = block{phase: Idle}, schemaChanges{}, nil
	t.execution.TemporaryFiles.CloseAll()
	t.Locks.ReleaseAfter(0)
}

// Fail aborts the transaction. An explicit one stays failed until the client ends it, but keeps its locks only
// if a savepoint could revive it.
func (t *Transaction) Fail() {
	t.Sequences.forgetCalls()
	switch {
	case t.phase == Idle || t.phase == Implicit:
		t.RollBack()
	case len(t.savepoints) == 0:
		t.phase = Failed
		t.DiscardTxn()
		t.Locks.ReleaseAfter(0)
	default:
		t.phase = Failed
		t.Locks.ReleaseAfter(t.savepoints[len(t.savepoints)-1].lockCount)
	}
}
