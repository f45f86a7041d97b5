package schema

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// Privileges is a set of privileges on one object.
type Privileges uint16

// The privileges, in the order of their letters in an aclitem.
const (
	Insert Privileges = 1 << iota
	Select
	Update
	Delete
	Truncate
	References
	CreateTrigger
	Usage
	Create
	Temporary
	Connect
	Execute
)

// PrivilegeLetters and PrivilegeNames describe the privilege 1<<i at index i.
const PrivilegeLetters = "arwdDxtUCTcX"

var PrivilegeNames = []string{"INSERT", "SELECT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER",
	"USAGE", "CREATE", "TEMPORARY", "CONNECT", "EXECUTE"}

// ParsePrivilege returns the privilege name, in any case, or 0.
func ParsePrivilege(name string) Privileges {
	if strings.EqualFold(name, "temp") {
		return Temporary
	}
	if index := slices.Index(PrivilegeNames, strings.ToUpper(name)); index >= 0 {
		return 1 << index
	}
	return 0
}

// PublicRole is the grantee that stands for every role.
const PublicRole OID = 0

// Grant is the privileges of one grantee. Grantable is the subset held WITH GRANT OPTION.
type Grant struct {
	Grantee OID `json:",omitempty"`
	// Grantor is the role whose grant option was used, or zero for the owner.
	Grantor    OID `json:",omitempty"`
	Privileges Privileges
	Grantable  Privileges `json:",omitempty"`
}

// DefaultGrant gives Grants to each relation of Kind that Creator creates in Namespace, or in any
// namespace if that is zero.
type DefaultGrant struct {
	Creator, Namespace OID
	Kind               Kind
	Grants             []Grant
}

// RoutineGrantKind is the DefaultGrant.Kind of functions and procedures. Such a rule for all namespaces replaces
// NewDefaultRoutineGrants.
const RoutineGrantKind Kind = 'f'

// NewDefaultRoutineGrants returns the grants of a routine to which no rule applies.
func NewDefaultRoutineGrants() []Grant { return []Grant{{Privileges: Execute}} }

// ListImpliedGrants returns the Grants with which g has no effect.
func (g *DefaultGrant) ListImpliedGrants() []Grant {
	if g.Kind == RoutineGrantKind && g.Namespace == 0 {
		return NewDefaultRoutineGrants()
	}
	return nil
}

// IsRedundant reports whether g has no effect.
func (g *DefaultGrant) IsRedundant() bool { return slices.Equal(g.Grants, g.ListImpliedGrants()) }

// GetNoun returns what messages call descriptor: "table", "schema" and so on.
func GetNoun(descriptor Descriptor) string {
	switch d := descriptor.(type) {
	case *Database:
		return "database"
	case *Namespace:
		return "schema"
	case *Routine:
		if d.IsProcedure {
			return "procedure"
		}
		return "function"
	case *SearchConfiguration:
		return "text search configuration"
	case *Publication:
		return "publication"
	case *Subscription:
		return "subscription"
	case *UserType:
		return "type"
	case *Table:
		return d.GetSQLKind().String()
	}
	return "role"
}

// GetAllPrivileges returns the privileges that apply to descriptor.
func GetAllPrivileges(descriptor Descriptor) Privileges {
	if IsStandaloneType(descriptor) {
		return Usage
	}
	switch d := descriptor.(type) {
	case *Database:
		return Create | Temporary | Connect
	case *Namespace:
		return Usage | Create
	case *Routine:
		return Execute
	case *Table:
		if d.Kind == SequenceKind {
			return Select | Update | Usage
		}
		return Insert | Select | Update | Delete | Truncate | References | CreateTrigger
	}
	return 0
}

// IsSuperuser reports whether role exists and is a superuser.
func (c *Catalog) IsSuperuser(role OID) bool {
	descriptor := c.GetRole(role)
	return descriptor != nil && descriptor.Superuser
}

// ListMemberships returns role and the roles that it is a direct or indirect member of. With
// inheritedOnly it does not look beyond a NOINHERIT role.
func (c *Catalog) ListMemberships(role OID, inheritedOnly bool) []OID {
	roles := []OID{role}
	for i := 0; i < len(roles); i++ {
		member := c.GetRole(roles[i])
		if member == nil || inheritedOnly && !member.Inherit {
			continue
		}
		for _, membership := range member.MemberOf {
			if !slices.Contains(roles, membership.Role) {
				roles = append(roles, membership.Role)
			}
		}
	}
	return roles
}

