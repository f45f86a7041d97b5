// Package kvrow encodes rows and deltas as sequences of numbered fields, independently of SQL types.
package kvrow

import (
	"bytes"
	"encoding/binary"
)

// ColumnID identifies a column within its table. It starts at 1 and is never reused.
type ColumnID uint32

// ColumnSet is a conservative set of columns: identifiers 63 apart share a bit.
type ColumnSet uint64

const (
	// Existence stands for the presence of the row. Every read depends on it; only an insert or a
	// delete changes it.
	Existence ColumnSet = 1
	// AllColumns includes Existence.
	AllColumns = ^ColumnSet(0)
)

// Set returns the set that holds only id.
func (id ColumnID) Set() ColumnSet { return 2 << ((id - 1) % 63) }

// Row is an encoded row, or nil for an absent one: a format byte, then its non-NULL fields in
// increasing column order. A field is uvarint(column<<1 | isBytes), then a zigzag varint or
// length-prefixed bytes. Escrow applies to integer fields, so exact numerics that fit are stored as
// scaled integers.
type Row []byte

const rowFormat = 1

// NewRow starts a row without fields in buffer's capacity.
func NewRow(buffer []byte) Row { return append(buffer[:0], rowFormat) }

// AppendInt appends an integer field.
func (r Row) AppendInt(column ColumnID, value int64) Row {
	return binary.AppendVarint(binary.AppendUvarint(r, uint64(column)<<1), value)
}

// AppendBytes appends an opaque field.
func (r Row) AppendBytes(column ColumnID, value []byte) Row {
	return append(r.appendBytesHeader(column, len(value)), value...)
}

func (r Row) appendBytesHeader(column ColumnID, length int) Row {
	r = binary.AppendUvarint(r, uint64(column)<<1|1)
	return binary.AppendUvarint(r, uint64(length))
}

// FieldReader iterates over a row. Its exported fields describe the current field.
type FieldReader struct {
	rest    []byte
	Column  ColumnID
	IsBytes bool
	Int     int64
	Bytes   []byte
}

// Fields returns a reader positioned before the first field of r.
func (r Row) Fields() FieldReader { return FieldReader{rest: r[min(1, len(r)):]} }

// Next advances to the next field. It returns false at the end of the row or at a truncated field.
func (f *FieldReader) Next() bool {
	tag, tagSize := binary.Uvarint(f.rest)
	if tagSize <= 0 {
		return false
	}
	value, valueSize := binary.Uvarint(f.rest[tagSize:])
	if valueSize <= 0 {
		return false
	}
	isBytes := tag&1 == 1
	if isBytes && value > uint64(len(f.rest)-tagSize-valueSize) {
		return false
	}
	// Escape analysis keeps the row off the heap only while each assignment slices f.rest itself.
	f.rest = f.rest[tagSize+valueSize:]
	f.Column, f.IsBytes = ColumnID(tag>>1), isBytes
	if !f.IsBytes {
		f.Int, f.Bytes = int64(value>>1)^-int64(value&1), nil
		return true
	}
	f.Int = 0
	f.Bytes = f.rest[:value:value]
	f.rest = f.rest[value:]
	return true
}

// SeekColumn advances to the first field at or after column, and reports whether that is column itself.
// It skips short fields without decoding them.
func (f *FieldReader) SeekColumn(column ColumnID) bool {
	const continuationBit = 0x80
	for f.Column < column {
		rest, offset := f.rest, 0
		for offset+1 < len(rest) && rest[offset] < continuationBit && ColumnID(rest[offset]>>1) < column {
			isBytes, first := rest[offset]&1 == 1, rest[offset+1]
			if isBytes && first >= continuationBit {
				break
			}
			offset += 2
			if isBytes {
				offset += int(first)
				continue
			}
			for offset < len(rest) && rest[offset-1] >= continuationBit {
				offset++
			}
		}
		f.rest = f.rest[min(offset, len(rest)):]
		if !f.Next() {
			return false
		}
	}
	return f.Column == column
}

func (f *FieldReader) hasSameField(other *FieldReader) bool {
	return f.Column == other.Column && f.IsBytes == other.IsBytes &&
		f.Int == other.Int && bytes.Equal(f.Bytes, other.Bytes)
}

func (f *FieldReader) nextIn(columns ColumnSet) bool {
	for f.Next() {
		if f.Column.Set()&columns != 0 {
			return true
		}
	}
	return false
}

// GetInt returns the integer field column. ok is false if the field is NULL or opaque.
func (r Row) GetInt(column ColumnID) (value int64, ok bool) {
	fields := r.Fields()
	for fields.Next() {
		if fields.Column == column {
			return fields.Int, !fields.IsBytes
		}
	}
	return 0, false
}

// EqualColumns reports whether a and b are both absent, or both present and equal in columns.
func EqualColumns(a, b Row, columns ColumnSet) bool {
	if a == nil || b == nil {
		return a == nil && b == nil
	}
	left, right := a.Fields(), b.Fields()
	for left.nextIn(columns) {
		hasField := right.nextIn(columns)
		if !hasField || !left.hasSameField(&right) {
			return false
		}
	}
	return !right.nextIn(columns)
}

func (r Row) appendField(field *FieldReader) Row {
	if field.IsBytes {
		return r.AppendBytes(field.Column, field.Bytes)
	}
	return r.AppendInt(field.Column, field.Int)
}

// RetainColumns returns r without the fields that isRetained rejects. It copies r only if there are any.
func (r Row) RetainColumns(isRetained func(ColumnID) bool) Row {
	var retained Row
	fields := r.Fields()
	for unread := fields.rest; fields.Next(); unread = fields.rest {
		switch isKept := isRetained(fields.Column); {
		case isKept && retained != nil:
			retained = retained.appendField(&fields)
		case !isKept && retained == nil:
			retained = bytes.Clone(r[:len(r)-len(unread)])
		}
	}
	if retained == nil {
		return r
	}
	return retained
}

// ReplaceColumns builds, in buffer's capacity, the row with columns from source and the rest from row.
func ReplaceColumns(buffer []byte, row, source Row, columns ColumnSet) Row {
	result := NewRow(buffer)
	kept, replacements := row.Fields(), source.Fields()
	hasKept, hasReplacement := kept.nextIn(^columns), replacements.nextIn(columns)
	for hasKept || hasReplacement {
		if !hasReplacement || hasKept && kept.Column < replacements.Column {
			result = result.appendField(&kept)
			hasKept = kept.nextIn(^columns)
		} else {
			result = result.appendField(&replacements)
			hasReplacement = replacements.nextIn(columns)
		}
	}
	return result
}
