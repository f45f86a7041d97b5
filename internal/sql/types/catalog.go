package types

// The identifiers of the built-in types, equal to PostgreSQL's.
const (
	BoolOID               OID = 16
	ByteaOID              OID = 17
	CharOID               OID = 18
	NameOID               OID = 19
	Int8OID               OID = 20
	Int2OID               OID = 21
	Int2VectorOID         OID = 22
	Int4OID               OID = 23
	RegProcOID            OID = 24
	TextOID               OID = 25
	OidOID                OID = 26
	TIDOID                OID = 27
	XIDOID                OID = 28
	OidVectorOID          OID = 30
	JSONOID               OID = 114
	NodeTreeOID           OID = 194
	CIDROID               OID = 650
	Float4OID             OID = 700
	Float8OID             OID = 701
	UnknownOID            OID = 705
	InetOID               OID = 869
	ACLItemOID            OID = 1033
	BPCharOID             OID = 1042
	VarcharOID            OID = 1043
	DateOID               OID = 1082
	TimeOID               OID = 1083
	TimestampOID          OID = 1114
	TimestampTZOID        OID = 1184
	IntervalOID           OID = 1186
	BitOID                OID = 1560
	VarbitOID             OID = 1562
	NumericOID            OID = 1700
	RefCursorOID          OID = 1790
	RegProcedureOID       OID = 2202
	RegOperOID            OID = 2203
	RegOperatorOID        OID = 2204
	RegClassOID           OID = 2205
	RegTypeOID            OID = 2206
	RecordOID             OID = 2249
	AnyOID                OID = 2276
	AnyArrayOID           OID = 2277
	VoidOID               OID = 2278
	TriggerOID            OID = 2279
	AnyElementOID         OID = 2283
	AnyNonArrayOID        OID = 2776
	UUIDOID               OID = 2950
	LSNOID                OID = 3220
	AnyEnumOID            OID = 3500
	TSVectorOID           OID = 3614
	TSQueryOID            OID = 3615
	RegConfigOID          OID = 3734
	RegDictionaryOID      OID = 3769
	JSONBOID              OID = 3802
	JSONPathOID           OID = 4072
	RegNamespaceOID       OID = 4089
	RegRoleOID            OID = 4096
	AnyCompatibleOID      OID = 5077
	AnyCompatibleArrayOID OID = 5078
	// HstoreOID has no fixed value in PostgreSQL. Drivers take any OID below 10,000 for that of a type they know.
	HstoreOID      OID = 10300
	hstoreArrayOID OID = 10301
)

// The built-in types, without modifiers. Char is the one-byte "char"; BPChar is character(n).
// Unknown is the type of an untyped literal, whose value is its text.
var (
	Bool               = newType(BoolOID)
	Bytea              = newType(ByteaOID)
	Char               = newType(CharOID)
	Name               = newType(NameOID)
	Int8               = newType(Int8OID)
	Int2               = newType(Int2OID)
	Int2Vector         = newType(Int2VectorOID)
	Int4               = newType(Int4OID)
	RegProc            = newType(RegProcOID)
	Text               = newType(TextOID)
	Oid                = newType(OidOID)
	TID                = newType(TIDOID)
	XID                = newType(XIDOID)
	OidVector          = newType(OidVectorOID)
	JSON               = newType(JSONOID)
	CIDR               = newType(CIDROID)
	Float4             = newType(Float4OID)
	Float8             = newType(Float8OID)
	Unknown            = newType(UnknownOID)
	BPChar             = newType(BPCharOID)
	Varchar            = newType(VarcharOID)
	Date               = newType(DateOID)
	Time               = newType(TimeOID)
	Timestamp          = newType(TimestampOID)
	TimestampTZ        = newType(TimestampTZOID)
	Interval           = newType(IntervalOID)
	Bit                = newType(BitOID)
	Numeric            = newType(NumericOID)
	RegProcedure       = newType(RegProcedureOID)
	RegClass           = newType(RegClassOID)
	RegType            = newType(RegTypeOID)
	Record             = newType(RecordOID)
	Any                = newType(AnyOID)
	AnyArray           = newType(AnyArrayOID)
	AnyNonArray        = newType(AnyNonArrayOID)
	UUID               = newType(UUIDOID)
	TSVector           = newType(TSVectorOID)
	RegConfig          = newType(RegConfigOID)
	RegDictionary      = newType(RegDictionaryOID)
	LSN                = newType(LSNOID)
	JSONB              = newType(JSONBOID)
	RegNamespace       = newType(RegNamespaceOID)
	RegRole            = newType(RegRoleOID)
	AnyCompatible      = newType(AnyCompatibleOID)
	AnyCompatibleArray = newType(AnyCompatibleArrayOID)
	Hstore             = newType(HstoreOID)

	Int8Array = newType(1016)
	TextArray = newType(1009)
)

