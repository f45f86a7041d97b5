package sqltxn

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// maxSequenceDraws bounds the values that a retry reuses. It draws any further ones anew.
const maxSequenceDraws = 10_000

var errAssignmentNotRepeated = pgerror.New(pgerrcode.SerializationFailure,
	"could not serialize access due to a concurrent update after setval had taken effect")

// sequenceAssignment is a setval that a rollback does not undo.
type sequenceAssignment struct {
	stateID  int64
	position table.SequencePosition
	// previous is the position that the first attempt's call overwrote.
	previous table.SequencePosition
	// isPreviousRead is set once a retry has read previous in place of the stored position.
	isPreviousRead bool
}

type SequenceValue struct {
	sequence schema.OID
	table.Draw
	// assignmentCount is the number of Sequences.assignments that preceded the draw.
	assignmentCount int
}

// sequenceMark is a state of Sequences to which a retry returns.
type sequenceMark struct {
	// values holds currval by sequence. At 0 it holds the OID of the latest nextval, whose currval is lastval.
	values                     map[schema.OID]int64
	usedDraws, usedAssignments int
}

// Sequences hides server-side retries from nextval, currval and lastval: a retry starts from
// the same values and draws the same numbers. It skips each setval that has taken effect.
type Sequences struct {
	sequenceMark
	txn *Transaction
	// ownsValues is false while a mark shares values.
	ownsValues bool
	// draws are the results of nextval in the steps that may run again.
	draws []SequenceValue
	// assignments are those steps' calls of setval. A retry that omits one fails.
	assignments []sequenceAssignment
	// hasShippedDraws is set if the values belong to the session of another node (sequence_shipping.go).
	hasShippedDraws bool
	// created are the uncommitted sequences that have a currval.
	created []schema.OID
	// altered belongs to the kv.Txn (sequence_altered.go).
	altered []*alteredSequence
}

func (q *Sequences) hasCalls() bool { return len(q.draws)+len(q.assignments) > 0 }

// forgetCalls is called once no earlier step can run again.
func (q *Sequences) forgetCalls() {
	q.draws, q.usedDraws, q.assignments, q.usedAssignments = nil, 0, nil, 0
}

// Discard forgets currval and lastval. No earlier statement can run again afterwards.
func (q *Sequences) Discard() {
	q.forgetCalls()
	q.values, q.ownsValues = nil, false
}

func (q *Sequences) takeMark() sequenceMark {
	q.ownsValues = false
	return q.sequenceMark
}

func (q *Sequences) rewind(mark sequenceMark) { q.sequenceMark, q.ownsValues = mark, false }

// findAssignment returns the first assignment of sequence from firstIndex on, or nil.
func (q *Sequences) findAssignment(sequence *schema.Sequence, firstIndex int) *sequenceAssignment {
	for i := firstIndex; i < len(q.assignments); i++ {
		if q.assignments[i].stateID == sequence.StateID {
			return &q.assignments[i]
		}
	}
	return nil
}

// hasReusedState reports whether a retry has got a position or a value of relation from an earlier attempt before
// it reaches assignment. A range that it computes from that may include values that were drawn since.
func (q *Sequences) hasReusedState(relation *schema.Table, assignment *sequenceAssignment) bool {
	return assignment.isPreviousRead || q.findAssignment(relation.Sequence, 0) != assignment ||
		slices.ContainsFunc(q.draws[:q.usedDraws], func(v SequenceValue) bool { return v.sequence == relation.OID })
}

// listDrawsAfterAssignment returns the values of relation that an earlier attempt drew after the next assignment.
func (q *Sequences) listDrawsAfterAssignment(relation *schema.Table) (draws []table.Draw) {
	for _, v := range q.draws[q.usedDraws:] {
		if v.sequence == relation.OID && v.assignmentCount > q.usedAssignments {
			draws = append(draws, v.Draw)
		}
	}
	return draws
}

func (q *Sequences) setValue(oid schema.OID, value int64) {
	if !q.ownsValues {
		shared := q.values
		q.values, q.ownsValues = map[schema.OID]int64{}, true
		maps.Copy(q.values, shared)
	}
	q.values[oid] = value
}

// setCurrentValue sets the result of currval for the sequence oid.
func (q *Sequences) setCurrentValue(oid schema.OID, value int64) {
	q.setValue(oid, value)
	if base := q.txn.Schema.baseCatalog; base != nil && base.GetTable(oid) == nil && !slices.Contains(q.created, oid) {
		q.created = append(q.created, oid)
	}
}

// forgetCreated removes the currval of each sequence of the transaction from firstFreeOID on,
// since a later sequence may get the same OID.
func (q *Sequences) forgetCreated(firstFreeOID schema.OID) {
	for _, oid := range q.created {
		if oid >= firstFreeOID {
			q.values = maps.Clone(q.values)
			delete(q.values, oid)
		}
	}
}

// getCommitted returns the version of relation without the transaction's changes. It is nil if the
// transaction has created or restarted the sequence, whose state then ends with a rollback.
func (q *Sequences) getCommitted(relation *schema.Table) *schema.Sequence {
	if q.txn.Schema.baseCatalog == nil {
		return nil
	}
	committed := q.txn.Schema.baseCatalog.GetTable(relation.OID)
	if committed == nil || committed.Sequence.StateID != relation.Sequence.StateID {
		return nil
	}
	return committed.Sequence
}

