package table

import (
	"testing"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/types"
)

// No input may cause a panic, and a range of rows must match if one of its rows does.
func FuzzEvaluatePredicate(f *testing.F) {
	five := types.AppendKey(nil, types.NewInt(5), types.KeyOrder{})
	for column := range kvrow.ColumnID(2) {
		compared := comparison{outcomes: IsEqual, column: column, columnType: types.Int8, constants: five}
		leaf := string(codec.Append([]byte(tagComparison), &compared))
		f.Add(leaf, five, int64(7), int64(-2))
		f.Add(tagOr+leaf+tagAnd+leaf+leaf, five, int64(1<<63-1), int64(1))
		f.Add(tagAnd+leaf, []byte{}, int64(0), int64(0))
	}
	f.Fuzz(func(t *testing.T, predicate string, keySuffix []byte, value, increment int64) {
		key := append(make([]byte, kvkey.IndexPrefixLength), keySuffix...)
		rows, delta := kv.RowRange{Row: kvrow.NewRow(nil).AppendInt(1, value)}, kvrow.NewRow(nil).AppendInt(1, increment)
		matches := func(rows kv.RowRange) bool { return EvaluatePredicate(kv.Predicate(predicate), key, rows) }
		hasMatchingOutcome := matches(rows) || matches(rows.WithRow(kvrow.ApplyDelta(nil, rows.Row, delta)))
		if rows.AddDelta(delta); hasMatchingOutcome && !matches(rows) {
			t.Errorf("%q matches an outcome of %d + %d, but not their range", predicate, value, increment)
		}
	})
}
