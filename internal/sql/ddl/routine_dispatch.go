package ddl

import (
	"cmp"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

func isRoutineKind(kind pg_query.ObjectType) bool {
	return kind == pg_query.ObjectType_OBJECT_FUNCTION || kind == pg_query.ObjectType_OBJECT_PROCEDURE ||
		kind == pg_query.ObjectType_OBJECT_ROUTINE
}

// dispatchRoutineStatement is dispatchStatement for the statements on functions and procedures.
func dispatchRoutineStatement(s *statement, node *pg_query.Node) (tag string, edit func()) {
	create, alter, drop := node.GetCreateFunctionStmt(), node.GetAlterFunctionStmt(), node.GetDropStmt()
	rename, move, reassign := node.GetRenameStmt(), node.GetAlterObjectSchemaStmt(), node.GetAlterOwnerStmt()
	switch comment := node.GetCommentStmt(); {
	case create.GetIsProcedure():
		return "CREATE PROCEDURE", func() { s.createRoutine(create) }
	case create != nil:
		return "CREATE FUNCTION", func() { s.createRoutine(create) }
	case alter != nil:
		return "ALTER " + getKeyword(alter.Objtype), func() {
			updateDescriptor(s, requireOwner(s, s.resolveRoutine(alter.Func, alter.Objtype)), func(r *schema.Routine) {
				s.applyRoutineOptions(r, alter.Actions)
			})
		}
	case isRoutineKind(drop.GetRemoveType()):
		return "DROP " + getKeyword(drop.RemoveType), func() { s.dropRoutines(drop) }
	case isRoutineKind(rename.GetRenameType()):
		return "ALTER " + getKeyword(rename.RenameType), func() {
			routine := s.resolveOwnedRoutine(rename.Object, rename.RenameType)
			s.moveRoutine(routine, s.editor.GetNamespace(routine.Namespace).Name, rename.Newname)
		}
	case isRoutineKind(move.GetObjectType()):
		return "ALTER " + getKeyword(move.ObjectType), func() {
			routine := s.resolveOwnedRoutine(move.Object, move.ObjectType)
			s.moveRoutine(routine, move.Newschema, routine.Name)
		}
	case isRoutineKind(reassign.GetObjectType()):
		return "ALTER " + getKeyword(reassign.ObjectType), func() {
			s.changeOwner(s.resolveOwnedRoutine(reassign.Object, reassign.ObjectType), s.resolveRole(reassign.Newowner))
		}
	case isRoutineKind(comment.GetObjtype()):
		return "COMMENT", func() {
			updateDescriptor(s, s.resolveOwnedRoutine(comment.Object, comment.Objtype), func(r *schema.Routine) {
				r.Comment = comment.Comment
			})
		}
	}
	return "", nil
}

func (s *statement) resolveRoutine(name *pg_query.ObjectWithArgs, kind pg_query.ObjectType) *schema.Routine {
	return pgerror.Must(plan.ResolveRoutine(s.resolver, name, strings.ToLower(getKeyword(kind))))
}

func (s *statement) resolveOwnedRoutine(name *pg_query.Node, kind pg_query.ObjectType) *schema.Routine {
	return requireOwner(s, s.resolveRoutine(name.GetObjectWithArgs(), kind))
}

func (s *statement) moveRoutine(routine *schema.Routine, namespaceName, name string) {
	namespace := s.resolveCreationNamespace(namespaceName)
	if other := s.editor.FindRoutine(namespace.OID, name, schema.ListParameterTypes(routine.ListInputs())); other != nil && other != routine {
		fail(pgerrcode.DuplicateFunction, `function %s already exists in schema "%s"`, s.resolver.FormatSignature(other), namespace.Name)
	}
	updateDescriptor(s, routine, func(r *schema.Routine) { r.Namespace, r.Name = namespace.OID, name })
}

// dropRoutines leaves the dependent objects to dropRoutineDependents.
func (s *statement) dropRoutines(drop *pg_query.DropStmt) {
	for _, object := range drop.Objects {
		s.skipOn(drop.MissingOk, append([]string{pgerrcode.UndefinedFunction}, undefinedCodes...), func() {
			routine := s.resolveRoutine(object.GetObjectWithArgs(), drop.RemoveType)
			s.requireDropPrivilege(routine, routine.Namespace)
			s.editor.Remove(routine.OID)
		})
	}
}

func (s *statement) listRoutines(namespace schema.OID) []*schema.Routine {
	return s.editor.FilterRoutines(func(r *schema.Routine) bool { return r.Namespace == namespace })
}

// listGrantedRoutines returns the routines that object, one of those of grant, names.
func (s *statement) listGrantedRoutines(grant *pg_query.GrantStmt, object *pg_query.Node) (routines []schema.Descriptor) {
	if grant.Targtype != pg_query.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA {
		return append(routines, s.resolveRoutine(object.GetObjectWithArgs(), grant.Objtype))
	}
	namespace := pgerror.Must(s.resolver.ResolveNamespace(formatArgument(object)))
	s.requirePrivilege(namespace, schema.Usage)
	for _, routine := range s.listRoutines(namespace.OID) {
		if grant.Objtype == pg_query.ObjectType_OBJECT_ROUTINE || routine.IsProcedure == (grant.Objtype == pg_query.ObjectType_OBJECT_PROCEDURE) {
			routines = append(routines, routine)
		}
	}
	return routines
}

// IsTemporaryRoutineStatement reports whether node creates or drops a routine in pg_temp.
func IsTemporaryRoutineStatement(node *pg_query.Node) bool {
	names := node.GetCreateFunctionStmt().GetFuncname()
	if objects := node.GetDropStmt().GetObjects(); len(objects) == 1 {
		names = objects[0].GetObjectWithArgs().GetObjname()
	}
	return len(names) == 2 && formatArgument(names[0]) == schema.TemporaryNamespaceName
}

// EditTemporaryRoutines runs such a statement on a copy of the catalog, and returns the session's new routines.
func (m *Manager) EditTemporaryRoutines(request *Request) (edited *schema.TemporaryRoutines, result *Result, err error) {
	const maxRoutineCount = 1000
	s := m.newCommand(request).newStatement(request.Context.Ctx, request.Context.Txn, request.Environment.Catalog)
	s.editor.Put(&schema.Namespace{
		Object:   schema.Object{OID: schema.TemporaryNamespaceOID, Name: schema.TemporaryNamespaceName, Owner: s.user},
		Database: s.resolver.Database,
	})
	for _, routine := range cmp.Or(s.resolver.Temporary, &schema.TemporaryRoutines{}).Routines {
		s.editor.Put(routine)
	}
	s.resolver.Temporary, s.Environment.TemporaryRoutines = nil, nil
	s.generateOID = func() schema.OID {
		for oid := schema.TemporaryNamespaceOID - 1; oid >= schema.TemporaryNamespaceOID-maxRoutineCount; oid-- {
			if s.editor.GetDescriptor(oid) == nil {
				return oid
			}
		}
		fail(pgerrcode.ProgramLimitExceeded, "a session may have at most %d temporary functions", maxRoutineCount)
		return 0
	}
	err = pgerror.Catch(func() {
		s.requirePrivilege(s.getDatabase(), schema.Temporary)
		tag, edit := dispatchRoutineStatement(s, s.Statement)
		edit()
		s.result.Tag = tag
	})
	if routines := s.listRoutines(schema.TemporaryNamespaceOID); len(routines) > 0 {
		edited = &schema.TemporaryRoutines{Routines: routines}
	}
	return edited, &s.result, err
}
