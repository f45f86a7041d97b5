package dml

import (
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml/escrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// This file connects an UPDATE to package escrow.

func (m *modification) compileEscrow(scope *plan.Scope, source *plan.Source, hasFrom bool, returning []exec.Expr) (err error) {
	statement := escrow.Statement{Table: m.describeForEscrow(), FirstSlot: m.firstSlot, Returning: returning, HasFrom: hasFrom}
	for _, a := range m.assignments {
		statement.Assignments = append(statement.Assignments, escrow.Assignment{Ordinal: a.ordinal, Value: a.value})
	}
	m.escrow, err = escrow.Compile(scope, statement, source)
	return err
}

func (w *writer) describeForEscrow() *escrow.Table {
	t := &escrow.Table{
		Layout: w.layout, FirstSlot: w.firstSlot, HasGeneratedColumns: len(w.generated) > 0, IsChanging: w.rebuild != nil,
		IsRegionDurable: w.isRegionDurable,
	}
	addUse := func(ordinals []int, description string) {
		t.ExactUses = append(t.ExactUses, escrow.ColumnUse{Ordinals: ordinals, Description: description})
	}
	addUse(w.listEntryOrdinals(), "is in an index")
	addUse(w.listReadOrdinals(w.firstSlot, listValues(w.generated)...), "is used by a generated column")
	addUse(listOrdinals(w.generated), "is generated")
	for _, key := range w.foreignKeys {
		addUse(key.childOrdinals, "is in a foreign key")
	}
	for _, index := range w.indexes {
		if index.predicate != nil {
			t.PartialIndexes = append(t.PartialIndexes, escrow.PartialIndex{Name: index.Name, Predicate: index.predicate})
		}
	}
	for _, c := range w.checks {
		t.Checks = append(t.Checks, escrow.Check{Check: c.Check, Condition: c.condition})
	}
	if w.rebuild != nil {
		addUse(w.rebuild.listExclusiveOrdinals(w.rowRules), "is used by a running schema change")
		for _, c := range w.rebuild.target.checks {
			t.Checks = append(t.Checks, escrow.Check{Check: c.Check, Condition: w.rebuild.convertToSource(c.condition), IsPending: true})
		}
	}
	return t
}

// The remaining methods implement escrow.Writer.

func (r *modificationRun) HasWritten(row []types.Value) bool { return r.hasWritten(row) }

func (r *modificationRun) MarkWritten(primaryKey []byte) {
	if r.tracksRows {
		r.writtenRows.add(primaryKey)
	}
}

func (r *modificationRun) Add(row []types.Value, request *kv.Escrow) (kv.EscrowResult, error) {
	if r.rebuild != nil && r.rebuild.rebuildsPrimaryIndex() {
		return r.rebuild.addToBoth(&r.rowWriter, row, request)
	}
	return r.state.Txn.Add(r.state.Ctx, request)
}

func (r *modificationRun) CheckUpdate(row []types.Value) error {
	copy(r.newRow, row)
	if err := applyAssignments(r.state, r.modification.assignments, r.newRow); err != nil {
		return err
	}
	return r.checkConstraints(r.state, r.newRow, false)
}

func (r *modificationRun) UpdateRow(row []types.Value, emit func() error) (rowCount int64, err error) {
	copy(r.oldRow, row)
	before := r.writtenCount
	err = r.updateRow(r.modification.assignments, nil, r.modification.firstSlot, false, emit)
	return r.writtenCount - before, err
}
