package schema

import (
	"cmp"
	"slices"
	"strings"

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

// GetTypeName returns the name of t in pg_type. As in PostgreSQL, that of an enum's array type gets further
// underscores while another type has it.
func (c *Catalog) GetTypeName(t types.Type) string {
	element := c.enumsByType[t.OID]
	if element == nil || !t.IsArray() {
		return t.Name()
	}
	isTaken := map[string]bool{}
	for _, enum := range c.listRelatedEnums(element) {
		name := types.TruncateName("_" + enum.Name)
		for i := 0; i < types.MaxNameBytes && (isTaken[name] || c.FindEnum(enum.Namespace, name) != nil); i++ {
			name = types.TruncateName("_" + name)
		}
		if enum == element {
			return name
		}
		isTaken[name] = true
	}
	return t.Name()
}

// minTruncatedNameBytes is the length from which underscores may truncate an array type's name. A shorter name needs
// over 30 related enums for that.
const minTruncatedNameBytes = types.MaxNameBytes / 2

// listRelatedEnums returns, ordered by OID, the enums whose array types may compete for a name with that of enum.
func (c *Catalog) listRelatedEnums(enum *Enum) (related []*Enum) {
	stem := strings.TrimLeft(enum.Name, "_")
	if len(stem) >= minTruncatedNameBytes {
		return listDescriptors(c, func(other *Enum) bool {
			return other.Namespace == enum.Namespace && strings.Contains(other.Name, stem[:minTruncatedNameBytes])
		})
	}
	for name := stem; len(name) <= types.MaxNameBytes; name = "_" + name {
		if other := c.FindEnum(enum.Namespace, name); other != nil {
			related = append(related, other)
		}
	}
	slices.SortFunc(related, func(a, b *Enum) int { return cmp.Compare(a.OID, b.OID) })
	return related
}

// FindEnumArray returns the enum's array type that GetTypeName calls name, and whether there is one.
func (r *Resolver) FindEnumArray(namespaceName, name string) (types.Type, bool) {
	stem := strings.TrimLeft(name, "_")
	for _, element := range listDescriptors(r.Catalog, func(enum *Enum) bool { return strings.Contains(enum.Name, stem) }) {
		t, _ := r.Catalog.GetType(element.ArrayOID)
		if r.FindEnum(namespaceName, element.Name) == element && r.Catalog.GetTypeName(t) == name {
			return t, true
		}
	}
	return types.Type{}, false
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
