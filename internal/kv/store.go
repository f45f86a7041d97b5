// Package kv is the contract between the SQL engine and the transaction layer: the transactional
// interface over the keys of package kvkey and the rows of package kvrow.
package kv

import (
	"context"
	"errors"
	"iter"
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/base/arena"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Limits that writes enforce with SQLSTATE 54000.
const (
	MaxKeyBytes = 8 << 10
	MaxRowBytes = 16 << 20
)

const (
	// MaxRowGrowthBytes bounds what deltas can add to a row: 2 KiB for each of 1,600 columns.
	MaxRowGrowthBytes = 3584 << 10
	// MaxEscrowRowBytes bounds a row that admits escrow holds, so that their deltas leave it within MaxRowBytes.
	MaxEscrowRowBytes = MaxRowBytes - MaxRowGrowthBytes
)

// Store is a node's gateway to the cluster's data. It is safe for concurrent use.
//
// Errors of Store and Txn are *pgerror.Error values, context.Cause of a cancelled context,
// ErrRestartStatement, *ForwardError or *ConflictError.
type Store interface {
	// NewSession returns the transaction state of one client connection.
	NewSession() Session
	// InitialRegions lists the regions that the cluster was initialized with; RegionID n is at index n-1.
	// The schema records later changes (schema.Catalog.GetRegions).
	InitialRegions() []string
	// GetRegionName returns the name of any region that has had a node.
	GetRegionName(region clusterid.RegionID) string
	// LocalRegion returns the region of this node.
	LocalRegion() clusterid.RegionID
	// EnsurePartitions creates the first group of each regional partition that lacks one. A schema
	// change calls it before the partition's first use. It is idempotent and not transactional.
	EnsurePartitions(ctx context.Context, partitions []kvkey.Partition) error
	// PlaceEmptySpan gives span, routing keys that a load is about to fill, to other nodes of its region than the keys
	// before it, if there are any. It is only a hint, so it reports no failure.
	PlaceEmptySpan(ctx context.Context, span kvkey.Span)
	// ClearIndex reclaims the rows under an index prefix that no committed schema references any
	// more and that is never reused. Open snapshots still see the rows.
	ClearIndex(ctx context.Context, prefix []byte) error
	// Forward runs a request, encoded anew for each attempt, on the ForwardHandler of the node that leads
	// target's key. It returns 58R01 if the request was not delivered and 40003 if the reply was lost
	// and no Receipt replaces it.
	// No attempt starts after ctx has ended. One in flight is still awaited, unless target.IsQuery is set.
	Forward(
		ctx context.Context, target *ForwardError, options StatementOptions, encodeRequest func() []byte,
	) ([]byte, error)
	// RouteSpan returns the group that holds the first keys of span, and the key at which another takes over, or nil.
	// It is only a hint.
	RouteSpan(span kvkey.Span) (group clusterid.GroupID, boundary []byte)
	// SetForwardHandler installs the receiver of Forward. Each request gets its own goroutine.
	SetForwardHandler(handler ForwardHandler)
}

// ForwardHandler executes a statement that another gateway shipped here. It commits only with a Receipt for origin.
type ForwardHandler func(ctx context.Context, origin ForwardOrigin, request []byte) ForwardResult

// ForwardResult is the result of a ForwardHandler.
type ForwardResult struct {
	Response []byte
	// IsReceiptRefused stands for ErrReceiptRefused. The gateway then sends the statement again.
	IsReceiptRefused bool
	// UnavailableWait is how long this run has waited for unavailable groups. A refusal counts only that much of it.
	UnavailableWait time.Duration
}

// Session runs one transaction at a time, from one goroutine at a time. After a 40001, 40P01 or 53400, a
// transaction that begins with the same statement counts as the retry: it keeps its age, and does not starve.
type Session interface {
	// Begin starts a transaction without blocking. The previous one must have ended, and its Txn
	// is invalid from here on.
	Begin(options TxnOptions) Txn
	// PaceRefusedRetry precedes the report of the latest transaction's ConflictError. If the lock budget has refused that
	// and an earlier attempt, it releases its locks, and waits up to a second for a turn from which on no retry is refused.
	PaceRefusedRetry(ctx context.Context)
}

// TxnOptions are fixed for a transaction.
type TxnOptions struct {
	// ReadOnly promises no write and no lock. Set it for every implicit plain SELECT.
	ReadOnly bool
	// IsSingleQuery says that the transaction is one read-only statement, whose reads then need not wait
	// for commits that cannot have been acknowledged. A further statement would conflict with those.
	IsSingleQuery bool
	// Snapshot, unless zero, is the timestamp of all reads of a ReadOnly transaction. It comes from a PinnedSnapshot on any
	// node, which is still pinned. A read fails with 40001 if no replica has that timestamp.
	Snapshot hlc.Timestamp
	// Forwardable allows a *ForwardError. Set it for an implicit single-statement write.
	Forwardable bool
	// Receipt is set for a forwarded statement. Commit logs it, with the Result that it has by then.
	Receipt *Receipt
	// MaySpeculate is set if the transaction is one statement, of which the client sees nothing before the commit.
	// If that fails with Stats.HasSpeculated, the caller must run it again without this option.
	MaySpeculate bool
	// IsInteractive is set if a client runs the transaction statement by statement. It allows 53400.
	IsInteractive bool
	// ForbidsBulk keeps all writes in the commit record's log entry, where the global state machine sees each one.
	ForbidsBulk bool
	// CommitsRuns commits many writes to one regional index as one sorted run. That costs the replicas much less, but
	// locks and conflicts with all keys between them.
	CommitsRuns bool
	// AllowsOversizedRows raises MaxRowBytes by MaxRowGrowthBytes, for rows that an earlier release stored.
	AllowsOversizedRows bool
	// ProcessID names the client's session in each Lock of the transaction.
	ProcessID int32
	// OnDecided, unless nil, is called if Commit has a durable commit in the global log and only waits
	// for its timestamp to settle (S10). Conflicting commits already fail, but reads may miss the writes.
	OnDecided func()
	// SchemaUser, unless nil, lets the transaction outlast schema changes that write none of its rows.
	SchemaUser SchemaUser
}

// SchemaUser knows for which rows a transaction's read of SchemaVersionKey stands.
type SchemaUser interface {
	// ListUsedSchemaKeys returns the schema rows that the transaction has used so far, or nil for all of them.
	// Every write of such a row must also write SchemaVersionKey.
	ListUsedSchemaKeys() [][]byte
	// VerifiesSchemaUse reports whether the running statement fails by itself if it uses a schema row beyond
	// those that were listed. Any other restarts when its snapshot passes a schema change.
	VerifiesSchemaUse() bool
	// IsStorageReplaced reports whether a committed schema change has dropped or rewritten the table of one of keys.
	IsStorageReplaced(ctx context.Context, keys iter.Seq[[]byte]) (bool, error)
}

// StatementOptions apply until the next BeginStatement.
type StatementOptions struct {
	// Snapshot is established by the statement's first read, which is normally GetSchemaVersion.
	Snapshot SnapshotRequirement
	// Locks also applies to the later statements of the transaction, unless they require more.
	Locks LockRequirement
	// MaxStaleness, if positive, lets reads lag by that much. A transaction has one snapshot, so
	// it has no effect after a fresh read, and a later fresh read or write revalidates stale reads.
	MaxStaleness time.Duration
	// ForbidsOlderSnapshot keeps a bounded-stale transaction from moving back to the timestamp of a cut-off region's
	// replicas, which would falsify a timestamp that the client takes for that of all its reads.
	ForbidsOlderSnapshot bool
	// RequiresConfirmedClock makes reads after the schema read ignore MaxStaleness while a restarted node can expect
	// the global log to resume, or has no quorum-verified clock (S24). SQL logins leave it unset, because a recovery needs them.
	RequiresConfirmedClock bool
	// ChecksSchemaUse promises a call of Txn.CheckSchemaUse after this statement and each later one, and needs a
	// SchemaUser. A RefreshedSnapshot may then defer its move although the schema has changed.
	ChecksSchemaUse bool
	// UnavailableTimeout bounds the sum of the waits for unreachable or lagging replicas (58R01). Zero is 5 s.
	UnavailableTimeout time.Duration
	// UnavailableTime, if set, holds that sum, so that it outlasts a restart or a retry of the statement.
	UnavailableTime *UnavailableTime
	// LockTimeout, if positive, bounds each lock wait (55P03).
	LockTimeout time.Duration
	// InterruptedWait, if set, records a lock wait that the context ends, so that another attempt continues it.
	InterruptedWait *InterruptedWait
	// IsLocalOnly forbids locks that the statement did not ask for outside the gateway's region.
	IsLocalOnly bool
	// Profile identifies the statement, and holds the locks that it has learned. Nil is one for the Session.
	Profile *StatementProfile
	// Admission, unless nil, makes the requests of this and all later statements wait for overloaded replicas (53000).
	Admission *admission.Ticket
}

// InterruptedWait is the lock wait in which an attempt of a statement ended, or zero. In the next attempt it sets
// the age of the transaction, and counts against StatementOptions.LockTimeout.
type InterruptedWait struct {
	// RequestNumber is the position of the wait among the statement's lock requests, from 1.
	RequestNumber int
	StartedAt     hlc.Timestamp
	// Duration is the sum over all attempts.
	Duration time.Duration
}

// UnavailableTime is the part of StatementOptions.UnavailableTimeout that a statement has used.
type UnavailableTime struct {
	Total time.Duration
	// RoundTrips is how much network time of answered requests has been added to Total.
	RoundTrips time.Duration
	// StallWaits is the part of Total that consists of delays of stalled lookups and is not in RoundTrips.
	StallWaits time.Duration
	// LookupCount counts the answered attempts of small reads without locks, and StalledLookupCount the late ones.
	LookupCount, StalledLookupCount int
	UpdatedAt                       time.Time
}

// ErrRestartStatement reports that the snapshot moved and invalidated reads of the current
// statement only. Its writes have been discarded (Txn.CheckStatement). The caller discards its output, calls
// AcknowledgeDiscard, and runs it again from BeginStatement, or fails with 40001 if the client has seen output.
var ErrRestartStatement = errors.New("kv: the statement must restart at a new snapshot")

// ErrRowsTooLarge reports that the rows of a Get exceed ReadOptions.MaxBytes. The caller reads fewer keys at a time.
var ErrRowsTooLarge = errors.New("kv: the rows of the read are too large")

// ForwardError reports that the first lock of a Forwardable transaction lies in another region.
// The caller rolls back and ships the statement with Store.Forward.
type ForwardError struct {
	Key []byte
	// EncodedEscrow, which the SQL layer may add, is a repeatable Escrow that is the statement's whole effect.
	EncodedEscrow []byte
	// IsQuery is set for a statement without effects, whose reply an interrupted caller does not need.
	IsQuery bool
}

func (*ForwardError) Error() string { return "kv: the statement must run in its rows' home region" }

// ConflictError is a 40001, 40P01 or 53400 with the keys that caused it.
type ConflictError struct {
	Err  *pgerror.Error
	Span kvkey.Span
}

func (e *ConflictError) Error() string { return e.Err.Error() }
func (e *ConflictError) Unwrap() error { return e.Err }

// Txn is a serializable transaction. It copies the keys and rows that it keeps, so callers may
// reuse their buffers. Keys and rows that it returns are immutable and stay valid indefinitely.
// After 40001 or 40P01 it can no longer commit; after other errors RollbackTo recovers it.
type Txn interface {
	// BeginStatement starts a statement: the writes so far become visible to reads.
	BeginStatement(options StatementOptions)
	// CheckStatement returns nil unless the transaction has discarded the reads and writes of the current statement. The
	// error is ErrRestartStatement, or that of the lock wait which followed the discard. Until AcknowledgeDiscard, every
	// read, write and commit returns it too, and BeginStatement fails the transaction with 40001.
	CheckStatement() error
	// AcknowledgeDiscard promises that nothing of a discarded statement will be used: the caller runs it again from
	// its start, or reports its failure. It does nothing for any other statement.
	AcknowledgeDiscard()
	// GetSchemaVersion is a cached read of SchemaVersionKey, own writes included; 0 if absent.
	// Call it after each BeginStatement: a restart may change the result.
	GetSchemaVersion(ctx context.Context) (int64, error)
	// IsLatestSchemaVersion reports, without a wait, whether a new transaction would get version. It may miss that.
	IsLatestSchemaVersion(version int64) bool
	// GetClusterVersion returns the active version, as far as this node knows. It never decreases.
	GetClusterVersion() clusterversion.Version
	// Get reads keys, in any order and of any homes, into rows, with one parallel request per
	// group. An absent key yields nil. With a lock, absent keys are locked too.
	Get(ctx context.Context, keys [][]byte, options ReadOptions, rows []kvrow.Row) error
	// Scan fills one page of each of scans, with one parallel request per group. With a lock, the
	// returned rows are locked.
	Scan(ctx context.Context, scans []Scan, options ReadOptions) error
	// Put buffers the whole new row. changed is AllColumns for an insert; otherwise the caller
	// has read the row with a lock. A key that was not locked is locked at commit, which suits
	// entries of non-unique indexes.
	Put(key []byte, row kvrow.Row, changed kvrow.ColumnSet) error
	// Delete buffers the removal of key.
	Delete(key []byte) error
	// HasWritten reports whether the transaction has a write of key that may change one of columns, the current
	// statement's included.
	HasWritten(key []byte, columns kvrow.ColumnSet) bool
	// Add applies a delta to one regional row under an escrow lock.
	Add(ctx context.Context, escrow *Escrow) (EscrowResult, error)
	// QueueAdd announces an Add of the current statement, so that those in other regions share one round trip.
	// If that Add does not follow, the transaction may keep a hold but changes nothing.
	QueueAdd(escrow *Escrow)
	// PrefersEscrow reports whether an update of key should try Add before an exclusive lock. One without an
	// increment only joins an earlier Add, because applications use such updates to lock a row.
	PrefersEscrow(key []byte, hasIncrement bool) bool
	// RequireExport says that the transaction publishes the result of other transactions or move steps in region: those
	// from the timestamp since until this call. Its commit waits until they would survive the loss of region (X2). It
	// fails with 58R01 if that takes too long, or if a recovery has discarded a part of that period (X5). A since of
	// zero stands for the time of the call. The transaction must write a global row.
	RequireExport(region clusterid.RegionID, since hlc.Timestamp)
	// RequireRegionDurability makes Commit succeed only once what the transaction has written and read would survive the
	// loss of its regions. That wait holds no lock. It ends in 40003, or in 58R01 for a transaction without writes. A
	// commit with a participant that no frontier covers fails with 55000.
	RequireRegionDurability()
	// AwaitDurableReads waits until what the transaction has read would survive the loss of its regions. It ignores rows
	// that no frontier covers, and bounded-stale reads, which a cut-off region must serve.
	AwaitDurableReads(ctx context.Context) error
	// ExemptFromBudget rules out 53400 for the following locks, because the client has no way to avoid them.
	ExemptFromBudget()
	// MaybeForward returns the *ForwardError that a lock on key would. After nil, the transaction stays here.
	MaybeForward(key []byte) error
	// DisableForwarding clears TxnOptions.Forwardable.
	DisableForwarding()
	// Savepoint marks the writes so far.
	Savepoint() Savepoint
	// RollbackTo discards the writes after savepoint. Locks and reads are kept, and so are the
	// conditions of escrow updates, which are reads.
	RollbackTo(savepoint Savepoint)
	// SetVisibleWrites makes the reads of the current statement see the writes before position, as a statement
	// that is nested in it needs. It returns the previous position. A restart still discards the whole statement.
	SetVisibleWrites(position Savepoint) (previous Savepoint)
	// RequireSnapshot establishes a requirement that has arisen since BeginStatement.
	RequireSnapshot(ctx context.Context, requirement SnapshotRequirement) error
	// LocksReads reports whether the transaction is a retry whose reads all take locks, and so can move the snapshot.
	LocksReads() bool
	// CountQueueRestarts returns the number of restarts of the statement after a read with LocksFirstRows.
	CountQueueRestarts() int
	// StopLockingReads makes the later reads of such a retry optimistic. It keeps the locks that it has.
	StopLockingReads()
	// CheckSchemaUse fails with 40001 if the deferred move of a RefreshedSnapshot would change a part of the schema
	// that the SchemaUser has used. It includes CheckStatement.
	CheckSchemaUse(ctx context.Context) error
	// ConfirmSnapshot precedes the first output that depends on a fresh snapshot. It waits until another node has shown
	// that the snapshot's clock was not suspended (S2). A fixed or pinned snapshot and a Commit without writes include it.
	ConfirmSnapshot(ctx context.Context) error
	// OpenReadView returns what the current statement sees, so that it can continue during later ones. It needs
	// a FixedSnapshot, unless the statement reads no rows.
	OpenReadView() ReadView
	// ExceedsStaleness reports whether the transaction has a snapshot that may lag by more than bound.
	ExceedsStaleness(bound time.Duration) bool
	// ReadTimestamp returns the snapshot. If that moves later in the statement, it restarts.
	ReadTimestamp() hlc.Timestamp
	// Stats describes the work since BeginStatement. It is also valid after Commit.
	Stats() Stats
	// PredictCommit returns the protocol that Commit would use now.
	PredictCommit() CommitKind
	// Commit ends the transaction. Every error but 40003 means that nothing was committed.
	Commit(ctx context.Context) error
	// Rollback ends the transaction without blocking. It does nothing after Commit.
	Rollback()
}

// Savepoint is a position in a transaction's writes.
type Savepoint int

// LockPolicy says whether a read takes exclusive row locks, and what it does about a held one.
type LockPolicy uint8

const (
	NoLock LockPolicy = iota
	LockWait
	// LockNoWait fails with 55P03.
	LockNoWait
	// LockSkipLocked treats the row as absent.
	LockSkipLocked
)

// ReadOptions apply to one Get or Scan.
type ReadOptions struct {
	// Columns are the stored columns that the caller uses; Existence is implied. Changes to other
	// columns are no conflict, and their returned values must be ignored. A lock implies AllColumns.
	Columns kvrow.ColumnSet
	// Predicate promises that the caller ignores the returned rows that do not match it. It uses only keys and Columns.
	Predicate Predicate
	Lock      LockPolicy
	// LocksFirstRows marks the LockWait of a query with a LIMIT, whose restart will probably lock other rows.
	LocksFirstRows bool
	// LockLimit, unless zero, makes a Get with LockSkipLocked end after it has locked that many rows, in the order of the
	// keys. It returns no later row. It may skip the rows that do not match Predicate, which need no other promise.
	LockLimit int
	// AllowsHolds overrides that a lock implies AllColumns: a LockWait on a row with escrow holds that change
	// none of Columns may neither wait for holds nor stop them.
	AllowsHolds bool
	// LockShared takes the shared locks that a commit takes on its reads, absent keys included, now.
	LockShared bool
	// IsUntracked leaves an unlocked read out of the transaction's read set, so that it conflicts
	// with nothing. The caller treats the rows as candidates, and reads those that it uses again.
	IsUntracked bool
	// SkipsOptionalLocks keeps a read from taking the locks that its statement has learned, or those of a retry.
	SkipsOptionalLocks bool
	// AreRowsUnused says that no other transaction is expected to write in the scanned spans, so a bulk one may lock them.
	AreRowsUnused bool
	// SeeStatementWrites includes the current statement's own writes, as constraint checks need.
	SeeStatementWrites bool
	// ReportsPartition returns a PartitionedError instead of waiting for a region that is unreachable.
	ReportsPartition bool
	// MaxBytes, unless zero, makes Get return ErrRowsTooLarge if its rows exceed that, or the size of a response.
	MaxBytes int
	// Memory, unless nil, may hold the returned keys and rows, which are then valid only until its Reset.
	Memory *arena.Arena[byte]
	// IsForInsert marks a locking Get of keys that the caller will write if they are absent. Get may then report
	// them absent without a call, which the commit verifies, in three cases: the transaction has inserted ParentKey,
	// without which none of the keys exists; AreKeysRandom; or IsRepeatable and TxnOptions.MaySpeculate are both set.
	IsForInsert, AreKeysRandom, IsRepeatable bool
	ParentKey                                string
	// ReservesKeys means that a key of IsForInsert has a random UUID and is locked in only one of its homes. Once the
	// client has seen the key, only that lock excludes a duplicate in another home. So Get skips the call only under
	// TxnOptions.MaySpeculate or for ParentKey, and otherwise the commit fails if the lock was lost.
	ReservesKeys bool
	// Update, unless nil, has the Guards and Constraints of the update that follows a locking Get of one key.
	// Where Add would return EscrowNoRow or EscrowViolated, Get may take no lock and return no row. In the
	// second case it sets Row. The caller must still check a row that is returned.
	Update *Escrow
	// Join, unless nil, announces the Get that will follow a Scan. It never changes a result.
	Join *IndexJoin
}

// IndexJoin describes a Get, without locks, of one key for each pair of a Scan.
type IndexJoin struct {
	// KeyRecipe tells a KeyDeriver how to build the keys.
	KeyRecipe []byte
	// Columns is ReadOptions.Columns of the Get.
	Columns kvrow.ColumnSet
}

// KeyDeriver appends to buffer the key that recipe derives from pair.
type KeyDeriver func(buffer, recipe []byte, pair Pair) ([]byte, error)

// Scan is a cursor over a span. Txn.Scan overwrites Pairs with the next page and shrinks Span to the
// remainder. A page may be short or empty while Done is false. Only the covered part counts as read.
type Scan struct {
	Span    kvkey.Span
	Reverse bool
	// Limit, if positive, bounds the rows of the page. Pages are also bounded in bytes.
	Limit int
	Pairs []Pair
	// Done is set once Span is exhausted. Txn.Scan only empties Pairs of a finished scan.
	Done bool
}

// Pair is a key with its row.
type Pair struct {
	Key []byte
	Row kvrow.Row
}

// Term is a column multiplied by a constant.
type Term struct {
	Column      kvrow.ColumnID
	Coefficient int64
}

// Condition is sum(Terms) >= Minimum, over the integer fields of the row before the update.
type Condition struct {
	Terms   []Term
	Minimum int64
}

// Escrow is an update that applies Delta to the row at Key if all Guards hold.
type Escrow struct {
	Key    []byte
	Delta  kvrow.Row
	Guards []Condition
	// Constraints are the CHECK constraints and type ranges of the changed columns, rewritten
	// over the values before the update. The range of int64 is implied.
	Constraints []Condition
	// Thresholds must each be true both before and after the update, or false both times.
	Thresholds []Condition
	// ReadColumns, unless empty, are columns that the caller needs to read. They include Existence.
	ReadColumns kvrow.ColumnSet
	// CommittedRow, unless nil, receives the updated row from Commit. The transaction must use no other
	// regional row and write nothing else. If the commit fails with 40001, Add is inapplicable in the retry.
	CommittedRow *kvrow.Row
	// Row is a result: the row before the update. With EscrowViolated it is complete. With EscrowApplied it
	// has ReadColumns, or is nil if the caller must Get those.
	Row kvrow.Row
}

// EscrowResult is the outcome of Txn.Add.
type EscrowResult uint8

const (
	// EscrowApplied means that one row was updated.
	EscrowApplied EscrowResult = iota
	// EscrowNoRow means that the row is absent or a guard is false.
	EscrowNoRow
	// EscrowInapplicable means that nothing was done, and that the caller must run the update under an
	// exclusive lock. The reasons are a NULL, an overflow, a crossed threshold, a global row, an earlier
	// Put, the assignment of a column that holds compute with, or assignments that join no increment.
	EscrowInapplicable
	// EscrowViolated means that nothing was done, because the guards are true and a constraint is false.
	EscrowViolated
)

// Stats is what EXPLAIN ANALYZE and statement statistics report.
type Stats struct {
	// Regions has bit n set if a node of RegionID n served a request.
	Regions uint64
	// CrossRegionRoundTrips counts parallel requests as one.
	CrossRegionRoundTrips int
	// ReplicaHomes has bit n set if a replica in the gateway's region served rows of the other region n.
	ReplicaHomes uint64
	// ClosedTimestampWait is how long reads waited for replicas to catch up, or for clocks to reach the snapshot.
	ClosedTimestampWait time.Duration
	// HasSpeculated is set once a Get has reported keys absent because of TxnOptions.MaySpeculate.
	HasSpeculated bool
	// LockWait counts the longest of parallel waits.
	LockWait time.Duration
	Commit   CommitKind
	// CommitTimestamp is zero for NoCommit.
	CommitTimestamp hlc.Timestamp
}

// CommitKind names the protocol by which a transaction committed.
type CommitKind uint8

const (
	// NoCommit also stands for a commit without writes.
	NoCommit CommitKind = iota
	LocalCommit
	GlobalCommit
)

// ReadView is the snapshot of a statement, with the transaction's writes that preceded it.
type ReadView interface {
	// SetActive makes the reads of the transaction use the view, or ends that. A locking read still returns the
	// latest committed row. Any other fails with 40001 if the transaction's snapshot has moved past a change of its rows.
	SetActive(isActive bool)
	// IsOverwritten reports whether the transaction has changed the row at key since the view's statement.
	IsOverwritten(key []byte) bool
	// Close releases the snapshot. It does nothing after the end of the transaction.
	Close()
}
