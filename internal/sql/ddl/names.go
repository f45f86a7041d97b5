package ddl

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

const maxNameBytes = 63

var relationKinds = map[pg_query.ObjectType]schema.Kind{
	pg_query.ObjectType_OBJECT_TABLE:    schema.TableKind,
	pg_query.ObjectType_OBJECT_VIEW:     schema.ViewKind,
	pg_query.ObjectType_OBJECT_SEQUENCE: schema.SequenceKind,
	pg_query.ObjectType_OBJECT_MATVIEW:  schema.MaterializedViewKind,
}

// anyKind lets resolveRelation accept a table, a view or a sequence.
const anyKind schema.Kind = 0

func (s *statement) resolveRelation(name *pg_query.RangeVar, kind schema.Kind) *schema.Table {
	if schema.IsSystemNamespace(name.Schemaname) {
		fail(pgerrcode.InsufficientPrivilege, `permission denied: "%s" is a system catalog`, name.Relname)
	}
	if name.Schemaname != "" && s.resolver.FindNamespace(name.Schemaname) == nil {
		pgerror.Must(s.resolver.ResolveNamespace(name.Schemaname))
	}
	relation := pgerror.Must(s.resolver.ResolveTable(name.Catalogname, name.Schemaname, name.Relname))
	if kind != anyKind && relation.GetSQLKind() != kind {
		fail(pgerrcode.WrongObjectType, `"%s" is not a %s`, name.Relname, kind)
	}
	return relation
}

func (s *statement) resolveOwnedRelation(name *pg_query.RangeVar, kind schema.Kind) *schema.Table {
	return requireOwner(s, s.resolveRelation(name, kind))
}

// resolveStoredRelation returns the table or materialized view name.
func (s *statement) resolveStoredRelation(name *pg_query.RangeVar) *schema.Table {
	if relation := s.resolveRelation(name, anyKind); relation.Kind == schema.TableKind {
		return relation
	}
	return s.resolveRelation(name, schema.TableKind)
}

func (s *statement) resolveOwnedIndex(name *pg_query.RangeVar) *schema.Table {
	return requireOwner(s, s.resolveIndex(name))
}

// resolveIndex returns the table of the index name.
func (s *statement) resolveIndex(name *pg_query.RangeVar) *schema.Table {
	owner, index, err := s.resolver.ResolveRelation(name.Catalogname, name.Schemaname, name.Relname)
	if pgerror.GetCode(err) == pgerrcode.UndefinedTable {
		fail(pgerrcode.UndefinedObject, `index "%s" does not exist`, name.Relname)
	}
	pgerror.Raise(err)
	if index == nil {
		fail(pgerrcode.WrongObjectType, `"%s" is not an index`, name.Relname)
	}
	return owner
}

func (s *statement) isIndexName(name *pg_query.RangeVar) bool {
	_, index, _ := s.resolver.ResolveRelation(name.Catalogname, name.Schemaname, name.Relname)
	return index != nil
}

func (s *statement) resolveDatabase(name string) *schema.Database {
	database := s.editor.FindDatabase(name)
	if database == nil {
		fail(pgerrcode.InvalidCatalogName, `database "%s" does not exist`, name)
	}
	return database
}

// resolveContainer returns the database or the namespace name. Every other kind is unsupported.
func (s *statement) resolveContainer(kind pg_query.ObjectType, name string) schema.Descriptor {
	switch kind {
	case pg_query.ObjectType_OBJECT_DATABASE:
		return s.resolveDatabase(name)
	case pg_query.ObjectType_OBJECT_PUBLICATION:
		return s.resolvePublication(name)
	case pg_query.ObjectType_OBJECT_SUBSCRIPTION:
		return s.resolveSubscription(name)
	}
	rejectIf(kind != pg_query.ObjectType_OBJECT_SCHEMA, "object type %s", getKeyword(kind))
	return pgerror.Must(s.resolver.ResolveNamespace(name))
}

func requireOwner[T schema.Descriptor](s *statement, descriptor T) T {
	pgerror.Raise(s.editor.CheckOwner(s.user, descriptor))
	return descriptor
}

func (s *statement) requirePrivilege(descriptor schema.Descriptor, privilege schema.Privileges) {
	pgerror.Raise(s.editor.CheckPrivilege(s.user, descriptor, privilege))
}

// requireCreate checks that the user may add a name to the namespace of relation.
func (s *statement) requireCreate(relation *schema.Table) *schema.Table {
	s.requirePrivilege(s.editor.GetNamespace(relation.Namespace), schema.Create)
	return relation
}

// resolveCreationNamespace returns the permanent namespace name, or the first of the search path if name is empty.
func (s *statement) resolveCreationNamespace(name string) (namespace *schema.Namespace) {
	if schema.IsSystemNamespace(name) {
		fail(pgerrcode.InsufficientPrivilege, "permission denied for schema %s", name)
	}
	// EditTemporaryRoutines adds a namespace that is called pg_temp.
	namespace = s.editor.FindNamespace(s.resolver.Database, name)
	rejectIf(namespace == nil && name == schema.TemporaryNamespaceName || namespace != nil && namespace.IsTemporary(),
		"this use of a temporary schema")
	if name != "" {
		namespace = pgerror.Must(s.resolver.ResolveNamespace(name))
	} else if namespace = s.resolver.FindDefaultNamespace(); namespace == nil {
		fail(pgerrcode.InvalidSchemaName, "no schema has been selected to create in")
	}
	s.requirePrivilege(namespace, schema.Create)
	return namespace
}

