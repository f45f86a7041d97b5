package kvrow

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// rowModel maps each non-NULL column to an int64 or a string.
type rowModel map[ColumnID]any

// Columns 1 and 64 share a bit of a ColumnSet.
var integerColumns, bytesColumn = []ColumnID{1, 2, 63, 64, 500}, ColumnID(3)

func generateRow(random *rand.Rand) rowModel {
	model := rowModel{bytesColumn: []string{"", "text"}[random.IntN(2)]}
	for _, column := range integerColumns {
		model[column] = []int64{0, -1, math.MaxInt64 / 2, math.MinInt64 / 2}[random.IntN(4)]
	}
	for _, column := range slices.Sorted(maps.Keys(model)) {
		if random.IntN(2) == 0 {
			delete(model, column)
		}
	}
	return model
}

func (m rowModel) encode() Row {
	row := NewRow(nil)
	for _, column := range slices.Sorted(maps.Keys(m)) {
		if text, isText := m[column].(string); isText {
			row = row.AppendBytes(column, []byte(text))
		} else {
			row = row.AppendInt(column, m[column].(int64))
		}
	}
	return row
}

func (m rowModel) selectColumns(columns ColumnSet) rowModel {
	selected := maps.Clone(m)
	maps.DeleteFunc(selected, func(column ColumnID, _ any) bool { return column.Set()&columns == 0 })
	return selected
}

func TestRowOperationsMatchModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		left, right, columns := generateRow(random), generateRow(random), ColumnSet(random.Uint64())
		for _, column := range append(integerColumns, bytesColumn) {
			expected, isInteger := left[column].(int64)
			if value, ok := left.encode().GetInt(column); value != expected || ok != isInteger {
				t.Fatalf("GetInt(%d) of %v returned %d, %t", column, left, value, ok)
			}
		}
		if EqualColumns(left.encode(), right.encode(), columns) != maps.Equal(left.selectColumns(columns), right.selectColumns(columns)) {
			t.Fatalf("EqualColumns(%v, %v, %x) is wrong", left, right, columns)
		}
		replaced := left.selectColumns(^columns)
		maps.Copy(replaced, right.selectColumns(columns))
		if !bytes.Equal(ReplaceColumns(nil, left.encode(), right.encode(), columns), replaced.encode()) {
			t.Fatalf("ReplaceColumns(%v, %v, %x) is not %v", left, right, columns, replaced)
		}
		delete(right, bytesColumn)
		sum := maps.Clone(left)
		for column, change := range right {
			value, _ := left[column].(int64)
			sum[column] = value + change.(int64)
		}
		if !bytes.Equal(ApplyDelta(nil, left.encode(), right.encode()), sum.encode()) {
			t.Fatalf("ApplyDelta(%v, %v) is not %v", left, right, sum)
		}
	}
}

func TestAbsentRowDiffersFromRowOfNulls(t *testing.T) {
	if EqualColumns(nil, NewRow(nil), Existence) || !EqualColumns(nil, nil, AllColumns) {
		t.Error("an absent row must equal only an absent row")
	}
}

func TestNoColumnSharesTheExistenceBit(t *testing.T) {
	for column := ColumnID(1); column <= 200; column++ {
		if column.Set() <= Existence {
			t.Errorf("column %d has the set %x", column, column.Set())
		}
	}
}

func TestTruncatedFieldEndsTheRow(t *testing.T) {
	row := NewRow(nil).AppendBytes(500, make([]byte, 200))
	for length := range len(row) {
		if fields := row[:length].Fields(); fields.Next() {
			t.Errorf("the first %d of %d bytes yielded a field", length, len(row))
		}
	}
}

func TestSeekColumnMatchesNext(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		model := generateRow(random)
		model[4] = string(bytes.Repeat([]byte{0xFF}, random.IntN(200)))
		row := model.encode()
		row = row[:len(row)-random.IntN(2)*random.IntN(len(row))]
		seeking := row.Fields()
		for column := ColumnID(1); column <= 501; column += 1 + ColumnID(random.IntN(4)) {
			expected := row.Fields()
			for expected.Column < column && expected.Next() {
			}
			isFound := seeking.SeekColumn(column)
			isEqual := seeking.Int == expected.Int && bytes.Equal(seeking.Bytes, expected.Bytes)
			if isFound != (expected.Column == column) || isFound && !isEqual {
				t.Fatalf("SeekColumn(%d) in %v is at %+v, expected %+v", column, row, seeking, expected)
			}
		}
	}
}
