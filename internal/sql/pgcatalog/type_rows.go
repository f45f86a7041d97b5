package pgcatalog

import (
	"regexp"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func (s snapshot) isTypeVisible(t types.Type) bool {
	if t.Definition == nil {
		return true
	}
	builtinType, builtinError := types.Lookup(t.Definition.Name)
	found, _ := s.FindType("", t.Definition.Name)
	return (builtinError != nil || builtinType.Is(types.Hstore)) && found.IsDefinedBy(t.Definition.OID)
}

// getTypeName qualifies the name unless the search path finds it.
func (s snapshot) getTypeName(t types.Type) string {
	if namespace := s.findExtensionNamespace("hstore"); isHstore(t) && namespace != nil && s.isDumping() {
		return types.QuoteIdentifier(namespace.Name) + "." + t.String()
	}
	return chooseValue(s.isTypeVisible(t), t.String(), t.GetQualifiedName())
}

func isHstore(t types.Type) bool {
	return t.Definition == nil && (t.Is(types.Hstore) || t.Element().Is(types.Hstore))
}

// listsHstore reports whether pg_type has hstore. Drivers that find it there change how they send dictionaries.
func (s snapshot) listsHstore() bool {
	return s.getDatabase().FindExtension("hstore") != nil || slices.ContainsFunc(s.Catalog.ListTables(s.Database), func(t *schema.Table) bool {
		return slices.ContainsFunc(t.Columns, func(c schema.Column) bool { return isHstore(c.Type) })
	})
}

// getCatalogModifier returns the typmod of a column of type t. That of a domain belongs to the domain.
func getCatalogModifier(t types.Type) int32 {
	return chooseValue(t.HasDomain(), types.NoModifier, t.Modifier)
}

func (s *rowSet) addType(t types.Type) row {
	info, name := t.Info(), s.Catalog.GetTypeName(t)
	added := s.add("oid", t.GetCatalogOID(), "typname", name, "typlen", info.Size, "typbyval", isPassedByValue(t),
		"typtype", chooseValue(t.IsStorable(), "b", "p"), "typcategory", info.Category,
		"typispreferred", info.Preferred && !t.IsDomain(), "typarray", info.Array,
		"typalign", getAlignment(t), "typstorage", getStorage(t), "typcollation", getCollation(t))
	if t.IsArray() && !t.IsDomain() {
		added.set("typelem", t.Element().GetCatalogOID(), "typinput", chooseValue(t.IsVector(), 0, arrayInputOID))
	}
	return added
}

func addTypes(s *rowSet) {
	hstoreNamespace := s.findExtensionNamespace("hstore")
	for _, info := range types.ListInfos() {
		if t, _ := types.FromOID(info.OID); isHstore(t) && hstoreNamespace != nil {
			s.addType(t).set("typnamespace", hstoreNamespace.OID) // asyncpg finds the type by schema and name.
		} else if !isHstore(t) || s.listsHstore() {
			s.addType(t)
		}
	}
	for _, descriptor := range s.Catalog.ListTypeDescriptors(s.Database) {
		t, object, namespace := s.Catalog.GetDefinedType(descriptor), descriptor.GetObject(), schema.GetTypeNamespace(descriptor)
		added := s.addType(t).set("typnamespace", namespace, "typowner", object.Owner, "typarray", t.Definition.ArrayOID,
			"typtype", "ecd"[t.Definition.Class])
		if schema.IsStandaloneType(descriptor) && (object.RevokedFromOwner != 0 || !slices.Equal(object.Grants, schema.NewTypeGrants())) {
			added.set("typacl", s.formatACL(descriptor))
		}
		if domain := s.Catalog.GetDomain(t); domain != nil {
			added.set("typbasetype", domain.BaseType.GetCatalogOID(), "typtypmod", getCatalogModifier(domain.BaseType),
				"typnotnull", domain.NotNull, "typndims", chooseValue(t.IsArray(), 1, 0),
				"typcollation", getColumnCollation(&schema.Column{Type: t, Collation: domain.Collation}),
				"typdefaultbin", nullIfEmpty(domain.Default), "typdefault", nullIfEmpty(s.formatExpression(domain.Default, false)))
		} else if t.IsComposite() {
			added.set("typrelid", object.OID)
		}
		if t.Definition.ArrayOID != 0 {
			s.addType(pgerror.Must(types.ArrayOf(t))).set("typnamespace", namespace, "typowner", object.Owner)
		}
	}
}

// addEnumLabels numbers the labels, which have no stored OID.
func addEnumLabels(s *rowSet) {
	for _, enum := range s.Catalog.ListUserTypes(s.Database) {
		for i, label := range enum.Labels {
			s.add("oid", int(schema.FirstUserOID)+len(s.rows), "enumtypid", enum.OID,
				"enumsortorder", types.NewFloat(float64(i+1)), "enumlabel", label.Text)
		}
	}
}

func (s snapshot) listDomains() []*schema.UserType {
	return slices.DeleteFunc(s.Catalog.ListUserTypes(s.Database), func(u *schema.UserType) bool { return u.Domain == nil })
}

// valueKeyword also matches quoted tokens and field names, so that it never starts inside one.
var valueKeyword = regexp.MustCompile(identifierPattern + `|` + stringPattern + `|[.\w$]+`)

// listDomainConstraints returns constraints whose table holds only the OID, name and namespace of their domain.
func (s snapshot) listDomainConstraints() (constraints []constraint) {
	for _, u := range s.listDomains() {
		for _, check := range u.Domain.Checks {
			constraints = append(constraints, constraint{
				Constraint: check.Constraint, kind: checkConstraint, table: &schema.Table{Object: u.Object, Namespace: u.Namespace},
				expression: valueKeyword.ReplaceAllStringFunc(check.Expression, func(token string) string {
					return chooseValue(token == schema.DomainValueName, "VALUE", token)
				}),
			})
		}
	}
	return constraints
}

// addTypeDependency adds a row to pg_depend if t is user-defined.
func (s *rowSet) addTypeDependency(catalog string, oid schema.OID, column kvrow.ColumnID, t types.Type) {
	if t.Definition != nil {
		s.add("classid", getCatalogOID(catalog), "objid", oid, "objsubid", column, "deptype", "n",
			"refclassid", getCatalogOID("pg_type"), "refobjid", t.GetCatalogOID())
	}
}

// addTextDependencies calls addTypeDependency for the types that text, a stored expression or query, names.
func (s *rowSet) addTextDependencies(catalog string, oid schema.OID, text string) {
	s.addCallDependencies(catalog, oid, text)
	if strings.Contains(text, ".") {
		s.addNamedTypeDependencies(catalog, oid, pgerror.Must(parse.ParseExpression("("+text+")")))
	}
}

func (s *rowSet) addNamedTypeDependencies(catalog string, oid schema.OID, tree *pg_query.Node) {
	for _, name := range parse.ListNodes[*pg_query.TypeName](tree) {
		t, _ := plan.ResolveType(s.Resolver, name) // A type that only an earlier release has is built in.
		s.addTypeDependency(catalog, oid, 0, t)
	}
}

// addRelationDependencies adds the regclass literals of text, a stored expression.
func (s *rowSet) addRelationDependencies(catalog string, oid schema.OID, text string) {
	for _, referenced := range schema.ListDefaultSequences(text) {
		s.addNormalDependency(catalog, oid, "pg_class", referenced)
	}
}

func (s *rowSet) addTypeDependencies() {
	addInternal := func(catalog string, oid schema.OID, referencedCatalog string, referenced schema.OID) {
		s.add("classid", getCatalogOID(catalog), "objid", oid, "deptype", "i",
			"refclassid", getCatalogOID(referencedCatalog), "refobjid", referenced)
	}
	for _, descriptor := range s.Catalog.ListTypeDescriptors(s.Database) {
		definition := s.Catalog.GetDefinedType(descriptor).Definition
		if definition.ArrayOID != 0 {
			addInternal("pg_type", definition.ArrayOID, "pg_type", definition.OID)
		}
		relation, isRelation := descriptor.(*schema.Table)
		if !isRelation {
			continue
		} else if relation.Kind == schema.CompositeKind {
			addInternal("pg_class", relation.OID, "pg_type", definition.OID)
		} else {
			addInternal("pg_type", definition.OID, "pg_class", relation.OID)
		}
		for _, column := range relation.Columns {
			s.addTypeDependency("pg_class", relation.OID, column.ID, column.Type)
		}
		for _, check := range relation.Checks {
			s.addTextDependencies("pg_constraint", check.OID, check.Expression)
		}
		s.addTextDependencies("pg_rewrite", relation.OID, relation.Query)
		if key := relation.PartitionKey; key != nil {
			for _, expression := range key.Expressions {
				s.addTextDependencies("pg_class", relation.OID, expression)
			}
		}
	}
	s.visitColumnDefaults(func(oid schema.OID, _ *schema.Table, _ kvrow.ColumnID, expression string) {
		s.addTextDependencies("pg_attrdef", oid, expression)
	})
	for _, u := range s.listDomains() {
		s.addTypeDependency("pg_type", u.OID, 0, u.Domain.BaseType)
		s.addTextDependencies("pg_type", u.OID, u.Domain.Default)
		s.addRelationDependencies("pg_type", u.OID, u.Domain.Default)
		for _, check := range u.Domain.Checks {
			s.addTextDependencies("pg_constraint", check.OID, check.Expression)
			s.addRelationDependencies("pg_constraint", check.OID, check.Expression)
		}
	}
}
