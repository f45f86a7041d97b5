package routine

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// requireRows returns the row type of a statement that is used as a cursor.
func requireRows(result outcome) types.Type {
	if !result.returnsRows() {
		command := "a utility"
		if result.plan != nil {
			command = result.plan.Command
		}
		fail(pgerrcode.InvalidCursorDefinition, "cannot open %s query as cursor", command)
	}
	return result.rowType
}

func (a *activation) getCursorVariable(declared *plpgsql.Variable) *variable {
	v := &a.variables[declared.Index]
	if v.valueType.OID != types.RefCursorOID {
		fail(pgerrcode.DatatypeMismatch, `variable "%s" must be of type cursor or refcursor`, declared.Name)
	}
	return v
}

// openCursor runs the query to its end, so the cursor can scroll and needs no snapshot of its own.
func (a *activation) openCursor(open *plpgsql.Open, belongsToLoop bool) {
	v, cursors := a.getCursorVariable(open.Cursor), &a.executor.Txn.Cursors
	if existing, _ := cursors.Find(v.value.Text()); existing != nil {
		fail(pgerrcode.DuplicateCursor, `cursor "%s" already in use`, v.value.Text())
	}
	for i, argument := range open.Arguments {
		parameter := open.Cursor.Cursor.Parameters[i]
		value, t := a.evaluate(argument)
		a.variables[parameter.Index].declare(a.getDeclaredType(parameter))
		a.assign(plpgsql.Reference{Variable: parameter}, value, t)
	}
	rows := a.storeRows(&open.Source)
	rows.IsForwardOnly, rows.BelongsToLoop = open.IsForwardOnly, belongsToLoop
	for _, field := range rows.RowType.Record.Fields {
		rows.Columns = append(rows.Columns, exec.Column{Name: field.Name, Type: field.Type})
	}
	if v.value.Text() == "" {
		v.value = types.NewString(cursors.GenerateName())
	}
	pgerror.Raise(cursors.Open(v.value.Text(), rows))
}

// storeRows returns the result of source, and the last row whose computation wrote.
func (a *activation) storeRows(source *plpgsql.RowSource) *sqltxn.StoredRows {
	if !a.executor.Call.IsReadOnly {
		pgerror.Raise(a.executor.Context.FlushWrites()) // The outer statement's writes are not those of the query.
	}
	s, script := a.bindSource(source) // PostgreSQL also makes these writes in OPEN.
	store, rows, knownWrites := a.newRowStore(), new(sqltxn.StoredRows), a.markWrites()
	detectWrites := func() {
		if writes := a.markWrites(); writes != knownWrites {
			knownWrites, rows.LastWritePosition = writes, int64(len(store.rows))+1
		}
	}
	result := a.runBoundSource(s, script, func(row []types.Value, rowType types.Type) bool {
		detectWrites()
		return store.addRow(row, rowType)
	})
	detectWrites()
	if plan := result.plan; plan != nil && (len(plan.Mutations) > 0 || plan.DeduplicatesSideEffects) {
		rows.LastWritePosition = min(rows.LastWritePosition, 1) // PostgreSQL's first fetch computes all rows.
	}
	rows.RowType, rows.Rows = requireRows(result), store.rows
	return rows
}

// markWrites returns a value that changes when a nested statement writes.
func (a *activation) markWrites() kv.Savepoint {
	if x := a.executor; x.Txn.HasSnapshot() && !x.Call.IsReadOnly {
		return x.Context.Txn.Savepoint()
	}
	return 0
}

func (a *activation) findCursor(declared *plpgsql.Variable) (name string, rows *sqltxn.StoredRows) {
	value := a.getCursorVariable(declared).value
	if value.IsNull() {
		fail(pgerrcode.NullValueNotAllowedDataException, `cursor variable "%s" is null`, declared.Name)
	}
	return value.Text(), pgerror.Must(a.executor.Txn.Cursors.Find(value.Text()))
}

func (a *activation) closeCursor(declared *plpgsql.Variable) {
	name, _ := a.findCursor(declared)
	pgerror.Raise(a.executor.Txn.Cursors.Close(name))
}

func (a *activation) runFetch(fetch *plpgsql.Fetch) {
	a.rowCount = int64(a.fetchRows(fetch))
	a.setFound(a.rowCount > 0)
}

func (a *activation) fetchRows(fetch *plpgsql.Fetch) (rowCount int) {
	count := fetch.Count
	if fetch.CountValue != nil {
		count = a.evaluateNotNull(fetch.CountValue, types.Int4, "relative or absolute cursor position is null").Int()
	}
	name, stored := a.findCursor(fetch.Cursor)
	rows := pgerror.Must(a.executor.Txn.Cursors.Fetch(name, fetch.Direction, count))
	if fetch.Targets != nil && len(rows) > 0 {
		a.assignRow(fetch.Targets, rows[0], stored.RowType)
	} else if fetch.Targets != nil {
		a.assignRow(fetch.Targets, nil, stored.RowType)
	}
	return len(rows)
}
