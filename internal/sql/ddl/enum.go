package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

const (
	maxEnumLabels = 10_000
	// rankInterval leaves room for 40 successive insertions between two labels. A further one renumbers the labels.
	rankInterval = 1 << 40
)

func (s *statement) createEnum(create *pg_query.CreateEnumStmt) {
	enum := s.startUserType(create.TypeName)
	for i, text := range listStrings(create.Vals) {
		s.requireNewLabel(enum, text)
		s.insertLabel(enum, i, text)
	}
	s.editor.Put(enum)
}

func (s *statement) requireNewLabel(enum *schema.UserType, text string) {
	if len(text) > types.MaxNameBytes {
		fail(pgerrcode.InvalidName, `invalid enum label "%s"`, text)
	}
	if types.FindLabel(enum.Labels, text) >= 0 {
		fail(pgerrcode.DuplicateObject, `enum label "%s" already exists`, text)
	}
}

func (s *statement) resolveLabel(enum *schema.UserType, text string) (index int) {
	index = types.FindLabel(enum.Labels, text)
	if index < 0 {
		fail(pgerrcode.InvalidParameterValue, `"%s" is not an existing enum label`, text)
	}
	return index
}

func (s *statement) insertLabel(enum *schema.UserType, index int, text string) {
	label, gap := types.EnumLabel{Text: text}, int64(rankInterval)
	switch labels := enum.Labels; {
	case len(labels) == maxEnumLabels:
		fail(pgerrcode.ProgramLimitExceeded, "an enum can have at most %d labels", maxEnumLabels)
	case len(labels) == 0:
	case index == 0:
		label.Rank = labels[0].Rank - rankInterval
	case index == len(labels):
		label.Rank = labels[index-1].Rank + rankInterval
	default:
		label.Rank = (labels[index-1].Rank + labels[index].Rank) >> 1
		if gap = label.Rank - labels[index-1].Rank; gap == 0 {
			s.renumberLabels(enum)
			s.insertLabel(enum, index, text)
			return
		}
	}
	// Rows may have the rank of a label that a recovery of the global group has lost (S21).
	label.Rank += s.editor.GetRecoveryID() % (gap/4 + 1)
	enum.Labels = slices.Insert(enum.Labels, index, label)
}

// alterEnum implements ADD VALUE and RENAME VALUE.
func (s *statement) alterEnum(alter *pg_query.AlterEnumStmt) {
	descriptor := s.resolveOwnedType(alter.TypeName, pg_query.ObjectType_OBJECT_TYPE)
	enum, isUserType := descriptor.(*schema.UserType)
	if !isUserType || enum.Domain != nil {
		fail(pgerrcode.WrongObjectType, "%s is not an enum", descriptor.GetObject().Name)
	}
	if s.skipOn(alter.SkipIfNewValExists, []string{pgerrcode.DuplicateObject}, func() {
		s.requireNewLabel(enum, alter.NewVal)
	}) {
		return
	}
	altered := updateDescriptor(s, enum, func(e *schema.UserType) {
		switch {
		case alter.OldVal != "":
			e.Labels[s.resolveLabel(enum, alter.OldVal)].Text = alter.NewVal
			s.renameLabelInExpressions(s.editor.GetDefinedType(enum), alter.OldVal, alter.NewVal)
		case alter.NewValNeighbor == "" && alter.NewValIsAfter:
			s.insertLabel(e, len(e.Labels), alter.NewVal)
		case alter.NewValIsAfter:
			s.insertLabel(e, s.resolveLabel(enum, alter.NewValNeighbor)+1, alter.NewVal)
		default:
			s.insertLabel(e, s.resolveLabel(enum, alter.NewValNeighbor), alter.NewVal)
		}
	})
	if alter.OldVal == "" && len(enum.Labels) > 0 && !slices.Contains(altered.Labels, enum.Labels[0]) {
		s.rewriteEnumUsers(enum.OID)
	}
}

// renameLabelInExpressions rewrites the literals that are cast to enumType. Stored text does not
// tell the type of any other literal, so one that may be the label prevents the renaming.
func (s *statement) renameLabelInExpressions(enumType types.Type, oldText, newText string) {
	users := s.listIndirectTypeUsers(enumType)
	usesEnum := func(oid schema.OID) bool { return s.getType(oid).DependsOn(enumType.OID) }
	for _, routine := range s.editor.ListRoutines(s.resolver.Database) {
		if slices.ContainsFunc(append(schema.ListParameterTypes(routine.Parameters), routine.Result), usesEnum) {
			users = append(users, s.listCallers(routine.OID)...)
		}
	}
	for _, user := range users {
		for _, view := range s.listDependentViews(user.GetObject().OID) {
			users = append(slices.Clip(users), view)
		}
	}
	for _, user := range users {
		updateDescriptor(s, user, func(t schema.Descriptor) {
			visitStoredTrees(t, "", func(node *pg_query.Node) (isChanged bool) {
				for _, cast := range parse.ListNodes[*pg_query.TypeCast](node) {
					literal := cast.Arg.GetAConst().GetSval()
					castType, _ := plan.ResolveType(s.resolver, cast.TypeName) // An unknown type depends on nothing.
					if literal == nil || !castType.DependsOn(enumType.OID) {
						continue
					}
					if castType.Record != nil {
						rejectIf(strings.Contains(literal.Sval, oldText) || strings.ContainsAny(oldText, `"\`),
							`renaming the label "%s", which %s may use in a record literal,`, oldText, describeObject(t))
					} else if castType.IsArray() {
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
	return schema.MapArrayLiteral(text, func(element string) string {
		if element == oldText {
			return newText
		}
		return element
	})
}
