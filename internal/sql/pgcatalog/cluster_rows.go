package pgcatalog

import (
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

func addNamespaces(s *rowSet) {
	for _, name := range slices.Sorted(maps.Keys(systemNamespaceOIDs)) {
		s.add("oid", systemNamespaceOIDs[name], "nspname", name)
	}
	for _, namespace := range s.Catalog.ListNamespaces(s.Database) {
		s.add("oid", namespace.OID, "nspname", namespace.Name, "nspowner", namespace.Owner,
			"nspacl", s.listACL(namespace))
	}
}

func addDatabases(s *rowSet) {
	for _, database := range s.Catalog.ListDatabases() {
		s.add("oid", database.OID, "datname", database.Name, "datdba", database.Owner, "datacl", s.listACL(database))
	}
}

func listSettings(settings map[string]string) []string {
	return mapSlice(slices.Sorted(maps.Keys(settings)), func(name string) string { return name + "=" + settings[name] })
}

func (s *rowSet) addRole(role *schema.Role) row {
	return s.add("oid", role.OID, "rolname", role.Name, "rolsuper", role.Superuser, "rolinherit", role.Inherit,
		"rolcanlogin", role.CanLogin, "rolcreaterole", role.CanCreateRole, "rolcreatedb", role.CanCreateDatabase,
		"rolbypassrls", role.BypassesRowSecurity, "rolreplication", role.CanReplicate)
}

func addRoles(s *rowSet) {
	for _, role := range s.Catalog.ListRoles() {
		s.addRole(role).set("rolconfig", listSettings(role.Settings))
	}
}

// verifierTableOID is that of pg_authid, and verifierViewOID that of pg_shadow, which reads it.
const verifierTableOID, verifierViewOID = 1260, 12088

// addRolesWithVerifiers is the only row source that exposes password verifiers.
func addRolesWithVerifiers(s *rowSet) {
	if !s.Catalog.IsSuperuser(s.User) {
		pgerror.Raise(pgerror.New(pgerrcode.InsufficientPrivilege, "permission denied for table pg_authid"))
	}
	for _, role := range s.Catalog.ListRoles() {
		s.addRole(role).set("rolpassword", nullIfEmpty(role.Verifier))
	}
}

func addMemberships(s *rowSet) {
	for _, role := range s.Catalog.ListRoles() {
		for _, membership := range role.MemberOf {
			s.add("roleid", membership.Role, "member", role.OID, "admin_option", membership.Admin)
		}
	}
}

func addRoleSettings(s *rowSet) {
	addSettings := func(column string, oid schema.OID, settings map[string]string) {
		if len(settings) > 0 {
			s.add(column, oid, "setconfig", listSettings(settings))
		}
	}
	for _, database := range s.Catalog.ListDatabases() {
		addSettings("setdatabase", database.OID, database.Settings)
	}
	for _, role := range s.Catalog.ListRoles() {
		addSettings("setrole", role.OID, role.Settings)
	}
}

func addSharedDescriptions(s *rowSet) {
	for _, database := range s.Catalog.ListDatabases() {
		s.addDescription("pg_database", database.OID, database.Comment)
	}
}

func addDefaultPrivileges(s *rowSet) {
	for _, database := range s.Catalog.ListDatabases() {
		for i, rule := range database.DefaultGrants {
			grants := rule.Grants
			if rule.Namespace == 0 && rule.Kind == schema.RoutineGrantKind {
				grants = addOwnerGrant(&schema.Routine{Object: schema.Object{Owner: rule.Creator, Grants: grants}})
			} else if rule.Namespace == 0 {
				grants = addOwnerGrant(&schema.Table{
					Object: schema.Object{Owner: rule.Creator, Grants: grants}, Kind: rule.Kind,
				})
			}
			if database.OID == s.Database && len(grants) > 0 {
				s.add("oid", int(schema.FirstUserOID)+i, "defaclrole", rule.Creator, "defaclnamespace", rule.Namespace,
					"defaclobjtype", rule.Kind, "defaclacl", s.formatGrants(grants, rule.Creator))
			}
		}
	}
}
