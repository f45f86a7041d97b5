package executor

import (
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
)

// confinement keeps the code in a table from running with the privileges of a job that writes to it.
type confinement struct {
	isEnabled bool
	// role is that of the tables that the outermost statement writes, or zero.
	role schema.OID
	// isWriting is set while ConfineWrite has made role the current_user.
	isWriting bool
}

// ConfineRoutines makes the triggers and stored expressions of a table run as the table's owner.
func (x *Executor) ConfineRoutines() { x.confinement.isEnabled = true }

// ConfineWrite precedes the rows that a statement writes to relation or its partitions, and follows the check of the
// statement's own privileges. Until restore, which may be nil, their owner is the current_user of all expressions.
// Of several owners it takes one with few privileges, and leaves the expressions of each partition to ConfineToTable.
func (x *Executor) ConfineWrite(relation *schema.Table) (restore func()) {
	c := &x.confinement
	if !c.isEnabled || c.isWriting || x.Call.Activation != nil {
		return nil
	}
	catalog := x.Txn.Schema.Catalog
	c.role = catalog.GetExpressionRole(relation)
	for _, partition := range catalog.ListDescendants(relation) {
		if role := catalog.GetExpressionRole(partition); catalog.HasPrivilegesOf(c.role, role) {
			c.role = role
		}
	}
	return x.dropToConfinedRole()
}

// ConfineToTable implements exec.Host.
func (h planHost) ConfineToTable(relation *schema.Table) (restore func()) {
	c := &h.confinement
	if !c.isEnabled || h.Call.Activation != nil {
		return nil
	}
	role := h.Txn.Schema.Catalog.GetExpressionRole(relation)
	if role == c.role && (c.isWriting || h.Txn.Schema.Catalog.IsSuperuser(role)) {
		return nil
	}
	outer, previous := *c, h.SetActingUser(0)
	c.role, c.isWriting = role, false
	restoreUser := h.dropToConfinedRole()
	return func() {
		if restoreUser != nil {
			restoreUser()
		}
		*c = outer
		h.SetActingUser(previous)
	}
}

// dropToConfinedRole makes confinement.role the current_user. restore may be nil.
func (x *Executor) dropToConfinedRole() (restore func()) {
	c := &x.confinement
	if x.Txn.Schema.Catalog.IsSuperuser(c.role) {
		return nil
	}
	wasRestricted := x.Context.IsRestricted
	restoreUser := x.Context.Host.DropPrivilegesTo(c.role)
	// The statement itself may queue deferred triggers. ConfineCall restricts each routine.
	x.Context.IsRestricted, c.isWriting = wasRestricted, true
	return func() {
		c.isWriting = false
		restoreUser()
	}
}

// confineStatement is ConfineWrite for the target of compiled, if that has one.
func (x *Executor) confineStatement(compiled *exec.Statement) (restore func()) {
	for _, access := range compiled.Accesses {
		if access.View == nil && access.Privilege != "SELECT" {
			return x.ConfineWrite(access.Table)
		}
	}
	return nil
}

// ConfineCall precedes a call of a trigger of relation, or of another routine if relation is nil. restore may be nil.
func (x *Executor) ConfineCall(relation *schema.Table) (restore func()) {
	role, host := x.confinement.role, x.Context.Host
	if !x.confinement.isEnabled || x.Call.Activation != nil {
		return nil
	} else if relation != nil {
		role = x.Txn.Schema.Catalog.GetExpressionRole(relation)
	}
	previous, endRestriction := x.Settings.ActingUser, func() {}
	if x.confinement.isWriting && previous == x.confinement.role {
		host.SetActingUser(0) // The trigger of a partition can have another role than ConfineWrite has chosen.
	}
	if role != 0 && !x.Txn.Schema.Catalog.IsSuperuser(role) {
		endRestriction = host.DropPrivilegesTo(role)
	}
	return func() {
		endRestriction()
		host.SetActingUser(previous)
	}
}
