package schema

import (
	"cmp"
	"slices"
	"strings"

	"regionsql/internal/sql/types"
)

// getTypeKey keeps the names of enums and domains apart from those of relations: no identifier has a NUL.
func getTypeKey(namespace OID, name string) qualifiedName {
	return qualifiedName{namespace, "\x00" + name}
}

// FindTypeDescriptor returns the descriptor that defines the type name in namespace, or nil.
func (c *Catalog) FindTypeDescriptor(namespace OID, name string) Descriptor {
	if relation := c.FindTable(namespace, name); relation != nil && relation.Kind != SequenceKind {
		return relation
	}
	return c.names[getTypeKey(namespace, name)]
}

// GetTypeName returns the name of t in pg_type. As in PostgreSQL, that of a user-defined array type gets further
// underscores while another type has it.
func (c *Catalog) GetTypeName(t types.Type) string {
	element := c.GetTypeDescriptor(t.GetCatalogOID())
	if element == nil {
		return t.Name()
	} else if t.GetCatalogOID() == t.Definition.OID {
		return element.GetObject().Name
	}
	isTaken, namespace := map[string]bool{}, GetTypeNamespace(element)
	for _, related := range c.listRelatedTypes(namespace, element.GetObject().Name) {
		name := types.TruncateName("_" + related.GetObject().Name)
		for i := 0; i < types.MaxNameBytes && (isTaken[name] || c.FindTypeDescriptor(namespace, name) != nil); i++ {
			name = types.TruncateName("_" + name)
		}
		if related == element {
			return name
		}
		isTaken[name] = true
	}
	return t.Name()
}

// minTruncatedNameBytes is the length from which underscores may truncate an array type's name. A shorter name needs
// over 30 related types for that.
const minTruncatedNameBytes = types.MaxNameBytes / 2

// listRelatedTypes returns, ordered by OID, the types of namespace whose names may differ from name only in leading
// underscores and truncation.
func (c *Catalog) listRelatedTypes(namespace OID, name string) (related []Descriptor) {
	stem := strings.TrimLeft(name, "_")
	if len(stem) >= minTruncatedNameBytes {
		return listDescriptors(c, func(other Descriptor) bool {
			return GetTypeNamespace(other) == namespace &&
				strings.HasPrefix(strings.TrimLeft(other.GetObject().Name, "_"), stem[:minTruncatedNameBytes])
		})
	}
	padded := strings.Repeat("_", types.MaxNameBytes-len(stem)) + stem
	for start := range types.MaxNameBytes - len(stem) + 1 {
		if other := c.FindTypeDescriptor(namespace, padded[start:]); other != nil {
			related = append(related, other)
		}
	}
	slices.SortFunc(related, func(a, b Descriptor) int { return cmp.Compare(a.GetObject().OID, b.GetObject().OID) })
	return related
}

func (c *Catalog) findType(namespace OID, name string) (types.Type, bool) {
	if descriptor := c.FindTypeDescriptor(namespace, name); descriptor != nil {
		return c.GetDefinedType(descriptor), true
	}
	if !strings.HasPrefix(name, "_") {
		return types.Type{}, false
	}
	for _, element := range c.listRelatedTypes(namespace, name) {
		if t, exists := c.GetType(c.GetDefinedType(element).Definition.ArrayOID); exists && c.GetTypeName(t) == name {
			return t, true
		}
	}
	return types.Type{}, false
}

// FindType returns the user-defined type that GetTypeName calls name, and whether there is one. An empty
// namespaceName stands for the search path.
func (r *Resolver) FindType(namespaceName, name string) (types.Type, bool) {
	if namespaceName == "" {
		for _, namespace := range r.ListSearchedNamespaces() {
			if t, exists := r.Catalog.findType(namespace.OID, name); exists {
				return t, true
			}
		}
	} else if namespace := r.FindNamespace(namespaceName); namespace != nil {
		return r.Catalog.findType(namespace.OID, name)
	}
	return types.Type{}, false
}
