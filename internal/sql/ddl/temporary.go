package ddl

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

const temporaryPersistence = "t"

// dependentLockTimeout bounds how long the users of a permanent object delay the removal of a node's temporary tables.
const dependentLockTimeout = "10s"

// resolveRelationNamespace returns the namespace of the new relation name. It creates that of the session if needed.
func (s *statement) resolveRelationNamespace(name *pg_query.RangeVar) *schema.Namespace {
	isTemporarySchema := name.Schemaname == schema.TemporaryNamespaceName ||
		name.Schemaname != "" && name.Schemaname == s.resolver.TemporaryNamespace
	switch {
	case isTemporarySchema, name.Schemaname == "" && (name.Relpersistence == temporaryPersistence || s.isSearchPathTemporary()):
		return s.ensureTemporaryNamespace()
	case s.resolver.IsOfOtherSession(s.resolver.FindNamespace(name.Schemaname)):
		fail(pgerrcode.InvalidTableDefinition, "cannot create relations in temporary schemas of other sessions")
	}
	namespace := s.resolveCreationNamespace(name.Schemaname)
	if name.Relpersistence == temporaryPersistence {
		fail(pgerrcode.InvalidTableDefinition, "cannot create temporary relation in non-temporary schema")
	}
	return namespace
}

// isSearchPathTemporary reports whether pg_temp precedes every usable namespace in the search path.
func (s *statement) isSearchPathTemporary() bool {
	preceding := *s.resolver
	index := slices.Index(preceding.SearchPath, schema.TemporaryNamespaceName)
	preceding.SearchPath = preceding.SearchPath[:index+1]
	return index >= 0 && preceding.FindDefaultNamespace() == nil
}

func (s *statement) ensureTemporaryNamespace() *schema.Namespace {
	if !s.editor.HasPrivilege(s.user, s.getDatabase(), schema.Temporary) {
		fail(pgerrcode.InsufficientPrivilege, `permission denied to create temporary tables in database "%s"`, s.getDatabase().Name)
	}
	name := pgerror.Must(s.ReserveTemporaryNamespace())
	s.resolver.TemporaryNamespace, s.Environment.TemporaryNamespace = name, name
	if s.resolver.FindNamespace(name) == nil {
		// The session may change its role, and the resolver keeps other sessions out.
		grants := []schema.Grant{{Privileges: schema.Usage | schema.Create}}
		s.editor.Put(&schema.Namespace{
			Object:   schema.Object{OID: s.allocateOID(), Name: name, Owner: schema.RootRoleOID, Grants: grants},
			Database: s.resolver.Database, ProcessID: s.Context.Session.BackendPID(),
		})
	}
	return s.resolver.FindNamespace(name)
}

func setOnCommit(created *schema.Table, action pg_query.OnCommitAction) {
	switch {
	case action == pg_query.OnCommitAction_ONCOMMIT_NOOP:
	case !created.IsTemporary():
		fail(pgerrcode.InvalidTableDefinition, "ON COMMIT can only be used on temporary tables")
	case action == pg_query.OnCommitAction_ONCOMMIT_DELETE_ROWS:
		created.OnCommit = schema.DeleteRows
	case action == pg_query.OnCommitAction_ONCOMMIT_DROP:
		created.OnCommit = schema.DropRelation
	}
}

func describePersistence(relation *schema.Table) string {
	if relation.IsTemporary() {
		return "temporary"
	}
	return "permanent"
}

func checkReferencePersistence(child, parent *schema.Table) {
	if child.IsTemporary() != parent.IsTemporary() {
		fail(pgerrcode.InvalidTableDefinition, "constraints on %s tables may reference only %[1]s tables", describePersistence(child))
	} else if parent.OnCommit == schema.DeleteRows && child.OnCommit == schema.PreserveRows {
		fail(pgerrcode.FeatureNotSupported, "unsupported ON COMMIT and foreign key combination")
	}
}

