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
}

// ConfineRoutines makes triggers, and the routines that a table's expressions call, run as the table's owner.
func (x *Executor) ConfineRoutines() { x.confinement.isEnabled = true }

// SetWrittenTable precedes the rows that a statement writes to relation or its partitions.
func (x *Executor) SetWrittenTable(relation *schema.Table) {
	if !x.confinement.isEnabled || x.Context.Depth > 0 {
		return
	}
	catalog := x.Txn.Schema.Catalog
	x.confinement.role = catalog.GetExpressionRole(relation)
	for _, partition := range catalog.ListDescendants(relation) {
		if role := catalog.GetExpressionRole(partition); catalog.HasPrivilegesOf(x.confinement.role, role) {
			x.confinement.role = role
		}
	}
}

func (x *Executor) setWrittenTableOf(compiled *exec.Statement) {
	for _, access := range compiled.Accesses {
		if access.View == nil && access.Privilege != "SELECT" {
			x.SetWrittenTable(access.Table)
			return
		}
	}
}

// ConfineCall precedes a call of a trigger of relation, or of another routine if relation is nil. restore may be nil.
func (x *Executor) ConfineCall(relation *schema.Table) (restore func()) {
	role := x.confinement.role
	if !x.confinement.isEnabled || x.Call.Activation != nil {
		return nil
	} else if relation != nil {
		role = x.Txn.Schema.Catalog.GetExpressionRole(relation)
	}
	if role == 0 || x.Txn.Schema.Catalog.IsSuperuser(role) {
		return nil
	}
	return x.Context.Host.DropPrivilegesTo(role)
}
