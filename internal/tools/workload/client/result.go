package client

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// InvalidNumber is returned for a value that is absent, NULL or malformed. No
// workload expects it, so such a value fails the comparison that follows.
const InvalidNumber = math.MinInt

// Result holds the rows of one statement in text format. It is valid until the
// next call on its connection.
type Result struct {
	// RowCount is the number of rows returned.
	RowCount int
	// AffectedCount is the row count of the command tag, or InvalidNumber.
	AffectedCount int

	columnCount int
	data        []byte
	ends        []int // ends[i] is the offset in data at which value i ends
}

func (r *Result) reset() {
	*r = Result{data: r.data[:0], ends: r.ends[:0]}
}

func (r *Result) appendRow(values [][]byte) {
	r.RowCount++
	r.columnCount = len(values)
	for _, value := range values {
		r.data = append(r.data, value...)
		r.ends = append(r.ends, len(r.data))
	}
}

// CountColumns returns the number of values in each row.
func (r *Result) CountColumns() int { return r.columnCount }

// Bytes returns a value's text, which is empty if it is NULL or out of range.
func (r *Result) Bytes(row, column int) []byte {
	index := row*r.columnCount + column
	if column >= r.columnCount || index >= len(r.ends) {
		return nil
	}
	if index == 0 {
		return r.data[:r.ends[0]]
	}
	return r.data[r.ends[index-1]:r.ends[index]]
}

// Int returns an integer value, or InvalidNumber.
func (r *Result) Int(row, column int) int {
	return parseInt(r.Bytes(row, column))
}

// KeyNumber returns the number of a Key with the given prefix, or InvalidNumber.
func (r *Result) KeyNumber(row, column int, prefix string) int {
	text := r.Bytes(row, column)
	if len(text) < len(prefix) || string(text[:len(prefix)]) != prefix {
		return InvalidNumber
	}
	return parseInt(text[len(prefix):])
}

// Cents returns a non-negative numeric value of scale 2, or InvalidNumber.
func (r *Result) Cents(row, column int) Cents {
	wholeText, fractionText, _ := bytes.Cut(r.Bytes(row, column), []byte("."))
	whole, fraction := parseInt(wholeText), parseInt(fractionText)
	if whole < 0 || fraction < 0 || len(fractionText) != 2 {
		return InvalidNumber
	}
	return Cents(whole*100 + fraction)
}

// String formats all rows for a diagnostic message.
func (r *Result) String() string {
	rows := make([]string, r.RowCount)
	for row := range rows {
		values := make([]string, r.columnCount)
		for column := range values {
			values[column] = string(r.Bytes(row, column))
		}
		rows[row] = "(" + strings.Join(values, ", ") + ")"
	}
	return fmt.Sprint(rows)
}

func parseInt(text []byte) int {
	if len(text) == 0 || text[0] > '9' { // Avoids allocating an error for tags such as BEGIN.
		return InvalidNumber
	}
	value, err := strconv.Atoi(string(text))
	if err != nil {
		return InvalidNumber
	}
	return value
}