// checkTemporaryDependencies refuses a permanent object that refers to a temporary relation, except by a regtype literal,
// which stays valid as a number. So a backup can omit those relations, and no other object can prevent their removal.
func (s *statement) checkTemporaryDependencies() {
	namespaces := s.editor.ListTemporaryNamespaces()
	if len(namespaces) == 0 {
		return
	}
	for _, oid := range s.editor.ListChanged() {
		descriptor := s.editor.GetDescriptor(oid)
		if descriptor == nil {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(namespaces), func(n *schema.Namespace) bool { return s.editor.GetParent(descriptor) == schema.Descriptor(n) })
		texts, isDependent := strings.Join(schema.ListTexts(descriptor), "\n"), false
		for _, other := range others {
			isDependent = isDependent || strings.Contains(texts, other.Name+".")
		}
		literals := listLiteralObjects(descriptor)
		schema.ReplaceOIDs(descriptor, func(referenced schema.OID) schema.OID {
			if index := slices.Index(literals, referenced); index >= 0 {
				literals = slices.Delete(literals, index, index+1)
				return referenced
			}
			relation := s.editor.GetTable(referenced & schema.MaxAllocatedOID)
			if relation == nil {
				relation, _ = s.editor.GetIndex(referenced)
			}
			isDependent = isDependent || relation != nil && slices.Contains(others, s.editor.GetNamespace(relation.Namespace))
			return referenced
		})
		rejectIf(isDependent, "a dependency of %s on a temporary relation", describeObject(descriptor))
	}
}

// dropTemporaryRelations implements DISCARD TEMP, and ON COMMIT DROP if Request.IsCommitAction is set.
func (s *statement) dropTemporaryRelations() {
	relations := slices.DeleteFunc(s.resolver.ListTemporaryRelations(), func(t *schema.Table) bool {
		return s.IsCommitAction && t.OnCommit != schema.DropRelation
	})
	(&dropper{statement: s, cascades: true}).dropRelations(relations...)
	s.dropRoutineDependents()
	s.result.Notices = nil
}

// DropTemporaryNamespaces drops the namespaces with names, which no session uses any more.
func (m *Manager) DropTemporaryNamespaces(ctx context.Context, names ...string) error {
	var base *schema.Catalog
	var used []*schema.Namespace
	removeNamespaces := func(keepsUsed bool) error {
		return m.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
			base, used = pgerror.Must(m.catalogs.LockCatalog(ctx, txn)), nil
			editor := base.Edit()
			for _, namespace := range base.ListTemporaryNamespaces() {
				if !slices.Contains(names, namespace.Name) {
					continue
				} else if keepsUsed && hasOutsideLiteral(base, namespace) {
					used = append(used, namespace)
				} else {
					editor.RemoveTemporaryNamespace(namespace)
				}
			}
			pgerror.Raise(m.saveEdits(ctx, txn, base, editor))
		})
	}
	if err := removeNamespaces(true); err != nil || used == nil {
		return err
	}
	for _, namespace := range used {
		if err := m.discardWithDependents(ctx, base, namespace); err != nil {
			m.config.Logger.Warn("objects keep regtype literals of dropped temporary tables", "schema", namespace.Name, "error", err)
		}
	}
	return removeNamespaces(false)
}

// hasOutsideLiteral reports whether an object outside namespace has a regtype literal of one of its relations.
func hasOutsideLiteral(catalog *schema.Catalog, namespace *schema.Namespace) bool {
	isInside := func(oid schema.OID) bool {
		return schema.GetTypeNamespace(catalog.GetTypeDescriptor(oid)) == namespace.OID
	}
	return len(catalog.FilterDescriptors(func(descriptor schema.Descriptor) bool {
		return schema.GetTypeNamespace(descriptor) != namespace.OID && slices.ContainsFunc(listLiteralObjects(descriptor), isInside)
	})) > 0
}

// discardWithDependents runs DISCARD TEMP for the ended session of namespace.
func (m *Manager) discardWithDependents(ctx context.Context, catalog *schema.Catalog, namespace *schema.Namespace) error {
	session := &jobspb.Session{
		Database: namespace.Database, SessionRole: schema.RootRoleOID, ProcessId: namespace.ProcessID, TemporaryNamespace: namespace.Name,
		Settings: map[string]string{"lock_timeout": dependentLockTimeout},
	}
	return m.config.Sessions.RunRequest(ctx, session, catalog, "DISCARD TEMP", func(request *Request) error {
		command := m.newCommand(request)
		return command.commitEdits(ctx, func(txn kv.Txn) *statement {
			s := command.newLockingStatement(ctx, txn)
			s.editCatalog()
			s.save()
			return s
		})
	})
}
