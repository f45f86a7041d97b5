package schema

import "slices"

// WithAccessChanges returns c with the changes of roles, owners and privileges that lead from base to
// latest. c is base, or a transaction's uncommitted successor of it. The result is c itself if there are
// no such changes, and is never stored.
func (c *Catalog) WithAccessChanges(base, latest *Catalog) *Catalog {
	editor := c.Edit()
	for _, role := range base.ListRoles() {
		if latest.GetRole(role.OID) == nil {
			editor.Remove(role.OID)
		}
	}
	for _, changed := range latest.ListDescriptors() {
		oid := changed.GetObject().OID
		original, current := base.GetDescriptor(oid), c.GetDescriptor(oid)
		_, isRole := changed.(*Role)
		switch {
		case isRole && !Equal(original, changed):
			editor.Put(changed)
		case original != nil && current != nil && !original.GetObject().hasSameAccess(changed.GetObject()):
			merged := Clone(current)
			merged.GetObject().copyAccess(changed.GetObject())
			editor.Put(merged)
		}
	}
	if len(editor.ListChanged()) == 0 {
		return c
	}
	return editor.Catalog
}

func (o *Object) hasSameAccess(other *Object) bool {
	return o.Owner == other.Owner && o.RevokedFromOwner == other.RevokedFromOwner &&
		slices.Equal(o.Grants, other.Grants) && o.RowSecurity == other.RowSecurity
}

func (o *Object) copyAccess(source *Object) {
	o.Owner, o.RevokedFromOwner, o.Grants = source.Owner, source.RevokedFromOwner, source.Grants
	o.RowSecurity = source.RowSecurity
}
