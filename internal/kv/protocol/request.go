package protocol

import (
	"bytes"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/transport"
)

// Request is a message to one group that gets one Response. It is immutable once sent, because a
// replica on the sender's node uses it without a copy. After responding to a read, an escrow update or a prepare, a
// replica keeps neither it nor its lists: only keys, rows and holds, and none of a read without locks.
type Request interface {
	codec.Message
	Route() (kv.GroupID, transport.Method)
}

// MaxInlineScanRows is the size of the first page that a gateway asks for. A larger scan gets a goroutine,
// so that it does not delay its connection.
const MaxInlineScanRows = 128

// Cursor asks for one page of a span.
type Cursor struct {
	Span    kv.Span
	Reverse bool
	// Limit is the positive maximum number of rows.
	Limit int
}

// Code implements codec.Message.
func (s *Cursor) Code(c *codec.Codec) {
	s.Span.Code(c)
	codec.Bool(c, &s.Reverse)
	codec.Int(c, &s.Limit)
}

// Split divides the span at a page's boundary. rest is the zero Span if boundary is nil.
func (s *Cursor) Split(boundary []byte) (covered, rest kv.Span) {
	if boundary == nil {
		return s.Span, kv.Span{}
	}
	lower, upper := kv.Span{Start: s.Span.Start, End: boundary}, kv.Span{Start: boundary, End: s.Span.End}
	if s.Reverse {
		return upper, lower
	}
	return lower, upper
}

// GetBoundaryAfter returns the boundary of a page that ends with lastKey.
func (s *Cursor) GetBoundaryAfter(lastKey []byte) []byte {
	if s.Reverse {
		return slices.Clip(lastKey)
	}
	return append(slices.Clip(lastKey), 0)
}

// Precedes reports whether the cursor reaches key before other.
func (s *Cursor) Precedes(key, other []byte) bool {
	if s.Reverse {
		key, other = other, key
	}
	return bytes.Compare(key, other) < 0
}

// ReadRequest reads Keys and Cursors, and verifies that Checks are the same at Timestamp.
// A request that locks ignores the timestamps and reads at the leader's clock.
type ReadRequest struct {
	Group   kv.GroupID
	Keys    [][]byte
	Cursors []Cursor
	Checks  []Read
	Columns kv.ColumnSet
	// Join lets another node add Response.Joined to the pages of Cursors.
	Join kv.IndexJoin

	Timestamp hlc.Timestamp
	// OldestTimestamp, if set, lets the replica lower Timestamp that far instead of waiting.
	OldestTimestamp hlc.Timestamp
	// UncertaintyLimit bounds the timestamps of commits acknowledged before the transaction began.
	// While it exceeds Timestamp only the leader can answer (S5).
	UncertaintyLimit hlc.Timestamp
	// ObservedTimestamp is Response.LeaderTime of the transaction's first read in Group, or zero.
	ObservedTimestamp hlc.Timestamp
	// MaySkipPrepares lets a leader answer below prepares that cannot have been acknowledged (S18).
	MaySkipPrepares bool

	Txn TxnID
	// LockRows takes an exclusive lock on each of Keys and on each row of a page.
	LockRows kv.LockPolicy
	// UsedColumns, unless empty, let LockRows on one key lock only those columns, beside escrow holds.
	UsedColumns kv.ColumnSet
	// Guards and Constraints may accompany LockRows on one key. If one is certainly false, the response may be
	// NoRow or Violated, as for an EscrowRequest, without a lock.
	Guards, Constraints []kv.Condition
	// LockShared takes a shared lock on Columns of each of Keys and of each covered span.
	LockShared bool
	// LockSpans makes both kinds of lock apply to whole spans: the covered ones, and kv.CoverKeys(Keys).
	LockSpans bool
	// LockAhead extends the span locks from the returned pages to the whole spans of Cursors.
	LockAhead bool
	// MayPrecede lets row locks and shared locks precede the escrow holds of global transactions (S16).
	MayPrecede bool
	// IsGlobalTxn is set if the transaction will commit through the global log.
	IsGlobalTxn bool
	// ReportsStall allows the status Stalled.
	ReportsStall bool
	Priority     Priority
	// ExpectsWait is set if the locks are likely held. It only selects the method.
	ExpectsWait bool
	// VerifiesLocks asks only whether Txn has held the row locks in each of Checks since its timestamp.
	VerifiesLocks bool

	// Memory, unless nil, is where a replica on the same node builds the response. It is not sent.
	Memory *ReadMemory
}

