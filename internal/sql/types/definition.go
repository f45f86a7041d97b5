package types

import (
	"slices"

	"regionsql/internal/base/codec"
)

// Class tells the kinds of user-defined type apart.
type Class uint8

// The classes. Their numbers are stored.
const (
	EnumClass Class = iota
	CompositeClass
	DomainClass
)

// Definition describes a user-defined type and its array type. Each Type holds the definition that it was made with.
//
// A Type of a domain, or of an array of a domain, has the OID and the Modifier of the underlying type. So operators,
// keys and formats treat it as that type, and only GetCatalogOID and String tell the two apart. The constraints of a
// domain are in the catalog.
type Definition struct {
	OID, ArrayOID       OID
	NamespaceName, Name string
	Class               Class `json:",omitempty"`
	// Labels, of an enum, is ordered by Rank.
	Labels []EnumLabel `json:",omitempty"`
	// Fields, of a composite type, is ordered by ID.
	Fields []Field `json:",omitempty"`
	// BaseType is the type over which a domain is defined.
	BaseType Type `json:",omitzero"`

	// A domain has the scalarInfo and arrayInfo of its underlying type, if that is user-defined.
	scalarInfo, arrayInfo Info
}

// NewType returns the type that has a copy of d.
func (d Definition) NewType() Type {
	if d.Class == DomainClass {
		t := d.BaseType
		if t.Definition != nil {
			d.scalarInfo, d.arrayInfo = t.Definition.scalarInfo, t.Definition.arrayInfo
		}
		t.Definition = &d
		return t
	}
	name := QuoteIdentifier(d.Name)
	d.scalarInfo = Info{
		OID: d.OID, Name: d.Name, SQLName: name, Size: 4, Category: EnumCategory, Kind: IntKind, Array: d.ArrayOID,
	}
	d.arrayInfo = Info{
		OID: d.ArrayOID, Name: TruncateName("_" + d.Name), SQLName: name + "[]", Size: -1, Category: ArrayCategory,
		Kind: ArrayKind, Element: d.OID,
	}
	t := Type{OID: d.OID, Modifier: NoModifier, Definition: &d}
	if d.Class == CompositeClass {
		d.scalarInfo.Size, d.scalarInfo.Category, d.scalarInfo.Kind = -1, CompositeCategory, RecordKind
		t.Record = NewRecordType(d.Fields).Record
	}
	return t
}

// UnmarshalJSON also derives the fields that are not stored.
func (t *Type) UnmarshalJSON(data []byte) error {
	type storedType Type
	err := codec.DecodeJSON(data, (*storedType)(t))
	if t.Definition != nil {
		derived := t.Definition.NewType()
		t.Record, t.Definition = derived.Record, derived.Definition
	}
	return err
}

// HasDomain reports whether t is a domain or an array of a domain.
func (t Type) HasDomain() bool { return t.Definition != nil && t.Definition.Class == DomainClass }

// IsDomain reports whether t is a domain.
func (t Type) IsDomain() bool { return t.HasDomain() && t.OID == t.Definition.BaseType.OID }

// StripDomain returns the type that underlies t, with its modifier.
func (t Type) StripDomain() Type {
	for t.HasDomain() {
		t.Definition = t.Definition.BaseType.Definition
	}
	return t
}

// GetCatalogOID returns the OID of t in pg_type. It differs from t.OID if t.HasDomain.
func (t Type) GetCatalogOID() OID {
	switch {
	case !t.HasDomain():
		return t.OID
	case t.IsDomain():
		return t.Definition.OID
	}
	return t.Definition.ArrayOID
}

// GetResultOID returns the OID with which RowDescription reports t: for a domain, that of its base type.
func (t Type) GetResultOID() OID {
	for t.IsDomain() {
		t = t.Definition.BaseType
	}
	return t.GetCatalogOID()
}

// Contains reports whether matches is true of t or of a type from which t is built.
func (t Type) Contains(matches func(Type) bool) bool {
	switch {
	case matches(t):
		return true
	case t.IsDomain():
		return t.Definition.BaseType.Contains(matches)
	case t.IsArray():
		return t.Element().Contains(matches)
	}
	return t.IsNamedComposite() &&
		slices.ContainsFunc(t.Record.Fields, func(field Field) bool { return field.Type.Contains(matches) })
}

// ContainsDomain reports whether a value of t, or a part of it, belongs to a domain.
func (t Type) ContainsDomain() bool { return t.Definition != nil && t.Contains(Type.IsDomain) }

// IsDefinedBy reports whether t is the user-defined type oid or its array type.
func (t Type) IsDefinedBy(oid OID) bool { return t.Definition != nil && t.Definition.OID == oid }

// DependsOn reports whether t is built from the user-defined type oid.
func (t Type) DependsOn(oid OID) bool {
	return t.Definition != nil && t.Contains(func(part Type) bool { return part.IsDefinedBy(oid) })
}

// GetQualifiedName is String with the namespace of a user-defined type.
func (t Type) GetQualifiedName() string {
	if t.Definition == nil {
		return t.String()
	}
	return QuoteIdentifier(t.Definition.NamespaceName) + "." + t.String()
}
