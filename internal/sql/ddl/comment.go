package ddl

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/schema"
)

func (s *statement) setComment(comment *pg_query.CommentStmt) {
	names, text := listStrings(comment.Object.GetList().GetItems()), comment.Comment
	setObjectComment := func(descriptor schema.Descriptor) {
		updateDescriptor(s, descriptor, func(d schema.Descriptor) { d.GetObject().Comment = text })
	}
	switch kind, isRelation := relationKinds[comment.Objtype]; {
	case isRelation:
		setObjectComment(s.resolveOwnedRelation(newRangeVar(names), kind))
	case comment.Objtype == pg_query.ObjectType_OBJECT_INDEX:
		updateDescriptor(s, s.resolveOwnedIndex(newRangeVar(names)), func(t *schema.Table) {
			t.FindIndex(names[len(names)-1]).Comment = text
		})
	case comment.Objtype == pg_query.ObjectType_OBJECT_COLUMN:
		updateDescriptor(s, requireOwner(s, s.resolveColumnOwner(newRangeVar(names[:len(names)-1]))), func(t *schema.Table) {
			resolveColumn(t, names[len(names)-1]).Comment = text
		})
	case comment.Objtype == pg_query.ObjectType_OBJECT_TABCONSTRAINT:
		updateDescriptor(s, s.resolveOwnedRelation(newRangeVar(names[:len(names)-1]), schema.TableKind),
			func(t *schema.Table) {
				if constraint, index := resolveConstraint(t, names[len(names)-1]); constraint != nil {
					constraint.Comment = text
				} else {
					index.ConstraintComment = text
				}
			})
	case isTypeKind(comment.Objtype):
		setObjectComment(s.resolveOwnedType(comment.Object.GetTypeName().Names, comment.Objtype))
	case comment.Objtype == pg_query.ObjectType_OBJECT_DOMCONSTRAINT:
		s.updateDomain(comment.Object.GetList().Items[0].GetTypeName().Names,
			func(u *schema.UserType) { resolveDomainCheck(u, names[1]).Comment = text })
	case comment.Objtype == pg_query.ObjectType_OBJECT_ROLE:
		role := s.resolveRoleName(formatArgument(comment.Object))
		s.requireRoleManager(role)
		setObjectComment(role)
	case comment.Objtype == pg_query.ObjectType_OBJECT_EXTENSION:
		name := formatArgument(comment.Object)
		s.updateExtension(name, func(d *schema.Database) { d.FindExtension(name).Comment = text })
	default:
		setObjectComment(requireOwner(s, s.resolveContainer(comment.Objtype, formatArgument(comment.Object))))
	}
}
