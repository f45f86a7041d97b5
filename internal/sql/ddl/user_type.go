package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file resolves, renames and drops the descriptors that define types: a *schema.UserType or a *schema.Table.

func isTypeKind(kind pg_query.ObjectType) bool {
	return kind == pg_query.ObjectType_OBJECT_TYPE || kind == pg_query.ObjectType_OBJECT_DOMAIN
}

func splitTypeName(nodes []*pg_query.Node) (namespaceName, name string) {
	parsed := newRangeVar(listStrings(nodes))
	rejectIf(parsed.Catalogname != "", "a database name in a type name")
	return parsed.Schemaname, parsed.Relname
}

// requireTypeNamespace checks that the user may use the namespace that qualifies the name of a type.
func (s *statement) requireTypeNamespace(names []*pg_query.Node) {
	qualifier := newRangeVar(listStrings(names)).Schemaname
	if namespace := s.editor.FindNamespace(s.resolver.Database, qualifier); namespace != nil {
		s.requirePrivilege(namespace, schema.Usage)
	}
}

// requireTypeUsage checks that the user may create an object that depends on t.
func (s *statement) requireTypeUsage(t types.Type) types.Type {
	if descriptor := s.editor.GetTypeDescriptor(t.GetCatalogOID()); schema.IsStandaloneType(descriptor) {
		s.requirePrivilege(descriptor, schema.Usage)
	}
	return t
}

func (s *statement) resolveColumnType(name *pg_query.TypeName) types.Type {
	s.requireTypeNamespace(name.Names)
	return s.requireTypeUsage(pgerror.Must(plan.ResolveType(s.resolver, name)))
}

// resolveType returns the descriptor of a type. kind is OBJECT_DOMAIN, or OBJECT_TYPE for any type.
func (s *statement) resolveType(names []*pg_query.Node, kind pg_query.ObjectType) schema.Descriptor {
	s.requireTypeNamespace(names)
	t, exists := s.resolver.FindType(splitTypeName(names))
	switch {
	case !exists:
		fail(pgerrcode.UndefinedObject, `type "%s" does not exist`, strings.Join(listStrings(names), "."))
	case kind == pg_query.ObjectType_OBJECT_DOMAIN && !t.IsDomain():
		fail(pgerrcode.WrongObjectType, "%s is not a domain", t)
	case t.GetCatalogOID() != t.Definition.OID:
		fail(pgerrcode.WrongObjectType, "cannot alter array type %s", t)
	}
	return s.editor.GetTypeDescriptor(t.Definition.OID)
}

// resolveStandaloneType is resolveType, but rejects the row type of a table or view.
func (s *statement) resolveStandaloneType(names []*pg_query.Node, kind pg_query.ObjectType) schema.Descriptor {
	descriptor := s.resolveType(names, kind)
	if !schema.IsStandaloneType(descriptor) {
		fail(pgerrcode.WrongObjectType, "%s is a table's row type", descriptor.GetObject().Name)
	}
	return descriptor
}

func (s *statement) resolveOwnedType(names []*pg_query.Node, kind pg_query.ObjectType) schema.Descriptor {
	return requireOwner(s, s.resolveStandaloneType(names, kind))
}

func (s *statement) listUserTypes(namespace schema.OID) []*schema.UserType {
	return slices.DeleteFunc(s.editor.ListUserTypes(s.resolver.Database), func(u *schema.UserType) bool {
		return u.Namespace != namespace
	})
}

func (s *statement) requireUnusedTypeName(namespace schema.OID, name string) {
	if s.editor.FindTypeDescriptor(namespace, name) != nil {
		fail(pgerrcode.DuplicateObject, `type "%s" already exists`, name)
	}
}

// startUserType returns the descriptor of a new enum or domain.
func (s *statement) startUserType(names []*pg_query.Node) *schema.UserType {
	namespaceName, name := splitTypeName(names)
	namespace := s.resolveCreationNamespace(namespaceName).OID
	s.requireUnusedTypeName(namespace, name)
	return &schema.UserType{
		Object:    schema.Object{OID: s.allocateOID(), Name: name, Owner: s.user, Grants: schema.NewTypeGrants()},
		Namespace: namespace, ArrayOID: s.allocateOID(), HasGrants: true,
	}
}

// moveType implements RENAME TO and SET SCHEMA.
func (s *statement) moveType(descriptor schema.Descriptor, namespace schema.OID, name string) {
	s.requireUnusedTypeName(namespace, name)
	if composite, isComposite := descriptor.(*schema.Table); isComposite {
		s.requireUnusedName(namespace, name)
		updateDescriptor(s, composite, func(t *schema.Table) { t.Namespace, t.Name = namespace, name })
	} else {
		updateDescriptor(s, descriptor.(*schema.UserType), func(u *schema.UserType) { u.Namespace, u.Name = namespace, name })
	}
}

func (s *statement) resolveDroppedType(names []*pg_query.Node, kind pg_query.ObjectType) schema.Descriptor {
	descriptor := s.resolveType(names, kind)
	s.requireDropPrivilege(descriptor, schema.GetTypeNamespace(descriptor))
	if !schema.IsStandaloneType(descriptor) {
		fail(pgerrcode.DependentObjectsStillExist, "cannot drop type %s because %s requires it",
			descriptor.GetObject().Name, describeObject(descriptor))
	}
	return descriptor
}

// dropTypes removes descriptors together, so dependencies among them need no CASCADE.
func dropTypes[T schema.Descriptor](d *dropper, descriptors []T) {
	for _, descriptor := range descriptors {
		d.editor.Remove(descriptor.GetObject().OID)
	}
	for _, descriptor := range descriptors {
		(&dropper{d.statement, describeObject(descriptor), d.cascades}).dropTypeDependents(d.base.GetDefinedType(descriptor))
	}
}
