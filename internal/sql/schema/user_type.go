package schema

import (
	"github.com/jackc/pgerrcode"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// UserType is an enum or a domain. A composite type is a Table of CompositeKind. Columns and domains hold a copy
// of the types.Definition of their type, which package ddl keeps current.
type UserType struct {
	Object
	// ArrayOID is zero for a domain over an array.
	Namespace, ArrayOID OID
	Labels              []types.EnumLabel
	Domain              *Domain `json:",omitempty"`
	// HasGrants is false only in the rows of formats 1 to 4, in which every role may use a type.
	HasGrants bool
}

// Domain holds the attributes of a domain. Its expressions are stored as SQL text.
type Domain struct {
	BaseType  types.Type
	Collation string `json:",omitempty"`
	Default   string `json:",omitempty"`
	NotNull   bool   `json:",omitempty"`
	// Checks is ordered by name. Their expressions read the column DomainValueName.
	Checks []Check `json:",omitempty"`
}

// HasDomainCheckWithRoutine reports whether a conversion to some domain calls a routine.
func (c *Catalog) HasDomainCheckWithRoutine() bool {
	return len(listDescriptors(c, func(u *UserType) bool {
		return u.Domain != nil && slices.ContainsFunc(u.Domain.Checks, func(check Check) bool { return callsRoutine(check.Expression) })
	})) > 0
}

// DomainValueName is the keyword VALUE as the parser returns it.
const DomainValueName = "value"

// NewTypeGrants returns the grants with which a type is created.
func NewTypeGrants() []Grant { return []Grant{{Grantee: PublicRole, Privileges: Usage}} }

// UnmarshalJSON gives a type without HasGrants those of a new one.
func (u *UserType) UnmarshalJSON(data []byte) error {
	type storedType UserType
	err := codec.DecodeJSON(data, (*storedType)(u))
	if !u.HasGrants {
		u.Grants, u.HasGrants = NewTypeGrants(), true
	}
	return err
}

// The OIDs of a relation's row type and of its array type are these offsets from the relation's.
const (
	rowTypeOffset      OID = 2 << 29
	rowArrayTypeOffset OID = 3 << 29
	// MaxAllocatedOID keeps the three ranges apart and below 2^31, which some drivers require.
	MaxAllocatedOID OID = 1<<29 - 1
)

// GetRowTypeOID returns the OID of the row type of the relation oid.
func GetRowTypeOID(oid OID) OID { return oid + rowTypeOffset }

// GetRowType returns the composite type of the rows of relation, which need not be in c yet.
func (c *Catalog) GetRowType(relation *Table) types.Type {
	fields := make([]types.Field, 0, len(relation.Columns))
	for _, column := range relation.Columns {
		if !column.Hidden {
			fields = append(fields,
				types.Field{Name: column.Name, Type: column.Type, Collation: column.Collation, ID: int16(column.ID)})
		}
	}
	return types.Definition{
		OID: GetRowTypeOID(relation.OID), ArrayOID: relation.OID + rowArrayTypeOffset, Class: types.CompositeClass,
		NamespaceName: c.GetNamespace(relation.Namespace).Name, Name: relation.Name, Fields: fields,
	}.NewType()
}

// GetTypeNamespace returns the namespace of descriptor if that defines a type, or else 0.
func GetTypeNamespace(descriptor Descriptor) OID {
	switch d := descriptor.(type) {
	case *UserType:
		return d.Namespace
	case *Table:
		if d.Kind != SequenceKind {
			return d.Namespace
		}
	}
	return 0
}

// GetDefinedType returns the type that descriptor, a *UserType or *Table, defines.
func (c *Catalog) GetDefinedType(descriptor Descriptor) types.Type {
	u, isUserType := descriptor.(*UserType)
	if !isUserType {
		return c.GetRowType(descriptor.(*Table))
	}
	definition := types.Definition{
		OID: u.OID, ArrayOID: u.ArrayOID, NamespaceName: c.GetNamespace(u.Namespace).Name, Name: u.Name, Labels: u.Labels,
	}
	if u.Domain != nil {
		definition.Class, definition.BaseType = types.DomainClass, u.Domain.BaseType
	}
	return definition.NewType()
}

// GetTypeDescriptor returns the descriptor that defines the type or array type oid, or nil.
func (c *Catalog) GetTypeDescriptor(oid OID) Descriptor {
	if userType := c.userTypes[oid]; userType != nil {
		return userType
	}
	if relation := c.GetTable(oid & MaxAllocatedOID); oid >= rowTypeOffset && oid <= rowArrayTypeOffset+MaxAllocatedOID &&
		relation != nil && relation.Kind != SequenceKind {
		return relation
	}
	return nil
}

// GetDomain returns the current attributes of t if that is a domain, or else nil.
func (c *Catalog) GetDomain(t types.Type) *Domain {
	if !t.IsDomain() || c.userTypes[t.Definition.OID] == nil {
		return nil
	}
	return c.userTypes[t.Definition.OID].Domain
}

// ListDomains iterates over the domains of all databases, in no order.
func (c *Catalog) ListDomains(yield func(*Domain) bool) {
	for _, u := range c.userTypes {
		if u.Domain != nil && !yield(u.Domain) {
			return
		}
	}
}

// ListUserTypes returns the enums and domains of database, ordered by OID.
func (c *Catalog) ListUserTypes(database OID) []*UserType {
	return listDescriptors(c, func(u *UserType) bool { return c.GetNamespace(u.Namespace).Database == database })
}

// ListTypeDescriptors returns the descriptors of database that define a type, ordered by OID.
func (c *Catalog) ListTypeDescriptors(database OID) []Descriptor {
	return listDescriptors(c, func(descriptor Descriptor) bool {
		namespace := c.GetNamespace(GetTypeNamespace(descriptor))
		return namespace != nil && namespace.Database == database
	})
}

// GetType returns the type that has oid in pg_type, and whether it exists.
func (c *Catalog) GetType(oid OID) (types.Type, bool) {
	if oid < FirstUserOID || c.GetTypeDescriptor(oid) == nil {
		return types.FromOID(oid)
	}
	t := c.GetDefinedType(c.GetTypeDescriptor(oid))
	if oid == t.Definition.ArrayOID {
		t.OID = t.Info().Array
	}
	return t, true
}

// RefreshType returns the definition in c of the user-defined type t.
func (c *Catalog) RefreshType(t types.Type) (types.Type, error) {
	if current, exists := c.GetType(t.GetCatalogOID()); exists {
		return current, nil
	}
	return t, pgerror.New(pgerrcode.UndefinedObject, "type with OID %d does not exist", t.GetCatalogOID())
}

// IsStandaloneType reports whether descriptor, which may be nil, comes from CREATE TYPE or CREATE DOMAIN.
func IsStandaloneType(descriptor Descriptor) bool {
	relation := castDescriptor[*Table](descriptor)
	return castDescriptor[*UserType](descriptor) != nil || relation != nil && relation.Kind == CompositeKind
}

// GetEffectiveDefault returns the default expression of column, or else that of its domain.
func (c *Catalog) GetEffectiveDefault(column *Column) string {
	if domain := c.GetDomain(column.Type); domain != nil && column.Default == "" && column.Generated == "" {
		return domain.Default
	}
	return column.Default
}
