package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// dispatchPublicationStatement is dispatchStatement for the statements on publications, and for the renaming of a
// subscription. Owners and comments need no code of their own.
func dispatchPublicationStatement(s *statement, node *pg_query.Node) (tag string, edit func()) {
	create, alter, drop, rename := node.GetCreatePublicationStmt(), node.GetAlterPublicationStmt(), node.GetDropStmt(), node.GetRenameStmt()
	switch kind := rename.GetRenameType(); {
	case create != nil:
		return "CREATE PUBLICATION", func() { s.createPublication(create) }
	case alter != nil:
		return "ALTER PUBLICATION", func() { s.alterPublication(alter) }
	case drop.GetRemoveType() == pg_query.ObjectType_OBJECT_PUBLICATION:
		return "DROP PUBLICATION", func() {
			for _, object := range drop.Objects {
				s.skipOn(drop.MissingOk, undefinedCodes, func() {
					s.dropPublication(requireOwner(s, s.resolvePublication(formatArgument(object))))
				})
			}
		}
	case kind == pg_query.ObjectType_OBJECT_PUBLICATION, kind == pg_query.ObjectType_OBJECT_SUBSCRIPTION:
		return "ALTER " + getKeyword(kind), func() {
			renamed := requireOwner(s, s.resolveContainer(kind, formatArgument(rename.Object)))
			s.requirePrivilege(s.getDatabase(), schema.Create)
			if pgerror.Catch(func() { s.resolveContainer(kind, rename.Newname) }) == nil {
				fail(pgerrcode.DuplicateObject, `%s "%s" already exists`, schema.GetNoun(renamed), rename.Newname)
			}
			updateDescriptor(s, renamed, func(d schema.Descriptor) { d.GetObject().Name = rename.Newname })
		}
	}
	return "", nil
}

func (s *statement) resolvePublication(name string) *schema.Publication {
	publication := s.editor.FindPublication(s.getDatabase().OID, name)
	if publication == nil {
		fail(pgerrcode.UndefinedObject, `publication "%s" does not exist`, name)
	}
	return publication
}

func (s *statement) resolveSubscription(name string) *schema.Subscription {
	subscription := s.editor.FindSubscription(s.getDatabase().OID, name)
	if subscription == nil {
		fail(pgerrcode.UndefinedObject, `subscription "%s" does not exist`, name)
	}
	return subscription
}

func (s *statement) createPublication(create *pg_query.CreatePublicationStmt) {
	database := s.getDatabase()
	s.requirePrivilege(database, schema.Create)
	if create.ForAllTables && !s.getUser().Superuser {
		fail(pgerrcode.InsufficientPrivilege, "must be superuser to create FOR ALL TABLES publication")
	}
	if s.editor.FindPublication(database.OID, create.Pubname) != nil {
		fail(pgerrcode.DuplicateObject, `publication "%s" already exists`, create.Pubname)
	}
	created := &schema.Publication{
		Object:   schema.Object{OID: s.allocateOID(), Name: create.Pubname, Owner: s.user},
		Database: database.OID, Operations: schema.AllOperations, HasAllTables: create.ForAllTables,
	}
	setPublicationOptions(created, create.Options)
	s.addPublishedObjects(created, create.Pubobjects)
	s.editor.Put(created)
}

var operationsByName = map[string]schema.Operations{
	"insert": schema.PublishesInsert, "update": schema.PublishesUpdate, "delete": schema.PublishesDelete,
	"truncate": schema.PublishesTruncate,
}

func setPublicationOptions(publication *schema.Publication, options []*pg_query.Node) {
	for name, argument := range indexOptions(options) {
		switch text := formatArgument(argument); name {
		case "publish":
			publication.Operations = 0
			for _, word := range strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return r == ',' || r == ' ' }) {
				if operationsByName[word] == 0 {
					fail(pgerrcode.SyntaxError, `unrecognized value for publication option "publish": "%s"`, word)
				}
				publication.Operations |= operationsByName[word]
			}
		case "publish_via_partition_root":
			publication.UsesPartitionRoot = parseBoolean(name, text)
		default:
			fail(pgerrcode.SyntaxError, `unrecognized publication parameter: "%s"`, name)
		}
	}
}

