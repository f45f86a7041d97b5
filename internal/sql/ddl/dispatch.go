package ddl

import (
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/parse"
)

// GetTag returns the command tag of node, or "" if this package does not execute it.
func GetTag(node *pg_query.Node) string {
	tag, _ := dispatchStatement(nil, node)
	return tag
}

// GetCommandName returns the command with tag as messages name it.
func GetCommandName(tag string) string { return strings.Replace(tag, "TRUNCATE TABLE", "TRUNCATE", 1) }

// getKeyword returns the SQL spelling of kind, such as "TABLE".
func getKeyword(kind pg_query.ObjectType) string {
	if kind == pg_query.ObjectType_OBJECT_MATVIEW {
		return "MATERIALIZED VIEW"
	}
	return strings.ReplaceAll(strings.TrimPrefix(kind.String(), "OBJECT_"), "_", " ")
}

func getGrantTag(isGrant bool) string {
	if isGrant {
		return "GRANT"
	}
	return "REVOKE"
}

// dispatchStatement returns the tag of node and the function that makes its edits in s.
func dispatchStatement(s *statement, node *pg_query.Node) (tag string, edit func()) {
	if tag, edit = dispatchRoutineStatement(s, node); tag != "" {
		return tag, edit
	} else if tag, edit = dispatchTriggerStatement(s, node); tag != "" {
		return tag, edit
	}
	if tag, edit = dispatchPublicationStatement(s, node); tag != "" {
		return tag, edit
	} else if tag, edit = dispatchConfigurationStatement(s, node); tag != "" {
		return tag, edit
	}
	switch n := node.Node.(type) {
	case *pg_query.Node_CreateStmt:
		return "CREATE TABLE", func() { s.createTable(n.CreateStmt) }
	case *pg_query.Node_DiscardStmt:
		return "DISCARD TEMP", func() { s.dropTemporaryRelations() }
	case *pg_query.Node_SelectStmt:
		if parse.FindIntoClause(n.SelectStmt) != nil {
			return "SELECT INTO", func() { s.createTableAs(parse.AsCreateTableAs(node)) }
		}
	case *pg_query.Node_RefreshMatViewStmt:
		return "REFRESH MATERIALIZED VIEW", func() { s.refreshMaterializedView(n.RefreshMatViewStmt) }
	case *pg_query.Node_CreateTableAsStmt:
		if n.CreateTableAsStmt.Objtype == pg_query.ObjectType_OBJECT_MATVIEW {
			return "CREATE MATERIALIZED VIEW", func() { s.createMaterializedView(n.CreateTableAsStmt) }
		}
		return "CREATE TABLE AS", func() { s.createTableAs(n.CreateTableAsStmt) }
	case *pg_query.Node_IndexStmt:
		return "CREATE INDEX", func() { s.createIndex(n.IndexStmt) }
	case *pg_query.Node_ViewStmt:
		return "CREATE VIEW", func() { s.createView(n.ViewStmt) }
	case *pg_query.Node_CreateSeqStmt:
		return "CREATE SEQUENCE", func() { s.createSequence(n.CreateSeqStmt) }
	case *pg_query.Node_CreateEnumStmt:
		return "CREATE TYPE", func() { s.createEnum(n.CreateEnumStmt) }
	case *pg_query.Node_AlterEnumStmt:
		return "ALTER TYPE", func() { s.alterEnum(n.AlterEnumStmt) }
	case *pg_query.Node_CompositeTypeStmt:
		return "CREATE TYPE", func() { s.createComposite(n.CompositeTypeStmt) }
	case *pg_query.Node_CreateDomainStmt:
		return "CREATE DOMAIN", func() { s.createDomain(n.CreateDomainStmt) }
	case *pg_query.Node_AlterDomainStmt:
		return "ALTER DOMAIN", func() { s.alterDomain(n.AlterDomainStmt) }
	case *pg_query.Node_CreateSchemaStmt:
		return "CREATE SCHEMA", func() { s.createNamespace(n.CreateSchemaStmt) }
	case *pg_query.Node_CreatedbStmt:
		return "CREATE DATABASE", func() { s.createDatabase(n.CreatedbStmt) }
	case *pg_query.Node_CreateExtensionStmt:
		return "CREATE EXTENSION", func() { s.createExtension(n.CreateExtensionStmt) }
	case *pg_query.Node_CreateRoleStmt:
		return "CREATE ROLE", func() { s.createRole(n.CreateRoleStmt) }
	case *pg_query.Node_AlterTableStmt:
		return "ALTER " + getKeyword(n.AlterTableStmt.Objtype), func() { s.alterTable(n.AlterTableStmt) }
	case *pg_query.Node_AlterSeqStmt:
		return "ALTER SEQUENCE", func() { s.alterSequence(n.AlterSeqStmt) }
	case *pg_query.Node_RenameStmt:
		return "ALTER " + getKeyword(getAlteredType(n.RenameStmt)), func() { s.renameObject(n.RenameStmt) }
	case *pg_query.Node_AlterObjectSchemaStmt:
		return "ALTER " + getKeyword(n.AlterObjectSchemaStmt.ObjectType), func() {
			s.setNamespace(n.AlterObjectSchemaStmt)
		}
	case *pg_query.Node_AlterOwnerStmt:
		return "ALTER " + getKeyword(n.AlterOwnerStmt.ObjectType), func() { s.alterOwner(n.AlterOwnerStmt) }
	case *pg_query.Node_AlterRoleStmt:
		return "ALTER ROLE", func() { s.alterRole(n.AlterRoleStmt) }
	case *pg_query.Node_AlterRoleSetStmt:
		return "ALTER ROLE", func() { s.alterRoleSetting(n.AlterRoleSetStmt) }
	case *pg_query.Node_AlterDatabaseSetStmt:
		return "ALTER DATABASE", func() { s.alterDatabaseSetting(n.AlterDatabaseSetStmt) }
	case *pg_query.Node_AlterDefaultPrivilegesStmt:
		return "ALTER DEFAULT PRIVILEGES", func() { s.alterDefaultPrivileges(n.AlterDefaultPrivilegesStmt) }
	case *pg_query.Node_DropStmt:
		return "DROP " + getKeyword(n.DropStmt.RemoveType), func() { s.dropObjects(n.DropStmt) }
	case *pg_query.Node_DropdbStmt:
		return "DROP DATABASE", func() { s.dropDatabase(n.DropdbStmt) }
	case *pg_query.Node_DropRoleStmt:
		return "DROP ROLE", func() { s.dropRoles(n.DropRoleStmt) }
	case *pg_query.Node_DropOwnedStmt:
		return "DROP OWNED", func() { s.dropOwned(n.DropOwnedStmt) }
	case *pg_query.Node_ReassignOwnedStmt:
		return "REASSIGN OWNED", func() { s.reassignOwned(n.ReassignOwnedStmt) }
	case *pg_query.Node_TruncateStmt:
		return "TRUNCATE TABLE", func() { s.truncateTables(n.TruncateStmt) }
	case *pg_query.Node_CommentStmt:
		return "COMMENT", func() { s.setComment(n.CommentStmt) }
	case *pg_query.Node_GrantStmt:
		return getGrantTag(n.GrantStmt.IsGrant), func() { s.grantPrivileges(n.GrantStmt) }
	case *pg_query.Node_GrantRoleStmt:
		return getGrantTag(n.GrantRoleStmt.IsGrant) + " ROLE", func() { s.grantRoles(n.GrantRoleStmt) }
	}
	return "", nil
}
