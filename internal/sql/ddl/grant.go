package ddl

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

// checkGrantor checks the GRANTED BY of a membership, which records no grantor.
func (s *statement) checkGrantor(grantor *pg_query.RoleSpec) {
	rejectIf(grantor != nil && s.resolveRole(grantor).OID != s.user && !s.getUser().Superuser,
		"GRANTED BY another role")
}

// getGrantKind returns the kind under which privileges treat relation: a view counts as a table.
func getGrantKind(relation *schema.Table) schema.Kind {
	if relation.Kind == schema.ViewKind {
		return schema.TableKind
	}
	return relation.Kind
}

func (s *statement) listGrantTargets(grant *pg_query.GrantStmt) (targets []schema.Descriptor) {
	kind, isRelation := relationKinds[grant.Objtype]
	for _, object := range grant.Objects {
		switch {
		case isTypeKind(grant.Objtype):
			targets = append(targets, s.resolveStandaloneType(object.GetList().Items, grant.Objtype))
		case isRoutineKind(grant.Objtype):
			targets = append(targets, s.listGrantedRoutines(grant, object)...)
		case !isRelation:
			targets = append(targets, s.resolveContainer(grant.Objtype, formatArgument(object)))
		case grant.Targtype == pg_query.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA:
			namespace := pgerror.Must(s.resolver.ResolveNamespace(formatArgument(object)))
			s.requirePrivilege(namespace, schema.Usage)
			for _, relation := range s.listRelations(namespace.OID) {
				if getGrantKind(relation) == kind {
					targets = append(targets, relation)
				}
			}
		case kind == schema.SequenceKind:
			targets = append(targets, s.resolveRelation(object.GetRangeVar(), kind))
		default:
			targets = append(targets, s.resolveRelation(object.GetRangeVar(), anyKind))
		}
	}
	return targets
}

func resolvePrivileges(grant *pg_query.GrantStmt, target schema.Descriptor) (privileges schema.Privileges) {
	all := schema.GetAllPrivileges(target)
	if len(grant.Privileges) == 0 {
		return all
	}
	for _, node := range grant.Privileges {
		name := node.GetAccessPriv().PrivName
		rejectIf(len(node.GetAccessPriv().Cols) > 0, "a column privilege")
		privilege := schema.ParsePrivilege(name)
		if privilege == 0 {
			fail(pgerrcode.SyntaxError, `unrecognized privilege type "%s"`, name)
		} else if privilege&all == 0 {
			fail(pgerrcode.InvalidGrantOperation, "invalid privilege type %s for %s",
				strings.ToUpper(name), schema.GetNoun(target))
		}
		privileges |= privilege
	}
	return privileges
}

func (s *statement) grantPrivileges(grant *pg_query.GrantStmt) {
	rejectIf(grant.Grantor != nil && s.resolveRole(grant.Grantor).OID != s.user, "GRANTED BY another role")
	for _, target := range s.listGrantTargets(grant) {
		requested := resolvePrivileges(grant, target)
		grantor, privileges := s.chooseGrantor(target, requested)
		if privileges == 0 || privileges != requested && len(grant.Privileges) > 0 {
			s.warnOfPartialGrant(grant.IsGrant, target, privileges)
		}
		updateDescriptor(s, target, func(d schema.Descriptor) {
			object := d.GetObject()
			all := schema.GetAllPrivileges(d)
			ownerGrant := schema.Grant{Grantee: object.Owner, Privileges: all &^ object.RevokedFromOwner}
			object.Grants = s.applyGrant(mergeGrant(object.Grants, ownerGrant), grant, grantor, privileges)
			object.RevokedFromOwner = all
			foldOwnerGrants(object)
			if removeUnsupportedGrants(object) && !isCascade(grant.Behavior) {
				pgerror.Raise(&pgerror.Error{Code: pgerrcode.DependentObjectsStillExist,
					Message: "dependent privileges exist", Hint: "Use CASCADE to revoke them too."})
			}
		})
	}
}

// foldOwnerGrants moves the privileges that object.Grants gives to the owner out of RevokedFromOwner.
func foldOwnerGrants(object *schema.Object) {
	isForOwner := func(grant schema.Grant) bool { return grant.Grantee == object.Owner }
	for _, grant := range object.Grants {
		if isForOwner(grant) {
			object.RevokedFromOwner &^= grant.Privileges
		}
	}
	object.Grants = slices.DeleteFunc(object.Grants, isForOwner)
}

