// Package escrow runs an UPDATE without first reading its rows under an exclusive lock, where that is possible.
//
//	UPDATE stock SET available = available - $1 WHERE sku = $2 AND available >= $1
//
// becomes a kv.Escrow: a key, a delta, and the linear conditions of its WHERE clause and CHECK constraints. Concurrent
// updates of that row then do not wait for one another. Any NULL, overflow or inexact scale falls back to the exclusive
// lock, which reports errors exactly.
package escrow

import (
	"fmt"

	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// Table has the rules of a table that an update must keep.
type Table struct {
	Layout *table.Layout
	// FirstSlot is where Checks and PartialIndexes read the columns.
	FirstSlot           int
	Checks              []Check
	PartialIndexes      []PartialIndex
	ExactUses           []ColumnUse
	HasGeneratedColumns bool
	IsRegionDurable     bool
	// IsChanging is set during a schema change.
	IsChanging bool
}

// Check is a CHECK constraint. IsPending is set if a schema change is adding it.
type Check struct {
	*schema.Check
	Condition exec.Expr
	IsPending bool
}

// PartialIndex is an index that has only the rows for which Predicate is true.
type PartialIndex struct {
	Name      string
	Predicate exec.Expr
}

// ColumnUse says why a write has to know the exact values of some columns.
type ColumnUse struct {
	Ordinals    []int
	Description string
}

func (t *Table) getColumn(ordinal int) *schema.Column { return &t.Layout.Table.Columns[ordinal] }

// getSlots returns the slots of a row that starts at firstSlot.
func (t *Table) getSlots(s *exec.State, firstSlot int) []types.Value {
	return s.Slots[firstSlot:][:len(t.Layout.Table.Columns)]
}

func (t *Table) listReadOrdinals(firstSlot int, expressions ...exec.Expr) []int {
	return exec.ListReadOrdinals(firstSlot, len(t.Layout.Table.Columns), expressions...)
}

// Assignment is an item of a SET list.
type Assignment struct {
	Ordinal int
	Value   exec.Expr
}

// Statement is an UPDATE whose expressions read the target row from FirstSlot on.
type Statement struct {
	Table       *Table
	FirstSlot   int
	Assignments []Assignment
	Returning   []exec.Expr
	HasFrom     bool
}

// Writer is the ordinary write path of the statement's table.
type Writer interface {
	// HasWritten reports whether the statement has already changed row, and MarkWritten records that it has.
	HasWritten(row []types.Value) bool
	MarkWritten(primaryKey []byte)
	// Add is kv.Txn.Add for row, of which the key columns are set.
	Add(row []types.Value, request *kv.Escrow) (kv.EscrowResult, error)
	// CheckUpdate returns the error that the update has on the stored row, if any.
	CheckUpdate(row []types.Value) error
	// UpdateRow updates the stored row, which is locked.
	UpdateRow(row []types.Value, emit func() error) (rowCount int64, err error)
}

// Plan has the ways to run a Statement by the keys of its rows.
type Plan struct {
	Statement
	// escrow, unless nil, is tried first. exclusiveReason, unless empty, says why that does not suffice.
	escrow          *update
	exclusiveReason string
	// guarded, unless nil, is tried next. Only its key, guards and constraints are used.
	guarded *update
}

// Compile returns the plan of statement, whose rows source finds. It precedes source.Plan.
func Compile(scope *plan.Scope, statement Statement, source *plan.Source) (*Plan, error) {
	p := &Plan{Statement: statement}
	err := p.compileEscrow(scope, source)
	if err == nil && !p.HasFrom {
		p.compileGuardedLock(scope, source)
	}
	return p, err
}

// Run returns isDone = false, having changed nothing, if the planned source has to find the rows. emitWrites is set
// if emit may change a row, whose escrow request must then not be queued yet.
func (p *Plan) Run(s *exec.State, w Writer, emit func() error, emitWrites bool) (rowCount int64, isDone bool, err error) {
	if p.escrow != nil && (p.escrow.candidates == nil || !emitWrites) {
		if rowCount, isDone, err = p.runEscrow(s, w, emit); isDone || err != nil {
			return rowCount, true, err
		}
	}
	if p.guarded == nil {
		return 0, false, nil
	}
	return p.runGuardedLock(s, w, emit)
}

// ListInputs returns the operator that finds the candidates, if there is one.
func (p *Plan) ListInputs() []exec.Node {
	if p.escrow != nil && p.escrow.candidates != nil {
		if planned, ok := p.escrow.candidates.source.(plannedRows); ok {
			return []exec.Node{planned.node}
		}
	}
	return nil
}

const noCounterReason = "the statement adds to no counter"

// DescribeLock says whether an UPDATE runs concurrently with others of its rows, and if not, why.
func (p *Plan) DescribeLock() string {
	switch {
	case p.escrow == nil:
		return "exclusive, because " + p.exclusiveReason
	case p.escrow.returnedOrdinals != nil:
		return "exclusive, because " + p.exclusiveReason + "; escrow outside a transaction block"
	case len(p.escrow.increments) == 0:
		return "exclusive, because " + noCounterReason + "; escrow after an escrow update of the row"
	case p.escrow.hasKeyList():
		return fmt.Sprintf("escrow for up to %d keys, else exclusive", maxRows)
	case p.escrow.candidates != nil:
		return fmt.Sprintf("escrow for up to %d rows of the first input, else exclusive", maxRows)
	case len(p.escrow.thresholds) > 0:
		return "escrow, or exclusive if the row may enter or leave a partial index"
	}
	return "escrow"
}
