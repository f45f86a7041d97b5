package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

// md5HashLength is the length of a password in PostgreSQL's MD5 form.
const md5HashLength = len("md5") + 32

func (s *statement) getUser() *schema.Role {
	user := s.base.GetRole(s.user)
	if user == nil {
		fail(pgerrcode.InsufficientPrivilege, "the current role was dropped")
	}
	return user
}

// predefinedRoles are those of PostgreSQL 15, none of which exists here.
var predefinedRoles = []string{
	"pg_checkpoint", "pg_database_owner", "pg_execute_server_program", "pg_monitor", "pg_read_all_data", "pg_read_all_settings",
	"pg_read_all_stats", "pg_read_server_files", "pg_signal_backend", "pg_stat_scan_tables", "pg_write_all_data", "pg_write_server_files",
}

func (s *statement) resolveRoleName(name string) *schema.Role {
	role := s.editor.FindRole(name)
	if role == nil && slices.Contains(predefinedRoles, name) {
		pgerror.Raise(pgerror.Unsupported("the predefined role %s", name))
	} else if role == nil {
		fail(pgerrcode.UndefinedObject, `role "%s" does not exist`, name)
	}
	return role
}

func (s *statement) resolveRole(role *pg_query.RoleSpec) *schema.Role {
	switch role.Roletype {
	case pg_query.RoleSpecType_ROLESPEC_CSTRING:
		return s.resolveRoleName(role.Rolename)
	case pg_query.RoleSpecType_ROLESPEC_PUBLIC:
		return s.resolveRoleName("public")
	case pg_query.RoleSpecType_ROLESPEC_SESSION_USER:
		return s.resolveRoleName(s.Context.Session.SessionUser())
	}
	return s.getUser()
}

func (s *statement) requireMembership(role *schema.Role) *schema.Role {
	if !s.editor.CanSetRole(s.user, role.OID) {
		fail(pgerrcode.InsufficientPrivilege, `must be member of role "%s"`, role.Name)
	}
	return role
}

// hasAdminOption reports whether the user may grant role. Only a superuser administers a superuser.
func (s *statement) hasAdminOption(role *schema.Role) bool {
	return s.getUser().Superuser ||
		!role.Superuser && slices.ContainsFunc(s.editor.ListMemberships(s.user, true), func(member schema.OID) bool {
			return slices.Contains(s.editor.GetRole(member).MemberOf, schema.Membership{Role: role.OID, Admin: true})
		})
}

// requireRoleManager follows PostgreSQL 16: CREATEROLE manages only the roles that it may grant.
func (s *statement) requireRoleManager(role *schema.Role) {
	if user := s.getUser(); !user.Superuser && !(user.CanCreateRole && s.hasAdminOption(role) && !role.CanReplicate) {
		fail(pgerrcode.InsufficientPrivilege, `permission denied to change role "%s"`, role.Name)
	}
}

func (s *statement) requireNewRole(name string) {
	if strings.HasPrefix(name, "pg_") {
		fail(pgerrcode.ReservedName, `role name "%s" is reserved`, name)
	}
	if s.editor.FindRole(name) != nil {
		fail(pgerrcode.DuplicateObject, `role "%s" already exists`, name)
	}
}

func (s *statement) createRole(create *pg_query.CreateRoleStmt) {
	user, options := s.getUser(), indexOptions(create.Options)
	if !user.Superuser && !user.CanCreateRole {
		fail(pgerrcode.InsufficientPrivilege, "permission denied to create role")
	}
	s.requireNewRole(create.Role)
	role := &schema.Role{Object: schema.Object{OID: s.allocateOID(), Name: create.Role}, Inherit: true,
		CanLogin: create.StmtType == pg_query.RoleStmtType_ROLESTMT_USER}
	s.setRoleOptions(role, options)
	s.editor.Put(role)
	if !user.Superuser {
		updateDescriptor(s, user, func(r *schema.Role) {
			r.MemberOf = append(r.MemberOf, schema.Membership{Role: role.OID, Admin: true})
		})
	}
	for _, group := range options["addroleto"].GetList().GetItems() {
		s.setMembership(s.resolveRole(group.GetRoleSpec()), role, true, false)
	}
	for _, name := range []string{"rolemembers", "adminmembers"} {
		for _, member := range options[name].GetList().GetItems() {
			s.setMembership(role, s.resolveRole(member.GetRoleSpec()), true, name == "adminmembers")
		}
	}
}