// chooseGrantor returns 0 if the user acts as the owner, or else the role that can grant the most of requested.
func (s *statement) chooseGrantor(
	target schema.Descriptor, requested schema.Privileges,
) (grantor schema.OID, grantable schema.Privileges) {
	if s.editor.CheckOwner(s.user, target) == nil {
		return 0, requested
	}
	s.requirePrivilege(target, schema.GetAllPrivileges(target))
	grantor = s.user
	options := map[schema.OID]schema.Privileges{}
	for _, grant := range target.GetObject().Grants {
		options[grant.Grantee] |= grant.Grantable & requested
		hasMore := bits.OnesCount(uint(options[grant.Grantee])) > bits.OnesCount(uint(grantable))
		if hasMore && s.editor.HasPrivilegesOf(s.user, grant.Grantee) {
			grantor, grantable = grant.Grantee, options[grant.Grantee]
		}
	}
	return grantor, grantable
}

func (s *statement) warnOfPartialGrant(isGrant bool, target schema.Descriptor, applied schema.Privileges) {
	code, quantifier, participle := pgerrcode.PrivilegeNotRevoked, "not all", "could be revoked"
	if isGrant {
		code, participle = pgerrcode.PrivilegeNotGranted, "were granted"
	}
	if applied == 0 {
		quantifier = "no"
	}
	s.addNotice(code, `%s privileges %s for "%s"`, quantifier, participle, target.GetObject().Name)
}

// removeUnsupportedGrants removes the privileges that no chain of grant options from the owner
// supports, and reports whether there were any.
func removeUnsupportedGrants(object *schema.Object) (hasRemoved bool) {
	grantable := map[schema.OID]schema.Privileges{0: ^schema.Privileges(0)}
	for range object.Grants {
		for _, grant := range object.Grants {
			grantable[grant.Grantee] |= grant.Grantable & grantable[grant.Grantor]
		}
	}
	for i := range object.Grants {
		grant := &object.Grants[i]
		hasRemoved = hasRemoved || grant.Privileges&^grantable[grant.Grantor] != 0
		grant.Privileges = grant.Privileges & grantable[grant.Grantor]
		grant.Grantable = grant.Grantable & grantable[grant.Grantor]
	}
	object.Grants = slices.DeleteFunc(object.Grants, func(g schema.Grant) bool { return g.Privileges == 0 })
	return hasRemoved
}

// editGrant applies modify to the entry of grantee and grantor, which it creates or removes as needed.
func editGrant(grants []schema.Grant, grantee, grantor schema.OID, modify func(*schema.Grant)) []schema.Grant {
	position := slices.IndexFunc(grants, func(g schema.Grant) bool {
		return g.Grantee == grantee && g.Grantor == grantor
	})
	if position < 0 {
		position, grants = len(grants), append(grants, schema.Grant{Grantee: grantee, Grantor: grantor})
	}
	modify(&grants[position])
	return slices.DeleteFunc(grants, func(g schema.Grant) bool { return g.Privileges == 0 })
}

func (s *statement) listGrantees(grant *pg_query.GrantStmt) (grantees []schema.OID) {
	for _, node := range grant.Grantees {
		grantee := schema.PublicRole
		if node.GetRoleSpec().Roletype != pg_query.RoleSpecType_ROLESPEC_PUBLIC {
			grantee = s.resolveRole(node.GetRoleSpec()).OID
		}
		grantees = append(grantees, grantee)
	}
	return grantees
}

func (s *statement) applyGrant(
	grants []schema.Grant, grant *pg_query.GrantStmt, grantor schema.OID, privileges schema.Privileges,
) []schema.Grant {
	for _, grantee := range s.listGrantees(grant) {
		if grantee == schema.PublicRole && grant.IsGrant && grant.GrantOption {
			fail(pgerrcode.InvalidGrantOperation, "grant options can only be granted to roles")
		}
		grants = editGrant(grants, grantee, grantor, func(g *schema.Grant) {
			switch {
			case grant.IsGrant && grant.GrantOption:
				g.Privileges, g.Grantable = g.Privileges|privileges, g.Grantable|privileges
			case grant.IsGrant:
				g.Privileges |= privileges
			case grant.GrantOption:
				g.Grantable &^= privileges
			default:
				g.Privileges, g.Grantable = g.Privileges&^privileges, g.Grantable&^privileges
			}
		})
	}
	return grants
}

