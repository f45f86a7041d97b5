package schema

import (
	"cmp"
	"slices"
	"strings"

	"regionsql/internal/sql/types"
)

// OperatorClass is a B-tree operator class of PostgreSQL 15, with its OIDs there. Text compares by bytes here, so all
// classes of a type give one order. They matter only to tools that read the catalog, and to dumps.
type OperatorClass struct {
	OID, Family OID
	Name        string
	// InputTypeName is a name of pg_type.
	InputTypeName string
	IsDefault     bool
}

// OperatorClasses covers the types that an index accepts.
var OperatorClasses = []OperatorClass{
	{1978, 1976, "int4_ops", "int4", true}, {1979, 1976, "int2_ops", "int2", true}, {1981, 1989, "oid_ops", "oid", true},
	{3122, 434, "date_ops", "date", true}, {3123, 1970, "float8_ops", "float8", true}, {3124, 1976, "int8_ops", "int8", true},
	{3125, 1988, "numeric_ops", "numeric", true}, {3126, 1994, "text_ops", "text", true},
	{3127, 434, "timestamptz_ops", "timestamptz", true}, {3128, 434, "timestamp_ops", "timestamp", true},
	{4217, 2095, "text_pattern_ops", "text", false}, {4218, 2095, "varchar_pattern_ops", "text", false},
	{4219, 2097, "bpchar_pattern_ops", "bpchar", false}, {10000, 397, "array_ops", "anyarray", true},
	{10003, 424, "bool_ops", "bool", true}, {10004, 426, "bpchar_ops", "bpchar", true}, {10006, 428, "bytea_ops", "bytea", true},
	{10007, 429, "char_ops", "char", true}, {10012, 1970, "float4_ops", "float4", true},
	{10022, 1982, "interval_ops", "interval", true}, {10028, 1994, "name_ops", "name", true},
	{10032, 1991, "oidvector_ops", "oidvector", true}, {10038, 1996, "time_ops", "time", true},
	{10044, 1994, "varchar_ops", "text", false}, {10065, 2968, "uuid_ops", "uuid", true},
	{10069, 3522, "enum_ops", "anyenum", true}, {10088, 4033, "jsonb_ops", "jsonb", true},
	{10034, 2994, "record_ops", "record", true}, {10002, 423, "bit_ops", "bit", true}, {10043, 2002, "varbit_ops", "varbit", true},
	{10071, 3626, "tsvector_ops", "tsvector", true}, {10074, 3683, "tsquery_ops", "tsquery", true},
	{10015, 1974, "inet_ops", "inet", true}, {10009, 1974, "cidr_ops", "inet", false},
	{10302, 10302, "btree_hstore_ops", "hstore", true},
}

func findOperatorClass(classes []OperatorClass, name string) OperatorClass {
	if index := slices.IndexFunc(classes, func(c OperatorClass) bool { return c.Name == name }); index >= 0 {
		return classes[index]
	}
	return OperatorClass{}
}

// GetDefaultOperatorClass returns the class of an index column of type t that names none.
func GetDefaultOperatorClass(t types.Type) OperatorClass {
	name := t.Name()
	switch {
	case t.Category() == types.EnumCategory:
		name = "enum"
	case t.IsComposite():
		name = "record"
	case t.IsArray() && t.OID != types.OidVectorOID:
		name = "array"
	case t.IsObjectIdentifier():
		name = "oid"
	case t.Is(types.Hstore):
		name = "btree_hstore"
	case t.IsNetwork():
		name = "inet"
	case name == "varchar":
		name = "text"
	}
	return findOperatorClass(OperatorClasses, name+"_ops")
}

// Accepts reports whether an index column of type t may have the class.
func (c OperatorClass) Accepts(t types.Type) bool {
	name := GetDefaultOperatorClass(t).InputTypeName
	// PostgreSQL has an implicit cast without a conversion between these pairs.
	return name == c.InputTypeName || name == "text" && c.InputTypeName == "bpchar" || name == "int4" && c.InputTypeName == "oid"
}

// The GIN classes that are not a default. PostgreSQL has no fixed OIDs for that of pg_trgm.
const (
	JSONPathClassName = "jsonb_path_ops"
	TrigramClassName  = "gin_trgm_ops"
)

// InvertedOperatorClasses are the classes of GIN.
var InvertedOperatorClasses = []OperatorClass{
	{10064, 2745, "array_ops", "anyarray", true}, {10090, 4036, "jsonb_ops", "jsonb", true},
	{10091, 4037, JSONPathClassName, "jsonb", false}, {10073, 3659, "tsvector_ops", "tsvector", true},
	{10200, 10200, TrigramClassName, "text", false}, {10303, 10303, "gin_hstore_ops", "hstore", true},
}

// GetMethodName returns the name of the access method of x.
func (x *Index) GetMethodName() string {
	if x.IsInverted {
		return "gin"
	}
	return "btree"
}

// FindOperatorClass returns the class of x.Columns[position], whose type is t. Its OID is 0 if there is none.
func (x *Index) FindOperatorClass(position int, t types.Type) OperatorClass {
	classes := OperatorClasses
	if x.IsInverted {
		classes = InvertedOperatorClasses
	}
	defaultName := strings.Replace(GetDefaultOperatorClass(t).Name, "btree", x.GetMethodName(), 1)
	return findOperatorClass(classes, cmp.Or(x.Columns[position].OperatorClass, defaultName))
}
