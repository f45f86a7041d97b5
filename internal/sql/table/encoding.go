package table

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// field is a column in the value of an entry.
type field struct {
	id      kvrow.ColumnID
	ordinal int
	typ     types.Type
	// missing is the value of an absent field. If it is not NULL, then NULL is stored as a marker
	// that no value of the type encodes to: an integer for strings, else empty bytes.
	missing types.Value
}

func newField(column *schema.Column, ordinal int) field {
	return field{column.ID, ordinal, column.Type, GetMissingValue(column)}
}

// GetMissingValue returns the value of column in the rows that are older than it.
func GetMissingValue(column *schema.Column) (value types.Value) {
	if reader := column.Missing.Fields(); reader.Next() {
		// The field was encoded from a value of this type, so decoding cannot fail.
		value, _ = types.DecodeField(&reader, column.Type)
	}
	return value
}

// HaveEqualKeys reports whether values of types a and b are equal exactly if their keys are.
func HaveEqualKeys(a, b types.Type) bool {
	return a.Is(b) || a.IsInteger() && b.IsInteger() || IsText(a) && IsText(b)
}

// IsText reports whether t is text, varchar or name.
func IsText(t types.Type) bool {
	return t.Category() == types.StringCategory && t.Info().Kind == types.StringKind
}

func (f *field) hasIntegerNullMarker() bool {
	return f.missing.Kind() == types.StringKind || f.missing.Kind() == types.PaddedStringKind
}

func (f *field) isNullMarker(reader *kvrow.FieldReader) bool {
	if f.hasIntegerNullMarker() {
		return !reader.IsBytes
	}
	return reader.IsBytes && len(reader.Bytes) == 0
}

// IsUniqueKey reports whether the key of row in x could collide with that of another row.
func (x *Index) IsUniqueKey(row []types.Value) bool {
	if !x.Unique || x.NullsNotDistinct {
		return x.Unique
	}
	for i := range x.PointColumnCount {
		if row[x.KeyColumns[i].Ordinal].IsNull() {
			return false
		}
	}
	return true
}

// AppendKey appends the key of row in home. It reads only the ordinals of KeyColumns.
func (x *Index) AppendKey(buffer []byte, home clusterid.RegionID, row []types.Value) []byte {
	columns := x.KeyColumns
	if x.PointColumnCount < len(columns) && x.IsUniqueKey(row) {
		columns = columns[:x.PointColumnCount]
	}
	buffer = x.AppendPrefix(buffer, home)
	for i := range columns {
		buffer = types.AppendKey(buffer, row[columns[i].Ordinal], columns[i].Order)
	}
	return buffer
}

// EncodeValue builds the value of row's entry in buffer's capacity.
func (x *Index) EncodeValue(buffer []byte, row []types.Value) kvrow.Row {
	encoded := kvrow.NewRow(buffer)
	for i := range x.fields {
		encoded = x.fields[i].appendValue(encoded, row[x.fields[i].ordinal])
	}
	return encoded
}

// EncodeColumn builds, in buffer's capacity, the part of an entry's value that holds the column at ordinal.
func (x *Index) EncodeColumn(buffer []byte, ordinal int, value types.Value) kvrow.Row {
	index := slices.IndexFunc(x.fields, func(f field) bool { return f.ordinal == ordinal })
	return x.fields[index].appendValue(kvrow.NewRow(buffer), value)
}

func (f *field) appendValue(encoded kvrow.Row, value types.Value) kvrow.Row {
	switch {
	case !value.IsNull():
		encoded = types.AppendField(encoded, f.id, f.typ, value)
		types.RaiseIfTooLarge(len(encoded))
	case f.hasIntegerNullMarker():
		encoded = encoded.AppendInt(f.id, 0)
	case !f.missing.IsNull():
		encoded = encoded.AppendBytes(f.id, nil)
	}
	return encoded
}

// Decoder extracts fixed columns from the entries of one index. It is immutable.
type Decoder struct {
	// Columns is the kv.ReadOptions.Columns of the reads that it decodes.
	Columns kvrow.ColumnSet

	regionOrdinal int
	regions       []string
	// keyColumns ends at the last one that is decoded. The others have Ordinal -1.
	keyColumns []KeyColumn
	fields     []field
}

// NewDecoder returns a decoder of the columns at ordinals, for each of which HasColumn is true.
func (x *Index) NewDecoder(ordinals []int) *Decoder {
	d := &Decoder{regionOrdinal: -1, regions: x.Layout.regions}
	needed := make([]bool, x.Layout.Width)
	for _, ordinal := range ordinals {
		needed[ordinal] = true
	}
	if slices.Contains(ordinals, x.Layout.RegionOrdinal) {
		d.regionOrdinal = x.Layout.RegionOrdinal
	}
	for _, f := range x.fields {
		if needed[f.ordinal] {
			d.fields, d.Columns, needed[f.ordinal] = append(d.fields, f), d.Columns|f.id.Set(), false
		}
	}
	columns := slices.Clone(x.KeyColumns)
	for i := range columns {
		if needed[columns[i].Ordinal] {
			d.keyColumns = columns[:i+1]
		} else {
			columns[i].Ordinal = -1
		}
	}
	return d
}

// NewFullDecoder returns a decoder of every column that x has.
func (x *Index) NewFullDecoder() *Decoder {
	var ordinals []int
	for ordinal := range x.Layout.Table.Columns {
		if x.HasColumn(ordinal) {
			ordinals = append(ordinals, ordinal)
		}
	}
	return x.NewDecoder(ordinals)
}

// Decode sets the decoder's ordinals of row and leaves the others. The values may alias key and value.
func (d *Decoder) Decode(key []byte, value kvrow.Row, row []types.Value) (err error) {
	if d.regionOrdinal >= 0 {
		row[d.regionOrdinal] = types.NewString(d.regions[kvkey.GetPartition(key).Home-1])
	}
	key = key[kvkey.IndexPrefixLength:]
	for i := range d.keyColumns {
		if column := &d.keyColumns[i]; column.Ordinal < 0 {
			key, err = types.SkipKey(key)
		} else {
			row[column.Ordinal], key, err = types.DecodeKey(key, column.Type)
		}
		if err != nil {
			return err
		}
	}
	reader := value.Fields()
	for i := range d.fields {
		f := &d.fields[i]
		switch {
		case !reader.SeekColumn(f.id):
			row[f.ordinal] = f.missing
		case !f.missing.IsNull() && f.isNullMarker(&reader):
			row[f.ordinal] = types.Null
		default:
			if row[f.ordinal], err = types.DecodeField(&reader, f.typ); err != nil {
				return err
			}
		}
	}
	return nil
}
