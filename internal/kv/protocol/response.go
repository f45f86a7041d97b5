package protocol

import (
	"bytes"
	"time"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// Status is the outcome of a request. After any but OK, Committed and Unknown, it logged nothing.
type Status uint8

const (
	OK Status = iota
	// NotLeader also stands for an unreachable node and for one without a replica of the group.
	NotLeader
	// NotReady means that the same replica may be able to answer later.
	NotReady
	// Throttled is NotReady from a healthy leader whose recent versions fill their memory budget.
	Throttled
	// NotOwner means that the group does not own one of the keys.
	NotOwner
	// Unknown means that the request may have taken effect.
	Unknown
	// Uncertain asks the gateway to raise its snapshot to Response.Timestamp (S5).
	Uncertain
	// TooOld means that the history which the answer depends on has been discarded.
	TooOld
	// Conflict means that something which the transaction read has changed.
	Conflict
	// Blocked means that a request which must not wait met a lock.
	Blocked
	// Expired means that the leader's clock has passed ValidThrough, or that an abort record came first.
	Expired
	Deadlock
	Overloaded
	// NoRow, Inapplicable and Violated answer an EscrowRequest; see kv.EscrowResult.
	NoRow
	Inapplicable
	Violated
	// Committed and Aborted answer a QueryRequest, for which OK means prepared, or an AbortRecordRequest.
	// Committed also answers a Parallel prepare with one participant, if that has resolved it.
	// Aborted also refuses a prepare whose receipt is below a cutoff (S28).
	Committed
	Aborted
	// TooLarge means that the rows of a read exceed MaxResponseBytes. Fewer keys or cursors will not.
	TooLarge
	// Stalled means that a local request with ReportsStall would wait for a cross-region transaction. The
	// gateway tells the groups of its other locks, and sends the request again without that flag.
	Stalled
	// OverBudget refuses an interactive cross-region transaction the exact value of a hot row.
	OverBudget
	// NotExported means that a region's frontier has not reached an ExportDependency within MaxExportWait.
	NotExported
	// Discarded means that a recovery has discarded a timestamp of an ExportDependency.
	Discarded
	// InternalError means that a read has panicked, as it would on every replica. It needs no cluster version, because
	// a gateway reports XX000 for a status that it does not know.
	InternalError
	// OutOfMemory means that the transaction's locks have reached their share of the leader's memory. Before
	// clusterversion.Version6 the host sends Overloaded instead.
	OutOfMemory
)

// MaxResponseBytes bounds the keys and rows that one response carries to another node. It exceeds
// any single row or page.
const MaxResponseBytes = kv.MaxRowBytes + 4<<20

// IsTransient reports whether the request may succeed unchanged, after a delay or on another node.
func (s Status) IsTransient() bool { return s >= NotLeader && s <= Unknown }

// Page is the answer to a Cursor.
type Page struct {
	Pairs []kv.Pair
	// Boundary separates the covered part of the span from the rest. It is nil if all is covered.
	Boundary []byte
}

// Code implements codec.Message.
func (p *Page) Code(c *codec.Codec) {
	codec.Slice(c, &p.Pairs, func(c *codec.Codec, pair *kv.Pair) {
		codec.Bytes(c, &pair.Key)
		codec.Bytes(c, &pair.Row)
	})
	codec.Bytes(c, &p.Boundary)
}

// Response answers any Request.
type Response struct {
	Status Status
	// Leader is a hint that accompanies NotLeader.
	Leader clusterid.NodeID
	// Timestamp is that of the read, prepare, commit or conflicting write.
	Timestamp hlc.Timestamp
	// LeaderTime is the clock of the regional leader that served a read, or zero.
	LeaderTime hlc.Timestamp
	// LastChange is at least the timestamp of every change that the result reflects.
	LastChange hlc.Timestamp
	// SkippedPrepare, if set, is the lowest timestamp at which the result may lack a write (S18).
	SkippedPrepare hlc.Timestamp
	// StableThrough, if set, is the highest ValidThrough at which the locks still precede holds (S16).
	StableThrough hlc.Timestamp
	// NeedsOutcome obliges the gateway of a prepare to report a commit with a DependencyRequest (S27).
	NeedsOutcome bool
	// HasHotRow is set if a request with PrecedesOnlyIfHot has locked a hot row.
	HasHotRow bool
	// AlignsCommit asks the gateway of a logged global attempt to set CommitRequest.IsAligned.
	AlignsCommit bool
	// LockedColumns, unless empty, are the only columns of Rows[0] that a lock protects.
	LockedColumns kvrow.ColumnSet
	// LockWait is how long the request waited for locks, and LagWait for a closed timestamp or for the
	// outcome of a commit. Only LagWait counts against the statement's unavailable timeout.
	LockWait, LagWait time.Duration
	// ConflictingRead, if set, names the keys that caused a Conflict, Deadlock or OverBudget. Its Columns are
	// those of the transaction's read, or empty if it was writing. With OK it names a row past its budget, whose
	// lock the transaction must not keep if it turns global.
	ConflictingRead *Read
	// Blocker, if set, is a transaction whose lock or request has refused a read with kv.LockNoWait.
	Blocker *TxnID
	Rows    []kvrow.Row
	Pages   []Page
	Joined  JoinedRows
	// Deviations, unless empty, has an element for each of Rows. It answers ReadRequest.Deviation.
	Deviations []Deviation `version:"6"`
}

// CountBytes returns the size of the keys and rows.
func (r *Response) CountBytes() (byteCount int) {
	for _, row := range r.Rows {
		byteCount += len(row)
	}
	for _, page := range r.Pages {
		for _, pair := range page.Pairs {
			byteCount += len(pair.Key) + len(pair.Row)
		}
	}
	return byteCount
}

// MoveBytes replaces the keys and rows by copies. The result of a read goes to memory, and ConflictingRead to the heap.
func (r *Response) MoveBytes(memory *arena.Arena[byte]) {
	moveElements(r.Rows, memory)
	moveElements(r.Joined.Keys, memory)
	moveElements(r.Joined.Rows, memory)
	for i, page := range r.Pages {
		r.Pages[i].Boundary = memory.Clone(page.Boundary)
		for j, pair := range page.Pairs {
			page.Pairs[j] = kv.Pair{Key: memory.Clone(pair.Key), Row: memory.Clone(pair.Row)}
		}
	}
	if r.ConflictingRead != nil {
		span := &r.ConflictingRead.Span
		span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	}
}

func moveElements[T ~[]byte](elements []T, memory *arena.Arena[byte]) {
	for i, element := range elements {
		elements[i] = memory.Clone(element)
	}
}

// Code implements codec.Message.
func (r *Response) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	codec.Uint(c, &r.Leader)
	codec.Int(c, &r.Timestamp)
	codec.Int(c, &r.LeaderTime)
	codec.Int(c, &r.LastChange)
	codec.Int(c, &r.SkippedPrepare)
	codec.Int(c, &r.StableThrough)
	codec.Bool(c, &r.NeedsOutcome)
	codec.Bool(c, &r.HasHotRow)
	codec.Bool(c, &r.AlignsCommit)
	codeColumns(c, &r.LockedColumns)
	codec.Int(c, &r.LockWait)
	codec.Int(c, &r.LagWait)
	hasConflictingRead := r.ConflictingRead != nil
	codec.Bool(c, &hasConflictingRead)
	if hasConflictingRead {
		codec.Pointer(c, &r.ConflictingRead)
	}
	hasBlocker := r.Blocker != nil
	codec.Bool(c, &hasBlocker)
	if hasBlocker {
		codec.Pointer(c, &r.Blocker)
	}
	codec.Slice(c, &r.Rows, codec.Bytes)
	r.Joined.Code(c)
	sparePairs := r.getFirstPairs()
	codec.Slice(c, &r.Pages, func(c *codec.Codec, page *Page) {
		if c.Decoding() {
			page.Pairs, sparePairs = sparePairs, nil
		}
		page.Code(c)
	})
	if c.HasTrailer(len(r.Deviations) > 0) {
		codec.Slice(c, &r.Deviations, codec.Uint)
	} else if c.Decoding() {
		r.Deviations = nil
	}
}

func (r *Response) getFirstPairs() []kv.Pair {
	if cap(r.Pages) == 0 {
		return nil
	}
	return r.Pages[:1][0].Pairs
}

// Clear empties r. It keeps, for codec.DecodeReusing, the capacity of lists with at most maxLength elements.
func (r *Response) Clear(maxLength int) {
	pairs := r.getFirstPairs()
	if max(cap(r.Rows), cap(r.Pages), cap(pairs)) > maxLength {
		*r = Response{}
		return
	}
	clear(pairs)
	clear(r.Rows)
	clear(r.Pages)
	r.Joined.Clear()
	if len(r.Pages) > 0 {
		r.Pages[0].Pairs = pairs[:0]
	}
	*r = Response{Rows: r.Rows[:0], Pages: r.Pages[:0], Joined: r.Joined}
}

// Responder receives the response to a request, exactly once. It must not block.
type Responder interface{ Respond(*Response) }

// ResponseChannel is a Responder. Its capacity must cover the requests that it is given to.
type ResponseChannel chan *Response

// Respond implements Responder.
func (c ResponseChannel) Respond(response *Response) { c <- response }