func (s *statement) alterDefaultPrivileges(alter *pg_query.AlterDefaultPrivilegesStmt) {
	kind, ok := relationKinds[alter.Action.Objtype]
	var example schema.Descriptor = &schema.Table{Kind: kind}
	if isRoutineKind(alter.Action.Objtype) {
		kind, ok, example = schema.RoutineGrantKind, true, &schema.Routine{}
	}
	rejectIf(!ok, "ALTER DEFAULT PRIVILEGES for object type %s", getKeyword(alter.Action.Objtype))
	privileges, options := resolvePrivileges(alter.Action, example), indexOptions(alter.Options)
	creators, namespaces := []schema.OID{s.user}, []schema.OID{0}
	for i, role := range options["roles"].GetList().GetItems() {
		creators = append(creators[:i], s.requireMembership(s.resolveRole(role.GetRoleSpec())).OID)
	}
	for i, name := range listStrings(options["schemas"].GetList().GetItems()) {
		namespaces = append(namespaces[:i], pgerror.Must(s.resolver.ResolveNamespace(name)).OID)
	}
	updateDescriptor(s, s.getDatabase(), func(d *schema.Database) {
		for _, creator := range creators {
			for _, namespace := range namespaces {
				revokesFromOwner := !alter.Action.IsGrant && slices.Contains(s.listGrantees(alter.Action), creator)
				rejectIf(revokesFromOwner && namespace == 0, "revoking a default privilege from the owner")
				rule := getDefaultGrant(d, schema.DefaultGrant{Creator: creator, Namespace: namespace, Kind: kind})
				rule.Grants = s.applyGrant(rule.Grants, alter.Action, 0, privileges)
			}
		}
	})
	s.removeDefaultGrants((*schema.DefaultGrant).IsRedundant)
}

// getDefaultGrant returns the rule of database that has the key of empty, after adding empty if there is none.
func getDefaultGrant(database *schema.Database, empty schema.DefaultGrant) *schema.DefaultGrant {
	for i, rule := range database.DefaultGrants {
		if rule.Creator == empty.Creator && rule.Namespace == empty.Namespace && rule.Kind == empty.Kind {
			return &database.DefaultGrants[i]
		}
	}
	empty.Grants = empty.ListImpliedGrants()
	database.DefaultGrants = append(database.DefaultGrants, empty)
	return &database.DefaultGrants[len(database.DefaultGrants)-1]
}

// removeDefaultGrants removes the rules for which edit, which may modify them, returns true.
func (s *statement) removeDefaultGrants(edit func(*schema.DefaultGrant) bool) {
	updateDescriptor(s, s.getDatabase(), func(d *schema.Database) {
		var kept []schema.DefaultGrant
		for _, rule := range d.DefaultGrants {
			if !edit(&rule) {
				kept = append(kept, rule)
			}
		}
		d.DefaultGrants = kept
	})
}

func (s *statement) applyDefaultGrants(created *schema.Table) {
	s.applyDefaultGrantsTo(&created.Object, created.Namespace, getGrantKind(created))
}

func (s *statement) applyDefaultGrantsTo(created *schema.Object, namespace schema.OID, kind schema.Kind) {
	for _, rule := range s.getDatabase().DefaultGrants {
		if rule.Creator != created.Owner || rule.Kind != kind || rule.Namespace != 0 && rule.Namespace != namespace {
			continue
		}
		for _, grant := range rule.Grants {
			created.Grants = mergeGrant(created.Grants, grant)
		}
	}
	foldOwnerGrants(created)
}

func mergeGrant(grants []schema.Grant, added schema.Grant) []schema.Grant {
	return editGrant(grants, added.Grantee, added.Grantor, func(g *schema.Grant) {
		g.Privileges, g.Grantable = g.Privileges|added.Privileges, g.Grantable|added.Grantable
	})
}
