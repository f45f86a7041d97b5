package sqltxn

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// Only a gateway draws values, so that they increase for its clients. It ships them with a forwarded statement, whose
// response has the results of currval.

// MissingValueError ends a forwarded statement that needs a value of Sequence at Index of its draws. If Sequence is
// zero, it needs other state of its gateway's sequences.
type MissingValueError struct {
	Sequence schema.OID
	Index    int
}

func (*MissingValueError) Error() string {
	return "sqltxn: the statement needs a sequence value from its gateway"
}

// Code implements codec.Message.
func (v *SequenceValue) Code(c *codec.Codec) {
	codec.Uint(c, &v.sequence)
	v.Draw.Code(c)
}

// ListDraws returns the results of nextval that a further attempt reuses.
func (q *Sequences) ListDraws() []SequenceValue { return q.draws }

// UseShippedDraws makes draws, the result of ListDraws at the gateway, the only values of the running request.
func (q *Sequences) UseShippedDraws(draws []SequenceValue) { q.draws, q.hasShippedDraws = draws, true }

// DrawMissingValue adds the value that missing names to the result of ListDraws.
func (q *Sequences) DrawMissingValue(missing *MissingValueError) error {
	q.usedDraws = missing.Index
	_, err := q.drawValue(q.txn.execution.Ctx, q.txn.Schema.Catalog.GetTable(missing.Sequence))
	return err
}

// ListCurrentValues returns the state of currval and lastval.
func (q *Sequences) ListCurrentValues() (values []SequenceValue) {
	for sequence, value := range q.values {
		values = append(values, SequenceValue{sequence: sequence, Draw: table.Draw{Value: value}})
	}
	return values
}

// SetCurrentValues applies the result of ListCurrentValues on another node.
func (q *Sequences) SetCurrentValues(values []SequenceValue) {
	for _, v := range values {
		q.setValue(v.sequence, v.Value)
	}
}
