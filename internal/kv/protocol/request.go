package protocol

import (
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/transport"
)

// Request is a message to one group that gets one Response. It is immutable once sent, because a
// replica on the sender's node uses it without a copy. After responding to a read, an escrow update or a prepare, a
// replica keeps neither it nor its lists: only keys, rows and holds, and none of a read without locks.
type Request interface {
	codec.Message
	Route() (clusterid.GroupID, transport.Method)
}

// EscrowRequest takes an escrow lock for Write (S11).
type EscrowRequest struct {
	Group clusterid.GroupID
	Txn   TxnID
	Write Write
	// Thresholds become constraints of the hold, as Hold.AddThresholds says. Response.Rows has the row that
	// decided them, or that is Violated.
	Thresholds []kv.Condition
	// ReadColumns are share-locked with a grant, logged with Attempt and returned in Response.Rows, unless
	// that would have to wait.
	ReadColumns kvrow.ColumnSet
	// ReadsAtCommit asks for Inapplicable if a prepare with a Read of the row AtCommit would now be refused.
	ReadsAtCommit bool
	// AddsUpdateLock first waits for a lock that excludes other update locks and exclusive locks, but no hold.
	AddsUpdateLock bool
	// Snapshot is the transaction's. The Response.LastChange of a grant exceeds it unless the conditions
	// of Write are certainly true there too.
	Snapshot hlc.Timestamp
	// SnapshotLag is how far a read at a follower has put Snapshot below the transaction's start (S26).
	SnapshotLag time.Duration
	// IsGlobalTxn is set if the transaction will commit through the global log.
	IsGlobalTxn bool
	// ReportsStall allows the status Stalled.
	ReportsStall bool
	LockOptions  LockOptions
	// Attempt, if set, also logs Write as a Global prepare.
	Attempt AttemptNumber
}

// GetPrepare returns the prepare that a request with an Attempt logs.
func (r *EscrowRequest) GetPrepare() PrepareRequest {
	return PrepareRequest{Txn: r.Txn, Attempt: r.Attempt, Mode: Global, Writes: []Write{r.Write}}
}

// Route implements Request.
func (r *EscrowRequest) Route() (clusterid.GroupID, transport.Method) { return r.Group, MethodEscrow }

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
	codec.Int(c, &r.SnapshotLag)
	codec.Bool(c, &r.IsGlobalTxn)
	codec.Bool(c, &r.ReportsStall)
	r.LockOptions.Code(c)
	codec.Uint(c, &r.Attempt)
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
	// Only logs and checkpoints of format version 4 and earlier have it, for the two-phase commit between regions.
	Dependent
)

// IsDecidedByParticipants reports whether a logged attempt's outcome depends on the logs of Participants.
func (m PrepareMode) IsDecidedByParticipants() bool { return m == Parallel || m == Dependent }

// PrepareRequest locks and validates a transaction's share of a regional group, and logs it (S7).
type PrepareRequest struct {
	Group        clusterid.GroupID
	Txn          TxnID
	Attempt      AttemptNumber
	Mode         PrepareMode
	Participants []clusterid.GroupID
	// Dependent, if set, has logged the attempt in mode Dependent. It needs the outcome, but has no say in it.
	Dependent clusterid.GroupID
	// Receipt is set in one prepare of a forwarded statement (S28). It is immutable.
	Receipt *kv.Receipt
	// ValidThrough is the highest prepare timestamp of a OnePhase or Parallel attempt (S8).
	ValidThrough hlc.Timestamp
	Reads        []Read
	Writes       []Write
	LockOptions  LockOptions
	// IsSkippable is set if only locks and ValidThrough order later transactions after this one (S18).
	IsSkippable bool
	// HasDeferredHolds is set if the leader probably has not granted the holds of Writes, and so needs their rows.
	HasDeferredHolds bool
	// AbsentKeys are keys of Writes that must have no row, or else the status is Conflict (S19).
	AbsentKeys [][]byte
	// RequiredLocks must each have been held since its timestamp, or else the status is Conflict.
	RequiredLocks []Read
}

// WritesKey reports whether one of Writes may change key.
func (r *PrepareRequest) WritesKey(key []byte) bool {
	return slices.ContainsFunc(r.Writes, func(write Write) bool { return write.GetSpan().Contains(key) })
}

// Route implements Request.
func (r *PrepareRequest) Route() (clusterid.GroupID, transport.Method) { return r.Group, MethodPrepare }

// Code implements codec.Message.
func (r *PrepareRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.Txn.Code(c)
	codec.Uint(c, &r.Attempt)
	codec.Uint(c, &r.Mode)
	codec.Slice(c, &r.Participants, codec.Uint)
	codec.Uint(c, &r.Dependent)
	hasReceipt := r.Receipt != nil
	if codec.Bool(c, &hasReceipt); hasReceipt {
		codec.Pointer(c, &r.Receipt)
	} else if c.Decoding() {
		r.Receipt = nil
	}
	codec.Int(c, &r.ValidThrough)
	codec.Messages(c, &r.Reads)
	codec.Messages(c, &r.Writes)
	codec.Slice(c, &r.AbsentKeys, codec.Bytes)
	codec.Messages(c, &r.RequiredLocks)
	r.LockOptions.Code(c)
	codec.Bool(c, &r.IsSkippable)
	codec.Bool(c, &r.HasDeferredHolds)
}

