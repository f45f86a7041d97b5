package dml

import (
	"slices"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// This file decides, from the schema alone, where a statement can observe the order of its rows and events.
// Moves to another region do not count, because they change no declared column of a foreign key.

// markObservableOrders runs after each mutation is compiled.
func (g *writerGroup) markObservableOrders(scope *plan.Scope) {
	g.runsStatements = scope.GetCallEffects().HasAny(builtin.RunsStatements)
	g.callsRoutines = scope.GetExpressionEffects().HasAny(builtin.RunsStatements)
	isChanged := map[schema.OID]bool{}
	for _, parent := range g.writers {
		for _, r := range parent.references {
			r.child.isActionTarget = r.child.isActionTarget || r.changesChildren()
			isChanged[r.child.table.OID] = isChanged[r.child.table.OID] || r.changesDeclaredColumns()
			r.dependsOnScanOrder = r.event == parentDeleted && !r.changesChildren() &&
				slices.ContainsFunc(parent.references, func(other *reference) bool { return other.canRemoveReference(r) })
		}
	}
	for _, r := range g.actionRouters {
		for _, l := range r.leaves {
			l.isActionTarget, isChanged[l.table.OID] = true, true
		}
	}
	for _, child := range g.writers {
		for _, key := range child.foreignKeys {
			key.hasOrderedChecks = g.runsStatements || isChanged[child.table.OID] || isChanged[key.Parent]
		}
	}
}

func (r *reference) changesDeclaredColumns() bool {
	return r.changesChildren() && r.event != parentMoved
}

// canRemoveReference reports whether the action of r can end a child's reference through other.
func (r *reference) canRemoveReference(other *reference) bool {
	isShared := func(id kvrow.ColumnID) bool { return slices.Contains(other.Columns, id) }
	return r.child == other.child && r.changesDeclaredColumns() &&
		(r.deletesChildren() || slices.ContainsFunc(r.Columns, isShared))
}

// CommutesWith implements exec.Mutation for the mutations of w.
func (w *writer) CommutesWith(mutation exec.Mutation) bool {
	other := mutation.(interface{ getTarget() *writer }).getTarget()
	isRouted := w.table.PartitionKey != nil || other.table.PartitionKey != nil
	return other != w && !isRouted && !w.group.runsStatements && !w.hasActionVisibleTo(other) && !other.hasActionVisibleTo(w)
}

func (w *writer) getTarget() *writer { return w }

// hasActionVisibleTo reports whether an action that follows a mutation of w can change a table that a mutation
// of other, or one of the events that follow it, writes or reads.
func (w *writer) hasActionVisibleTo(other *writer) bool {
	for _, changed := range w.appendActionTargets(nil) {
		isParent := func(key *foreignKey) bool { return key.Parent == changed.table.OID }
		isChild := func(r *reference) bool { return r.child == changed && r.event != parentMoved }
		for _, written := range append(other.appendActionTargets(nil), other) {
			if written == changed || slices.ContainsFunc(written.foreignKeys, isParent) ||
				slices.ContainsFunc(written.references, isChild) {
				return true
			}
		}
	}
	return false
}

// appendActionTargets appends the writers that actions can reach from w, unless targets has them.
func (w *writer) appendActionTargets(targets []*writer) []*writer {
	for _, r := range w.references {
		if r.changesDeclaredColumns() && !slices.Contains(targets, r.child) {
			targets = r.child.appendActionTargets(append(targets, r.child))
		}
	}
	return targets
}

// hasOrderedEvents reports whether a row of n can have an event whose position in the queue matters.
func (n *insertion) hasOrderedEvents() bool {
	updatesParents := n.conflict != nil && len(n.conflict.assignments) > 0 &&
		slices.ContainsFunc(n.references, func(r *reference) bool { return r.event == parentKeyChanged })
	return updatesParents || slices.ContainsFunc(n.foreignKeys, func(key *foreignKey) bool { return key.hasOrderedChecks })
}
