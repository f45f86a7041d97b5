package ddl

import (
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// A relation or domain uses a type through its copies of the type's definition, and by qualified name in its stored text.

// qualifyTypeNames makes the user-defined types in node independent of search_path.
func (s *statement) qualifyTypeNames(node *pg_query.Node) {
	pgerror.Raise(plan.CheckTypeNamespaces(s.resolver, node))
	plan.PreserveTargetNames(node, func() {
		for _, name := range parse.ListNodes[*pg_query.TypeName](node) {
			if t, err := plan.ResolveType(s.resolver, name); err == nil && t.Definition != nil {
				name.Names = buildTypeName(t.Definition)
				if t.GetCatalogOID() == t.Definition.ArrayOID {
					name.ArrayBounds = []*pg_query.Node{pg_query.MakeIntNode(-1)}
				}
			}
		}
	})
}

func buildTypeName(definition *types.Definition) []*pg_query.Node {
	return []*pg_query.Node{pg_query.MakeStrNode(definition.NamespaceName), pg_query.MakeStrNode(definition.Name)}
}

// listTypeNames returns the names of definition in tree, which is stored text.
func listTypeNames(tree *pg_query.Node, definition *types.Definition) []*pg_query.TypeName {
	return slices.DeleteFunc(parse.ListNodes[*pg_query.TypeName](tree), func(name *pg_query.TypeName) bool {
		return !slices.Equal(listStrings(name.Names), []string{definition.NamespaceName, definition.Name})
	})
}

// listStoredTypes returns the types of the columns and index expressions of a relation, or the base type of a domain.
func listStoredTypes(descriptor schema.Descriptor) (stored []*types.Type) {
	switch d := descriptor.(type) {
	case *schema.UserType:
		if d.Domain != nil {
			stored = append(stored, &d.Domain.BaseType)
		}
	case *schema.Table:
		for _, relation := range listVersions(d) {
			for i := range relation.Columns {
				stored = append(stored, &relation.Columns[i].Type)
			}
			for _, index := range relation.Indexes {
				for i := range index.Columns {
					stored = append(stored, &index.Columns[i].Type)
				}
			}
		}
	}
	return stored
}

// listStoredExpressions returns the expressions of a relation or domain. Some may be empty.
func listStoredExpressions(descriptor schema.Descriptor) (texts []*string) {
	switch d := descriptor.(type) {
	case *schema.UserType:
		if d.Domain != nil {
			texts = append(texts, &d.Domain.Default)
			for i := range d.Domain.Checks {
				texts = append(texts, &d.Domain.Checks[i].Expression)
			}
		}
	case *schema.Table:
		texts = listRowExpressions(d)
		for i := range d.Columns {
			texts = append(texts, &d.Columns[i].Default)
		}
		if bound := d.PartitionBound; bound != nil {
			for _, values := range [][]string{bound.Values, bound.From, bound.To} {
				for i := range values {
					texts = append(texts, &values[i])
				}
			}
		}
		for _, trigger := range d.Triggers {
			texts = append(texts, &trigger.Condition)
		}
		if d.Change != nil { // An edit of such a table fails, so copies of the conversions suffice.
			for _, text := range d.Change.Conversions {
				texts = append(texts, &text)
			}
			texts = append(texts, listStoredExpressions(d.Change.Target)...)
		}
	}
	return texts
}

func copyStoredExpressions(descriptor schema.Descriptor) (texts []string) {
	for _, text := range listStoredExpressions(descriptor) {
		texts = append(texts, *text)
	}
	return texts
}

// visitStoredTrees parses the query and the expressions of descriptor that may contain the identifier name, and
// stores those that visit reports as changed.
func visitStoredTrees(descriptor schema.Descriptor, name string, visit func(*pg_query.Node) (isChanged bool)) {
	name = strings.ReplaceAll(name, `"`, `""`)
	if view, ok := descriptor.(*schema.Table); ok && view.HasQuery() && strings.Contains(view.Query, name) {
		if query := pgerror.Must(parse.ParseOne(view.Query)).Node; visit(query) {
			view.Query = pgerror.Must(parse.Deparse(query))
		}
	}
	for _, text := range listStoredExpressions(descriptor) {
		if *text == "" || !strings.Contains(*text, name) {
			continue
		}
		if expression := parseExpression(*text); visit(expression) {
			*text = formatExpression(expression)
		}
	}
}

func usesType(descriptor schema.Descriptor, definition *types.Definition) bool {
	isUsed := slices.ContainsFunc(listStoredTypes(descriptor), func(t *types.Type) bool { return t.IsDefinedBy(definition.OID) })
	visitStoredTrees(descriptor, definition.Name, func(tree *pg_query.Node) bool {
		isUsed = isUsed || len(listTypeNames(tree, definition)) > 0
		return false
	})
	return isUsed
}

// listTypeUsers returns the relations and domains that use the user-defined type t or its array type.
func (s *statement) listTypeUsers(t types.Type) []schema.Descriptor {
	s.checkCancellation()
	return s.editor.FilterDescriptors(func(descriptor schema.Descriptor) bool {
		namespace := s.editor.GetNamespace(schema.GetTypeNamespace(descriptor))
		return namespace != nil && namespace.Database == s.resolver.Database && usesType(descriptor, t.Definition)
	})
}

// listIndirectTypeUsers returns the users of t, their own users, and so on.
func (s *statement) listIndirectTypeUsers(t types.Type) []schema.Descriptor {
	users := s.listTypeUsers(t)
	for i := 0; i < len(users); i++ {
		for _, user := range s.listTypeUsers(s.editor.GetDefinedType(users[i])) {
			if !slices.Contains(users, user) {
				users = append(users, user)
			}
		}
	}
	return users
}

// propagateTypeChanges updates the users of each type whose definition the statement has changed.
func (s *statement) propagateTypeChanges() {
	for _, oid := range s.editor.ListChanged() {
		original, current := s.base.GetDescriptor(oid), s.editor.GetDescriptor(oid)
		if schema.GetTypeNamespace(current) != 0 {
			s.propagateType(original, current)
		} else if s.editor.GetNamespace(oid) != nil && original != nil && original.GetObject().Name != current.GetObject().Name {
			for _, member := range s.editor.FilterDescriptors(func(d schema.Descriptor) bool { return schema.GetTypeNamespace(d) == oid }) {
				s.propagateType(s.base.GetDescriptor(member.GetObject().OID), s.editor.GetDescriptor(member.GetObject().OID))
			}
		}
	}
}

// Limits of the definitions that a type contains. One that occurs twice counts twice, because it is stored twice.
const (
	maxTypePartCount = 20_000
	maxTypeDepth     = 100
)

// checkTypeParts checks t, which is at depth in the type of root, and returns the number of its parts.
func checkTypeParts(t types.Type, root *types.Definition, depth int) (partCount int) {
	if t.Definition == nil {
		return 1
	} else if depth > 0 && t.IsDefinedBy(root.OID) {
		fail(pgerrcode.InvalidTableDefinition, "composite type %s cannot be made a member of itself", root.Name)
	}
	partCount = checkTypeParts(t.Definition.BaseType, root, depth+1)
	for _, field := range t.Definition.Fields {
		partCount += checkTypeParts(field.Type, root, depth+1)
	}
	if partCount > maxTypePartCount || depth > maxTypeDepth {
		fail(pgerrcode.ProgramLimitExceeded, "type %s has more than %d nested fields or %d levels of nested types",
			root.Name, maxTypePartCount, maxTypeDepth)
	}
	return partCount
}

// propagateType updates the users of the type of descriptor. original is its version in s.base, or nil.
func (s *statement) propagateType(original, descriptor schema.Descriptor) {
	current := s.editor.GetDefinedType(descriptor)
	checkTypeParts(current, current.Definition, 0)
	if original == nil {
		return
	}
	old := s.base.GetDefinedType(original)
	if reflect.DeepEqual(old, current) {
		return
	}
	for _, user := range s.listTypeUsers(old) {
		user = s.editor.GetDescriptor(user.GetObject().OID)
		updated := updateDescriptor(s, user, func(d schema.Descriptor) { replaceType(d, old, current) })
		if !schema.Equal(user, updated) {
			s.propagateType(s.base.GetDescriptor(user.GetObject().OID), updated)
		}
	}
	if relation, isRelation := descriptor.(*schema.Table); isRelation {
		s.propagateFields(original.(*schema.Table), relation)
	}
}

// replaceType makes user refer to current instead of old, an earlier version of the same type.
func replaceType(user schema.Descriptor, old, current types.Type) {
	for _, t := range listStoredTypes(user) {
		if t.IsDefinedBy(current.Definition.OID) {
			t.Definition, t.Record = current.Definition, current.Record
		}
	}
	visitStoredTrees(user, old.Definition.Name, func(tree *pg_query.Node) (isChanged bool) {
		plan.PreserveTargetNames(tree, func() {
			for _, name := range listTypeNames(tree, old.Definition) {
				name.Names, isChanged = buildTypeName(current.Definition), true
			}
		})
		return isChanged
	})
}
