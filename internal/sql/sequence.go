package sql

import (
	"context"
	"maps"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// maxSequenceDraws bounds the values that a retry reuses. It draws any further ones anew.
const maxSequenceDraws = 10_000

type sequenceValue struct {
	sequence schema.OID
	table.Draw
}

// sequenceMark is a state of sessionSequences to which a retry returns.
type sequenceMark struct {
	// values holds currval by sequence. At 0 it holds the OID of the latest nextval, whose currval is lastval.
	values    map[schema.OID]int64
	usedDraws int
}

// sessionSequences hides server-side retries from nextval, currval and lastval: a retry starts from
// the same values and draws the same numbers.
type sessionSequences struct {
	sequenceMark
	// ownsValues is false while a mark shares values.
	ownsValues bool
	// draws are the results of nextval in the steps that may run again.
	draws []sequenceValue
}

func (q *sessionSequences) takeMark() sequenceMark {
	q.ownsValues = false
	return q.sequenceMark
}

func (q *sessionSequences) rewind(mark sequenceMark) { q.sequenceMark, q.ownsValues = mark, false }

func (q *sessionSequences) setValue(oid schema.OID, value int64) {
	if !q.ownsValues {
		shared := q.values
		q.values, q.ownsValues = map[schema.OID]int64{}, true
		maps.Copy(q.values, shared)
	}
	q.values[oid] = value
}

// drawValue returns the value that an earlier attempt drew at this point, or else a new one.
func (s *Session) drawValue(ctx context.Context, relation *schema.Table) (table.Draw, error) {
	q := &s.sequences
	if q.usedDraws >= len(q.draws) || q.draws[q.usedDraws].sequence != relation.OID {
		draw, err := s.engine.sequences.NextValue(ctx, relation)
		if err != nil || q.usedDraws == maxSequenceDraws {
			return draw, err
		}
		q.draws = append(q.draws[:q.usedDraws], sequenceValue{relation.OID, draw})
	}
	q.usedDraws++
	return q.draws[q.usedDraws-1].Draw, nil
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

// canFillIdentity reports whether sequence belongs to an identity column that the user may write,
// which needs no privilege on the sequence itself.
func (s *Session) canFillIdentity(sequence *schema.Sequence) bool {
	owner := s.catalog.GetTable(sequence.OwnerTable)
	if owner == nil {
		return false
	}
	column := owner.GetColumn(sequence.OwnerColumn)
	return column != nil && column.Identity != 0 &&
		s.catalog.HasPrivilege(s.settings.GetUser(), owner, schema.Insert|schema.Update)
}

// NextSequenceValue implements builtin.Session.
func (s *Session) NextSequenceValue(ctx context.Context, oid schema.OID) (int64, error) {
	relation, err := s.getSequence(oid, schema.Usage|schema.Update)
	if err != nil && (relation == nil || !s.canFillIdentity(relation.Sequence)) {
		return 0, err
	}
	if err := s.checkWritable("nextval()"); err != nil {
		return 0, err
	}
	draw, err := s.drawValue(ctx, relation)
	if err == nil {
		s.sequences.setValue(oid, draw.Value)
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
	s.sequences.draws = s.sequences.draws[:s.sequences.usedDraws]
	err = s.engine.sequences.SetValue(ctx, relation, value, isCalled)
	if err == nil && isCalled {
		s.sequences.setValue(oid, value)
	}
	return err
}
