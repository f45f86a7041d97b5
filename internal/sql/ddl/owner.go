package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

func (s *statement) alterOwner(alter *pg_query.AlterOwnerStmt) {
	if isTypeKind(alter.ObjectType) {
		s.changeOwner(s.resolveOwnedType(alter.Object.GetList().Items, alter.ObjectType), s.resolveRole(alter.Newowner))
		return
	}
	s.changeOwner(requireOwner(s, s.resolveContainer(alter.ObjectType, formatArgument(alter.Object))),
		s.resolveRole(alter.Newowner))
}

// changeOwner implements OWNER TO for descriptor, which the user owns. It must not achieve what a CREATE could not.
func (s *statement) changeOwner(descriptor schema.Descriptor, owner *schema.Role) {
	if descriptor.GetObject().Owner == owner.OID {
		return
	}
	s.requireMembership(owner)
	if user := s.getUser(); !user.Superuser {
		switch d := descriptor.(type) {
		case *schema.Table, *schema.Routine, *schema.UserType, *schema.SearchConfiguration:
			pgerror.Raise(s.editor.CheckPrivilege(owner.OID, s.editor.GetParent(d), schema.Create))
		case *schema.Publication:
			pgerror.Raise(s.editor.CheckPrivilege(owner.OID, s.getDatabase(), schema.Create))
		case *schema.Namespace:
			s.requirePrivilege(s.getDatabase(), schema.Create)
		case *schema.Database:
			if !user.CanCreateDatabase {
				fail(pgerrcode.InsufficientPrivilege, "permission denied to change owner of database")
			}
		}
	}
	s.setOwner(descriptor, owner)
}

// requirePrivilegesOf is stricter than requireMembership, since a membership need not be inherited.
func (s *statement) requirePrivilegesOf(role *schema.Role) *schema.Role {
	if !s.getUser().Superuser && !s.editor.HasPrivilegesOf(s.user, role.OID) {
		fail(pgerrcode.InsufficientPrivilege, `must have privileges of role "%s"`, role.Name)
	}
	return role
}

// setOwner also transfers a table's sequences, and a database's namespace "public" if its owner has that.
func (s *statement) setOwner(descriptor schema.Descriptor, owner *schema.Role) {
	checkPublicationOwner(descriptor, owner)
	updateDescriptor(s, descriptor, func(d schema.Descriptor) {
		object := d.GetObject()
		grants := object.Grants
		object.Owner, object.Grants = owner.OID, nil
		for _, grant := range grants {
			if grant.Grantor == owner.OID {
				grant.Grantor = 0
			}
			object.Grants = mergeGrant(object.Grants, grant)
		}
		foldOwnerGrants(object)
	})
	old := descriptor.GetObject()
	for _, sequence := range s.editor.ListOwnedSequences(old.OID) {
		s.setOwner(sequence, owner)
	}
	public := s.editor.FindNamespace(old.OID, schema.PublicNamespaceName)
	if public != nil && public.Owner == old.Owner {
		s.setOwner(public, owner)
	}
}

// listLocalObjects returns all databases, and the namespaces and relations of the current one.
func (s *statement) listLocalObjects() []schema.Descriptor {
	database := s.getDatabase().OID
	return slices.DeleteFunc(s.editor.ListDescriptors(), func(descriptor schema.Descriptor) bool {
		switch d := descriptor.(type) {
		case *schema.Database:
			return false
		case *schema.Namespace:
			return d.Database != database
		case *schema.Publication:
			return d.Database != database
		case *schema.Subscription:
			return d.Database != database
		case *schema.Table, *schema.Routine, *schema.UserType, *schema.SearchConfiguration:
			return s.editor.GetParent(d).(*schema.Namespace).Database != database
		}
		return true
	})
}

func (s *statement) resolveFormerOwners(names []*pg_query.Node) (roles []schema.OID) {
	for _, name := range names {
		role := s.requirePrivilegesOf(s.resolveRole(name.GetRoleSpec()))
		if role.OID == schema.RootRoleOID {
			fail(pgerrcode.DependentObjectsStillExist,
				"the objects owned by role %s are required by the database system", role.Name)
		}
		roles = append(roles, role.OID)
	}
	return roles
}

func (s *statement) reassignOwned(reassign *pg_query.ReassignOwnedStmt) {
	roles, owner := s.resolveFormerOwners(reassign.Roles), s.requirePrivilegesOf(s.resolveRole(reassign.Newrole))
	for _, descriptor := range s.listLocalObjects() {
		switch _, isNamespace := descriptor.(*schema.Namespace); {
		case !slices.Contains(roles, descriptor.GetObject().Owner):
		case isNamespace: // PostgreSQL checks nothing further for the other kinds.
			s.changeOwner(descriptor, owner)
		default:
			s.setOwner(descriptor, owner)
		}
	}
}

func (s *statement) dropOwned(drop *pg_query.DropOwnedStmt) {
	roles, d := s.resolveFormerOwners(drop.Roles), &dropper{statement: s, cascades: isCascade(drop.Behavior)}
	database := s.getDatabase().OID
	ownedTypes := slices.DeleteFunc(s.editor.ListUserTypes(database),
		func(u *schema.UserType) bool { return !slices.Contains(roles, u.Owner) })
	for _, userType := range ownedTypes { // A domain over a dropped row type then needs no CASCADE.
		s.editor.Remove(userType.OID)
	}
	d.dropRelations(slices.DeleteFunc(s.editor.ListTables(database),
		func(t *schema.Table) bool { return !slices.Contains(roles, t.Owner) })...)
	dropTypes(d, ownedTypes)
	for _, routine := range s.editor.ListRoutines(database) {
		if slices.Contains(roles, routine.Owner) {
			s.editor.Remove(routine.OID)
		}
	}
	for _, configuration := range s.editor.ListSearchConfigurations(database) {
		if slices.Contains(roles, configuration.Owner) {
			d.dropConfiguration(configuration)
		}
	}
	for _, publication := range s.editor.ListPublications(database) {
		if slices.Contains(roles, publication.Owner) {
			s.dropPublication(publication)
		}
	}
	for _, namespace := range s.editor.ListNamespaces(database) {
		if slices.Contains(roles, namespace.Owner) {
			d.dropNamespace(namespace)
		}
	}
	isGrantee := func(grant schema.Grant) bool { return slices.Contains(roles, grant.Grantee) }
	for _, descriptor := range s.listLocalObjects() {
		if slices.ContainsFunc(descriptor.GetObject().Grants, isGrantee) {
			updateDescriptor(s, descriptor, func(d schema.Descriptor) {
				d.GetObject().Grants = slices.DeleteFunc(d.GetObject().Grants, isGrantee)
				removeUnsupportedGrants(d.GetObject())
			})
		}
	}
	s.removeDefaultGrants(func(rule *schema.DefaultGrant) bool {
		rule.Grants = slices.DeleteFunc(rule.Grants, isGrantee)
		return rule.IsRedundant() || slices.Contains(roles, rule.Creator)
	})
}
