// Package types defines SQL types and values, with their comparison, their PostgreSQL text and
// binary formats, and their encodings in keys and rows.
package types

import (
	"fmt"
	"strconv"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/pgnames"
)

// OID is a PostgreSQL type identifier.
type OID = uint32

// NoModifier is the Modifier of a type without a length, precision or scale.
const NoModifier = -1

// Type is a SQL type. Compare OIDs, or use Is, to ignore the modifier and the domain. The zero Type means none.
//
// It has four fields so that the compiler keeps it in registers.
type Type struct {
	OID OID
	// Modifier is PostgreSQL's typmod, in its wire encoding.
	Modifier int32
	// Record describes the fields of a record where they are known. It is never persisted.
	Record *RecordType `json:"-"`
	// Definition is set for a user-defined type and for its array type. Its stored name is that of format 1.
	Definition *Definition `json:"Enum,omitempty"`
}

// RecordType lists the fields of a record.
type RecordType struct {
	Fields []Field
	extent extent
}

// Field is a named, typed component of a record or a result row.
type Field struct {
	Name string
	Type Type
	// Collation, unless empty, names the collation of a record's field. Only the planner uses it.
	Collation string `json:",omitempty"`
	// ID is the attnum of a field of a named composite type.
	ID int16
}

// NewRecordType returns the record type with fields.
func NewRecordType(fields []Field) Type {
	return Type{OID: RecordOID, Modifier: NoModifier, Record: &RecordType{fields, measureFields(fields)}}
}

// FromOID returns the type oid without a modifier, and whether it exists.
func FromOID(oid OID) (Type, bool) {
	t := Type{OID: oid, Modifier: NoModifier}
	return t, t.Info() != &missingInfo
}

// Is reports whether t and other differ at most in their modifiers and domains.
func (t Type) Is(other Type) bool { return t.OID == other.OID }

// IsExactly reports whether t and other have the same OID, domain and modifier.
func (t Type) IsExactly(other Type) bool {
	return t.Modifier == other.Modifier && t.GetCatalogOID() == other.GetCatalogOID()
}

// Base returns t without its modifier and its domain.
func (t Type) Base() Type { return t.WithoutModifier().StripDomain() }

// HasIntervalFields reports whether t, or its element type, is an interval with a modifier.
func (t Type) HasIntervalFields() bool {
	return t.Modifier != NoModifier && (t.Is(Interval) || t.Element().Is(Interval))
}

// WithoutModifier returns t as messages name it.
func (t Type) WithoutModifier() Type {
	t.Modifier = NoModifier
	return t
}

// Name returns pg_type.typname, such as "int4".
func (t Type) Name() string { return t.Info().Name }

// Size returns pg_type.typlen, as RowDescription reports it.
func (t Type) Size() int16 { return t.Info().Size }

// Category returns pg_type.typcategory.
func (t Type) Category() Category { return t.Info().Category }

// IsArray reports whether the values of t are arrays. That includes int2vector and oidvector.
func (t Type) IsArray() bool { return t.Info().Element != 0 }

// IsVector reports whether t is int2vector or oidvector.
func (t Type) IsVector() bool { return t.OID == Int2VectorOID || t.OID == OidVectorOID }

// IsInteger reports whether t is smallint, integer or bigint.
func (t Type) IsInteger() bool { return t.OID == Int2OID || t.OID == Int4OID || t.OID == Int8OID }

// IsObjectIdentifier reports whether t is oid or one of its reg* aliases.
func (t Type) IsObjectIdentifier() bool {
	info := t.Info()
	return info.Category == NumericCategory && info.Kind == IntKind && !t.IsInteger()
}

// Element returns the element type of an array type, with the array's modifier.
func (t Type) Element() Type {
	for t.IsDomain() {
		t = t.Definition.BaseType
	}
	t.OID = t.Info().Element
	if t.OID == 0 {
		t.Definition = nil
	}
	return t
}

// ArrayOf returns the array type of element, which is element itself if that is an array type.
func ArrayOf(element Type) (Type, error) {
	if array := element.Info().Array; array != 0 {
		element.OID = array
	} else if element.IsVector() {
		return Type{}, pgerror.Unsupported("an array of %s", element)
	} else if !element.IsArray() {
		return Type{}, pgerror.New(pgerrcode.UndefinedObject, "could not find array type for data type %s", element)
	} else if element.IsDomain() {
		return ArrayOf(element.Definition.BaseType)
	}
	return element, nil
}

// IsStorable reports whether a table column may have type t.
func (t Type) IsStorable() bool {
	return t.Category() != PseudoCategory && t.Category() != UnknownCategory && !t.Contains(TID.Is)
}

// IsOrdered reports whether t has equality and ordering, as keys, sorting and grouping need.
func (t Type) IsOrdered() bool {
	return !t.Contains(func(part Type) bool { return part.OID == JSONOID || part.OID == JSONPathOID || part.OID == VoidOID })
}

