package sqlhistory

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
)

// This file is the model: what the tables of schema.go hold for one history, and their constraints.

// table is one of three tables with the same columns.
type table int

const (
	// stockTable is regional, has CHECK (available >= 0) and a unique token, and is the parent of lines.
	stockTable table = iota
	// countersTable is regional at first. Schema changes alter its key and its locality.
	countersTable
	// catalogTable is global.
	catalogTable
	tableCount
)

func (t table) String() string { return [...]string{"stock", "counters", "catalog"}[t] }

func (t table) getRows() rowSet { return (1<<rowsPerTable - 1) << (t * rowsPerTable) }

// rowID identifies a row of one history. Each key column has two values, and is one bit of the id.
type rowID int

const (
	itemBit rowID = 1 << iota
	shardBit
	regionBit
	rowsPerTable = 1 << iota
)

func (id rowID) getTable() table { return table(id / rowsPerTable) }

// getKeyValue returns 0 or 1.
func (id rowID) getKeyValue(keyBit rowID) int { return int(id & keyBit / keyBit) }

func (id rowID) toSet() rowSet { return 1 << id }

// rowSet has one bit for each rowID.
type rowSet uint32

func (s rowSet) countRows() int { return bits.OnesCount32(uint32(s)) }

func (s rowSet) iterateIDs() iter.Seq[rowID] {
	return func(yield func(rowID) bool) {
		for rest := uint32(s); rest != 0; rest &= rest - 1 {
			if !yield(rowID(bits.TrailingZeros32(rest))) {
				return
			}
		}
	}
}

// column is an integer column outside the key.
type column int

const (
	available column = iota
	reserved
	capacity
	points
	note
	token
	columnCount
)

var allColumns = []column{available, reserved, capacity, points, note, token}

func (c column) String() string {
	return [...]string{"available", "reserved", "capacity", "points", "note", "token"}[c]
}

// null is below every other value, so "value >= constant" is false for it, as in SQL.
const null = math.MinInt32

func formatValue(value int32) string {
	if value == null {
		return "NULL"
	}
	return strconv.Itoa(int(value))
}

const linesPerRow = 2

type row struct {
	values [columnCount]int32
	exists bool
	// hasLine holds the children in the table lines, which are deleted and moved with the row.
	hasLine [linesPerRow]bool
}

// newRow returns a row with the defaults of the columns.
func newRow(availableCount int32) row {
	return row{exists: true, values: [columnCount]int32{available: availableCount, capacity: 3, token: null}}
}

func (r *row) addAmount(target column, amount int32) {
	if r.values[target] != null {
		r.values[target] += amount
	}
}

type database [modelRowCount]row

// checkRow returns the SQLSTATE of the constraint that a row violates, if any.
func (d *database) checkRow(id rowID) (sqlState string) {
	values, isStock := d[id].values, id.getTable() == stockTable
	switch {
	case values[points] > math.MaxInt16, values[points] < math.MinInt16:
		return pgerrcode.NumericValueOutOfRange
	case values[reserved] > values[capacity], isStock && values[available] < 0 && values[available] != null:
		return pgerrcode.CheckViolation
	case !isStock, values[token] == null:
		return ""
	}
	for other := range stockTable.getRows().iterateIDs() {
		if other != id && d[other].exists && d[other].values[token] == values[token] {
			return pgerrcode.UniqueViolation
		}
	}
	return ""
}

// result is the answer to a statement, from the model or from a server.
type result struct {
	// sqlState is empty unless the statement failed.
	sqlState string
	rowCount int
	// rows is the text of the returned rows, sorted.
	rows string
}

func newResult(rowCount int, rows []string) result {
	slices.Sort(rows)
	return result{rowCount: rowCount, rows: strings.Join(rows, " ")}
}

func formatRow(values ...string) string { return "(" + strings.Join(values, ", ") + ")" }

func (r result) hasFailed() bool { return r.sqlState != "" }

// dependsOnData reports whether the rows determine the result. They do not determine a timeout or a conflict.
func (r result) dependsOnData() bool {
	return !r.hasFailed() || r.sqlState == pgerrcode.NumericValueOutOfRange ||
		pgerrcode.IsIntegrityConstraintViolation(r.sqlState)
}

func (r result) String() string {
	switch {
	case r.hasFailed():
		return "ERROR " + r.sqlState
	case r.rows != "":
		return r.rows
	}
	return fmt.Sprintf("%d rows", r.rowCount)
}
