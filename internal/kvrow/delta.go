package kvrow

import "encoding/binary"

// A delta is a Row that describes a change of a row. An integer field is added to its column. An opaque
// field is an assignment: one of the kinds below, followed by the column's new value.
const (
	assignsNull byte = iota
	assignsInt
	assignsBytes
)

// ChangeBound has the sums of the negative and of the positive increments of one column in some deltas.
type ChangeBound struct {
	Column    ColumnID
	Low, High int64
}

// AppendAssignment appends to a delta the assignment of column's value in source, which may be NULL.
func (r Row) AppendAssignment(column ColumnID, source Row) Row {
	for fields := source.Fields(); fields.Next(); {
		switch {
		case fields.Column != column:
		case fields.IsBytes:
			return r.appendAssignment(column, assignsBytes, fields.Bytes)
		default:
			return r.appendIntAssignment(column, fields.Int)
		}
	}
	return r.appendAssignment(column, assignsNull, nil)
}

func (r Row) appendIntAssignment(column ColumnID, value int64) Row {
	var buffer [binary.MaxVarintLen64]byte
	return r.appendAssignment(column, assignsInt, binary.AppendVarint(buffer[:0], value))
}

func (r Row) appendAssignment(column ColumnID, kind byte, value []byte) Row {
	r = r.appendBytesHeader(column, 1+len(value))
	return append(append(r, kind), value...)
}

// GetDeltaColumns returns the columns that a delta adds to, and those that it assigns.
func (r Row) GetDeltaColumns() (added, assigned ColumnSet) {
	for fields := r.Fields(); fields.Next(); {
		if fields.IsBytes {
			assigned |= fields.Column.Set()
		} else {
			added |= fields.Column.Set()
		}
	}
	return added, assigned
}

// HasAssignments reports whether a delta assigns a column.
func (r Row) HasAssignments() bool {
	_, assigned := r.GetDeltaColumns()
	return assigned != 0
}

// NextIncrement is Next over the fields of a delta that are no assignments.
func (f *FieldReader) NextIncrement() bool {
	for f.Next() {
		if !f.IsBytes {
			return true
		}
	}
	return false
}

// ApplyDelta builds the result of delta on row in buffer's capacity, which must overlap neither. An
// increment treats a field that row lacks as zero, so the function also sums deltas without assignments.
func ApplyDelta(buffer []byte, row, delta Row) Row {
	result := NewRow(buffer)
	fields, changes := row.Fields(), delta.Fields()
	hasField := fields.Next()
	for changes.Next() {
		var oldValue int64
		for ; hasField && fields.Column <= changes.Column; hasField = fields.Next() {
			if fields.Column == changes.Column {
				oldValue = fields.Int
			} else {
				result = result.appendField(&fields)
			}
		}
		result = result.appendChanged(oldValue, &changes)
	}
	for ; hasField; hasField = fields.Next() {
		result = result.appendField(&fields)
	}
	return result
}

func (r Row) appendChanged(oldValue int64, change *FieldReader) Row {
	switch {
	case !change.IsBytes:
		return r.AppendInt(change.Column, oldValue+change.Int)
	case change.getAssignmentKind() == assignsInt:
		return r.AppendInt(change.Column, change.getAssignedInt())
	case change.getAssignmentKind() == assignsBytes:
		return r.AppendBytes(change.Column, change.Bytes[1:])
	}
	return r
}

func (f *FieldReader) getAssignmentKind() byte {
	if len(f.Bytes) == 0 {
		return assignsNull
	}
	return f.Bytes[0]
}

func (f *FieldReader) getAssignedInt() int64 {
	value, _ := binary.Varint(f.Bytes[1:])
	return value
}

// CombineDeltas builds, in buffer's capacity, the delta that has the effect of earlier and then later.
func CombineDeltas(buffer []byte, earlier, later Row) Row {
	combined := NewRow(buffer)
	first, second := earlier.Fields(), later.Fields()
	hasFirst, hasSecond := first.Next(), second.Next()
	for hasFirst || hasSecond {
		switch {
		case !hasSecond || hasFirst && first.Column < second.Column:
			combined = combined.appendField(&first)
			hasFirst = first.Next()
		case !hasFirst || second.Column < first.Column:
			combined = combined.appendField(&second)
			hasSecond = second.Next()
		default:
			combined = combined.appendCombined(&first, &second)
			hasFirst, hasSecond = first.Next(), second.Next()
		}
	}
	return combined
}

func (r Row) appendCombined(first, second *FieldReader) Row {
	switch {
	case second.IsBytes:
		return r.appendField(second)
	case !first.IsBytes:
		return r.AppendInt(first.Column, first.Int+second.Int)
	case first.getAssignmentKind() == assignsInt:
		return r.appendIntAssignment(first.Column, first.getAssignedInt()+second.Int)
	}
	// Escrow grants no increment of a value that is not an integer.
	return r.appendField(first)
}
