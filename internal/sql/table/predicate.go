package table

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// A kv.Predicate lets a node without the table's descriptor filter the entries of an index. It is a tree of AND, OR and
// comparisons of a column with constants, in prefix order. Without a NOT, any part may be replaced by "true".

// maxPredicateBytes bounds the time of one evaluation, which a replica makes under its mutex.
const maxPredicateBytes = 2048

// Outcomes is the set of the results of a comparison that satisfy it.
type Outcomes uint8

// The first three compare the column with a constant.
const (
	IsLess Outcomes = 1 << iota
	IsEqual
	IsGreater
	IsNull
	IsNotNull
)

// The tags of the nodes. AND and OR have two operands.
const (
	tagComparison = "c"
	tagAnd        = "&"
	tagOr         = "|"
)

// comparison is true if its column has one of outcomes against any of its constants.
type comparison struct {
	outcomes Outcomes
	// column is zero if the value is at keyPosition in the key.
	column      kvrow.ColumnID
	keyPosition int
	columnType  types.Type
	// missing is schema.Column.Missing.
	missing kvrow.Row
	// constants is a sequence of ascending keys.
	constants []byte
}

func (p *comparison) Code(c *codec.Codec) {
	codec.Uint(c, &p.outcomes)
	codec.Uint(c, &p.column)
	codec.Int(c, &p.keyPosition)
	codec.Uint(c, &p.columnType.OID)
	codec.Int(c, &p.columnType.Modifier)
	codec.Bytes(c, &p.missing)
	codec.Bytes(c, &p.constants)
}

// comparisonEncoder holds the buffers of NewComparison, which runs in each execution of a filtered scan.
type comparisonEncoder struct {
	compared comparison
	encoded  []byte
}

var comparisonEncoders = sync.Pool{New: func() any { return new(comparisonEncoder) }}

// NewComparison returns a predicate on the column at ordinal, which compares in the order of keys. It is empty if
// x lacks the column, or if its type has no cheap comparison.
func (x *Index) NewComparison(ordinal int, outcomes Outcomes, constants []types.Value) kv.Predicate {
	column := &x.Layout.Table.Columns[ordinal]
	encoder := comparisonEncoders.Get().(*comparisonEncoder)
	defer comparisonEncoders.Put(encoder)
	compared := &encoder.compared
	*compared = comparison{
		outcomes: outcomes, keyPosition: x.findKeyColumn(ordinal), columnType: column.Type.StripDomain(),
		constants: compared.constants[:0],
	}
	if column.Type.IsEnum() {
		compared.columnType = types.Int8
	}
	if !x.HasColumn(ordinal) || ordinal == x.Layout.RegionOrdinal || !isPredicateType(compared.columnType) {
		return ""
	}
	if slices.ContainsFunc(x.fields, func(f field) bool { return f.ordinal == ordinal }) {
		compared.column, compared.missing = column.ID, column.Missing
	}
	for _, constant := range constants {
		if !constant.IsNull() {
			compared.constants = types.AppendKey(compared.constants, constant, types.KeyOrder{})
		}
		if len(compared.constants)+len(compared.missing) > maxPredicateBytes {
			return ""
		}
	}
	encoder.encoded = codec.Append(append(encoder.encoded[:0], tagComparison...), compared)
	return kv.Predicate(encoder.encoded)
}

// NewMembership returns a predicate that matches at least the rows whose column at ordinal equals one of values, which are
// not NULL and not empty. If they are too many for a list, it matches their range.
func (x *Index) NewMembership(ordinal int, values []types.Value) kv.Predicate {
	if x.NewComparison(ordinal, IsNotNull, nil) == "" {
		return "" // The type may have no order.
	}
	if listed := x.NewComparison(ordinal, IsEqual, values); listed != "" {
		return listed
	}
	compareKeys := func(a, b types.Value) int {
		return bytes.Compare(types.AppendKey(nil, a, types.KeyOrder{}), types.AppendKey(nil, b, types.KeyOrder{}))
	}
	return NewConjunction(x.NewComparison(ordinal, IsGreater|IsEqual, []types.Value{slices.MinFunc(values, compareKeys)}),
		x.NewComparison(ordinal, IsLess|IsEqual, []types.Value{slices.MaxFunc(values, compareKeys)}))
}

