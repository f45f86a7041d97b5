package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// A relation uses an enum through the types of its columns, and by qualified name in its stored text.

// qualifyTypeNames makes the user-defined types in node independent of search_path.
func (s *statement) qualifyTypeNames(node *pg_query.Node) {
	pgerror.Raise(plan.CheckTypeNamespaces(s.resolver, node))
	plan.PreserveTargetNames(node, func() {
		for _, name := range parse.ListNodes[*pg_query.TypeName](node) {
			if t, err := plan.ResolveType(s.resolver, name); err == nil && t.Enum != nil {
				name.Names = buildEnumName(t.Enum)
				if t.IsArray() {
					name.ArrayBounds = []*pg_query.Node{pg_query.MakeIntNode(-1)}
				}
			}
		}
	})
}

func buildEnumName(enum *types.Enum) []*pg_query.Node {
	return []*pg_query.Node{pg_query.MakeStrNode(enum.NamespaceName), pg_query.MakeStrNode(enum.Name)}
}

func namesEnum(name *pg_query.TypeName, enum *types.Enum) bool {
	return slices.Equal(listStrings(name.GetNames()), []string{enum.NamespaceName, enum.Name})
}

func hasEnum(t types.Type, enum *types.Enum) bool { return t.Enum != nil && t.Enum.OID == enum.OID }

// visitStoredTrees parses the query or the expressions of relation, and stores those that visit reports as changed.
func visitStoredTrees(relation *schema.Table, visit func(*pg_query.Node) (isChanged bool)) {
	if relation.Kind == schema.ViewKind {
		if query := pgerror.Must(parse.ParseOne(relation.Query)).Node; visit(query) {
			relation.Query = pgerror.Must(parse.Deparse(query))
		}
	}
	texts := listRowExpressions(relation)
	for i, column := range relation.Columns {
		if column.Default != "" {
			texts = append(texts, &relation.Columns[i].Default)
		}
	}
	for _, text := range texts {
		if expression := parseExpression(*text); visit(expression) {
			*text = formatExpression(expression)
		}
	}
}

func usesEnum(relation *schema.Table, enum *types.Enum) bool {
	isUsed := slices.ContainsFunc(relation.Columns, func(column schema.Column) bool {
		return hasEnum(column.Type, enum)
	})
	search := func(node *pg_query.Node) bool {
		isUsed = isUsed || slices.ContainsFunc(parse.ListNodes[*pg_query.TypeName](node),
			func(name *pg_query.TypeName) bool { return namesEnum(name, enum) })
		return false
	}
	visitStoredTrees(relation, search)
	if relation.Change == nil {
		return isUsed
	}
	for _, text := range relation.Change.Conversions {
		search(parseExpression(text))
	}
	return isUsed || usesEnum(relation.Change.Target, enum)
}

func (s *statement) listEnumUsers(enum *types.Enum) []*schema.Table {
	return slices.DeleteFunc(s.editor.ListTables(s.resolver.Database), func(t *schema.Table) bool {
		return !usesEnum(t, enum)
	})
}

// propagateEnum updates the users of enum, whose name or labels the statement has changed.
func (s *statement) propagateEnum(enum *schema.Enum) {
	old, _ := s.base.GetType(enum.OID)
	current := s.editor.GetEnumType(enum).Enum
	refresh := func(t *types.Type) {
		if hasEnum(*t, current) {
			t.Enum = current
		}
	}
	rename := func(node *pg_query.Node) (isChanged bool) {
		plan.PreserveTargetNames(node, func() {
			for _, name := range parse.ListNodes[*pg_query.TypeName](node) {
				if namesEnum(name, old.Enum) {
					name.Names, isChanged = buildEnumName(current), true
				}
			}
		})
		return isChanged
	}
	for _, user := range s.listEnumUsers(old.Enum) {
		updateDescriptor(s, user, func(t *schema.Table) {
			visitStoredTrees(t, rename)
			for i := range t.Columns {
				refresh(&t.Columns[i].Type)
			}
			for _, index := range t.Indexes {
				for i := range index.Columns {
					refresh(&index.Columns[i].Type)
				}
			}
		})
	}
}

// renameLabelInExpressions rewrites the literals that are cast to enumType. Stored text does not
// tell the type of any other literal, so one that may be the label prevents the renaming.
func (s *statement) renameLabelInExpressions(enumType types.Type, oldText, newText string) {
	users := s.listEnumUsers(enumType.Enum)
	for _, user := range users {
		users = append(slices.Clip(users), s.listDependents(user.OID, schema.ViewKind)...)
	}
	for _, user := range users {
		updateDescriptor(s, user, func(t *schema.Table) {
			visitStoredTrees(t, func(node *pg_query.Node) (isChanged bool) {
				for _, cast := range parse.ListNodes[*pg_query.TypeCast](node) {
					literal := cast.Arg.GetAConst().GetSval()
					if literal == nil || !namesEnum(cast.TypeName, enumType.Enum) {
						continue
					}
					if len(cast.TypeName.ArrayBounds) > 0 {
						literal.Sval, isChanged = replaceArrayElement(literal.Sval, oldText, newText), true
					} else if literal.Sval == oldText {
						literal.Sval, isChanged = newText, true
					}
				}
				for _, constant := range parse.ListNodes[*pg_query.A_Const](node) {
					text := constant.GetSval().GetSval()
					rejectIf(text == oldText || replaceArrayElement(text, oldText, newText) != text,
						`renaming the label "%s", which %s may use without a cast,`, oldText, describeObject(t))
				}
				return isChanged
			})
		})
	}
}

// replaceArrayElement returns text unchanged unless it is an array literal with the element oldText.
func replaceArrayElement(text, oldText, newText string) string {
	return mapArrayLiteral(text, func(element string) string {
		if element == oldText {
			return newText
		}
		return element
	})
}