func (s *statement) alterPublication(alter *pg_query.AlterPublicationStmt) {
	updateDescriptor(s, requireOwner(s, s.resolvePublication(alter.Pubname)), func(p *schema.Publication) {
		switch {
		case len(alter.Options) > 0:
			setPublicationOptions(p, alter.Options)
		case p.HasAllTables:
			fail(pgerrcode.ObjectNotInPrerequisiteState, `publication "%s" is defined as FOR ALL TABLES`, p.Name)
		case alter.Action == pg_query.AlterPublicationAction_AP_DropObjects:
			for _, object := range alter.Pubobjects {
				s.dropPublishedObject(p, object.GetPublicationObjSpec())
			}
		case alter.Action == pg_query.AlterPublicationAction_AP_SetObjects:
			s.removePublishedTables(p)
			p.Namespaces = nil
			fallthrough
		default:
			s.addPublishedObjects(p, alter.Pubobjects)
		}
	})
}

func (s *statement) resolvePublishedNamespace(object *pg_query.PublicationObjSpec) *schema.Namespace {
	if object.Pubobjtype == pg_query.PublicationObjSpecType_PUBLICATIONOBJ_TABLES_IN_CUR_SCHEMA {
		if namespace := s.resolver.FindDefaultNamespace(); namespace != nil {
			return namespace
		}
		fail(pgerrcode.InvalidSchemaName, "no schema has been selected for CURRENT_SCHEMA")
	} else if schema.IsSystemNamespace(object.Name) {
		fail(pgerrcode.InvalidParameterValue, `cannot add schema "%s" to publication`, object.Name)
	}
	return pgerror.Must(s.resolver.ResolveNamespace(object.Name))
}

// addPublishedObjects changes publication, a private copy. The statement may name an object repeatedly.
func (s *statement) addPublishedObjects(publication *schema.Publication, objects []*pg_query.Node) {
	isAdded := map[schema.OID]bool{}
	for _, node := range objects {
		object := node.GetPublicationObjSpec()
		if object.Pubtable != nil {
			s.addPublishedTable(publication, object.Pubtable, isAdded)
			continue
		}
		namespace := s.resolvePublishedNamespace(object)
		switch {
		case !s.getUser().Superuser:
			fail(pgerrcode.InsufficientPrivilege, "must be superuser to add or set schemas")
		case isAdded[namespace.OID]:
		case publication.HasNamespace(namespace.OID):
			fail(pgerrcode.DuplicateObject, `schema "%s" is already member of publication "%s"`, namespace.Name, publication.Name)
		default:
			isAdded[namespace.OID] = true
			publication.Namespaces = append(publication.Namespaces, schema.PublishedNamespace{OID: s.allocateOID(), Namespace: namespace.OID})
		}
	}
	for _, member := range s.listPublishedTables(publication) {
		if len(publication.Namespaces) > 0 && len(member.Publications[member.FindPublicationEntry(publication.OID)].Columns) > 0 {
			fail(pgerrcode.InvalidParameterValue, `cannot use column list for relation "%s.%s" in publication "%s"`,
				s.editor.GetNamespace(member.Namespace).Name, member.Name, publication.Name)
		}
	}
}

func (s *statement) addPublishedTable(publication *schema.Publication, object *pg_query.PublicationTable, isAdded map[schema.OID]bool) {
	member := s.resolveOwnedRelation(object.Relation, anyKind)
	if !member.IsPublishable() {
		fail(pgerrcode.InvalidParameterValue, `cannot add relation "%s" to publication`, member.Name)
	}
	rejectIf(member.PartitionKey != nil, "a partitioned table in a publication, instead of its partitions or its schema,")
	if index := member.FindPublicationEntry(publication.OID); index >= 0 {
		existing := member.Publications[index]
		if !isAdded[member.OID] || existing.Filter != "" || existing.Columns != nil || object.WhereClause != nil || object.Columns != nil {
			fail(pgerrcode.DuplicateObject, `relation "%s" is already member of publication "%s"`, member.Name, publication.Name)
		}
		return
	}
	b, entry := s.editTable(member), schema.PublicationEntry{OID: s.allocateOID(), Publication: publication.OID}
	for _, name := range listStrings(object.Columns) {
		column := resolveColumn(member, name)
		if column.Generated != "" {
			fail(pgerrcode.InvalidColumnReference, `cannot use generated column "%s" in publication column list`, name)
		} else if slices.Contains(entry.Columns, column.ID) {
			fail(pgerrcode.DuplicateObject, `duplicate column "%s" in publication column list`, name)
		}
		entry.Columns = append(entry.Columns, column.ID)
	}
	if slices.Sort(entry.Columns); object.WhereClause != nil {
		entry.Filter = b.storeRowFilter(object.WhereClause)
	}
	isAdded[member.OID], b.table.Publications = true, append(b.table.Publications, entry)
	s.editor.Put(b.table)
}

