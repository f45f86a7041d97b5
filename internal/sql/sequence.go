package sql

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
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

type sequenceValue struct {
	sequence schema.OID
	table.Draw
	// assignmentCount is the number of sessionSequences.assignments that preceded the draw.
	assignmentCount int
}

// sequenceMark is a state of sessionSequences to which a retry returns.
type sequenceMark struct {
	// values holds currval by sequence. At 0 it holds the OID of the latest nextval, whose currval is lastval.
	values                     map[schema.OID]int64
	usedDraws, usedAssignments int
}

// sessionSequences hides server-side retries from nextval, currval and lastval: a retry starts from
// the same values and draws the same numbers. It skips each setval that has taken effect.
type sessionSequences struct {
	sequenceMark
	// restartMark is where the running statement restarts. It follows the calls that portals have made for
	// the rows that they keep.
	restartMark sequenceMark
	// ownsValues is false while a mark shares values.
	ownsValues bool
	// draws are the results of nextval in the steps that may run again.
	draws []sequenceValue
	// assignments are those steps' calls of setval. A retry that omits one fails.
	assignments []sequenceAssignment
}

// forgetCalls is called once no earlier step can run again.
func (q *sessionSequences) forgetCalls() {
	q.draws, q.usedDraws, q.assignments, q.usedAssignments = nil, 0, nil, 0
}

func (q *sessionSequences) takeMark() sequenceMark {
	q.ownsValues = false
	return q.sequenceMark
}

func (q *sessionSequences) markRestart() { q.restartMark = q.takeMark() }

func (q *sessionSequences) rewind(mark sequenceMark) { q.sequenceMark, q.ownsValues = mark, false }

// findAssignment returns the first assignment of sequence from firstIndex on, or nil.
func (q *sessionSequences) findAssignment(sequence *schema.Sequence, firstIndex int) *sequenceAssignment {
	for i := firstIndex; i < len(q.assignments); i++ {
		if q.assignments[i].stateID == sequence.StateID {
			return &q.assignments[i]
		}
	}
	return nil
}

// hasReusedState reports whether a retry has got a position or a value of relation from an earlier attempt before
// it reaches assignment. A range that it computes from that may include values that were drawn since.
func (q *sessionSequences) hasReusedState(relation *schema.Table, assignment *sequenceAssignment) bool {
	return assignment.isPreviousRead || q.findAssignment(relation.Sequence, 0) != assignment ||
		slices.ContainsFunc(q.draws[:q.usedDraws], func(v sequenceValue) bool { return v.sequence == relation.OID })
}

// listDrawsAfterAssignment returns the values of relation that an earlier attempt drew after the next assignment.
func (q *sessionSequences) listDrawsAfterAssignment(relation *schema.Table) (draws []table.Draw) {
	for _, v := range q.draws[q.usedDraws:] {
		if v.sequence == relation.OID && v.assignmentCount > q.usedAssignments {
			draws = append(draws, v.Draw)
		}
	}
	return draws
}

func (q *sessionSequences) setValue(oid schema.OID, value int64) {
	if !q.ownsValues {
		shared := q.values
		q.values, q.ownsValues = map[schema.OID]int64{}, true
		maps.Copy(q.values, shared)
	}
	q.values[oid] = value
}

// setCurrentValue sets the result of currval for the sequence oid.
func (s *Session) setCurrentValue(oid schema.OID, value int64) {
	s.sequences.setValue(oid, value)
	t := &s.transaction
	if t.baseCatalog != nil && t.baseCatalog.GetTable(oid) == nil && !slices.Contains(t.createdSequences, oid) {
		t.createdSequences = append(t.createdSequences, oid)
	}
}

// forgetCreatedSequences removes the currval of each sequence of the transaction from firstFreeOID on,
// since a later sequence may get the same OID.
func (s *Session) forgetCreatedSequences(firstFreeOID schema.OID) {
	q := &s.sequences
	for _, oid := range s.transaction.createdSequences {
		if oid >= firstFreeOID {
			q.values = maps.Clone(q.values)
			delete(q.values, oid)
		}
	}
}

// rollBackCreatedSequences follows a rollback to a savepoint.
func (s *Session) rollBackCreatedSequences() error {
	if len(s.transaction.createdSequences) == 0 {
		return nil
	}
	err := s.refreshCatalog(0)
	if err == nil {
		s.forgetCreatedSequences(s.catalog.GetNextOID())
	}
	return err
}

