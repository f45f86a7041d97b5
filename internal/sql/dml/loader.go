package dml

import (
	"cmp"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// Loader inserts a stream of rows as one statement. The caller checks the INSERT privilege.
type Loader struct {
	insertion *insertion
	run       *insertRun
	valueSlot int
	// rowNumber is the 1-based number of the row that is being evaluated or written.
	rowNumber int64
}

// NewLoader returns a loader of rows that have the columns at ordinals. The others take their defaults.
func NewLoader(environment *plan.Environment, c *exec.Context, target *schema.Table, ordinals []int) (*Loader, error) {
	scope := plan.NewScope(environment)
	w, err := addMutation(scope, target, "COPY")
	if err != nil {
		return nil, err
	}
	valueSlot := scope.AllocateSlots(len(ordinals))
	n, err := compileSlotInsertion(scope, w, ordinals, valueSlot)
	if err != nil {
		return nil, err
	}
	if err := w.group.addInsertedParents(scope); err != nil {
		return nil, err
	}
	w.group.markObservableOrders(scope)
	run := &insertRun{}
	run.attach(w.getBatch(scope.NewState(c)))
	return &Loader{insertion: n, run: run, valueSlot: valueSlot}, nil
}

// NewQueryLoader is NewLoader for the query that has defined the columns. As in PostgreSQL, it does not repeat the checks of their domains.
func NewQueryLoader(environment *plan.Environment, c *exec.Context, target *schema.Table, ordinals []int) (*Loader, error) {
	unchecked := *environment
	unchecked.SkipsDomainChecks = true
	return NewLoader(&unchecked, c, target, ordinals)
}

// compileSlotValues returns the values to assign to the columns at ordinals. They are in the slots from valueSlot on.
func compileSlotValues(scope *plan.Scope, target *schema.Table, ordinals []int, valueSlot int) (values []exec.Expr, err error) {
	values = make([]exec.Expr, len(ordinals))
	for i := 0; i < len(ordinals) && err == nil; i++ {
		column := &target.Columns[ordinals[i]]
		values[i], err = scope.CoerceAssignment(exec.NewColumnRef(column.Type, valueSlot+i), column.Type, column.Name)
	}
	return values, err
}

// compileSlotInsertion returns an insertion of the row of compileSlotValues.
func compileSlotInsertion(scope *plan.Scope, w *writer, ordinals []int, valueSlot int) (*insertion, error) {
	n := newInsertion(w, pg_query.OverridingKind_OVERRIDING_SYSTEM_VALUE)
	values, err := compileSlotValues(scope, w.table, ordinals, valueSlot)
	if err != nil {
		return nil, err
	} else if err := n.addRow(scope, ordinals, values); err != nil {
		return nil, err
	} else if n.triggers, err = w.compileTriggers(scope, schema.Insert, nil); err != nil {
		return nil, err
	}
	if n.findFreshKeys(); w.table.PartitionKey != nil {
		err = n.compileRouting(scope, w.table.Name, nil)
	}
	w.group.addInsertion(scope, n)
	return n, err
}

// Start precedes the first row.
func (l *Loader) Start() error {
	if l.insertion.triggers == nil {
		return nil
	}
	return l.run.events.startStatement(l.insertion.triggers)
}

// Add inserts a row whose values have the types of their columns. The error may concern an earlier row.
func (l *Loader) Add(values []types.Value) error {
	n, run := l.insertion, l.run
	l.rowNumber = run.rowCount + int64(len(run.proposed.origins)) + 1
	copy(run.state.Slots[l.valueSlot:], values)
	origins, err := n.evaluateRow(run, n.rows[0])
	switch {
	case err != nil:
	case n.router != nil:
		copy(n.getSlots(run.state, n.router.rowSlot), run.newRow)
		err = n.router.insertRow(run.state, func(types.Value) error {
			run.writtenCount++
			return nil
		})
		run.rowCount++
	case !n.searchesParentsInBatches(run.state):
		err = run.write(rowChange{newRow: run.newRow, origins: origins, triggers: n.triggers})
		if run.isRowSkipped { // Each row of the input has a number.
			run.rowCount++
		}
	default:
		if run.proposed.addRow(run.newRow, origins); run.proposed.isFull() {
			err = l.writeProposedRows()
		}
	}
	if err != nil {
		return l.recordFailure(err)
	} else if run.isFull() {
		return l.endBatches(nil)
	}
	return nil
}

// endBatches is batch.endMutation for the table and its partitions.
func (l *Loader) endBatches(err error) error {
	if router := l.insertion.router; router != nil {
		err = router.endMutation(l.run.state, err)
	}
	return l.run.endMutation(err)
}

// writeProposedRows writes the rows that wait for the regions of their parents.
func (l *Loader) writeProposedRows() error {
	run, rows := l.run, &l.run.proposed
	if len(rows.origins) == 0 {
		return nil
	}
	defer rows.reset()
	err := run.parentRegion.fillKnownRegions(run.state, rows)
	for i := 0; i < len(rows.origins) && err == nil; i++ {
		l.rowNumber = run.rowCount + 1
		err = run.write(rowChange{newRow: rows.getRow(i), origins: rows.origins[i], triggers: l.insertion.triggers})
	}
	return err
}

// recordFailure returns err, which concerns the current row, or else the error of an earlier row.
func (l *Loader) recordFailure(err error) error {
	err = l.endBatches(err)
	l.run.failedRow = cmp.Or(l.run.failedRow, l.rowNumber)
	return err
}

// Finish writes the remaining rows, checks the foreign keys and returns the number of rows.
func (l *Loader) Finish() (rowCount int64, err error) {
	if err := l.writeProposedRows(); err != nil {
		return 0, l.recordFailure(err)
	}
	if err := l.endBatches(nil); err != nil {
		return 0, err
	}
	if l.insertion.triggers != nil {
		if err := l.run.events.endStatement(l.insertion.triggers); err != nil {
			return 0, err
		}
	}
	return l.run.writtenCount, l.run.Finish(l.run.state)
}

// CountCheckedRows returns the number of leading rows that GetFailedRow can no longer return.
func (l *Loader) CountCheckedRows() int64 { return l.run.flushedRowCount }

// GetFailedRow returns the 1-based number of the row that caused an error, or 0 if that is unknown.
func (l *Loader) GetFailedRow() int64 { return l.run.failedRow }
