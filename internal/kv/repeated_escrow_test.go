package kv

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"regionsql/internal/base/codec"
	"regionsql/internal/kvrow"
)

func isConditionTrue(condition Condition, row kvrow.Row) bool {
	var sum int64
	for _, term := range condition.Terms {
		value, _ := row.GetInt(term.Column)
		sum += term.Coefficient * value
	}
	return sum >= condition.Minimum
}

// applyEscrow returns nil unless the update applies to row.
func applyEscrow(escrow *Escrow, row kvrow.Row) kvrow.Row {
	if row == nil {
		return nil
	}
	updated := kvrow.ApplyDelta(nil, row, escrow.Delta)
	isFalse := func(c Condition) bool { return !isConditionTrue(c, row) }
	isCrossed := func(c Condition) bool { return isConditionTrue(c, row) != isConditionTrue(c, updated) }
	conditions := slices.Concat(escrow.Guards, escrow.Constraints)
	if slices.ContainsFunc(conditions, isFalse) || slices.ContainsFunc(escrow.Thresholds, isCrossed) {
		return nil
	}
	return updated
}

func TestRepeatedEscrowEqualsSuccessiveUpdates(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func(limit int64) int64 { return random.Int64N(2*limit+1) - limit }
	drawRow := func(limit int64) kvrow.Row {
		return kvrow.NewRow(nil).AppendInt(1, draw(limit)).AppendInt(2, draw(limit))
	}
	drawConditions := func() []Condition {
		return []Condition{{Terms: []Term{{1, draw(2)}, {2, draw(2)}}, Minimum: draw(10) - 10}}
	}
	appliedCount := 0
	for range 5000 {
		single := &Escrow{
			Key: []byte("key"), Delta: drawRow(3),
			Guards: drawConditions(), Constraints: drawConditions(), Thresholds: drawConditions(),
		}
		var decoded Escrow
		if err := codec.Decode(codec.Append(nil, single), &decoded); err != nil {
			t.Fatal(err)
		}
		row, count := drawRow(20), 1+random.Int64N(6)
		expected := row
		for range count {
			expected = applyEscrow(single, expected)
		}
		if actual := applyEscrow(decoded.Repeat(count), row); !slices.Equal(actual, expected) {
			t.Fatalf("%d times %+v on %v gives %v, expected %v", count, single, row, actual, expected)
		}
		if expected != nil {
			appliedCount++
		}
	}
	if appliedCount < 500 {
		t.Errorf("only %d updates applied", appliedCount)
	}
}

func TestRepeatedEscrowDoesNotOverflow(t *testing.T) {
	for _, single := range []*Escrow{
		{Delta: kvrow.NewRow(nil).AppendInt(1, math.MaxInt64/2)},
		{Delta: kvrow.NewRow(nil).AppendInt(1, -1<<31), Guards: []Condition{{Terms: []Term{{1, 1 << 31}}}}},
		{Delta: kvrow.NewRow(nil).AppendInt(1, -1), Guards: []Condition{{Terms: []Term{{1, 1}}, Minimum: math.MaxInt64}}},
	} {
		if repeated := single.Repeat(3); repeated != nil {
			t.Errorf("3 times %+v gives %+v, expected nil", single, repeated)
		}
	}
}

func TestRepeatedEscrowCoversEveryField(t *testing.T) {
	if count := reflect.TypeFor[Escrow]().NumField(); count != 8 {
		t.Errorf("Escrow has %d fields: handle the new one in IsRepeatable, or in Repeat and Code", count)
	}
}