// findNameOwner returns the relation that is called name or that has an index of that name, or nil.
func (s *statement) findNameOwner(namespace schema.OID, name string) *schema.Table {
	if owner, _ := s.editor.FindIndex(namespace, name); owner != nil {
		return owner
	}
	return s.editor.FindTable(namespace, name)
}

func (s *statement) requireUnusedName(namespace schema.OID, name string) {
	if s.findNameOwner(namespace, name) != nil {
		failDuplicateRelation(name)
	}
	s.requireUnusedTypeName(namespace, name) // In PostgreSQL a relation also names a type.
}

func failDuplicateRelation(name string) {
	fail(pgerrcode.DuplicateTable, `relation "%s" already exists`, name)
}

// startRelation returns the descriptor of a new relation, or nil if ifNotExists applies.
func (s *statement) startRelation(name *pg_query.RangeVar, kind schema.Kind, ifNotExists bool) *schema.Table {
	rejectIf(name.Catalogname != "" && name.Catalogname != s.Environment.Database, "a cross-database reference")
	namespace := s.resolveRelationNamespace(name)
	rejectIf(namespace.IsTemporary() && kind == schema.CompositeKind, "a temporary type")
	if s.skipOn(ifNotExists, duplicateCodes, func() { s.requireUnusedName(namespace.OID, name.Relname) }) {
		return nil
	}
	created := s.newRelation(namespace.OID, name.Relname, kind, s.user)
	s.setUnlogged(created, name.Relpersistence == "u")
	return created
}

func (s *statement) newRelation(namespace schema.OID, name string, kind schema.Kind, owner schema.OID) *schema.Table {
	relation := &schema.Table{
		Object: schema.Object{OID: s.allocateOID(), Name: name, Owner: owner}, Namespace: namespace,
		Kind: kind, NextColumnID: 1,
	}
	if s.editor.GetNamespace(namespace).IsTemporary() {
		relation.OnCommit = schema.PreserveRows
	}
	s.applyDefaultGrants(relation)
	return relation
}

// appendColumn gives column the next identifier and adds it to relation.
func appendColumn(relation *schema.Table, column schema.Column) *schema.Column {
	if !column.Hidden && relation.FindColumn(column.Name) >= 0 {
		fail(pgerrcode.DuplicateColumn, `column "%s" specified more than once`, column.Name)
	}
	checkColumnName(relation, column.Name)
	if relation.NextColumnID > schema.MaxColumnID {
		fail(pgerrcode.TooManyColumns, "tables can have at most %d columns", schema.MaxColumnID)
	}
	if len(relation.RepairState.UnrepairedHomes) > 0 {
		pgerror.Raise(relation.NewUnrepairedError())
	}
	column.ID = relation.NextColumnID
	relation.Columns, relation.NextColumnID = append(relation.Columns, column), column.ID+1
	return &relation.Columns[len(relation.Columns)-1]
}

var systemColumnNames = []string{"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}

// checkColumnName refuses the names that PostgreSQL reserves, so that a dump restores there.
func checkColumnName(relation *schema.Table, name string) {
	if relation.Kind == schema.TableKind && slices.Contains(systemColumnNames, name) {
		fail(pgerrcode.DuplicateColumn, `column name "%s" conflicts with a system column name`, name)
	}
}

func resolveColumn(relation *schema.Table, name string) *schema.Column {
	ordinal := relation.FindColumn(name)
	if ordinal < 0 {
		fail(pgerrcode.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, relation.Name)
	}
	return &relation.Columns[ordinal]
}

func requireUnusedColumnName(relation *schema.Table, name string) {
	if relation.FindColumn(name) >= 0 {
		fail(pgerrcode.DuplicateColumn, `column "%s" of relation "%s" already exists`, name, relation.Name)
	}
}

// generateName returns PostgreSQL's name table_columns_label, shortened to fit and numbered if it is in use.
func generateName(tableName string, columnNames []string, label string, isUsed func(string) bool) string {
	return nameGenerator{}.generateName(tableName, columnNames, label, isUsed)
}

// nameGenerator holds the next number for each unnumbered name, so that it tries no name twice.
type nameGenerator map[string]int

func (g nameGenerator) generateName(table string, columns []string, label string, isUsed func(string) bool) string {
	unnumbered := formatName(table, columns, label, 0)
	for {
		name := formatName(table, columns, label, g[unnumbered])
		g[unnumbered]++
		if !isUsed(name) {
			return name
		}
	}
}

func formatName(tableName string, columnNames []string, label string, number int) string {
	parts := []string{tableName, strings.Join(columnNames, "_"), label}
	if number > 0 {
		parts[2] += strconv.Itoa(number)
	}
	join := func() string {
		return strings.Join(slices.DeleteFunc(slices.Clone(parts), func(part string) bool { return part == "" }), "_")
	}
	for len(join()) > maxNameBytes {
		longer := &parts[1]
		if len(parts[0]) > len(parts[1]) {
			longer = &parts[0]
		}
		*longer = (*longer)[:len(*longer)-1]
	}
	return strings.ToValidUTF8(join(), "")
}