// storeRowFilter accepts only what a decoder can evaluate on a past catalog, without a transaction.
func (b *tableBuilder) storeRowFilter(node *pg_query.Node) string {
	rejectFilter := func(reason string) {
		err := pgerror.New(pgerrcode.FeatureNotSupported, "invalid publication WHERE expression")
		err.Detail = reason
		pgerror.Raise(err)
	}
	if len(parse.ListNodes[*pg_query.SubLink](node)) > 0 {
		rejectFilter("Only columns, constants, built-in operators, built-in data types and immutable built-in functions are allowed.")
	}
	const usage = "publication WHERE expression"
	environment := *b.Environment
	environment.OnRoutineUse = func(*pg_query.FuncCall, *schema.Routine) { rejectFilter("User-defined functions are not allowed.") }
	scope := plan.NewScope(&environment)
	scope.AddRow(b.table, b.table.Name)
	if exec.Contains(pgerror.Must(scope.CompileCondition(node, "PUBLICATION WHERE")), exec.IsDomainCheck) {
		rejectFilter("User-defined types are not allowed.")
	}
	text := b.storeExpression(node, usage)
	if !isImmutable(b.compileCondition(text, usage)) {
		rejectFilter("Mutable functions are not allowed.")
	}
	return text
}

func (s *statement) dropPublishedObject(publication *schema.Publication, object *pg_query.PublicationObjSpec) {
	if object.Pubtable == nil {
		namespace := s.resolvePublishedNamespace(object)
		if !publication.HasNamespace(namespace.OID) {
			fail(pgerrcode.UndefinedObject, `tables from schema "%s" are not part of the publication`, namespace.Name)
		}
		removePublishedNamespace(publication, namespace.OID)
		return
	}
	if object.Pubtable.WhereClause != nil || object.Pubtable.Columns != nil {
		fail(pgerrcode.SyntaxError, "cannot use a WHERE clause or a column list when removing a table from a publication")
	}
	member := s.resolveOwnedRelation(object.Pubtable.Relation, anyKind)
	if member.FindPublicationEntry(publication.OID) < 0 {
		fail(pgerrcode.UndefinedObject, `relation "%s" is not part of the publication`, member.Name)
	}
	updateDescriptor(s, member, func(t *schema.Table) { removePublicationEntry(t, publication.OID) })
}

func removePublishedNamespace(publication *schema.Publication, namespace schema.OID) {
	publication.Namespaces = slices.DeleteFunc(publication.Namespaces, func(n schema.PublishedNamespace) bool {
		return n.Namespace == namespace
	})
}

func removePublicationEntry(member *schema.Table, publication schema.OID) {
	member.Publications = slices.DeleteFunc(member.Publications, func(entry schema.PublicationEntry) bool {
		return entry.Publication == publication
	})
}

// listPublishedTables returns the tables that publication names.
func (s *statement) listPublishedTables(publication *schema.Publication) []*schema.Table {
	return s.editor.FilterTables(func(t *schema.Table) bool { return t.FindPublicationEntry(publication.OID) >= 0 })
}

func (s *statement) removePublishedTables(publication *schema.Publication) {
	for _, member := range s.listPublishedTables(publication) {
		updateDescriptor(s, member, func(t *schema.Table) { removePublicationEntry(t, publication.OID) })
	}
}

func (s *statement) dropPublication(publication *schema.Publication) {
	s.removePublishedTables(publication)
	s.editor.Remove(publication.OID)
}

func (s *statement) unpublishNamespace(namespace schema.OID) {
	for _, publication := range s.editor.ListPublications(s.getDatabase().OID) {
		if publication.HasNamespace(namespace) {
			updateDescriptor(s, publication, func(p *schema.Publication) { removePublishedNamespace(p, namespace) })
		}
	}
}

// listEntriesOnColumn returns the memberships whose column list or row filter has the column id.
func (b *tableBuilder) listEntriesOnColumn(id kvrow.ColumnID) []schema.PublicationEntry {
	return slices.DeleteFunc(slices.Clone(b.table.Publications), func(entry schema.PublicationEntry) bool {
		return !slices.Contains(entry.Columns, id) && (entry.Filter == "" || !slices.Contains(listUsedColumns(b.table, entry.Filter), id))
	})
}

