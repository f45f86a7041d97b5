package dml

import (
	"crypto/sha256"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// rowDigestBytes is charged to the memory budget for each key of replacement.counts.
const rowDigestBytes = 64

// rowDigest identifies the stored form of a row, and so distinguishes 1.5 from 1.50.
type rowDigest [sha256.Size]byte

// rowCounts has the number of stored rows with one digest, and how many of them stay.
type rowCounts struct{ stored, kept int }

// replacement is the state of ReplaceRows.
type replacement struct {
	*Loader
	ordinals []int
	// counts lacks the stored rows beyond half of the memory budget. Those are deleted and inserted again.
	counts       map[rowDigest]rowCounts
	values       []types.Value
	encodedBytes []byte
}

// ReplaceRows makes the rows that produceRows passes to visit, which have the columns at ordinals, the content of
// target. It writes only the difference, fires no trigger and runs no referential action.
func ReplaceRows(
	environment *plan.Environment, c *exec.Context, target *schema.Table, ordinals []int,
	produceRows func(visit func([]types.Value) error) error,
) (err error) {
	defer pgerror.RecoverRaised(&err)
	r := &replacement{Loader: pgerror.Must(NewQueryLoader(environment, c, target, ordinals)), ordinals: ordinals, counts: map[rowDigest]rowCounts{}}
	s := r.run.state
	pgerror.Raise(r.run.visitAllRows(r.countStoredRow))
	var added exec.RowStore
	pgerror.Raise(produceRows(func(row []types.Value) error {
		digest := r.computeDigest(row)
		if counts := r.counts[digest]; counts.kept < counts.stored {
			r.counts[digest] = rowCounts{counts.stored, counts.kept + 1}
			return nil
		}
		return added.Add(s, slices.Clone(row))
	}))
	pgerror.Raise(r.run.visitAllRows(r.deleteUnlessKept))
	pgerror.Raise(added.VisitRows(r.Add))
	_, err = r.Finish()
	return err
}

// DeleteAllRows empties target like ReplaceRows.
func DeleteAllRows(environment *plan.Environment, c *exec.Context, target *schema.Table) error {
	scope := plan.NewScope(environment)
	compiled, err := getWriter(scope, target)
	if err != nil {
		return err
	}
	w := new(rowWriter).attach(compiled.getBatch(scope.NewState(c)))
	return w.endMutation(w.visitAllRows(w.deleteStoredRow))
}

func (r *replacement) computeDigest(values []types.Value) rowDigest {
	r.encodedBytes = r.encodedBytes[:0]
	for i, ordinal := range r.ordinals {
		if column := &r.run.table.Columns[ordinal]; !values[i].IsNull() {
			r.encodedBytes = types.AppendField(r.encodedBytes, column.ID, column.Type, values[i])
		}
	}
	return sha256.Sum256(r.encodedBytes)
}

func (r *replacement) computeStoredDigest() rowDigest {
	r.values = appendProjection(r.values[:0], r.run.oldRow, r.ordinals)
	return r.computeDigest(r.values)
}

func (r *replacement) countStoredRow() error {
	if r.run.state.HasUsedHalfOfBudget() {
		return nil
	}
	digest := r.computeStoredDigest()
	r.counts[digest] = rowCounts{stored: r.counts[digest].stored + 1}
	return r.run.state.Reserve(rowDigestBytes)
}

func (r *replacement) deleteUnlessKept() error {
	digest := r.computeStoredDigest()
	if counts := r.counts[digest]; counts.kept > 0 {
		r.counts[digest] = rowCounts{counts.stored, counts.kept - 1}
		return nil
	}
	return r.run.deleteStoredRow()
}

func (w *rowWriter) deleteStoredRow() error {
	if err := w.write(rowChange{oldRow: w.oldRow}); err != nil {
		return err
	}
	return w.flushIfFull()
}

// visitAllRows decodes each row of the table into oldRow and calls visit.
func (w *rowWriter) visitAllRows(visit func() error) error {
	readRows := func(options kv.ReadOptions, visitPair func(kv.Pair) error) error {
		options.SeeStatementWrites = false
		return table.VisitPairs(w.state.Ctx, w.state.Txn, table.NewScans(w.layout.Primary().ListSpans(), 0), options, visitPair)
	}
	return w.visitStoredRows(readRows, w.layout.Primary().NewFullDecoder(), kv.NoLock, visit)
}