// CanSetRole reports whether role may SET ROLE to target.
func (c *Catalog) CanSetRole(role, target OID) bool {
	return c.IsSuperuser(role) || slices.Contains(c.ListMemberships(role, false), target)
}

// HasPrivilegesOf reports whether role has the privileges of target, ownership included.
func (c *Catalog) HasPrivilegesOf(role, target OID) bool {
	return c.IsSuperuser(role) || slices.Contains(c.ListMemberships(role, true), target)
}

// GetExpressionRole returns the role as which maintenance evaluates the expressions and triggers of t: its owner. A partition
// also has those of its ancestors, so an ancestor's owner with fewer privileges takes precedence.
func (c *Catalog) GetExpressionRole(t *Table) OID {
	role := t.Owner
	for ancestor := c.getParentTable(t); ancestor != nil; ancestor = c.getParentTable(ancestor) {
		if c.HasPrivilegesOf(role, ancestor.Owner) && !c.IsSuperuser(ancestor.Owner) {
			role = ancestor.Owner
		}
	}
	return role
}

// FindUnrelatedOwner returns t or an ancestor whose owner lacks the privileges of role, or else nil.
func (c *Catalog) FindUnrelatedOwner(t *Table, role OID) *Table {
	for t != nil && c.HasPrivilegesOf(t.Owner, role) {
		t = c.getParentTable(t)
	}
	return t
}

// GetPrivileges returns the privileges that role holds on descriptor, and those that it may grant.
func (c *Catalog) GetPrivileges(role OID, descriptor Descriptor) (held, grantable Privileges) {
	object := descriptor.GetObject()
	if c.GetRole(role) == nil {
		return 0, 0
	}
	all := GetAllPrivileges(descriptor)
	if c.IsSuperuser(role) {
		return all, all
	}
	if c.HasPrivilegesOf(role, object.Owner) {
		held, grantable = all&^object.RevokedFromOwner, all
	}
	for _, grant := range object.Grants {
		if grant.Grantee == PublicRole || c.HasPrivilegesOf(role, grant.Grantee) {
			held, grantable = held|grant.Privileges, grantable|grant.Grantable
		}
	}
	return held, grantable
}

// HasPrivilege reports whether role holds at least one of privileges on descriptor.
func (c *Catalog) HasPrivilege(role OID, descriptor Descriptor, privileges Privileges) bool {
	held, _ := c.GetPrivileges(role, descriptor)
	return held&privileges != 0
}

// CanReadRows reports whether role could connect to the database of table and query it. Diagnostic
// views show keys, which are values of rows, only to such a role.
func (c *Catalog) CanReadRows(role OID, table *Table) bool {
	namespace := c.GetNamespace(table.Namespace)
	return c.CanSelectRows(role, table) && c.HasPrivilege(role, namespace, Usage) &&
		c.HasPrivilege(role, c.GetDatabase(namespace.Database), Connect)
}

// CheckPrivilege returns 42501 unless role holds at least one of privileges on descriptor.
func (c *Catalog) CheckPrivilege(role OID, descriptor Descriptor, privileges Privileges) error {
	if c.HasPrivilege(role, descriptor, privileges) {
		return nil
	}
	return pgerror.New(pgerrcode.InsufficientPrivilege, "permission denied for %s %s",
		GetNoun(descriptor), descriptor.GetObject().Name)
}

// CheckOwner returns 42501 unless role has the privileges of the owner of descriptor.
func (c *Catalog) CheckOwner(role OID, descriptor Descriptor) error {
	if c.HasPrivilegesOf(role, descriptor.GetObject().Owner) {
		return nil
	}
	return pgerror.New(pgerrcode.InsufficientPrivilege, "must be owner of %s %s",
		GetNoun(descriptor), descriptor.GetObject().Name)
}

// CanManageWorkOf reports whether user may see and cancel the sessions and jobs of role.
func (c *Catalog) CanManageWorkOf(user, role OID) bool {
	return c.IsSuperuser(user) || c.HasPrivilegesOf(user, role) && !c.IsSuperuser(role)
}