// modifierHeader is the offset that PostgreSQL adds to the modifiers of variable-length types.
const modifierHeader = 4

// NumericPrecision returns p and s of numeric(p,s). ok is false for every other type.
func (t Type) NumericPrecision() (precision, scale int, ok bool) {
	if t.OID != NumericOID || t.Modifier < modifierHeader {
		return 0, 0, false
	}
	packed := int(t.Modifier - modifierHeader)
	return packed >> 16, (packed&0x7FF ^ 1024) - 1024, true
}

// MaxLength returns n of varchar(n) or char(n). ok is false for every other type.
func (t Type) MaxLength() (length int, ok bool) {
	return int(t.Modifier - modifierHeader), (t.OID == VarcharOID || t.OID == BPCharOID) && t.Modifier > modifierHeader
}

// String returns the SQL spelling, as format_type does: "character varying(10)[]".
func (t Type) String() string {
	if t.IsDomain() {
		return QuoteIdentifier(t.Definition.Name)
	}
	if t.IsArray() && t.Element().Info().Array == t.OID {
		return t.Element().String() + "[]"
	}
	name := t.Info().SQLName
	if precision, scale, ok := t.NumericPrecision(); ok {
		return fmt.Sprintf("numeric(%d,%d)", precision, scale)
	}
	if length, ok := t.MaxLength(); ok {
		return name + "(" + strconv.Itoa(length) + ")"
	}
	if t.Modifier >= 0 {
		switch t.OID {
		case TimestampOID, TimestampTZOID:
			return fmt.Sprintf("timestamp(%d)%s", t.Modifier, name[len("timestamp"):])
		case TimeOID:
			return fmt.Sprintf("time(%d)%s", t.Modifier, name[len("time"):])
		case BitOID, VarbitOID:
			return fmt.Sprintf("%s(%d)", name, t.Modifier)
		case IntervalOID:
			return name + formatIntervalModifier(t.Modifier)
		}
	}
	return name
}

// Limits of type modifiers, as in PostgreSQL.
const (
	maxNumericPrecision = 1000
	maxStringLength     = 10485760
	maxTimePrecision    = 6
)

// Lookup returns the type that the parser's TypeName denotes: name is the last component ("int4",
// "varchar") and modifiers are the parenthesized integers. Apply ArrayOf for array bounds.
func Lookup(name string, modifiers ...int32) (Type, error) {
	info, ok := infoByName[name]
	if !ok {
		if pgnames.HasName(pgnames.Type, name) {
			return Type{}, pgerror.Unsupported("type %s", name)
		}
		return Type{}, pgerror.New(pgerrcode.UndefinedObject, `type "%s" does not exist`, name)
	}
	t := Type{OID: info.OID, Modifier: NoModifier}
	if len(modifiers) == 0 {
		return t, nil
	}
	var err error
	t.Modifier, err = encodeModifier(info, modifiers)
	return t, err
}

func encodeModifier(info *Info, modifiers []int32) (int32, error) {
	reject := func(format string, arguments ...any) (int32, error) {
		return 0, pgerror.New(pgerrcode.InvalidParameterValue, format, arguments...)
	}
	first := modifiers[0]
	if len(modifiers) > 2 || len(modifiers) == 2 && info.OID != NumericOID && info.OID != IntervalOID {
		return reject("invalid type modifier")
	}
	switch info.OID {
	case NumericOID:
		var scale int32
		if len(modifiers) == 2 {
			scale = modifiers[1]
		}
		if first < 1 || first > maxNumericPrecision {
			return reject("NUMERIC precision %d must be between 1 and %d", first, maxNumericPrecision)
		}
		if scale < -maxNumericPrecision || scale > maxNumericPrecision {
			return reject("NUMERIC scale %d must be between %d and %d",
				scale, -maxNumericPrecision, maxNumericPrecision)
		}
		return (first<<16 | scale&0x7FF) + modifierHeader, nil
	case VarcharOID, BPCharOID, BitOID, VarbitOID:
		if first < 1 {
			return reject("length for type %s must be at least 1", info.Name)
		}
		if first > maxStringLength {
			return reject("length for type %s cannot exceed %d", info.Name, maxStringLength)
		}
		if info.Category == BitStringCategory {
			return first, nil
		}
		return first + modifierHeader, nil
	case TimeOID, TimestampOID, TimestampTZOID:
		if first < 0 {
			return reject("%s(%d) precision must not be negative", info.Name, first)
		}
		return min(first, maxTimePrecision), nil
	case IntervalOID:
		precision := int32(fullIntervalPrecision)
		if len(modifiers) == 2 {
			precision = min(modifiers[1], maxTimePrecision)
		}
		if _, ok := intervalRangeNames[first]; !ok || precision < 0 {
			return reject("invalid INTERVAL type modifier")
		}
		return first<<16 | precision, nil
	}
	return 0, pgerror.New(pgerrcode.SyntaxError, `type modifier is not allowed for type "%s"`, info.Name)
}
