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

const (
	maxEnumLabels = 10_000
	// rankInterval leaves room for 40 successive insertions between two labels.
	rankInterval = 1 << 40
)

func splitTypeName(nodes []*pg_query.Node) (namespaceName, name string) {
	parsed := newRangeVar(listStrings(nodes))
	rejectIf(parsed.Catalogname != "", "a database name in a type name")
	return parsed.Schemaname, parsed.Relname
}

func (s *statement) resolveOwnedEnum(names []*pg_query.Node) *schema.Enum {
	return requireOwner(s, s.resolveEnum(names))
}

// requireTypeNamespace checks that the user may use the namespace that qualifies the name of a type.
func (s *statement) requireTypeNamespace(names []*pg_query.Node) {
	qualifier := newRangeVar(listStrings(names)).Schemaname
	if namespace := s.editor.FindNamespace(s.resolver.Database, qualifier); namespace != nil {
		s.requirePrivilege(namespace, schema.Usage)
	}
}

func (s *statement) resolveColumnType(name *pg_query.TypeName) types.Type {
	s.requireTypeNamespace(name.Names)
	return pgerror.Must(plan.ResolveType(s.resolver, name))
}

func (s *statement) resolveEnum(names []*pg_query.Node) *schema.Enum {
	s.requireTypeNamespace(names)
	enum := s.resolver.FindEnum(splitTypeName(names))
	if enum == nil {
		fail(pgerrcode.UndefinedObject, `type "%s" does not exist`, strings.Join(listStrings(names), "."))
	}
	return enum
}

func (s *statement) listEnums(namespace schema.OID) []*schema.Enum {
	return slices.DeleteFunc(s.editor.ListEnums(s.resolver.Database), func(enum *schema.Enum) bool {
		return enum.Namespace != namespace
	})
}

func (s *statement) requireUnusedTypeName(namespace schema.OID, name string) {
	if s.editor.FindEnum(namespace, name) != nil || s.editor.FindTable(namespace, name) != nil {
		fail(pgerrcode.DuplicateObject, `type "%s" already exists`, name)
	}
}

func (s *statement) createEnum(create *pg_query.CreateEnumStmt) {
	namespaceName, name := splitTypeName(create.TypeName)
	namespace := s.resolveCreationNamespace(namespaceName).OID
	s.requireUnusedTypeName(namespace, name)
	enum := &schema.Enum{
		Object: schema.Object{OID: s.allocateOID(), Name: name, Owner: s.user}, Namespace: namespace,
		ArrayOID: s.allocateOID(),
	}
	for i, text := range listStrings(create.Vals) {
		s.requireNewLabel(enum, text)
		s.insertLabel(enum, i, text)
	}
	s.editor.Put(enum)
}

func (s *statement) requireNewLabel(enum *schema.Enum, text string) {
	if len(text) > types.MaxNameBytes {
		fail(pgerrcode.InvalidName, `invalid enum label "%s"`, text)
	}
	if s.editor.GetEnumType(enum).Enum.FindLabel(text) >= 0 {
		fail(pgerrcode.DuplicateObject, `enum label "%s" already exists`, text)
	}
}

func (s *statement) resolveLabel(enum *schema.Enum, text string) (index int) {
	index = s.editor.GetEnumType(enum).Enum.FindLabel(text)
	if index < 0 {
		fail(pgerrcode.InvalidParameterValue, `"%s" is not an existing enum label`, text)
	}
	return index
}

func (s *statement) insertLabel(enum *schema.Enum, index int, text string) {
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
			fail(pgerrcode.ProgramLimitExceeded, `no further label fits between "%s" and "%s"`,
				labels[index-1].Text, labels[index].Text)
		}
	}
	// Rows may have the rank of a label that a recovery of the global group has lost (S21).
	label.Rank += s.editor.GetRecoveryID() % (gap/4 + 1)
	enum.Labels = slices.Insert(enum.Labels, index, label)
}

// alterEnum implements ADD VALUE and RENAME VALUE. Neither changes a stored value.
func (s *statement) alterEnum(alter *pg_query.AlterEnumStmt) {
	enum := s.resolveOwnedEnum(alter.TypeName)
	if s.skipOn(alter.SkipIfNewValExists, []string{pgerrcode.DuplicateObject}, func() {
		s.requireNewLabel(enum, alter.NewVal)
	}) {
		return
	}
	s.propagateEnum(updateDescriptor(s, enum, func(e *schema.Enum) {
		switch {
		case alter.OldVal != "":
			e.Labels[s.resolveLabel(enum, alter.OldVal)].Text = alter.NewVal
			s.renameLabelInExpressions(s.editor.GetEnumType(enum), alter.OldVal, alter.NewVal)
		case alter.NewValNeighbor == "" && alter.NewValIsAfter:
			s.insertLabel(e, len(e.Labels), alter.NewVal)
		case alter.NewValIsAfter:
			s.insertLabel(e, s.resolveLabel(enum, alter.NewValNeighbor)+1, alter.NewVal)
		default:
			s.insertLabel(e, s.resolveLabel(enum, alter.NewValNeighbor), alter.NewVal)
		}
	}))
}

func (s *statement) moveEnum(enum *schema.Enum, namespace schema.OID, name string) {
	s.requireUnusedTypeName(namespace, name)
	s.propagateEnum(updateDescriptor(s, enum, func(e *schema.Enum) { e.Namespace, e.Name = namespace, name }))
}

// dropEnum cascades to views and columns, and so to what depends on those columns.
func (d *dropper) dropEnum(enum *schema.Enum) {
	inner, definition := &dropper{d.statement, describeObject(enum), d.cascades}, d.editor.GetEnumType(enum).Enum
	for users := d.listEnumUsers(definition); len(users) > 0; users = d.listEnumUsers(definition) {
		user := users[0]
		if user.Kind == schema.ViewKind {
			inner.dropDependentRelation(user)
			continue
		}
		inner.requireCascade(describeObject(user))
		ordinal := slices.IndexFunc(user.Columns, func(column schema.Column) bool {
			return hasEnum(column.Type, definition)
		})
		rejectIf(ordinal < 0, `DROP TYPE ... CASCADE to an expression of table "%s"`, user.Name)
		b := d.editTable(user)
		b.dropColumn(user.Columns[ordinal], true)
		rejectIf(b.needsRewrite, `DROP TYPE ... CASCADE to the primary key of table "%s"`, user.Name)
		b.finish()
	}
	d.editor.Remove(enum.OID)
}
