package sqlhistory

import (
	"fmt"
	"strconv"

	"github.com/jackc/pgerrcode"
)

// builder builds the statements of one history, each twice: as SQL, and as a function of the model.
type builder struct {
	historyID int
	// homes are the two values of the column region.
	homes [2]string
	// arguments belong to the statement that is being built.
	arguments []any
}

// bindArgument returns the placeholder of a new parameter.
func (b *builder) bindArgument(value any) string {
	b.arguments = append(b.arguments, value)
	return "$" + strconv.Itoa(len(b.arguments))
}

// finishStatement attaches the arguments that were bound since the last call.
func (b *builder) finishStatement(s statement) statement {
	s.arguments, b.arguments = b.arguments, nil
	return s
}

func (b *builder) getHome(id rowID) string { return b.homes[id.getKeyValue(regionBit)] }

func (b *builder) listKeyValues(id rowID) []string {
	return []string{b.getHome(id), strconv.Itoa(id.getKeyValue(shardBit)), strconv.Itoa(id.getKeyValue(itemBit))}
}

// formatKey returns the values of keyColumns. The item is an untyped literal, because its type changes.
func (b *builder) formatKey(id rowID) string {
	return fmt.Sprintf("%s, %d, %s, '%d'",
		b.bindArgument(b.getHome(id)), id.getKeyValue(shardBit), b.bindArgument(b.historyID), id.getKeyValue(itemBit))
}

func (b *builder) appendOutput(rows []string, output projection, id rowID, r row) []string {
	if output.isEmpty() {
		return rows
	}
	var values []string
	if output.hasKey {
		values = b.listKeyValues(id)
	}
	for _, projected := range output.columns {
		values = append(values, formatValue(r.values[projected]))
	}
	return append(rows, formatRow(values...))
}

const wholeKey = regionBit | shardBit | itemBit

// selectByKey selects the rows of id's table that agree with it in the key columns of keyBits.
func (b *builder) selectByKey(id, keyBits rowID) selection {
	selected := selection{table: id.getTable(), sql: "history = " + b.bindArgument(b.historyID)}
	if keyBits&regionBit != 0 {
		selected.sql += " AND region = " + b.bindArgument(b.getHome(id))
	}
	if keyBits&shardBit != 0 {
		selected.sql += " AND shard = " + b.bindArgument(id.getKeyValue(shardBit))
	}
	if keyBits&itemBit != 0 {
		selected.sql += fmt.Sprintf(" AND item = '%d'", id.getKeyValue(itemBit))
	}
	for other := range selected.table.getRows().iterateIDs() {
		if other&keyBits == id&keyBits {
			selected.rows |= other.toSet()
		}
	}
	return selected
}

// selectByKeyList selects the same rows as selectByKey, but names every key.
func (b *builder) selectByKeyList(id, keyBits rowID) selection {
	selected := b.selectByKey(id, keyBits)
	if keyBits&regionBit == 0 {
		selected.sql += fmt.Sprintf(" AND region IN ('%s', '%s')", b.homes[0], b.homes[1])
	}
	if keyBits&shardBit == 0 {
		selected.sql += " AND shard IN (0, 1)"
	}
	if keyBits&itemBit == 0 {
		selected.sql += " AND item IN ('0', '1')"
	}
	return selected
}

func (b *builder) selectTable(t table) selection { return b.selectByKey(rowID(t*rowsPerTable), 0) }

func (b *builder) requireMinimum(target column, minimum int32) condition {
	sql := fmt.Sprintf("%s >= %s", target, b.bindArgument(int(minimum)))
	return condition{sql, func(r row) bool { return r.values[target] >= minimum }}
}

// inStock is the predicate of the partial indexes.
var inStock = condition{"available > 0", func(r row) bool { return r.values[available] > 0 }}

func (b *builder) assignSum(target column, amount int32) assignment {
	operator, magnitude := "+", amount
	if amount < 0 {
		operator, magnitude = "-", -amount
	}
	sql := fmt.Sprintf("%s = %[1]s %s %s", target, operator, b.bindArgument(int(magnitude)))
	return assignment{sql, func(r *row) { r.addAmount(target, amount) }}
}