func newType(oid OID) Type { return Type{OID: oid, Modifier: NoModifier} }

// Category is pg_type.typcategory, which guides overload resolution.
type Category byte

// The categories in use.
const (
	ArrayCategory     Category = 'A'
	BooleanCategory   Category = 'B'
	CompositeCategory Category = 'C'
	DateTimeCategory  Category = 'D'
	EnumCategory      Category = 'E'
	NetworkCategory   Category = 'I'
	NumericCategory   Category = 'N'
	PseudoCategory    Category = 'P'
	StringCategory    Category = 'S'
	TimespanCategory  Category = 'T'
	UserCategory      Category = 'U'
	BitStringCategory Category = 'V'
	UnknownCategory   Category = 'X'
	InternalCategory  Category = 'Z'
)

// Info is the part of a pg_type row that the engine uses. It is immutable.
type Info struct {
	OID      OID
	Name     string
	SQLName  string
	Size     int16
	Category Category
	// Kind is the representation of the type's values.
	Kind Kind
	// Array is the type of arrays of this type, or 0. Element is the reverse.
	Array, Element OID
	// Preferred marks the target of implicit casts within its category.
	Preferred bool
}

var scalarInfos = []Info{
	{BoolOID, "bool", "boolean", 1, BooleanCategory, IntKind, 1000, 0, true},
	{ByteaOID, "bytea", "bytea", -1, UserCategory, StringKind, 1001, 0, false},
	{CharOID, "char", "\"char\"", 1, InternalCategory, StringKind, 1002, 0, false},
	{NameOID, "name", "name", 64, StringCategory, StringKind, 1003, 0, false},
	{Int8OID, "int8", "bigint", 8, NumericCategory, IntKind, 1016, 0, false},
	{Int2OID, "int2", "smallint", 2, NumericCategory, IntKind, 1005, 0, false},
	{Int2VectorOID, "int2vector", "int2vector", -1, ArrayCategory, ArrayKind, 0, Int2OID, false},
	{Int4OID, "int4", "integer", 4, NumericCategory, IntKind, 1007, 0, false},
	{RegProcOID, "regproc", "regproc", 4, NumericCategory, IntKind, 1008, 0, false},
	{TextOID, "text", "text", -1, StringCategory, StringKind, 1009, 0, true},
	{OidOID, "oid", "oid", 4, NumericCategory, IntKind, 1028, 0, true},
	{TIDOID, "tid", "tid", 6, UserCategory, StringKind, 1010, 0, false},
	{XIDOID, "xid", "xid", 4, UserCategory, IntKind, 1011, 0, false},
	{OidVectorOID, "oidvector", "oidvector", -1, ArrayCategory, ArrayKind, 0, OidOID, false},
	{JSONOID, "json", "json", -1, UserCategory, StringKind, 199, 0, false},
	{NodeTreeOID, "pg_node_tree", "pg_node_tree", -1, InternalCategory, StringKind, 0, 0, false},
	{CIDROID, "cidr", "cidr", -1, NetworkCategory, StringKind, 651, 0, false},
	{Float4OID, "float4", "real", 4, NumericCategory, FloatKind, 1021, 0, false},
	{Float8OID, "float8", "double precision", 8, NumericCategory, FloatKind, 1022, 0, true},
	{UnknownOID, "unknown", "unknown", -2, UnknownCategory, StringKind, 0, 0, false},
	{InetOID, "inet", "inet", -1, NetworkCategory, StringKind, 1041, 0, true},
	{ACLItemOID, "aclitem", "aclitem", 12, UserCategory, StringKind, 1034, 0, false},
	{BPCharOID, "bpchar", "character", -1, StringCategory, PaddedStringKind, 1014, 0, false},
	{VarcharOID, "varchar", "character varying", -1, StringCategory, StringKind, 1015, 0, false},
	{DateOID, "date", "date", 4, DateTimeCategory, IntKind, 1182, 0, false},
	{TimeOID, "time", "time without time zone", 8, DateTimeCategory, IntKind, 1183, 0, false},
	{TimestampOID, "timestamp", "timestamp without time zone", 8, DateTimeCategory, IntKind, 1115, 0, false},
	{TimestampTZOID, "timestamptz", "timestamp with time zone", 8, DateTimeCategory, IntKind, 1185, 0, true},
	{IntervalOID, "interval", "interval", 16, TimespanCategory, IntervalKind, 1187, 0, true},
	{BitOID, "bit", "bit", -1, BitStringCategory, StringKind, 1561, 0, false},
	{VarbitOID, "varbit", "bit varying", -1, BitStringCategory, StringKind, 1563, 0, true},
	{NumericOID, "numeric", "numeric", -1, NumericCategory, NumericKind, 1231, 0, false},
	{RefCursorOID, "refcursor", "refcursor", -1, UserCategory, StringKind, 2201, 0, false},
	{RegProcedureOID, "regprocedure", "regprocedure", 4, NumericCategory, IntKind, 2207, 0, false},
	{RegOperOID, "regoper", "regoper", 4, NumericCategory, IntKind, 2208, 0, false},
	{RegOperatorOID, "regoperator", "regoperator", 4, NumericCategory, IntKind, 2209, 0, false},
	{RegClassOID, "regclass", "regclass", 4, NumericCategory, IntKind, 2210, 0, false},
	{RegTypeOID, "regtype", "regtype", 4, NumericCategory, IntKind, 2211, 0, false},
	{RecordOID, "record", "record", -1, PseudoCategory, RecordKind, 2287, 0, false},
	{AnyOID, "any", "\"any\"", 4, PseudoCategory, NullKind, 0, 0, false},
	{AnyArrayOID, "anyarray", "anyarray", -1, PseudoCategory, NullKind, 0, 0, false},
	{VoidOID, "void", "void", 4, PseudoCategory, StringKind, 0, 0, false},
	{TriggerOID, "trigger", "trigger", 4, PseudoCategory, StringKind, 0, 0, false},
	{AnyElementOID, "anyelement", "anyelement", 4, PseudoCategory, NullKind, 0, 0, false},
	{AnyNonArrayOID, "anynonarray", "anynonarray", 4, PseudoCategory, NullKind, 0, 0, false},
	{UUIDOID, "uuid", "uuid", 16, UserCategory, UUIDKind, 2951, 0, false},
	{LSNOID, "pg_lsn", "pg_lsn", 8, UserCategory, IntKind, 3221, 0, false},
	{AnyEnumOID, "anyenum", "anyenum", 4, PseudoCategory, NullKind, 0, 0, false},
	{TSVectorOID, "tsvector", "tsvector", -1, UserCategory, StringKind, 3643, 0, false},
	{TSQueryOID, "tsquery", "tsquery", -1, UserCategory, StringKind, 3645, 0, false},
	{RegConfigOID, "regconfig", "regconfig", 4, NumericCategory, IntKind, 3735, 0, false},
	{RegDictionaryOID, "regdictionary", "regdictionary", 4, NumericCategory, IntKind, 3770, 0, false},
	{JSONBOID, "jsonb", "jsonb", -1, UserCategory, JSONBKind, 3807, 0, false},
	{JSONPathOID, "jsonpath", "jsonpath", -1, UserCategory, StringKind, 4073, 0, false},
	{RegNamespaceOID, "regnamespace", "regnamespace", 4, NumericCategory, IntKind, 4090, 0, false},
	{RegRoleOID, "regrole", "regrole", 4, NumericCategory, IntKind, 4097, 0, false},
	{AnyCompatibleOID, "anycompatible", "anycompatible", 4, PseudoCategory, NullKind, 0, 0, false},
	{AnyCompatibleArrayOID, "anycompatiblearray", "anycompatiblearray", -1, PseudoCategory, NullKind, 0, 0, false},
	{HstoreOID, "hstore", "hstore", -1, UserCategory, JSONBKind, hstoreArrayOID, 0, false},
}