func isPredicateType(t types.Type) bool {
	if _, isBuiltIn := types.FromOID(t.OID); !isBuiltIn || t.Definition != nil {
		return false
	}
	switch t.Info().Kind {
	case types.IntKind, types.FloatKind, types.NumericKind, types.StringKind, types.PaddedStringKind, types.UUIDKind,
		types.IntervalKind:
		return true
	}
	return false
}

// NewConjunction returns a predicate that matches at least the rows that both left and right match.
func NewConjunction(left, right kv.Predicate) kv.Predicate {
	switch {
	case left == "":
		return right
	case right == "" || len(left)+len(right) > maxPredicateBytes:
		return left
	}
	return tagAnd + left + right
}

// NewDisjunction returns a predicate that matches at least the rows that left or right matches.
func NewDisjunction(left, right kv.Predicate) kv.Predicate {
	if left == "" || right == "" || len(left)+len(right) > maxPredicateBytes {
		return ""
	}
	return tagOr + left + right
}

// EvaluatePredicate is the kv.PredicateEvaluator. A malformed predicate or row matches.
func EvaluatePredicate(predicate kv.Predicate, key []byte, rows kv.RowRange) bool {
	e := evaluation{rest: unsafe.Slice(unsafe.StringData(string(predicate)), len(predicate)), key: key, rows: rows}
	return e.evaluateNode() || e.err != nil
}

type evaluation struct {
	rest, key []byte
	rows      kv.RowRange
	err       error
}

func (e *evaluation) evaluateNode() bool {
	if len(e.rest) == 0 || e.err != nil {
		e.err = codec.ErrMalformed
		return true
	}
	tag := string(e.rest[:1])
	e.rest = e.rest[1:]
	if tag != tagComparison {
		left, right := e.evaluateNode(), e.evaluateNode()
		return left && right || tag != tagAnd && (left || right)
	}
	var compared comparison
	e.rest, e.err = codec.DecodePrefix(e.rest, &compared)
	return e.err != nil || compared.mayMatch(e.key, e.rows)
}

func (p *comparison) mayMatch(key []byte, rows kv.RowRange) bool {
	lowest, highest, isKnown := p.findValueRange(key, rows)
	switch {
	case !isKnown:
		return true
	case lowest.IsNull():
		return p.outcomes&IsNull != 0
	case p.outcomes&IsNotNull != 0:
		return true
	}
	low, high := types.AppendKey(nil, lowest, types.KeyOrder{}), types.AppendKey(nil, highest, types.KeyOrder{})
	for constants := p.constants; len(constants) > 0; {
		rest, err := types.SkipKey(constants)
		constant := constants[:len(constants)-len(rest)]
		lowOrder, highOrder := bytes.Compare(low, constant), bytes.Compare(high, constant)
		if err != nil || p.outcomes&IsLess != 0 && lowOrder < 0 || p.outcomes&IsGreater != 0 && highOrder > 0 ||
			p.outcomes&IsEqual != 0 && lowOrder <= 0 && highOrder >= 0 {
			return true
		}
		constants = rest
	}
	return false
}

// findValueRange returns the bounds of the column in rows. Both are NULL, or neither.
func (p *comparison) findValueRange(key []byte, rows kv.RowRange) (lowest, highest types.Value, isKnown bool) {
	switch {
	case !isPredicateType(p.columnType), p.column != 0 && rows.Unknown&p.column.Set() != 0:
		return types.Null, types.Null, false
	case p.column == 0:
		value, err := decodeKeyColumn(key, p.keyPosition, p.columnType)
		return value, value, err == nil
	}
	if index := slices.IndexFunc(rows.Bounds, func(b kvrow.ChangeBound) bool { return b.Column == p.column }); index >= 0 {
		stored, isInteger := rows.Row.GetInt(p.column)
		low, high := stored+rows.Bounds[index].Low, stored+rows.Bounds[index].High
		lowest, _ = types.DecodeField(&kvrow.FieldReader{Int: low}, p.columnType) // The next call has the same error.
		highest, err := types.DecodeField(&kvrow.FieldReader{Int: high}, p.columnType)
		return lowest, highest, isInteger && low <= stored && stored <= high && err == nil
	}
	column := schema.Column{ID: p.column, Type: p.columnType, Missing: p.missing}
	decoder := Decoder{regionOrdinal: -1, fields: []field{newField(&column, 0)}}
	var values [1]types.Value
	err := decoder.Decode(key, rows.Row, values[:])
	return values[0], values[0], err == nil
}
