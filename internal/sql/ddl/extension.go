package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
)

// The functions of an extension are built in, so these statements change only what the catalog and dumps show.

// skipLanguageExtension accepts any statement on plpgsql, which schema files of Rails name whether or not they use it.
func (s *statement) skipLanguageExtension(name string) bool {
	if name == "plpgsql" {
		s.addNotice(pgerrcode.SuccessfulCompletion,
			`extension "%s" is not installed; functions and DO blocks are not supported`, name)
	}
	return name == "plpgsql"
}

func (s *statement) createExtension(create *pg_query.CreateExtensionStmt) {
	name, database := create.Extname, s.getDatabase()
	if s.skipLanguageExtension(name) {
		return
	}
	if isInstalled := database.FindExtension(name) != nil; isInstalled && create.IfNotExists {
		s.addNotice(pgerrcode.DuplicateObject, `extension "%s" already exists, skipping`, name)
		return
	} else if isInstalled {
		fail(pgerrcode.DuplicateObject, `extension "%s" already exists`, name)
	}
	available, options := builtin.FindExtension(name), indexOptions(create.Options)
	rejectIf(available == nil, `extension "%s"`, name)
	if version := options["new_version"]; version != nil {
		rejectIf(formatArgument(version) != available.Version, `version "%s" of extension "%s"`, formatArgument(version), name)
	}
	namespace := s.resolveExtensionNamespace(options["schema"])
	s.requirePrivilege(database, schema.Create)
	updateDescriptor(s, database, func(d *schema.Database) {
		d.Extensions = append(d.Extensions,
			schema.Extension{OID: s.allocateOID(), Name: name, Namespace: namespace, Comment: available.Comment})
	})
}

// resolveExtensionNamespace returns schema.Extension.Namespace for the option SCHEMA, which may be nil.
func (s *statement) resolveExtensionNamespace(option *pg_query.Node) schema.OID {
	if option == nil {
		namespace := s.resolver.FindDefaultNamespace()
		if namespace == nil {
			fail(pgerrcode.InvalidSchemaName, "no schema has been selected to create in")
		}
		return namespace.OID
	} else if formatArgument(option) == "pg_catalog" {
		return 0
	}
	return pgerror.Must(s.resolver.ResolveNamespace(formatArgument(option))).OID
}

// updateExtension calls modify with a copy of the current database, in which the extension name must be installed.
func (s *statement) updateExtension(name string, modify func(*schema.Database)) {
	if s.skipLanguageExtension(name) {
		return
	} else if s.getDatabase().FindExtension(name) == nil {
		fail(pgerrcode.UndefinedObject, `extension "%s" does not exist`, name)
	}
	s.requirePrivilege(s.getDatabase(), schema.Create)
	updateDescriptor(s, s.getDatabase(), modify)
}

func (s *statement) dropExtension(name string) {
	s.updateExtension(name, func(d *schema.Database) { removeExtension(d, name) })
}

func removeExtension(database *schema.Database, name string) {
	database.Extensions = slices.DeleteFunc(database.Extensions, func(e schema.Extension) bool { return e.Name == name })
}

func (d *dropper) dropDependentExtensions(namespace schema.OID) {
	for _, extension := range d.getDatabase().Extensions {
		if extension.Namespace == namespace {
			d.requireCascade("extension " + extension.Name)
			updateDescriptor(d.statement, d.getDatabase(), func(database *schema.Database) { removeExtension(database, extension.Name) })
		}
	}
}