func (b *tableBuilder) dropEntriesOnColumn(id kvrow.ColumnID, d *dropper) {
	for _, entry := range b.listEntriesOnColumn(id) {
		d.requireCascade("publication of table " + b.table.Name + " in publication " + b.editor.GetDescriptor(entry.Publication).GetObject().Name)
		removePublicationEntry(b.table, entry.Publication)
	}
}

// setUnlogged has no effect before cluster version 6, as in the release that stored no such mark.
func (s *statement) setUnlogged(target *schema.Table, isUnlogged bool) {
	if s.Context.Txn.GetClusterVersion() < clusterversion.Version6 || target.Kind != schema.TableKind || target.IsTemporary() {
		return
	} else if isUnlogged && len(target.Publications) > 0 {
		fail(pgerrcode.ObjectNotInPrerequisiteState, `cannot change table "%s" to unlogged because it is part of a publication`, target.Name)
	}
	target.IsUnlogged = isUnlogged
}

// checkPublicationOwner keeps a role from getting, by OWNER TO, what only a superuser may create.
func checkPublicationOwner(descriptor schema.Descriptor, owner *schema.Role) {
	publication, isPublication := descriptor.(*schema.Publication)
	_, isSubscription := descriptor.(*schema.Subscription)
	if !owner.Superuser && (isSubscription || isPublication && (publication.HasAllTables || len(publication.Namespaces) > 0)) {
		fail(pgerrcode.InsufficientPrivilege, `permission denied to change owner of %s "%s": its owner must be a superuser`,
			schema.GetNoun(descriptor), descriptor.GetObject().Name)
	}
}

func (s *statement) dropReplicationObjects(database *schema.Database) {
	for _, subscription := range s.editor.ListSubscriptions() {
		if subscription.Database == database.OID {
			fail(pgerrcode.ObjectInUse, `database "%s" is being used by logical replication subscription`, database.Name)
		}
	}
	for _, publication := range s.editor.ListPublications(database.OID) {
		s.editor.Remove(publication.OID)
	}
}

func (b *tableBuilder) setReplicaIdentity(identity *pg_query.ReplicaIdentityStmt) {
	for i := range b.table.Indexes {
		b.table.Indexes[i].IsReplicaIdentity = false
	}
	if b.table.ReplicaIdentity = schema.ReplicaIdentity(identity.IdentityType[0]); identity.IdentityType == "d" {
		b.table.ReplicaIdentity = 0
	}
	if b.table.ReplicaIdentity != schema.IndexIdentity {
		return
	}
	index := b.table.FindIndex(identity.Name)
	switch {
	case index == nil && b.findNameOwner(b.table.Namespace, identity.Name) != nil:
		fail(pgerrcode.WrongObjectType, `"%s" is not an index for table "%s"`, identity.Name, b.table.Name)
	case index == nil:
		fail(pgerrcode.UndefinedObject, `index "%s" for table "%s" does not exist`, identity.Name, b.table.Name)
	case !index.Unique:
		fail(pgerrcode.WrongObjectType, `cannot use non-unique index "%s" as replica identity`, index.Name)
	case slices.Contains(index.ListColumnIDs(), 0):
		fail(pgerrcode.FeatureNotSupported, `cannot use expression index "%s" as replica identity`, index.Name)
	case index.Predicate != "":
		fail(pgerrcode.FeatureNotSupported, `cannot use partial index "%s" as replica identity`, index.Name)
	}
	for _, id := range index.ListColumnIDs() {
		if column := b.table.GetColumn(id); !column.NotNull {
			fail(pgerrcode.WrongObjectType, `index "%s" cannot be used as replica identity because column "%s" is nullable`,
				index.Name, column.Name)
		}
	}
	index.IsReplicaIdentity = true
}

// checkReplicationUses refuses to change the type of a column of a row filter, or to let an identity have NULLs.
func (b *tableBuilder) checkReplicationUses() {
	for _, entry := range b.table.Publications {
		if entry.Filter == "" {
			continue
		}
		for _, id := range listUsedColumns(b.table, entry.Filter) {
			if b.isConverted(id) || !b.table.GetColumn(id).Type.IsExactly(b.original.GetColumn(id).Type) {
				fail(pgerrcode.FeatureNotSupported, "cannot alter type of a column used by a publication WHERE clause")
			}
		}
	}
	if index := b.table.FindIdentityIndex(); index != nil && index.IsReplicaIdentity {
		for _, id := range index.ListColumnIDs() {
			if column := b.table.GetColumn(id); !column.NotNull {
				fail(pgerrcode.InvalidTableDefinition, `column "%s" is in index used as replica identity`, column.Name)
			}
		}
	}
}