// TakesLocks reports whether the request needs the leader's lock table.
func (r *ReadRequest) TakesLocks() bool {
	return r.LockRows != kv.NoLock || r.LockShared || r.VerifiesLocks
}

// Route implements Request.
func (r *ReadRequest) Route() (kv.GroupID, transport.Method) {
	if r.ExpectsWait {
		return r.Group, MethodContendedRead
	}
	return r.Group, MethodRead
}

// Code implements codec.Message.
func (r *ReadRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.Slice(c, &r.Keys, codec.Bytes)
	codec.Messages(c, &r.Cursors)
	codec.Messages(c, &r.Checks)
	codeColumns(c, &r.Columns)
	codec.Bytes(c, &r.Join.KeyRecipe)
	codeColumns(c, &r.Join.Columns)
	codec.Int(c, &r.Timestamp)
	codec.Int(c, &r.OldestTimestamp)
	codec.Int(c, &r.UncertaintyLimit)
	codec.Int(c, &r.ObservedTimestamp)
	codec.Bool(c, &r.MaySkipPrepares)
	r.Txn.Code(c)
	codec.Uint(c, &r.LockRows)
	codeColumns(c, &r.UsedColumns)
	codec.Messages(c, &r.Guards)
	codec.Messages(c, &r.Constraints)
	codec.Bool(c, &r.LockShared)
	codec.Bool(c, &r.LockSpans)
	codec.Bool(c, &r.LockAhead)
	codec.Bool(c, &r.MayPrecede)
	codec.Bool(c, &r.IsGlobalTxn)
	codec.Bool(c, &r.ReportsStall)
	r.Priority.Code(c)
	codec.Bool(c, &r.ExpectsWait)
	codec.Bool(c, &r.VerifiesLocks)
}

// GetFirstKey returns the start of the first of Spans.
func (r *ReadRequest) GetFirstKey() []byte {
	for span := range r.Spans {
		return span.Start
	}
	return nil
}

// Spans iterates over everything that the request examines.
func (r *ReadRequest) Spans(yield func(kv.Span) bool) {
	for _, key := range r.Keys {
		if !yield(kv.Span{Start: key}) {
			return
		}
	}
	for i := range r.Cursors {
		if !yield(r.Cursors[i].Span) {
			return
		}
	}
	for i := range r.Checks {
		if !yield(r.Checks[i].Span) {
			return
		}
	}
}

// EscrowRequest takes an escrow lock for Write (S11).
type EscrowRequest struct {
	Group kv.GroupID
	Txn   TxnID
	Write Write
	// Thresholds become constraints of the hold, as Hold.AddThresholds says. Response.Rows has the row that
	// decided them, or that is Violated.
	Thresholds []kv.Condition
	// ReadColumns are share-locked with a grant, logged with Attempt and returned in Response.Rows, unless
	// that would have to wait.
	ReadColumns kv.ColumnSet
	// ReadsAtCommit asks for Inapplicable if a prepare with a Read of the row AtCommit would now be refused.
	ReadsAtCommit bool
	// AddsUpdateLock first waits for a lock that excludes other update locks and exclusive locks, but no hold.
	AddsUpdateLock bool
	// Snapshot is the transaction's. The Response.LastChange of a grant exceeds it unless the conditions
	// of Write are certainly true there too.
	Snapshot hlc.Timestamp
	// IsGlobalTxn is set if the transaction will commit through the global log.
	IsGlobalTxn bool
	// ReportsStall allows the status Stalled.
	ReportsStall bool
	Priority     Priority
	// Attempt, if set, also logs Write as a prepare: a Dependent one if Coordinator is set, else a Global one.
	Attempt      AttemptNumber
	Coordinator  kv.GroupID
	ValidThrough hlc.Timestamp
}