var (
	missingInfo = Info{Name: "???", SQLName: "???", Size: -1, Category: PseudoCategory}

	allInfos, infoByOID, infoByName = indexInfos()
)

func indexInfos() (all []*Info, byOID [hstoreArrayOID + 1]*Info, byName map[string]*Info) {
	for i := range scalarInfos {
		scalar := &scalarInfos[i]
		all = append(all, scalar)
		if scalar.Array == 0 {
			continue
		}
		array := &Info{OID: scalar.Array, Name: "_" + scalar.Name, SQLName: scalar.SQLName + "[]", Size: -1,
			Category: ArrayCategory, Kind: ArrayKind, Element: scalar.OID}
		if scalar.Category == PseudoCategory {
			array.Category = PseudoCategory
		}
		all = append(all, array)
	}
	byName = make(map[string]*Info, len(all))
	for _, info := range all {
		byOID[info.OID], byName[info.Name] = info, info
	}
	return all, byOID, byName
}

// ListInfos returns every type, array types included. The caller must not modify the result.
func ListInfos() []*Info { return allInfos }

// Info describes t. It returns a placeholder for an OID that does not exist.
func (t Type) Info() *Info {
	if t.OID < OID(len(infoByOID)) && infoByOID[t.OID] != nil {
		return infoByOID[t.OID]
	}
	if t.Definition == nil {
		return &missingInfo
	}
	if t.OID == t.Definition.scalarInfo.OID {
		return &t.Definition.scalarInfo
	}
	return &t.Definition.arrayInfo
}