// getCommittedSequence returns the version of relation without the transaction's changes. It is nil if the
// transaction has created or restarted the sequence, whose state then ends with a rollback.
func (t *transaction) getCommittedSequence(relation *schema.Table) *schema.Sequence {
	if t.baseCatalog == nil {
		return nil
	}
	committed := t.baseCatalog.GetTable(relation.OID)
	if committed == nil || committed.Sequence.StateID != relation.Sequence.StateID {
		return nil
	}
	return committed.Sequence
}

func (s *Session) newSequenceCall(relation *schema.Table) table.SequenceCall {
	call := table.SequenceCall{Relation: relation, Options: s.getStatementOptions(0)}
	if s.transaction.getCommittedSequence(relation) != nil {
		call.Catalogs = &s.engine.catalogs
	}
	return call
}

// drawValue returns the value that an earlier attempt drew at this point, or else a new one.
func (s *Session) drawValue(ctx context.Context, relation *schema.Table) (table.Draw, error) {
	if altered, err := s.openAlteredSequence(ctx, relation); err != nil {
		return table.Draw{}, err
	} else if altered != nil {
		return altered.drawValue(relation)
	}
	q := &s.sequences
	unused := q.draws[q.usedDraws:]
	if len(unused) == 0 || !unused[0].IsValidFor(relation.Sequence) || unused[0].assignmentCount != q.usedAssignments {
		if s.proxy != nil {
			return table.Draw{}, &missingDrawError{relation.OID, q.usedDraws}
		}
		// A new value would follow a setval that this attempt has yet to reach.
		if q.findAssignment(relation.Sequence, q.usedAssignments) != nil {
			return table.Draw{}, s.endRetriesAfterAssignment()
		}
		draw, err := s.engine.sequences.DrawValue(ctx, s.newSequenceCall(relation))
		if err != nil || q.usedDraws == maxSequenceDraws {
			return draw, err
		}
		q.draws = append(q.draws[:q.usedDraws], sequenceValue{relation.OID, draw, q.usedAssignments})
	}
	q.usedDraws++
	return q.draws[q.usedDraws-1].Draw, nil
}

// assignPosition implements setval, unless an earlier attempt has made this call.
func (s *Session) assignPosition(ctx context.Context, relation *schema.Table, position table.SequencePosition) error {
	if altered, err := s.openAlteredSequence(ctx, relation); err != nil {
		return err
	} else if altered != nil {
		return altered.setPosition(relation, position)
	}
	call := s.newSequenceCall(relation)
	if s.transaction.getCommittedSequence(relation) == nil {
		return s.engine.sequences.SetValue(ctx, call, position) // A retry has another state.
	} else if s.proxy != nil {
		return errNotForwardable // The gateway could not skip the call in its own attempt.
	}
	s.disableForwarding()
	q, sequence := &s.sequences, relation.Sequence
	var earlier *sequenceAssignment
	if q.usedAssignments < len(q.assignments) {
		earlier = &q.assignments[q.usedAssignments]
		if earlier.stateID == sequence.StateID && earlier.position == position {
			q.usedAssignments++
			return nil
		}
		if earlier.stateID != sequence.StateID || q.findAssignment(sequence, q.usedAssignments+1) != nil {
			return s.endRetriesAfterAssignment()
		}
	}
	// No commit follows that would validate the stale reads on which position may depend.
	if s.transaction.hasStaleQueries {
		if err := s.execution.Txn.FixFreshSnapshot(ctx); err != nil {
			return err
		}
	}
	var previous table.SequencePosition
	var isAssigned bool
	err := s.engine.sequences.SetValueIf(ctx, call, position, func(stored table.SequencePosition) bool {
		// A second call must not hand out again the values that were drawn since the first.
		previous = stored
		isAssigned = earlier == nil || stored == earlier.position ||
			position.IsAfter(stored, sequence) && !q.hasReusedState(relation, earlier) ||
			s.engine.sequences.TryAbandonBlocks(sequence, earlier.position, stored, q.listDrawsAfterAssignment(relation))
		return isAssigned
	})
	switch {
	case err != nil:
		return err
	case !isAssigned:
		return s.endRetriesAfterAssignment()
	case earlier == nil:
		q.assignments = append(q.assignments, sequenceAssignment{sequence.StateID, position, previous, false})
	default:
		earlier.position, q.draws = position, q.draws[:q.usedDraws]
	}
	q.usedAssignments++
	return nil
}

// checkAssignmentsRepeated fails a retry that has reached its end without a setval of an earlier attempt.
func (s *Session) checkAssignmentsRepeated() error {
	if q := &s.sequences; q.usedAssignments < len(q.assignments) {
		return s.endRetriesAfterAssignment()
	}
	return nil
}