func (q *Sequences) newSequenceCall(relation *schema.Table) table.SequenceCall {
	call := table.SequenceCall{Relation: relation, Options: q.txn.NewStatementOptions(0)}
	if q.getCommitted(relation) != nil {
		call.Catalogs = &q.txn.node.Catalogs
	}
	return call
}

// drawValue returns the value that an earlier attempt drew at this point, or else a new one.
func (q *Sequences) drawValue(ctx context.Context, relation *schema.Table) (table.Draw, error) {
	if altered, err := q.openAltered(ctx, relation); err != nil {
		return table.Draw{}, err
	} else if altered != nil {
		return altered.drawValue(relation)
	}
	unused := q.draws[q.usedDraws:]
	if len(unused) == 0 || !unused[0].IsValidFor(relation.Sequence) || unused[0].assignmentCount != q.usedAssignments {
		if q.hasShippedDraws {
			return table.Draw{}, &MissingValueError{relation.OID, q.usedDraws}
		}
		// A new value would follow a setval that this attempt has yet to reach.
		if q.findAssignment(relation.Sequence, q.usedAssignments) != nil {
			return table.Draw{}, q.endRetriesAfterAssignment()
		}
		draw, err := q.txn.node.Sequences.DrawValue(ctx, q.newSequenceCall(relation))
		if err != nil || q.usedDraws == maxSequenceDraws {
			return draw, err
		}
		q.draws = append(q.draws[:q.usedDraws], SequenceValue{relation.OID, draw, q.usedAssignments})
	}
	q.usedDraws++
	return q.draws[q.usedDraws-1].Draw, nil
}

// assignPosition implements setval, unless an earlier attempt has made this call.
func (q *Sequences) assignPosition(ctx context.Context, relation *schema.Table, position table.SequencePosition) error {
	if altered, err := q.openAltered(ctx, relation); err != nil {
		return err
	} else if altered != nil {
		return altered.setPosition(relation, position)
	}
	call := q.newSequenceCall(relation)
	if q.getCommitted(relation) == nil {
		return q.txn.node.Sequences.SetValue(ctx, call, position) // A retry has another state.
	} else if q.hasShippedDraws {
		return &MissingValueError{} // The gateway could not skip the call in its own attempt.
	}
	q.txn.DisableForwarding()
	sequence := relation.Sequence
	var earlier *sequenceAssignment
	if q.usedAssignments < len(q.assignments) {
		earlier = &q.assignments[q.usedAssignments]
		if earlier.stateID == sequence.StateID && earlier.position == position {
			q.usedAssignments++
			return nil
		}
		if earlier.stateID != sequence.StateID || q.findAssignment(sequence, q.usedAssignments+1) != nil {
			return q.endRetriesAfterAssignment()
		}
	}
	// No commit follows that would validate the stale reads on which position may depend.
	if q.txn.hasStaleQueries {
		if err := q.txn.execution.Txn.RequireSnapshot(ctx, kv.FixedFreshSnapshot); err != nil {
			return err
		}
	}
	var previous table.SequencePosition
	var isAssigned bool
	err := q.txn.node.Sequences.SetValueIf(ctx, call, position, func(stored table.SequencePosition) bool {
		// A second call must not hand out again the values that were drawn since the first.
		previous = stored
		isAssigned = earlier == nil || stored == earlier.position ||
			position.IsAfter(stored, sequence) && !q.hasReusedState(relation, earlier) ||
			q.txn.node.Sequences.TryAbandonBlocks(sequence, earlier.position, stored, q.listDrawsAfterAssignment(relation))
		return isAssigned
	})
	switch {
	case err != nil:
		return err
	case !isAssigned:
		return q.endRetriesAfterAssignment()
	case earlier == nil:
		q.assignments = append(q.assignments, sequenceAssignment{sequence.StateID, position, previous, false})
	default:
		earlier.position, q.draws = position, q.draws[:q.usedDraws]
	}
	q.usedAssignments++
	return nil
}

// CheckAssignmentsRepeated fails a retry that has reached its end without a setval of an earlier attempt.
func (q *Sequences) CheckAssignmentsRepeated() error {
	if q.usedAssignments < len(q.assignments) {
		return q.endRetriesAfterAssignment()
	}
	return nil
}

func (q *Sequences) endRetriesAfterAssignment() error {
	q.txn.Request.IsIrreversible = true
	return errAssignmentNotRepeated
}

// ReadPosition returns last_value and is_called. As in PostgreSQL, the result does not depend on the
// snapshot, except for that of a bounded-stale query.
func (q *Sequences) ReadPosition(relation *schema.Table) (table.SequencePosition, error) {
	ctx := q.txn.execution.Ctx
	if altered := q.findAltered(relation); altered != nil {
		return altered.position, nil
	}
	if !q.txn.IsStatementStale() || q.findAssignment(relation.Sequence, 0) != nil {
		return q.readStoredPosition(ctx, relation)
	}
	return table.ReadUntrackedPosition(ctx, q.txn.execution.Txn, relation.Sequence)
}

// readStoredPosition returns the position of relation without the calls of setval that this attempt has yet to reach.
func (q *Sequences) readStoredPosition(ctx context.Context, relation *schema.Table) (table.SequencePosition, error) {
	if later := q.findAssignment(relation.Sequence, q.usedAssignments); later != nil {
		later.isPreviousRead = true
		return later.previous, nil
	}
	return q.txn.node.Sequences.ReadPosition(ctx, q.newSequenceCall(relation))
}
