package dml

import (
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// RowReader reads entries of a primary index with options, and calls visit for each.
type RowReader func(options kv.ReadOptions, visit func(kv.Pair) error) error

// Backfill applies source.Change to rows. It is idempotent. It
// reads only the columns that the change needs, so it does not conflict with updates of others. Index expressions,
// checks and generated columns are evaluated as the table's owner, whoever has started the change.
func Backfill(environment *plan.Environment, c *exec.Context, source *schema.Table, rows RowReader) error {
	b, err := newBackfillWriter(environment, c, source)
	if err != nil {
		return err
	}
	if c.Host != nil {
		defer restrictBackfill(environment, c, source)()
	}
	w := b.writer
	decoder, lock := w.layout.Primary().NewDecoder(w.rebuild.readOrdinals), kv.NoLock
	if len(w.rebuild.fills) > 0 {
		decoder, lock = w.layout.Primary().NewFullDecoder(), kv.LockWait
	} else {
		// The source's own index expressions would see columns that were not read.
		w.hasIndexExpressions = false
	}
	return b.endMutation(b.visitStoredRows(rows, decoder, lock, func() error {
		copy(b.newRow, b.oldRow)
		if err := b.write(rowChange{oldRow: b.oldRow, newRow: b.newRow}); err != nil {
			return err
		}
		return b.flushIfFull()
	}))
}

// restrictBackfill precedes the evaluation of the expressions of source for its Change.
func restrictBackfill(environment *plan.Environment, c *exec.Context, source *schema.Table) (restore func()) {
	endRestriction, previous := c.Host.RestrictTo(environment.Catalog.GetExpressionRole(source)), c.Host.AllowCallsOf(source.Change.User)
	return func() {
		c.Host.AllowCallsOf(previous)
		endRestriction()
	}
}

func newBackfillWriter(environment *plan.Environment, c *exec.Context, source *schema.Table) (*rowWriter, error) {
	scope := plan.NewScope(environment)
	w, err := getWriter(scope, source)
	if err != nil {
		return nil, err
	}
	b := new(rowWriter).attach(w.getBatch(scope.NewState(c)))
	b.isBackfill, w.writesNewRows = true, true
	return b, nil
}

// ValidateForeignKey checks that rows, which belong to reference.Child, have
// their parents. It sees the writes of the current statement.
func ValidateForeignKey(
	environment *plan.Environment, c *exec.Context, reference schema.Reference, rows RowReader,
) error {
	scope := plan.NewScope(environment)
	w, err := getWriter(scope, reference.Child)
	if err != nil {
		return err
	}
	key, b := newForeignKey(environment, w, reference.ForeignKey), new(rowWriter).attach(w.getBatch(scope.NewState(c)))
	var parents parentChecks
	decoder := w.layout.Primary().NewDecoder(append(w.layout.ListPrimaryKeyOrdinals(), key.childOrdinals...))
	err = b.visitStoredRows(rows, decoder, kv.NoLock, func() error {
		home, err := w.layout.GetHome(b.oldRow)
		if err != nil || !key.needsParent(b.oldRow) {
			return err
		}
		return parents.addChild(b.state, key, &rowChange{newRow: b.oldRow, newHome: home})
	})
	if err != nil {
		return err
	}
	return parents.verify(b.state, false)
}

// visitStoredRows decodes each of rows into oldRow and calls visit.
func (b *rowWriter) visitStoredRows(rows RowReader, decoder *table.Decoder, lock kv.LockPolicy, visit func() error) error {
	options := kv.ReadOptions{Columns: decoder.Columns, Lock: lock, SeeStatementWrites: true}
	return rows(options, func(pair kv.Pair) error {
		if err := decoder.Decode(pair.Key, pair.Row, b.oldRow); err != nil {
			return err
		}
		return visit()
	})
}