func (s *Session) endRetriesAfterAssignment() error {
	s.currentStep.isIrreversible = true
	return errAssignmentNotRepeated
}

// readSequence implements exec.Context.ReadSequence. As in PostgreSQL, the result does not depend on the
// snapshot, except for that of a bounded-stale query.
func (s *Session) readSequence(relation *schema.Table) (table.SequencePosition, error) {
	ctx := s.execution.Ctx
	if altered := s.transaction.findAlteredSequence(relation); altered != nil {
		return altered.position, nil
	}
	if s.transaction.statementOptions.MaxStaleness == 0 || s.sequences.findAssignment(relation.Sequence, 0) != nil {
		return s.readStoredPosition(ctx, relation)
	}
	return table.ReadUntrackedPosition(ctx, s.execution.Txn, relation.Sequence)
}

// readStoredPosition returns the position of relation without the calls of setval that this attempt has yet to reach.
func (s *Session) readStoredPosition(ctx context.Context, relation *schema.Table) (table.SequencePosition, error) {
	if later := s.sequences.findAssignment(relation.Sequence, s.sequences.usedAssignments); later != nil {
		later.isPreviousRead = true
		return later.previous, nil
	}
	return s.engine.sequences.ReadPosition(ctx, s.newSequenceCall(relation))
}

// getSequence returns the sequence oid if the user holds one of privileges on it.
func (s *Session) getSequence(oid schema.OID, privileges schema.Privileges) (*schema.Table, error) {
	s.usedObjects.Add(oid)
	relation := s.catalog.GetTable(oid)
	if relation == nil {
		return nil, pgerror.New(pgerrcode.UndefinedTable, "sequence with OID %d does not exist", oid)
	} else if relation.Kind != schema.SequenceKind {
		return nil, pgerror.New(pgerrcode.WrongObjectType, `"%s" is not a sequence`, relation.Name)
	}
	return relation, s.catalog.CheckPrivilege(s.settings.GetUser(), relation, privileges)
}

// NextSequenceValue implements builtin.Session.
func (s *Session) NextSequenceValue(ctx context.Context, oid schema.OID) (int64, error) {
	relation, err := s.getSequence(oid, schema.Usage|schema.Update)
	if err != nil {
		return 0, err
	}
	return s.advanceSequence(ctx, relation)
}

// NextIdentityValue implements builtin.Session.
func (s *Session) NextIdentityValue(ctx context.Context, oid schema.OID) (int64, error) {
	relation, err := s.getSequence(oid, schema.Usage)
	if relation == nil {
		return 0, err
	}
	return s.advanceSequence(ctx, relation)
}

func (s *Session) advanceSequence(ctx context.Context, relation *schema.Table) (int64, error) {
	oid := relation.OID
	if err := s.checkWritable("nextval()"); err != nil {
		return 0, err
	}
	draw, err := s.drawValue(ctx, relation)
	if err == nil {
		s.setCurrentValue(oid, draw.Value)
		s.sequences.setValue(0, int64(oid))
		s.execution.LastDraw = draw
	}
	return draw.Value, err
}

// GetSequenceValue implements builtin.Session.
func (s *Session) GetSequenceValue(oid schema.OID) (int64, error) {
	if latest := schema.OID(s.sequences.values[0]); oid == 0 && s.catalog.GetTable(latest) != nil {
		oid = latest
	}
	subject := "lastval"
	if oid != 0 {
		relation, err := s.getSequence(oid, schema.Usage|schema.Select)
		if err != nil {
			return 0, err
		}
		subject = `currval of sequence "` + relation.Name + `"`
	}
	if value, ok := s.sequences.values[oid]; ok && oid != 0 {
		return value, nil
	} else if s.proxy != nil {
		return 0, errNotForwardable
	}
	return 0, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "%s is not yet defined in this session", subject)
}

// SetSequenceValue implements builtin.Session.
func (s *Session) SetSequenceValue(ctx context.Context, oid schema.OID, value int64, isCalled bool) error {
	relation, err := s.getSequence(oid, schema.Update)
	if err != nil {
		return err
	}
	if err := s.checkWritable("setval()"); err != nil {
		return err
	}
	err = s.assignPosition(ctx, relation, table.SequencePosition{LastValue: value, IsCalled: isCalled})
	if err == nil && isCalled {
		s.setCurrentValue(oid, value)
	}
	return err
}
