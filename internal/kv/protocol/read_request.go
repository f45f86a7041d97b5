package protocol

import (
	"bytes"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/transport"
)

// MaxInlineScanRows is the size of the first page that a gateway asks for. A larger scan gets a goroutine,
// so that it does not delay its connection.
const MaxInlineScanRows = 128

// Cursor asks for one page of a span.
type Cursor struct {
	Span    kvkey.Span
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
func (s *Cursor) Split(boundary []byte) (covered, rest kvkey.Span) {
	if boundary == nil {
		return s.Span, kvkey.Span{}
	}
	lower, upper := kvkey.Span{Start: s.Span.Start, End: boundary}, kvkey.Span{Start: boundary, End: s.Span.End}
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
	Group   clusterid.GroupID
	Keys    [][]byte
	Cursors []Cursor
	Checks  []Read
	Columns kvrow.ColumnSet
	// Join lets another node add Response.Joined to the pages of Cursors.
	Join kv.IndexJoin

	Timestamp hlc.Timestamp
	// OldestTimestamp, if set, lets the replica lower Timestamp that far instead of waiting.
	OldestTimestamp hlc.Timestamp
	// UncertaintyLimit bounds the timestamps of commits acknowledged before the transaction began.
	// While it exceeds Timestamp only the leader (S5) or the holder of a follower lease (S26) can answer.
	UncertaintyLimit hlc.Timestamp
	// ObservedTimestamp is Response.LeaderTime of the transaction's first read in Group, or zero.
	ObservedTimestamp hlc.Timestamp
	// MaySkipPrepares lets a leader answer below prepares that cannot have been acknowledged (S18).
	MaySkipPrepares bool
	// AllowsFollower lets a follower answer as of its lease (S26).
	AllowsFollower bool
	// Deviation asks for Response.Deviations.
	Deviation DeviationRequest `version:"6"`

	Txn TxnID
	// LockRows takes an exclusive lock on each of Keys and on each row of a page.
	LockRows kv.LockPolicy
	// LockLimit, unless zero, makes kv.LockSkipLocked lock only the first LockLimit of Keys that have an unlocked row
	// which matches Predicate. The response has no other rows.
	LockLimit int `version:"6"`
	// ProbesLocks makes kv.LockSkipLocked take no lock. The response has an empty row for each such key.
	ProbesLocks bool `version:"6"`
	// UsedColumns, unless empty, let LockRows on one key lock only those columns, beside escrow holds.
	UsedColumns kvrow.ColumnSet
	// Guards and Constraints may accompany LockRows on one key. If one is certainly false, the response may be
	// NoRow or Violated, as for an EscrowRequest, without a lock.
	Guards, Constraints []kv.Condition
	// LockShared takes a shared lock on Columns of each of Keys and of each covered span.
	LockShared bool
	// LockSpans makes both kinds of lock apply to whole spans: the covered ones, and kvkey.CoverKeys(Keys).
	LockSpans bool
	// AllowsMove accompanies the LockSpans of a transaction that is not bulk. A range move neither awaits nor delays it.
	AllowsMove bool `version:"6"`
	// IsSparse restricts LockSpans to Keys and to the whole spans of Cursors, which are results of kvkey.PrefixSpan (S31).
	IsSparse bool
	// Predicate restricts the locks of Cursors to the rows that match it (S30). The pages have the other rows too.
	Predicate kv.Predicate
	// LockAhead extends the span locks from the returned pages to the whole spans of Cursors.
	LockAhead bool
	// MayPrecede lets row locks and shared locks precede the escrow holds of global transactions (S16).
	MayPrecede bool
	// PrecedesOnlyIfHot makes row locks wait for those holds in spite of MayPrecede, up to the first hot row.
	PrecedesOnlyIfHot bool
	// IsGlobalTxn is set if the transaction will commit through the global log.
	IsGlobalTxn bool
	// ReportsStall allows the status Stalled.
	ReportsStall bool
	LockOptions  LockOptions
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

// SelectsKeys reports whether the leader chooses which of Keys to lock.
func (r *ReadRequest) SelectsKeys() bool { return r.LockLimit > 0 || r.ProbesLocks }

// SuitsFollower reports whether the request is a fresh read that the holder of a follower lease may serve (S26).
// The later pages of a scan would often meet a pending write there, after their work is done.
func (r *ReadRequest) SuitsFollower() bool {
	isLaterPage := len(r.Cursors) > 0 && r.Cursors[0].Limit > MaxInlineScanRows
	return r.AllowsFollower && r.UncertaintyLimit > r.Timestamp && !r.TakesLocks() && len(r.Checks) == 0 && !isLaterPage
}

// Route implements Request.
func (r *ReadRequest) Route() (clusterid.GroupID, transport.Method) {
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
	codec.Bool(c, &r.AllowsFollower)
	r.Txn.Code(c)
	codec.Uint(c, &r.LockRows)
	codeColumns(c, &r.UsedColumns)
	codec.Messages(c, &r.Guards)
	codec.Messages(c, &r.Constraints)
	codec.Bool(c, &r.LockShared)
	codec.Bool(c, &r.LockSpans)
	codec.Bool(c, &r.IsSparse)
	codec.String(c, &r.Predicate)
	codec.Bool(c, &r.LockAhead)
	codec.Bool(c, &r.MayPrecede)
	codec.Bool(c, &r.PrecedesOnlyIfHot)
	codec.Bool(c, &r.IsGlobalTxn)
	codec.Bool(c, &r.ReportsStall)
	r.LockOptions.Code(c)
	codec.Bool(c, &r.ExpectsWait)
	codec.Bool(c, &r.VerifiesLocks)
	selectsKeys := r.SelectsKeys()
	if c.HasTrailer(r.Deviation != DeviationRequest{} || selectsKeys || r.AllowsMove) {
		codeColumns(c, &r.Deviation.Columns)
		codec.Int(c, &r.Deviation.Since)
	} else if c.Decoding() {
		r.Deviation = DeviationRequest{}
	}
	if c.HasTrailer(selectsKeys || r.AllowsMove) {
		codec.Int(c, &r.LockLimit)
		codec.Bool(c, &r.ProbesLocks)
	} else if c.Decoding() {
		r.LockLimit, r.ProbesLocks = 0, false
	}
	if c.HasTrailer(r.AllowsMove) {
		codec.Bool(c, &r.AllowsMove)
	} else if c.Decoding() {
		r.AllowsMove = false
	}
}

// GetFirstKey returns the start of the first of Spans.
func (r *ReadRequest) GetFirstKey() []byte {
	for span := range r.Spans {
		return span.Start
	}
	return nil
}

// Spans iterates over everything that the request examines.
func (r *ReadRequest) Spans(yield func(kvkey.Span) bool) {
	for _, key := range r.Keys {
		if !yield(kvkey.Span{Start: key}) {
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

// maxInlineCursors is the number of first pages that a read may ask for without getting a goroutine. A lookup
// join sends a few, and each returns a few rows.
const maxInlineCursors = 8

// IsLargeScan reports whether request needs enough work to get a goroutine of its own.
func IsLargeScan(request Request) bool {
	read, isRead := request.(*ReadRequest)
	if !isRead || len(read.Cursors) == 0 {
		return false
	}
	cursorCount, limit := len(read.Cursors), read.Cursors[0].Limit
	return limit > MaxInlineScanRows || cursorCount*limit > maxInlineCursors*MaxInlineScanRows
}

// ScanProbe asks a node whether it is running a large scan at Timestamp. The reply is empty unless it is.
type ScanProbe struct{ Timestamp hlc.Timestamp }

// Code implements codec.Message.
func (p *ScanProbe) Code(c *codec.Codec) { codec.Int(c, &p.Timestamp) }