// GetPrepare returns the prepare that a request with an Attempt logs.
func (r *EscrowRequest) GetPrepare() PrepareRequest {
	prepare := PrepareRequest{Txn: r.Txn, Attempt: r.Attempt, Mode: Global, Writes: []Write{r.Write}}
	if r.Coordinator != 0 {
		prepare.Mode, prepare.Participants, prepare.ValidThrough = Dependent, []kv.GroupID{r.Coordinator}, r.ValidThrough
	}
	return prepare
}

// Route implements Request.
func (r *EscrowRequest) Route() (kv.GroupID, transport.Method) { return r.Group, MethodEscrow }

// Code implements codec.Message.
func (r *EscrowRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.Txn.Code(c)
	r.Write.Code(c)
	codec.Messages(c, &r.Thresholds)
	codeColumns(c, &r.ReadColumns)
	codec.Bool(c, &r.ReadsAtCommit)
	codec.Bool(c, &r.AddsUpdateLock)
	codec.Int(c, &r.Snapshot)
	codec.Bool(c, &r.IsGlobalTxn)
	codec.Bool(c, &r.ReportsStall)
	r.Priority.Code(c)
	codec.Uint(c, &r.Attempt)
	codec.Uint(c, &r.Coordinator)
	codec.Int(c, &r.ValidThrough)
}

// PrepareMode says what decides the outcome of a prepare.
type PrepareMode uint8

const (
	// OnePhase commits with its own log entry.
	OnePhase PrepareMode = iota
	// Parallel commits once each of Participants has logged the attempt.
	Parallel
	// Global commits if a record in the global log names the attempt.
	Global
	// LockOnly waits for the locks, which OnePhase and Parallel never do (S14), and logs nothing.
	LockOnly
	// Dependent has the outcome of the attempt with the same number in Participants[0], its coordinator.
	// That attempt is sent only after this one is logged, and with at most its ValidThrough.
	Dependent
)

// hasDependentFlag is set in the encoded mode of a prepare whose Dependent follows.
const hasDependentFlag PrepareMode = 1 << 7

// IsDecidedByParticipants reports whether a logged attempt's outcome depends on the logs of Participants.
func (m PrepareMode) IsDecidedByParticipants() bool { return m == Parallel || m == Dependent }

// PrepareRequest locks and validates a transaction's share of a regional group, and logs it (S7).
type PrepareRequest struct {
	Group        kv.GroupID
	Txn          TxnID
	Attempt      AttemptNumber
	Mode         PrepareMode
	Participants []kv.GroupID
	// Dependent, if set, has logged the attempt in mode Dependent. It needs the outcome, but has no say in it.
	Dependent kv.GroupID
	// ValidThrough is the highest prepare timestamp of a OnePhase or Parallel attempt (S8).
	ValidThrough hlc.Timestamp
	Reads        []Read
	Writes       []Write
	Priority     Priority
	// IsSkippable is set if only locks and ValidThrough order later transactions after this one (S18).
	IsSkippable bool
	// AbsentKeys are keys of Writes that must have no row, or else the status is Conflict (S19).
	AbsentKeys [][]byte
}

// WritesKey reports whether one of Writes may change key.
func (r *PrepareRequest) WritesKey(key []byte) bool {
	return slices.ContainsFunc(r.Writes, func(write Write) bool { return write.GetSpan().Contains(key) })
}

// Route implements Request.
func (r *PrepareRequest) Route() (kv.GroupID, transport.Method) { return r.Group, MethodPrepare }

// Code implements codec.Message.
func (r *PrepareRequest) Code(c *codec.Codec) {
	r.CodeStored(c)
	codec.Slice(c, &r.AbsentKeys, codec.Bytes)
	r.Priority.Code(c)
	codec.Bool(c, &r.IsSkippable)
}

// CodeStored codes the fields that a checkpoint holds.
func (r *PrepareRequest) CodeStored(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.CodeIdentity(c)
	codec.Int(c, &r.ValidThrough)
	codec.Messages(c, &r.Reads)
	codec.Messages(c, &r.Writes)
}

// CodeIdentity codes the fields that name the attempt and say what decides it.
func (r *PrepareRequest) CodeIdentity(c *codec.Codec) {
	r.Txn.Code(c)
	codec.Uint(c, &r.Attempt)
	mode := r.Mode
	if r.Dependent != 0 {
		mode |= hasDependentFlag
	}
	codec.Uint(c, &mode)
	if c.Decoding() {
		r.Mode, r.Dependent = mode&^hasDependentFlag, 0
	}
	if mode&hasDependentFlag != 0 {
		codec.Uint(c, &r.Dependent)
	}
	codec.Slice(c, &r.Participants, codec.Uint)
}

