package schema

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// Enum is an enum type. Columns hold a copy of its definition, which package ddl keeps current.
type Enum struct {
	Object
	Namespace, ArrayOID OID
	Labels              []types.EnumLabel
}

// getTypeKey keeps the names of types apart from those of relations: no identifier has a NUL.
func getTypeKey(namespace OID, name string) qualifiedName {
	return qualifiedName{namespace, "\x00" + name}
}

// FindEnum returns the enum name in namespace.
func (c *Catalog) FindEnum(namespace OID, name string) *Enum {
	return castDescriptor[*Enum](c.names[getTypeKey(namespace, name)])
}

// ListEnums returns the enums of database, ordered by OID.
func (c *Catalog) ListEnums(database OID) []*Enum {
	return listDescriptors(c, func(enum *Enum) bool { return c.GetNamespace(enum.Namespace).Database == database })
}

// GetEnumType returns the type that enum defines.
func (c *Catalog) GetEnumType(enum *Enum) types.Type {
	return types.Enum{OID: enum.OID, ArrayOID: enum.ArrayOID, NamespaceName: c.GetNamespace(enum.Namespace).Name,
		Name: enum.Name, Labels: enum.Labels}.NewType()
}

// GetType returns the built-in or user-defined type oid, and whether it exists.
func (c *Catalog) GetType(oid OID) (types.Type, bool) {
	if enum := c.enumsByType[oid]; enum != nil {
		t := c.GetEnumType(enum)
		t.OID = oid
		return t, true
	}
	return types.FromOID(oid)
}

// FindEnum returns the enum name, or nil. An empty namespaceName stands for the search path.
func (r *Resolver) FindEnum(namespaceName, name string) *Enum {
	if namespaceName == "" {
		for _, namespace := range r.ListSearchedNamespaces() {
			if enum := r.Catalog.FindEnum(namespace.OID, name); enum != nil {
				return enum
			}
		}
	} else if namespace := r.Catalog.FindNamespace(r.Database, namespaceName); namespace != nil {
		return r.Catalog.FindEnum(namespace.OID, name)
	}
	return nil
}

// RefreshType returns the definition in c of the user-defined type t.
func (c *Catalog) RefreshType(t types.Type) (types.Type, error) {
	if current, exists := c.GetType(t.OID); exists {
		return current, nil
	}
	return t, pgerror.New(pgerrcode.UndefinedObject, "type with OID %d does not exist", t.OID)
}
