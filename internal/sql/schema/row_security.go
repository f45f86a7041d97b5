package schema

// RowSecurity holds the flags of ENABLE and FORCE ROW LEVEL SECURITY.
type RowSecurity struct{ IsEnabled, IsForced bool }

// IsDeniedByRowSecurity reports whether role may neither read nor write any row of table. There are no policies, so
// that holds for each role to which row security applies.
func (c *Catalog) IsDeniedByRowSecurity(role OID, table *Table) bool {
	if !table.RowSecurity.IsEnabled {
		return false
	}
	if r := c.GetRole(role); r != nil && (r.Superuser || r.BypassesRowSecurity) {
		return false
	}
	return table.RowSecurity.IsForced || !c.HasPrivilegesOf(role, table.Owner)
}

// CanSelectRows reports whether a query of table by role returns its rows.
func (c *Catalog) CanSelectRows(role OID, table *Table) bool {
	return c.HasPrivilege(role, table, Select) && !c.IsDeniedByRowSecurity(role, table)
}