// QueryRequest asks what became of a OnePhase or Parallel attempt. The leader answers Aborted only
// once its clock has passed ValidThrough, which fences a prepare that is still in transit (S14).
type QueryRequest struct {
	Group   kv.GroupID
	Txn     TxnID
	Attempt AttemptNumber
	// SentAt precedes every prepare timestamp of the attempt.
	SentAt       hlc.Timestamp
	ValidThrough hlc.Timestamp
	// NeedsOutcome turns the answer "prepared" into NotReady.
	NeedsOutcome bool
}

// Route implements Request.
func (r *QueryRequest) Route() (kv.GroupID, transport.Method) { return r.Group, MethodQuery }

// Code implements codec.Message.
func (r *QueryRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.Txn.Code(c)
	codec.Uint(c, &r.Attempt)
	codec.Int(c, &r.SentAt)
	codec.Int(c, &r.ValidThrough)
	codec.Bool(c, &r.NeedsOutcome)
}

// CommitRequest asks the global leader to commit a global transaction (S9). Reads and Writes are
// those of global rows.
type CommitRequest struct {
	Txn          TxnID
	Participants []Participant
	// OldestPrepare is the lowest prepare timestamp of Participants, or the gateway's clock.
	OldestPrepare hlc.Timestamp
	Reads         []Read
	Writes        []Write
}

// Route implements Request.
func (*CommitRequest) Route() (kv.GroupID, transport.Method) { return kv.GlobalGroup, MethodCommit }

// Code implements codec.Message.
func (r *CommitRequest) Code(c *codec.Codec) {
	r.Txn.Code(c)
	codec.Messages(c, &r.Participants)
	codec.Int(c, &r.OldestPrepare)
	codec.Messages(c, &r.Reads)
	codec.Messages(c, &r.Writes)
}

// FenceRequest makes the global log refuse every CommitRequest of Txn whose OldestPrepare is at
// most Through. The response is Committed if one came first (S9).
type FenceRequest struct {
	Txn     TxnID
	Through hlc.Timestamp
}

// Route implements Request.
func (*FenceRequest) Route() (kv.GroupID, transport.Method) { return kv.GlobalGroup, MethodFence }

// Code implements codec.Message.
func (r *FenceRequest) Code(c *codec.Codec) {
	r.Txn.Code(c)
	codec.Int(c, &r.Through)
}

// ClearRequest removes a group's rows under an index prefix that is no longer used.
type ClearRequest struct {
	Group  kv.GroupID
	Prefix []byte
}

// Route implements Request.
func (r *ClearRequest) Route() (kv.GroupID, transport.Method) { return r.Group, MethodClear }

// Code implements codec.Message.
func (r *ClearRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.Bytes(c, &r.Prefix)
}

// Finish is a gateway's one-way notice of a known outcome to the leader of Groups. Attempts up to
// Attempt are aborted, except that Attempt itself is committed if CommitTimestamp is set.
type Finish struct {
	Groups          []kv.GroupID
	Txn             TxnID
	Attempt         AttemptNumber
	CommitTimestamp hlc.Timestamp
	// KeepLocks is set if the transaction will prepare again, or has committed with dependencies (S17).
	KeepLocks bool
	// IsGlobalTxn announces that the transaction needs the global log, or with IsStalled waits for one that does.
	IsGlobalTxn, IsStalled bool
	// HasSingleHold announces that the transaction commits holds on one row only, and no global row (S17).
	HasSingleHold bool
}

// Code implements codec.Message.
func (f *Finish) Code(c *codec.Codec) {
	codec.Slice(c, &f.Groups, codec.Uint)
	f.Txn.Code(c)
	codec.Uint(c, &f.Attempt)
	codec.Int(c, &f.CommitTimestamp)
	codec.Bool(c, &f.KeepLocks)
	codec.Bool(c, &f.IsGlobalTxn)
	codec.Bool(c, &f.IsStalled)
	codec.Bool(c, &f.HasSingleHold)
}