func (s *statement) setRoleOptions(role *schema.Role, options map[string]*pg_query.Node) {
	user := s.getUser()
	for name, argument := range options {
		isOn := argument.GetBoolean().GetBoolval()
		// A role cannot give away an attribute that it lacks.
		setAttribute := func(attribute *bool, userHasIt bool) {
			if *attribute != isOn && !userHasIt && !user.Superuser {
				fail(pgerrcode.InsufficientPrivilege, "permission denied to change the role attribute %s",
					strings.ToUpper(name))
			}
			*attribute = isOn
		}
		switch name {
		case "password":
			role.Verifier = choose(s, func() string { return makeVerifier(argument.GetString_().GetSval()) })
		case "canlogin":
			role.CanLogin = isOn
		case "inherit":
			role.Inherit = isOn
		case "superuser":
			setAttribute(&role.Superuser, false)
		case "createdb":
			setAttribute(&role.CanCreateDatabase, user.CanCreateDatabase)
		case "createrole":
			setAttribute(&role.CanCreateRole, user.CanCreateRole)
		case "connectionlimit":
			rejectIf(formatArgument(argument) != "-1", "CONNECTION LIMIT")
		case "validUntil":
			rejectIf(formatArgument(argument) != "infinity", "VALID UNTIL")
		case "bypassrls":
			setAttribute(&role.BypassesRowSecurity, false)
		case "isreplication":
			setAttribute(&role.CanReplicate, false)
		}
	}
	if role.OID == schema.RootRoleOID && !(role.Superuser && role.CanLogin) {
		fail(pgerrcode.InsufficientPrivilege, `role "%s" must remain a superuser that can log in`, role.Name)
	}
}

// makeVerifier accepts a password in clear or as a SCRAM verifier. An empty password is none.
func makeVerifier(password string) string {
	rejectIf(strings.HasPrefix(password, "md5") && len(password) == md5HashLength, "an MD5 password hash")
	if _, isVerifier := schema.ParseVerifier(password); isVerifier || password == "" {
		return password
	}
	return schema.NewVerifier(password)
}

func (s *statement) alterRole(alter *pg_query.AlterRoleStmt) {
	role, options := s.resolveRole(alter.Role), indexOptions(alter.Options)
	if _, setsPassword := options["password"]; role.OID != s.user || !setsPassword || len(options) > 1 {
		s.requireRoleManager(role)
	}
	role = updateDescriptor(s, role, func(r *schema.Role) { s.setRoleOptions(r, options) })
	for _, member := range options["rolemembers"].GetList().GetItems() {
		s.setMembership(role, s.resolveRole(member.GetRoleSpec()), alter.Action > 0, false)
	}
}

func (s *statement) alterRoleSetting(alter *pg_query.AlterRoleSetStmt) {
	rejectIf(alter.Role == nil, "ALTER ROLE ALL")
	rejectIf(alter.Database != "", "ALTER ROLE ... IN DATABASE")
	role := s.resolveRole(alter.Role)
	if role.OID != s.user {
		s.requireRoleManager(role)
	}
	updateDescriptor(s, role, func(r *schema.Role) { r.Settings = s.applySetting(r.Settings, alter.Setstmt) })
}

func (s *statement) isRoleInUse(role *schema.Role) bool {
	return role.OID == schema.RootRoleOID || role.OID == s.user || role.Name == s.Context.Session.SessionUser()
}

func (s *statement) renameRole(oldName, newName string) {
	role := s.resolveRoleName(oldName)
	rejectIf(s.isRoleInUse(role), "renaming root or the current user")
	s.requireRoleManager(role)
	s.requireNewRole(newName)
	updateDescriptor(s, role, func(r *schema.Role) { r.Name = newName })
}