// QueryRequest asks what became of a OnePhase or Parallel attempt. The leader answers Aborted only
// once its clock has passed ValidThrough, which fences a prepare that is still in transit (S14).
type QueryRequest struct {
	Group   clusterid.GroupID
	Txn     TxnID
	Attempt AttemptNumber
	// SentAt precedes every prepare timestamp of the attempt.
	SentAt       hlc.Timestamp
	ValidThrough hlc.Timestamp
	// NeedsOutcome turns the answer "prepared" into NotReady.
	NeedsOutcome bool
}

// Route implements Request.
func (r *QueryRequest) Route() (clusterid.GroupID, transport.Method) { return r.Group, MethodQuery }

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
	// RequiredLocks are as in a PrepareRequest.
	RequiredLocks []Read
	// After covers the prepares of the exported participants, and what kv.Txn.RequireExport has added.
	After ExportDependencies
	// ExcludedGroups lists the participants that After does not cover.
	ExcludedGroups []clusterid.GroupID
	// IsAligned delays a commit without global writes until its timestamp is just above a multiple of a fixed period.
	IsAligned bool
}

// Route implements Request.
func (*CommitRequest) Route() (clusterid.GroupID, transport.Method) {
	return clusterid.GlobalGroup, MethodCommit
}

// Code implements codec.Message.
func (r *CommitRequest) Code(c *codec.Codec) {
	r.Txn.Code(c)
	codec.Messages(c, &r.Participants)
	codec.Int(c, &r.OldestPrepare)
	codec.Messages(c, (*[]ExportDependency)(&r.After))
	codec.Slice(c, &r.ExcludedGroups, codec.Uint)
	codec.Bool(c, &r.IsAligned)
	codec.Messages(c, &r.RequiredLocks)
	codec.Messages(c, &r.Reads)
	codec.Messages(c, &r.Writes)
}

// AbortRecordRequest makes the global log refuse every CommitRequest of Txn whose OldestPrepare is at
// most Through. The response is Committed if one came first (S9).
type AbortRecordRequest struct {
	Txn     TxnID
	Through hlc.Timestamp
}

// Route implements Request.
func (*AbortRecordRequest) Route() (clusterid.GroupID, transport.Method) {
	return clusterid.GlobalGroup, MethodAbortRecord
}

// Code implements codec.Message.
func (r *AbortRecordRequest) Code(c *codec.Codec) {
	r.Txn.Code(c)
	codec.Int(c, &r.Through)
}

// ClearRequest removes a group's rows under an index prefix that is no longer used.
type ClearRequest struct {
	Group  clusterid.GroupID
	Prefix []byte
}

// Route implements Request.
func (r *ClearRequest) Route() (clusterid.GroupID, transport.Method) { return r.Group, MethodClear }

// Code implements codec.Message.
func (r *ClearRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.Bytes(c, &r.Prefix)
}

// Finish is a gateway's one-way notice of a known outcome to the leader of Groups. Attempts up to
// Attempt are aborted, except that Attempt itself is committed if CommitTimestamp is set.
type Finish struct {
	Groups          []clusterid.GroupID
	Txn             TxnID
	Attempt         AttemptNumber
	CommitTimestamp hlc.Timestamp
	// KeepLocks is set if the transaction will prepare again, or has committed with dependencies (S17).
	KeepLocks bool
	// IsGlobalTxn announces that the transaction needs the global log, or with IsStalled waits for one that does.
	IsGlobalTxn, IsStalled bool
	// IsFromRecovery is set if the recovery of a fenced participant has decided the commit (S20).
	IsFromRecovery bool
	// HasSingleHold announces that the transaction commits holds on one row only, and no global row (S17).
	HasSingleHold bool
	// ReleasesHolds gives up the escrow holds in each group without a logged attempt. It accompanies KeepLocks.
	ReleasesHolds bool `version:"6"`
	// Withdrawn lists lock requests whose responses the gateway does not use.
	Withdrawn RequestRange
}

// Code implements codec.Message.
func (f *Finish) Code(c *codec.Codec) {
	codec.Slice(c, &f.Groups, codec.Uint)
	f.Txn.Code(c)
	codec.Uint(c, &f.Attempt)
	codec.Int(c, &f.CommitTimestamp)
	codec.Bool(c, &f.KeepLocks)
	codec.Bool(c, &f.IsGlobalTxn)
	f.codeFlags(c)
	codec.Bool(c, &f.HasSingleHold)
	codec.Uint(c, &f.Withdrawn.First)
	codec.Uint(c, &f.Withdrawn.Last)
}

// codeFlags codes three flags in one byte, which is the boolean IsStalled before cluster version 6.
func (f *Finish) codeFlags(c *codec.Codec) {
	const stalledFlag, recoveryFlag, releaseFlag = 1, 2, 4
	var flags uint8
	if f.IsStalled {
		flags |= stalledFlag
	}
	if f.IsFromRecovery {
		flags |= recoveryFlag
	}
	if f.ReleasesHolds {
		flags |= releaseFlag
	}
	codec.Uint(c, &flags)
	if c.Decoding() {
		f.IsStalled, f.IsFromRecovery, f.ReleasesHolds = flags&stalledFlag != 0, flags&recoveryFlag != 0, flags&releaseFlag != 0
	}
}