func (b *builder) assignConstant(target column, value int32) assignment {
	sql := "NULL"
	if value != null {
		sql = b.bindArgument(int(value))
	}
	return assignment{fmt.Sprintf("%s = %s", target, sql), func(r *row) { r.values[target] = value }}
}

func (b *builder) buildSelect(from selection, output projection) statement {
	return statement{
		kind:           plainRead,
		sql:            fmt.Sprintf("SELECT %s FROM %s WHERE %s", output, from.table, from.sql),
		rows:           from.rows,
		readsWholeRows: from.matches == nil && len(output.columns) == len(allColumns),
		apply: func(d *database) result {
			var rows []string
			for id := range from.findRows(d).iterateIDs() {
				rows = b.appendOutput(rows, output, id, d[id])
			}
			return newResult(len(rows), rows)
		},
	}
}

func addLockingClause(query statement, clause string) statement {
	query.kind = lockingRead
	query.sql += " " + clause
	return query
}

func addStalenessBound(query statement) statement {
	query.kind = staleRead
	query.sql = fmt.Sprintf("/*+ max_staleness(%v) */ %s", maxStaleness, query.sql)
	return query
}

func buildCount(from selection) statement {
	sql := fmt.Sprintf("SELECT count(*) FROM %s WHERE %s", from.table, from.sql)
	return statement{kind: plainRead, sql: sql, rows: from.rows, apply: func(d *database) result {
		return newResult(1, []string{formatRow(strconv.Itoa(from.findRows(d).countRows()))})
	}}
}

func (b *builder) buildUpdate(target selection, change assignment, output projection) statement {
	sql := fmt.Sprintf("UPDATE %s SET %s WHERE %s%s", target.table, change.sql, target.sql, output.formatReturning())
	return statement{kind: mutation, sql: sql, rows: target.rows, apply: func(d *database) result {
		var rows []string
		found := target.findRows(d)
		for id := range found.iterateIDs() {
			change.apply(&d[id])
			if sqlState := d.checkRow(id); sqlState != "" {
				return result{sqlState: sqlState}
			}
			rows = b.appendOutput(rows, output, id, d[id])
		}
		return newResult(found.countRows(), rows)
	}}
}

func (b *builder) buildDelete(target selection, output projection) statement {
	sql := fmt.Sprintf("DELETE FROM %s WHERE %s%s", target.table, target.sql, output.formatReturning())
	return statement{kind: mutation, sql: sql, rows: target.rows, apply: func(d *database) result {
		var rows []string
		found := target.findRows(d)
		for id := range found.iterateIDs() {
			rows = b.appendOutput(rows, output, id, d[id])
			d[id] = row{}
		}
		return newResult(found.countRows(), rows)
	}}
}

func (b *builder) buildInsert(id rowID, availableCount int32) statement {
	sql := fmt.Sprintf("INSERT INTO %s VALUES (%s, %s)",
		id.getTable(), b.formatKey(id), b.bindArgument(int(availableCount)))
	return statement{kind: mutation, sql: sql, rows: id.toSet(), apply: func(d *database) result {
		if d[id].exists {
			return result{sqlState: pgerrcode.UniqueViolation}
		}
		d[id] = newRow(availableCount)
		return result{rowCount: 1}
	}}
}

// buildUpsert adds amount to the row if it exists. With an amount of 0 it leaves the row alone.
func (b *builder) buildUpsert(id rowID, amount int32) statement {
	insert := b.buildInsert(id, amount)
	action := "NOTHING"
	if amount != 0 {
		action = fmt.Sprintf("UPDATE SET available = %s.available + excluded.available", id.getTable())
	}
	sql := fmt.Sprintf("%s ON CONFLICT (%s) DO %s", insert.sql, keyColumns, action)
	return statement{kind: mutation, sql: sql, rows: id.toSet(), apply: func(d *database) result {
		if !d[id].exists {
			return insert.apply(d)
		}
		if amount == 0 {
			return result{}
		}
		d[id].addAmount(available, amount)
		return result{rowCount: 1}
	}}
}

