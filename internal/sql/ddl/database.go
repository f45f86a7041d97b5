package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

func (s *statement) getDatabase() *schema.Database { return s.resolveDatabase(s.Environment.Database) }

// requireNewNamespace checks that the user may create the namespace name.
func (s *statement) requireNewNamespace(name string) {
	s.requirePrivilege(s.getDatabase(), schema.Create)
	if strings.HasPrefix(name, "pg_") {
		fail(pgerrcode.ReservedName, `unacceptable schema name "%s"`, name)
	}
	if schema.IsSystemNamespace(name) || s.editor.FindNamespace(s.getDatabase().OID, name) != nil {
		fail(pgerrcode.DuplicateSchema, `schema "%s" already exists`, name)
	}
}

func (s *statement) createNamespace(create *pg_query.CreateSchemaStmt) {
	rejectIf(len(create.SchemaElts) > 0, "a statement within CREATE SCHEMA")
	owner := s.getUser()
	if create.Authrole != nil {
		owner = s.requireMembership(s.resolveRole(create.Authrole))
	}
	name := cmp.Or(create.Schemaname, owner.Name)
	if !s.skipOn(create.IfNotExists, duplicateCodes, func() { s.requireNewNamespace(name) }) {
		s.editor.Put(&schema.Namespace{
			Object: schema.Object{OID: s.allocateOID(), Name: name, Owner: owner.OID}, Database: s.getDatabase().OID,
		})
	}
}

// requireNewDatabase checks that the user may create the database name.
func (s *statement) requireNewDatabase(name string) {
	if user := s.getUser(); !user.Superuser && !user.CanCreateDatabase {
		fail(pgerrcode.InsufficientPrivilege, "permission denied to create database")
	}
	if s.editor.FindDatabase(name) != nil {
		fail(pgerrcode.DuplicateDatabase, `database "%s" already exists`, name)
	}
}

var byteOrderLocales = []string{"c", "posix", "c.utf-8", "c.utf8"}

// fixedDatabaseOptions lists the values, in lower case, that describe every database.
var fixedDatabaseOptions = map[string][]string{
	"template": {"template0", "template1"}, "encoding": {"utf8", "utf-8", "unicode"}, "tablespace": {"pg_default"},
	"connection_limit": {"-1"},
	"locale":           byteOrderLocales, "lc_collate": byteOrderLocales, "lc_ctype": byteOrderLocales,
	"locale_provider": {"libc"},
}

func (s *statement) createDatabase(create *pg_query.CreatedbStmt) {
	s.requireImplicit("CREATE DATABASE")
	owner := s.getUser()
	for name, argument := range indexOptions(create.Options) {
		switch value := formatArgument(argument); {
		case argument == nil:
		case name == "owner":
			owner = s.requireMembership(s.resolveRoleName(value))
		default:
			rejectIf(!slices.Contains(fixedDatabaseOptions[name], strings.ToLower(value)),
				`CREATE DATABASE with %s "%s"`, name, value)
		}
	}
	s.requireNewDatabase(create.Dbname)
	database, public := schema.NewDatabase(create.Dbname, s.allocateOID(), s.allocateOID(), owner.OID)
	s.editor.Put(database)
	s.editor.Put(public)
}

func (s *statement) dropDatabase(drop *pg_query.DropdbStmt) {
	s.requireImplicit("DROP DATABASE")
	var database *schema.Database
	if s.skipOn(drop.MissingOk, undefinedCodes, func() { database = requireOwner(s, s.resolveDatabase(drop.Dbname)) }) {
		return
	}
	if database.Name == s.Environment.Database {
		fail(pgerrcode.ObjectInUse, "cannot drop the currently open database")
	}
	s.dropReplicationObjects(database)
	for _, relation := range s.editor.ListTables(database.OID) {
		s.editor.Remove(relation.OID)
	}
	for _, routine := range s.editor.ListRoutines(database.OID) {
		s.editor.Remove(routine.OID)
	}
	for _, userType := range s.editor.ListUserTypes(database.OID) {
		s.editor.Remove(userType.OID)
	}
	for _, configuration := range s.editor.ListSearchConfigurations(database.OID) {
		s.editor.Remove(configuration.OID)
	}
	for _, namespace := range s.editor.ListNamespaces(database.OID) {
		s.editor.Remove(namespace.OID)
	}
	s.editor.Remove(database.OID)
}

func (s *statement) renameDatabase(oldName, newName string) {
	database := requireOwner(s, s.resolveDatabase(oldName))
	s.requireNewDatabase(newName)
	if oldName == s.Environment.Database {
		fail(pgerrcode.FeatureNotSupported, "current database cannot be renamed")
	}
	updateDescriptor(s, database, func(d *schema.Database) { d.Name = newName })
}

func (s *statement) alterDatabaseSetting(alter *pg_query.AlterDatabaseSetStmt) {
	updateDescriptor(s, requireOwner(s, s.resolveDatabase(alter.Dbname)), func(d *schema.Database) {
		d.Settings = s.applySetting(d.Settings, alter.Setstmt)
	})
}

// applySetting returns the session defaults of a role or database after a SET or RESET.
func (s *statement) applySetting(settings map[string]string, set *pg_query.VariableSetStmt) map[string]string {
	name := strings.ToLower(set.Name)
	switch set.Kind {
	case pg_query.VariableSetKind_VAR_RESET_ALL:
		// As in PostgreSQL, the settings that the user may not change stay.
		maps.DeleteFunc(settings, func(name, _ string) bool { return s.CheckSettingReset(name) == nil })
		return settings
	case pg_query.VariableSetKind_VAR_RESET, pg_query.VariableSetKind_VAR_SET_DEFAULT:
		pgerror.Raise(s.CheckSettingReset(name))
		delete(settings, name)
		return settings
	}
	rejectIf(set.Kind != pg_query.VariableSetKind_VAR_SET_VALUE, "this form of SET as a session default")
	if settings == nil {
		settings = map[string]string{}
	}
	settings[name] = pgerror.Must(plan.FormatSettingArguments(s.resolver, name, set.Args))
	pgerror.Raise(s.CheckSetting(name, settings[name]))
	return settings
}
