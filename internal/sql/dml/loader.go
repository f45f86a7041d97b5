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
	batch     *batch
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
	n := newInsertion(w, pg_query.OverridingKind_OVERRIDING_SYSTEM_VALUE)
	valueSlot, values := scope.AllocateSlots(len(ordinals)), make([]exec.Expr, len(ordinals))
	for i, ordinal := range ordinals {
		values[i] = exec.NewColumnRef(target.Columns[ordinal].Type, valueSlot+i)
	}
	if err := n.addRow(scope, ordinals, values); err != nil {
		return nil, err
	}
	n.findFreshKeys()
	w.group.addInsertion(n)
	if err := w.group.addInsertedParents(scope); err != nil {
		return nil, err
	}
	return &Loader{insertion: n, batch: w.getBatch(scope.NewState(c)), valueSlot: valueSlot}, nil
}

// Add inserts a row whose values have the types of their columns. The error may concern an earlier row.
func (l *Loader) Add(values []types.Value) error {
	l.rowNumber = l.batch.rowCount + int64(len(l.batch.childRows.origins)) + 1
	copy(l.batch.state.Slots[l.valueSlot:], values)
	if err := l.insertion.evaluateRows(l.batch, l.writeRow); err != nil {
		return l.recordFailure(err)
	}
	return l.batch.flushIfFull()
}

func (l *Loader) writeRow(origins keyOrigins) error {
	l.rowNumber = l.batch.rowCount + 1
	return l.batch.write(rowChange{newRow: l.batch.newRow, origins: origins})
}

// recordFailure returns err, which concerns the current row, or else the error of an earlier row.
func (l *Loader) recordFailure(err error) error {
	err = l.batch.endMutation(err)
	l.batch.failedRow = cmp.Or(l.batch.failedRow, l.rowNumber)
	return err
}

// Finish writes the remaining rows, checks the foreign keys and returns the number of rows.
func (l *Loader) Finish() (rowCount int64, err error) {
	if err := l.batch.visitChildRows(l.writeRow); err != nil {
		return 0, l.recordFailure(err)
	}
	if err := l.batch.flush(); err != nil {
		return 0, err
	}
	rowCount = l.batch.rowCount // Finish may move rows, and counts them again.
	return rowCount, l.batch.Finish(l.batch.state)
}

// CountCheckedRows returns the number of leading rows that GetFailedRow can no longer return.
func (l *Loader) CountCheckedRows() int64 { return l.batch.flushedRowCount }

// GetFailedRow returns the 1-based number of the row that caused an error, or 0 if that is unknown.
func (l *Loader) GetFailedRow() int64 { return l.batch.failedRow }