// buildMove changes the key column keyBit of a row to its other value.
func (b *builder) buildMove(source, keyBit rowID) statement {
	destination := source ^ keyBit
	change := map[rowID]string{
		regionBit: fmt.Sprintf("region = '%s'", b.getHome(destination)),
		shardBit:  fmt.Sprintf("shard = %d", destination.getKeyValue(shardBit)),
		itemBit:   fmt.Sprintf("item = '%d'", destination.getKeyValue(itemBit)),
	}[keyBit]
	sql := fmt.Sprintf("UPDATE %s SET %s WHERE %s", source.getTable(), change, b.selectByKey(source, wholeKey).sql)
	rows := source.toSet() | destination.toSet()
	return statement{kind: mutation, sql: sql, rows: rows, apply: func(d *database) result {
		if !d[source].exists {
			return result{}
		}
		if d[destination].exists {
			return result{sqlState: pgerrcode.UniqueViolation}
		}
		d[destination], d[source] = d[source], row{}
		return result{rowCount: 1}
	}}
}

// buildCopy sets the note of destination to the available count of source, without returning it.
func (b *builder) buildCopy(source, destination rowID) statement {
	sql := fmt.Sprintf("UPDATE %s SET note = (SELECT available FROM %s WHERE %s) WHERE %s", destination.getTable(),
		source.getTable(), b.selectByKey(source, wholeKey).sql, b.selectByKey(destination, wholeKey).sql)
	rows := source.toSet() | destination.toSet()
	return statement{kind: mutation, sql: sql, rows: rows, apply: func(d *database) result {
		if !d[destination].exists {
			return result{}
		}
		d[destination].values[note] = null
		if d[source].exists {
			d[destination].values[note] = d[source].values[available]
		}
		return result{rowCount: 1}
	}}
}

// chainStatements returns one statement that returns the rows of first and, if there are any, runs second.
// They write different rows, and the text of second reads the WITH query "changed".
func chainStatements(first, second statement) statement {
	sql := fmt.Sprintf("WITH changed AS (%s), dependent AS (%s) SELECT * FROM changed", first.sql, second.sql)
	return statement{kind: mutation, sql: sql, rows: first.rows | second.rows, apply: func(d *database) result {
		changed := first.apply(d)
		if changed.rowCount == 0 {
			return changed
		}
		dependent := second.apply(d)
		if dependent.hasFailed() {
			return dependent
		}
		return changed
	}}
}

// buildLineInsert inserts a child of a row of stockTable. source yields the key and the line.
func buildLineInsert(parent rowID, line int, source string) statement {
	sql := "INSERT INTO lines " + source
	return statement{kind: mutation, sql: sql, rows: parent.toSet(), apply: func(d *database) result {
		if !d[parent].exists {
			return result{sqlState: pgerrcode.ForeignKeyViolation}
		}
		if d[parent].hasLine[line] {
			return result{sqlState: pgerrcode.UniqueViolation}
		}
		d[parent].hasLine[line] = true
		return result{rowCount: 1}
	}}
}

// buildLineSelect reads the children of parents, which has conditions on key columns only.
func (b *builder) buildLineSelect(parents selection) statement {
	sql := "SELECT region, shard, item, line FROM lines WHERE " + parents.sql
	return statement{kind: plainRead, sql: sql, rows: parents.rows, readsLines: true, apply: func(d *database) result {
		var rows []string
		for id := range parents.rows.iterateIDs() {
			for line, exists := range d[id].hasLine {
				if exists {
					rows = append(rows, formatRow(append(b.listKeyValues(id), strconv.Itoa(line))...))
				}
			}
		}
		return newResult(len(rows), rows)
	}}
}

func (b *builder) buildLineDelete(parent rowID, line int) statement {
	sql := fmt.Sprintf("DELETE FROM lines WHERE %s AND line = %d", b.selectByKey(parent, wholeKey).sql, line)
	return statement{kind: mutation, sql: sql, rows: parent.toSet(), apply: func(d *database) result {
		if !d[parent].hasLine[line] {
			return result{}
		}
		d[parent].hasLine[line] = false
		return result{rowCount: 1}
	}}
}
