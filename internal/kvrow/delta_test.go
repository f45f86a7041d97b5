package kvrow

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestApplyDeltaAssignsColumns(t *testing.T) {
	row := NewRow(nil).AppendInt(1, 10).AppendInt(2, 5).AppendBytes(3, []byte("old")).AppendInt(6, 1)
	values := NewRow(nil).AppendInt(2, -7).AppendBytes(4, nil).AppendBytes(5, []byte("new"))
	delta := NewRow(nil).AppendInt(1, -1)
	for column := ColumnID(2); column <= 5; column++ {
		delta = delta.AppendAssignment(column, values)
	}
	expected := NewRow(nil).AppendInt(1, 9).AppendInt(2, -7).AppendBytes(4, nil).AppendBytes(5, []byte("new"))
	expected = expected.AppendInt(6, 1)
	if actual := ApplyDelta(nil, row, delta); !bytes.Equal(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

// drawDelta returns a delta that adds only to the integer fields of row.
func drawDelta(random *rand.Rand, row Row) Row {
	delta := NewRow(nil)
	for column := ColumnID(1); column <= 3; column++ {
		_, isInteger := row.GetInt(column)
		switch choice, value := random.IntN(6), random.Int64N(2000)-1000; {
		case choice == 0:
			delta = delta.AppendAssignment(column, nil)
		case choice == 1:
			delta = delta.AppendAssignment(column, NewRow(nil).AppendInt(column, value))
		case choice == 2:
			delta = delta.AppendAssignment(column, NewRow(nil).AppendBytes(column, []byte{byte(value)}))
		case choice < 5 && isInteger:
			delta = delta.AppendInt(column, value)
		}
	}
	return delta
}

func TestCombinedDeltasEqualTheirSequence(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	initial := NewRow(nil).AppendInt(1, 1).AppendInt(2, 2)
	for range 500 {
		row, combined := initial, NewRow(nil)
		for range 4 {
			delta := drawDelta(random, row)
			row, combined = ApplyDelta(nil, row, delta), CombineDeltas(nil, combined, delta)
			if actual := ApplyDelta(nil, initial, combined); !bytes.Equal(actual, row) {
				t.Fatalf("delta %v yields %v, expected %v", combined, actual, row)
			}
		}
	}
}
