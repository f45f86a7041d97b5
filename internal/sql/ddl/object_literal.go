package ddl

import (
	"fmt"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/clusterversion"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file handles the stored literals of schema.ObjectTypes.

func isBoundTypeName(name string) bool {
	_, isObjectType := schema.ObjectTypes[name]
	return isObjectType || name == "regclass" || name == "regconfig"
}

func holdsObjects(t types.Type) bool {
	if t.IsArray() {
		t = t.Element()
	}
	for _, objectType := range schema.ObjectTypes {
		if t.Is(objectType) {
			return true
		}
	}
	return false
}

// bindObjectLiteral replaces the names of descriptors in literal, of type t, by their OIDs, and reports whether it has one.
// Other names stay, because catalog queries name objects that only PostgreSQL has.
func (s *statement) bindObjectLiteral(literal *pg_query.String, t types.Type) (isBound bool) {
	if !holdsObjects(t) || s.Context.Txn.GetClusterVersion() < clusterversion.Version6 { // Earlier releases would dump the OIDs.
		return false
	}
	bind := func(name string, scalarType types.Type) string {
		value, err := types.ParseText(&s.Context.Env, scalarType, name)
		if err != nil {
			return name
		} else if oid := schema.OID(value.Int()); s.editor.GetDescriptor(oid) != nil || s.editor.GetTypeDescriptor(oid) != nil {
			isBound = true
			return fmt.Sprint(oid)
		}
		return name
	}
	if t.IsArray() {
		literal.Sval = schema.MapArrayLiteral(literal.Sval, func(name string) string { return bind(name, t.Element()) })
	} else {
		literal.Sval = bind(literal.Sval, t)
	}
	return isBound
}

// dropLiteralUsers removes what has a literal of the type, routine or schema original, which the statement has dropped.
func (d *dropper) dropLiteralUsers(original schema.Descriptor) {
	if _, isRole := original.(*schema.Role); isRole { // PostgreSQL has no such dependency.
		return
	}
	isDropped := func(oid schema.OID) bool {
		return oid == original.GetObject().OID || d.base.GetTypeDescriptor(oid) == original
	}
	isInText := func(text string) bool { return slices.ContainsFunc(schema.ListLiteralObjects(text), isDropped) }
	for _, user := range d.listLiteralUsers() {
		if user = d.editor.GetDescriptor(user.GetObject().OID); user == nil || !slices.ContainsFunc(listStoredTexts(user), isInText) {
			continue
		} else if routine, isRoutine := user.(*schema.Routine); isRoutine {
			d.requireCascade(d.describeRoutine(routine))
			d.editor.Remove(routine.OID)
		} else {
			d.dropDependentParts(user, dependency{isInTree: func(tree *pg_query.Node) bool { return isInText(formatExpression(tree)) }})
		}
	}
}

// listLiteralUsers returns the descriptors that have had such a literal before the statement.
func (s *statement) listLiteralUsers() []schema.Descriptor {
	if s.literalUsers == nil {
		s.literalUsers = append([]schema.Descriptor{}, s.base.FilterDescriptors(func(descriptor schema.Descriptor) bool {
			return len(listLiteralObjects(descriptor)) > 0
		})...)
	}
	return s.literalUsers
}

// listLiteralObjects returns the OID in each such literal of descriptor.
func listLiteralObjects(descriptor schema.Descriptor) (oids []schema.OID) {
	for _, text := range listStoredTexts(descriptor) {
		oids = append(oids, schema.ListLiteralObjects(text)...)
	}
	return oids
}

// listStoredTexts returns the expressions of descriptor, with the query of a view and the stored texts of a routine.
func listStoredTexts(descriptor schema.Descriptor) []string {
	texts := copyStoredExpressions(descriptor)
	switch d := descriptor.(type) {
	case *schema.Table:
		texts = append(texts, d.Query)
	case *schema.Routine:
		for _, text := range d.ListStoredTexts() {
			texts = append(texts, *text)
		}
	}
	return texts
}
