package subscription

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/sql/copyformat"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// No truncation undoes the copy into a table that has rows, a trigger or another subscription. After an interruption, such a table
// has some of the publisher's rows at the old snapshot. The worker applies the changes up to a new snapshot, except those of
// missing rows, so that it has some of the rows at that one. The new copy then omits each row that is stored identically.
//
// That recognizes a row only if no trigger has changed or skipped it. From the first such row on, the copy is one transaction.
// Between the snapshots, no trigger may have that effect either: see isLeftToCopy and restorePublishedValues.

// A statement of a resumableCopy ends at either limit.
const (
	maxStatementRows  = 8192
	maxStatementBytes = 4 << 20
)

// resumableCopy compares the rows of a tableLoad with the stored ones.
type resumableCopy struct {
	*tableLoad
	// keyIndexes has the index in columns of each of keyColumns, which are the table's primary key.
	keyColumns []string
	keyIndexes []int
	// isResumed is set if an earlier copy has committed rows.
	isResumed, hasTriggers bool
	// hasAlteredRows is set once a row is not stored as it was sent.
	hasAlteredRows bool
}

// newResumableCopy returns nil if a later copy could not recognize the rows of l.
func (l *tableLoad) newResumableCopy(ctx context.Context, source *publisher, isResumed bool) (*resumableCopy, error) {
	triggers := listActiveTriggers(l.catalog, l.table)
	c := &resumableCopy{tableLoad: l, isResumed: isResumed, hasTriggers: triggers != nil}
	for _, column := range l.table.PrimaryIndex().Columns {
		name := l.table.GetColumn(column.Column).Name
		c.keyColumns, c.keyIndexes = append(c.keyColumns, name), append(c.keyIndexes, slices.Index(l.columns, name))
	}
	hasKey := !l.table.PrimaryIndex().Hidden && !slices.Contains(c.keyIndexes, -1)
	switch {
	case isResumed && !hasKey:
		return nil, jobs.MarkFinal(pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, "the interrupted copy needs a primary key of published columns"))
	case isResumed:
		return c, nil
	case !hasKey || slices.ContainsFunc(triggers, func(t *schema.Trigger) bool { return !t.IsRowLevel && t.Events&schema.Insert != 0 }):
		return nil, nil
	}
	// Without its updates, a copied row would differ from the one that is sent again.
	rows, err := source.query(ctx, `SELECT 1 FROM pg_publication JOIN pg_publication_tables USING (pubname)
		WHERE pubupdate AND pubname IN (%s) AND schemaname = %s AND tablename = %s`,
		joinQuoted(l.subscription.Publications, types.QuoteLiteral), types.QuoteLiteral(l.name.namespace), types.QuoteLiteral(l.name.name))
	if len(rows) == 0 {
		return nil, err
	}
	return c, nil
}

// comparesRows is false if a plain COPY suffices.
func (c *resumableCopy) comparesRows() bool { return c.isResumed || c.hasTriggers }

// loadPart writes the rows of part, which is in the text format of COPY.
func (c *resumableCopy) loadPart(part io.Reader) error {
	options, err := copyformat.ParseOptions(&pg_query.CopyStmt{IsFrom: true}, c.columns)
	if err != nil {
		return err
	}
	reader := copyformat.NewReader(part, options)
	reader.OnAmbiguousMark = func(bool) {} // The publisher sends no byte order mark.
	var rows []dml.KeyedRow
	for byteCount := 0; ; {
		fields, err := reader.ReadRow()
		if err == io.EOF {
			return c.insertRows(rows)
		} else if err != nil {
			return err
		}
		var added dml.KeyedRow
		for _, field := range fields {
			added.Values, byteCount = append(added.Values, bytes.Clone(field)), byteCount+len(field)
		}
		for _, index := range c.keyIndexes {
			added.Key = append(added.Key, added.Values[index])
		}
		if rows = append(rows, added); len(rows) < maxStatementRows && byteCount < maxStatementBytes {
			continue
		} else if err := c.insertRows(rows); err != nil {
			return err
		}
		rows, byteCount = nil, 0
	}
}

func (c *resumableCopy) insertRows(rows []dml.KeyedRow) (err error) {
	if c.isResumed {
		rows, err = c.listMissingRows(rows)
	}
	if len(rows) == 0 || err != nil {
		return err
	}
	err = c.session.ApplyChanges(&dml.KeyedChanges{Command: "INSERT", Namespace: c.name.namespace, Table: c.name.name, Columns: c.columns, Rows: rows})
	if err == nil && c.hasTriggers && !c.hasAlteredRows {
		rows, err = c.listMissingRows(rows)
		c.hasAlteredRows = len(rows) > 0
	}
	return err
}

// listMissingRows returns those of rows that are not stored identically.
func (c *resumableCopy) listMissingRows(rows []dml.KeyedRow) ([]dml.KeyedRow, error) {
	compared := slices.Clone(rows)
	err := c.session.ApplyChanges(&dml.KeyedChanges{
		Command: "UPDATE", OnlyCompares: true, Namespace: c.name.namespace, Table: c.name.name, KeyColumns: c.keyColumns, Columns: c.columns, Rows: compared,
	})
	return slices.DeleteFunc(slices.Clone(compared), func(row dml.KeyedRow) bool { return row.IsStored }), err
}

// isLeftToCopy reports whether c inserts a row that a trigger could change or skip, and that the resumed copy will send.
func (c rowChange) isLeftToCopy() bool {
	return c.isIncomplete && c.operation == insertOperation && c.firesTriggers()
}

// restorePublishedValues repeats applied, the statement for the updates in group, without triggers. Each row that it has found
// is then the one that a copy from the new snapshot would store.
func (w *worker) restorePublishedValues(group []rowChange, applied dml.KeyedChanges) error {
	repeated := applied
	repeated.Rows, repeated.SkipsTriggers = nil, true
	for i, c := range group {
		updated := applied.Rows[i]
		if !updated.IsFound {
			continue
		}
		repeated.Rows = append(repeated.Rows, updated) // The row keeps its old key if a trigger has skipped the update.
		if c.getNewKey() != c.getKey(c.oldRow) {
			repeated.Rows = append(repeated.Rows, dml.KeyedRow{Key: listTexts(mergeRows(c.oldRow, c.newRow), c.keyIndexes), Values: updated.Values})
		}
	}
	if len(repeated.Rows) == 0 {
		return nil
	}
	return w.session.ApplyChanges(&repeated)
}
