package dml

import (
	"slices"
	"strings"

	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Each partition has its own copy of a foreign key, and so its own action. If that assigns a column of the partition key, it
// can move a child to any partition of the table that has declared the foreign key. As for an UPDATE, that is a delete and an insert.

// compileMoves sets r.router if the action may move a child.
func (r *reference) compileMoves(scope *plan.Scope) error {
	root, partition, group := r.declaringTable, r.child.table, r.child.group
	bound := partition.FindPartitionCheck()
	mayBeInBound := func(a assignment) bool {
		return strings.Contains(bound.Expression, types.QuoteIdentifier(partition.Columns[a.ordinal].Name))
	}
	if root.OID == partition.OID || partition.PartitionKey != nil || bound == nil || !slices.ContainsFunc(r.replacements, mayBeInBound) {
		return nil
	}
	if index := slices.IndexFunc(group.actionRouters, func(other *router) bool { return other.parent.table.OID == root.OID }); index >= 0 {
		r.router = group.actionRouters[index]
		return nil
	}
	parent, err := getWriter(scope, root)
	if err != nil {
		return err
	} else if r.router, err = newRouter(scope, parent, "UPDATE"); err != nil {
		return err
	}
	group.actionRouters = append(group.actionRouters, r.router)
	for _, l := range r.router.leaves {
		if l.deleteTriggers, err = l.compileTriggers(scope, schema.Delete, nil); err != nil {
			return err
		} else if err = l.addReferences(scope, true, nil); err != nil {
			return err
		}
	}
	return r.router.compileInsertions(scope, nil, root.Name, nil)
}

// findDeclaredKey returns the table that has declared key, a foreign key of child, and the OID that it has there.
func findDeclaredKey(catalog *schema.Catalog, child *schema.Table, key *schema.ForeignKey) (*schema.Table, schema.OID) {
	if key.Inherited != 0 && child.PartitionBound != nil {
		parent := catalog.GetTable(child.PartitionBound.Parent)
		if index := slices.IndexFunc(parent.ForeignKeys, func(model schema.ForeignKey) bool { return model.OID == key.Inherited }); index >= 0 {
			return findDeclaredKey(catalog, parent, &parent.ForeignKeys[index])
		}
	}
	return child, key.OID
}

// updateOrMoveChild writes change, the update of child by an action.
func (w *window) updateOrMoveChild(r *router, child *childRow, writer *rowWriter, change rowChange) error {
	s, source := w.state, r.byOID[writer.table.OID]
	if writer.applyDurability(); change.triggers != nil {
		if err := writer.runBeforeTriggers(&change); err != nil || writer.isRowSkipped {
			return err
		}
	}
	source.copyToParent(r.parent.getSlots(s, r.rowSlot), change.newRow)
	if stays, err := source.containsRow(s); err != nil {
		return err
	} else if stays {
		if err := writer.completeRow(&change); err != nil {
			return err
		} else if err := writer.writeCompleted(change); err != nil {
			return err
		}
		return w.finishChange(child, writer, &change)
	}
	oldRow := r.parent.allocateRow()
	source.copyToParent(oldRow, change.oldRow)
	deletion := rowChange{oldRow: change.oldRow, isAction: true, isRewrite: change.isRewrite, triggers: source.deleteTriggers}
	if err := writer.write(deletion); err != nil || writer.isRowSkipped {
		return err
	} else if err := w.finishChange(child, writer, &deletion); err != nil {
		return err
	}
	r.start(s)
	return r.insertMovedRow(s, oldRow, func() error {
		target := r.getRun(s).latest
		return w.recordChange(&childRow{writer: target.writer}, &rowChange{newRow: target.insertion.getRun(s).newRow})
	})
}
