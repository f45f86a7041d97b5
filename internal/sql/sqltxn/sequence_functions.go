package sqltxn

import (
	"context"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// getSequence returns the sequence oid if the user holds one of privileges on it.
func (q *Sequences) getSequence(oid schema.OID, privileges schema.Privileges) (*schema.Table, error) {
	q.txn.Schema.used.Add(oid)
	relation := q.txn.Schema.Catalog.GetTable(oid)
	if relation == nil {
		return nil, pgerror.New(pgerrcode.UndefinedTable, "sequence with OID %d does not exist", oid)
	} else if relation.Kind != schema.SequenceKind {
		return nil, pgerror.New(pgerrcode.WrongObjectType, `"%s" is not a sequence`, relation.Name)
	}
	return relation, q.txn.Schema.Catalog.CheckPrivilege(q.txn.settings.GetUser(), relation, privileges)
}

// NextSequenceValue implements builtin.Session.
func (q *Sequences) NextSequenceValue(ctx context.Context, oid schema.OID) (int64, error) {
	relation, err := q.getSequence(oid, schema.Usage|schema.Update)
	if err != nil {
		return 0, err
	}
	return q.advanceSequence(ctx, relation)
}

// NextIdentityValue implements builtin.Session.
func (q *Sequences) NextIdentityValue(ctx context.Context, oid schema.OID) (int64, error) {
	relation, err := q.getSequence(oid, schema.Usage)
	if relation == nil {
		return 0, err
	}
	return q.advanceSequence(ctx, relation)
}

func (q *Sequences) advanceSequence(ctx context.Context, relation *schema.Table) (int64, error) {
	oid := relation.OID
	if err := q.txn.CheckWritable("nextval()"); err != nil {
		return 0, err
	}
	draw, err := q.drawValue(ctx, relation)
	if err == nil {
		q.setCurrentValue(oid, draw.Value)
		q.setValue(0, int64(oid))
		q.txn.execution.LastDraw = draw
	}
	return draw.Value, err
}

// GetSequenceValue implements builtin.Session.
func (q *Sequences) GetSequenceValue(oid schema.OID) (int64, error) {
	if latest := schema.OID(q.values[0]); oid == 0 && q.txn.Schema.Catalog.GetTable(latest) != nil {
		oid = latest
	}
	subject := "lastval"
	if oid != 0 {
		relation, err := q.getSequence(oid, schema.Usage|schema.Select)
		if err != nil {
			return 0, err
		}
		subject = `currval of sequence "` + relation.Name + `"`
	}
	if value, ok := q.values[oid]; ok && oid != 0 {
		return value, nil
	} else if q.hasShippedDraws {
		return 0, &MissingValueError{}
	}
	return 0, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "%s is not yet defined in this session", subject)
}

// SetSequenceValue implements builtin.Session.
func (q *Sequences) SetSequenceValue(ctx context.Context, oid schema.OID, value int64, isCalled bool) error {
	relation, err := q.getSequence(oid, schema.Update)
	if err != nil {
		return err
	}
	if err := q.txn.CheckWritable("setval()"); err != nil {
		return err
	}
	err = q.assignPosition(ctx, relation, table.SequencePosition{LastValue: value, IsCalled: isCalled})
	if err == nil && isCalled {
		q.setCurrentValue(oid, value)
	}
	return err
}
