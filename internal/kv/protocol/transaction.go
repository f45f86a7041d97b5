// Package protocol defines the requests that gateways send to replicas, and their responses.
package protocol

import (
	"cmp"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// TxnID identifies one attempt of a transaction by its gateway and a reading of that node's clock.
type TxnID struct {
	Gateway clusterid.NodeID
	Start   hlc.Timestamp
}

// Compare orders transactions from the oldest to the youngest.
func (id TxnID) Compare(other TxnID) int {
	return cmp.Or(cmp.Compare(id.Start, other.Start), cmp.Compare(id.Gateway, other.Gateway))
}

// Code implements codec.Message.
func (id *TxnID) Code(c *codec.Codec) {
	codec.Uint(c, &id.Gateway)
	codec.Int(c, &id.Start)
}

// LockOptions is what lock queues know of a transaction besides its TxnID.
type LockOptions struct {
	// FirstStart is TxnID.Start of the first attempt if the transaction is a retry, and otherwise zero.
	FirstStart hlc.Timestamp
	// ProcessID names the client's session, or is zero.
	ProcessID int32
	// IsInteractive is set if a client runs the transaction statement by statement. It allows OverBudget.
	IsInteractive bool
	// IsContended is set once the transaction has waited for an exact lock, so that others likely wait for it.
	IsContended bool
	// WasVictim is set if an earlier attempt was the victim of a deadlock.
	WasVictim bool
	// HasExactLock is set if the transaction has a shared or exclusive lock in any group.
	HasExactLock bool
	// KeepsLocks is set if the client relies on the transaction's shared and exclusive locks. Only a fault ends those.
	KeepsLocks bool
	// FollowsHolds is set once prepares have repeatedly been too slow to precede the holds of global transactions (S16).
	FollowsHolds  bool
	RequestNumber RequestNumber
}

// RequestNumber orders the lock requests of a transaction. Parallel and repeated requests share a number.
type RequestNumber uint64

// RequestRange includes both of its ends. The zero value is empty.
type RequestRange struct{ First, Last RequestNumber }

// Code implements codec.Message.
func (o *LockOptions) Code(c *codec.Codec) {
	codec.Int(c, &o.FirstStart)
	codec.Int(c, &o.ProcessID)
	codec.Bool(c, &o.IsInteractive)
	codec.Bool(c, &o.IsContended)
	codec.Bool(c, &o.WasVictim)
	codec.Bool(c, &o.HasExactLock)
	codec.Bool(c, &o.KeepsLocks)
	codec.Bool(c, &o.FollowsHolds)
	codec.Uint(c, &o.RequestNumber)
}

// TxnList is a message of transaction identifiers.
type TxnList []TxnID

// Code implements codec.Message.
func (l *TxnList) Code(c *codec.Codec) { codec.Messages(c, (*[]TxnID)(l)) }

// AttemptNumber numbers the prepare attempts of a transaction, from 1.
type AttemptNumber uint32

// Participant names one prepare of a transaction.
type Participant struct {
	Group   clusterid.GroupID
	Attempt AttemptNumber
}

// Code implements codec.Message.
func (p *Participant) Code(c *codec.Codec) {
	codec.Uint(c, &p.Group)
	codec.Uint(c, &p.Attempt)
}

// CommitRecord says that a global transaction committed the prepares of Participants at Timestamp (S9).
type CommitRecord struct {
	Txn          TxnID
	Timestamp    hlc.Timestamp
	Participants []Participant
}

// Code implements codec.Message.
func (r *CommitRecord) Code(c *codec.Codec) {
	r.Txn.Code(c)
	codec.Int(c, &r.Timestamp)
	codec.Messages(c, &r.Participants)
	var unused bool // The stored format has a flag of release 0.3.0.
	codec.Bool(c, &unused)
}

// AtCommit is the Read.Timestamp of a row that is read only at the commit timestamp.
const AtCommit = hlc.MaxTimestamp

// Read records that a transaction used Columns of the rows in Span as they were at Timestamp.
type Read struct {
	Span      kvkey.Span
	Columns   kvrow.ColumnSet
	Timestamp hlc.Timestamp
	// Locked is set if a lock that was granted at Timestamp covers the read.
	Locked bool
	// IsSparse restricts the read to the keys that the transaction has locked, for as long as it holds those locks (S31).
	IsSparse bool
	// Predicate restricts the read to the rows that match it (S30).
	Predicate kv.Predicate
}

// Code implements codec.Message.
func (r *Read) Code(c *codec.Codec) {
	r.Span.Code(c)
	codeColumns(c, &r.Columns)
	codec.Int(c, &r.Timestamp)
	codec.Bool(c, &r.Locked)
	codec.Bool(c, &r.IsSparse)
	codec.String(c, &r.Predicate)
}

// WriteKind says how a write changes its row.
type WriteKind uint8

const (
	// Replace sets the row to Value, which is nil for a deletion.
	Replace WriteKind = iota
	// Add applies the delta in Value under an escrow hold.
	Add
	// Bulk stands for the replacements in a Run. Value has its chunks, unless they were staged.
	Bulk
	// Patch sets the Changed columns of an existing global row to those of Value. Global writes
	// reach every node, so their size matters, and they never mix with deltas.
	Patch
)

// Write is the change that a transaction makes to one row, or to a run of rows.
type Write struct {
	Key  []byte
	Kind WriteKind
	// IsMoved marks a copy or a purge of a move, which feeds omit. It is not encoded.
	IsMoved bool
	Changed kvrow.ColumnSet
	Value   kvrow.Row
	// Hold is set if Kind is Add, and Run if it is Bulk.
	Hold *Hold
	Run  *Run
}

// GetSpan returns the keys that the write may change.
func (w *Write) GetSpan() kvkey.Span {
	if w.Kind == Bulk {
		return kvkey.Span{Start: w.Key, End: w.Run.End}
	}
	return kvkey.Span{Start: w.Key}
}

// Code implements codec.Message.
func (w *Write) Code(c *codec.Codec) {
	CodeWithoutHold(c, w)
	if w.Kind == Add {
		codec.Pointer(c, &w.Hold)
	}
}

// CodeWithoutHold codes what a replica needs to apply w.
func CodeWithoutHold(c *codec.Codec, w *Write) {
	codec.Bytes(c, &w.Key)
	codec.Uint(c, &w.Kind)
	codeColumns(c, &w.Changed)
	codec.Bytes(c, &w.Value)
	if c.Decoding() && (len(w.Key) < kvkey.IndexPrefixLength || w.Kind > Patch) {
		c.Fail()
	}
	if w.Kind == Bulk {
		codec.Pointer(c, &w.Run)
	}
}

// Hold is what an escrow lock must guarantee. The conditions are over the row without any of the
// transaction's own deltas.
type Hold struct {
	// Total is the net effect of the transaction's deltas on the row.
	Total       kvrow.Row
	Guards      []kv.Condition
	Constraints []kv.Condition
}

// Code implements codec.Message.
func (h *Hold) Code(c *codec.Codec) {
	codec.Bytes(c, &h.Total)
	codec.Messages(c, &h.Guards)
	codec.Messages(c, &h.Constraints)
}

// GetColumns returns the columns that a grant depends on.
func (h *Hold) GetColumns() kvrow.ColumnSet {
	columns := GetConditionColumns(h.Guards) | GetConditionColumns(h.Constraints)
	for fields := h.Total.Fields(); fields.NextIncrement(); {
		columns |= fields.Column.Set()
	}
	return columns
}

// AddThresholds returns a copy of h whose constraints keep each of thresholds as true or false as it is on
// row, both before and after delta.
func (h *Hold) AddThresholds(thresholds []kv.Condition, row, delta kvrow.Row) *Hold {
	extended := &Hold{Total: h.Total, Guards: h.Guards, Constraints: slices.Clone(h.Constraints)}
	for _, threshold := range thresholds {
		if sumTerms(threshold.Terms, row) < threshold.Minimum {
			threshold = negateCondition(threshold)
		}
		threshold.Minimum -= min(sumTerms(threshold.Terms, delta), 0)
		extended.Constraints = append(extended.Constraints, threshold)
	}
	return extended
}

// sumTerms treats NULL as zero, and may overflow. The lock table grants no hold in either case.
func sumTerms(terms []kv.Term, row kvrow.Row) (sum int64) {
	for _, term := range terms {
		value, _ := row.GetInt(term.Column)
		sum += term.Coefficient * value
	}
	return sum
}

func negateCondition(condition kv.Condition) kv.Condition {
	negated := kv.Condition{Terms: slices.Clone(condition.Terms), Minimum: 1 - condition.Minimum}
	for i := range negated.Terms {
		negated.Terms[i].Coefficient *= -1
	}
	return negated
}

// Implies reports whether every row that allows h also allows other. It may miss that it does.
func (h *Hold) Implies(other *Hold) bool {
	for fields := other.Total.Fields(); fields.NextIncrement(); {
		if _, isChanged := h.Total.GetInt(fields.Column); !isChanged {
			return false
		}
	}
	conditions := slices.Concat(h.Guards, h.Constraints)
	return ImpliesAll(conditions, other.Guards) && ImpliesAll(conditions, other.Constraints)
}

// ImpliesAll reports whether known has, for each of required, a condition at least as strict.
func ImpliesAll(known, required []kv.Condition) bool {
	for _, condition := range required {
		isAsStrict := func(candidate kv.Condition) bool {
			return candidate.Minimum >= condition.Minimum && slices.Equal(candidate.Terms, condition.Terms)
		}
		if !slices.ContainsFunc(known, isAsStrict) {
			return false
		}
	}
	return true
}

// GetConditionColumns returns the columns that conditions read.
func GetConditionColumns(conditions []kv.Condition) kvrow.ColumnSet {
	columns := kvrow.Existence
	for _, condition := range conditions {
		for _, term := range condition.Terms {
			columns |= term.Column.Set()
		}
	}
	return columns
}

// AddConditions extends the conjunction conditions in place. It keeps only the strictest condition
// for each list of terms.
func AddConditions(conditions, added []kv.Condition) []kv.Condition {
	for _, condition := range added {
		index := slices.IndexFunc(conditions, func(known kv.Condition) bool {
			return slices.Equal(known.Terms, condition.Terms)
		})
		if index < 0 {
			conditions = append(conditions, condition)
		} else {
			conditions[index].Minimum = max(conditions[index].Minimum, condition.Minimum)
		}
	}
	return conditions
}

// codeColumns codes the set as a signed integer, so that kvrow.AllColumns takes one byte.
func codeColumns(c *codec.Codec, columns *kvrow.ColumnSet) {
	signed := int64(*columns)
	codec.Int(c, &signed)
	if c.Decoding() {
		*columns = kvrow.ColumnSet(signed)
	}
}