func (s *statement) dropRoles(drop *pg_query.DropRoleStmt) {
	for _, name := range drop.Roles {
		s.skipOn(drop.MissingOk, undefinedCodes, func() { s.dropRole(s.resolveRole(name.GetRoleSpec())) })
	}
}

func (s *statement) dropRole(role *schema.Role) {
	s.requireRoleManager(role)
	if s.isRoleInUse(role) {
		fail(pgerrcode.ObjectInUse, "root and the current user cannot be dropped")
	}
	isMembership := func(membership schema.Membership) bool { return membership.Role == role.OID }
	for _, descriptor := range s.editor.ListDescriptors() {
		if member, ok := descriptor.(*schema.Role); ok && slices.ContainsFunc(member.MemberOf, isMembership) {
			updateDescriptor(s, member, func(r *schema.Role) {
				r.MemberOf = slices.DeleteFunc(r.MemberOf, isMembership)
			})
		}
		if use := describeRoleUse(descriptor, role.OID); use != "" {
			pgerror.Raise(&pgerror.Error{Code: pgerrcode.DependentObjectsStillExist,
				Detail:  use + " " + describeObject(descriptor),
				Message: `role "` + role.Name + `" cannot be dropped because some objects depend on it`})
		}
	}
	s.editor.Remove(role.OID)
}

// describeRoleUse returns "" if descriptor does not refer to role.
func describeRoleUse(descriptor schema.Descriptor, role schema.OID) string {
	isGrantee := func(grant schema.Grant) bool { return grant.Grantee == role }
	isInRule := func(rule schema.DefaultGrant) bool {
		return rule.Creator == role || slices.ContainsFunc(rule.Grants, isGrantee)
	}
	switch database, isDatabase := descriptor.(*schema.Database); {
	case descriptor.GetObject().Owner == role:
		return "owner of"
	case slices.ContainsFunc(descriptor.GetObject().Grants, isGrantee):
		return "privileges for"
	case isDatabase && slices.ContainsFunc(database.DefaultGrants, isInRule):
		return "default privileges in"
	}
	return ""
}

func (s *statement) grantRoles(grant *pg_query.GrantRoleStmt) {
	s.checkGrantor(grant.Grantor)
	withAdmin := false
	for name, argument := range indexOptions(grant.Opt) {
		isOn := argument.GetBoolean().GetBoolval()
		rejectIf(name != "admin" && !isOn, "a membership without the %s option", strings.ToUpper(name))
		withAdmin = withAdmin || name == "admin" && isOn == grant.IsGrant
	}
	for _, granted := range grant.GrantedRoles {
		for _, member := range grant.GranteeRoles {
			s.setMembership(s.resolveRoleName(granted.GetAccessPriv().PrivName), s.resolveRole(member.GetRoleSpec()),
				grant.IsGrant, withAdmin)
		}
	}
}

// setMembership grants or revokes group. withAdmin adds the admin option to a grant, and limits a
// revocation to that option.
func (s *statement) setMembership(group, member *schema.Role, isGrant, withAdmin bool) {
	if !s.hasAdminOption(group) {
		fail(pgerrcode.InsufficientPrivilege, `must have admin option on role "%s"`, group.Name)
	}
	if isGrant && slices.Contains(s.editor.ListMemberships(group.OID, false), member.OID) {
		fail(pgerrcode.InvalidGrantOperation, `role "%s" is a member of role "%s"`, group.Name, member.Name)
	}
	updateDescriptor(s, member, func(r *schema.Role) {
		switch i := slices.IndexFunc(r.MemberOf, func(m schema.Membership) bool { return m.Role == group.OID }); {
		case i < 0 && isGrant:
			r.MemberOf = append(r.MemberOf, schema.Membership{Role: group.OID, Admin: withAdmin})
		case i >= 0 && withAdmin:
			r.MemberOf[i].Admin = isGrant
		case i >= 0 && !isGrant:
			r.MemberOf = slices.Delete(r.MemberOf, i, i+1)
		}
	})
}
