package kv

import (
	"slices"

	"regionsql/internal/kvrow"
)

// Predicate is a condition on the rows of one index, which the SQL layer encodes and evaluates. A read with a
// predicate depends only on the rows that match it (S30). The empty predicate matches every row.
type Predicate string

// PredicateEvaluator returns false only if predicate matches none of rows, which have key and are not absent.
type PredicateEvaluator func(predicate Predicate, key []byte, rows RowRange) bool

// MayMatch is false for an absent row.
func (evaluate PredicateEvaluator) MayMatch(predicate Predicate, key []byte, rows RowRange) bool {
	return rows.Row != nil && (predicate == "" || evaluate(predicate, key, rows))
}

// RowRange stands for every row that some undecided deltas can make of Row.
type RowRange struct {
	Row kvrow.Row
	// Bounds has at most one element for each column.
	Bounds []kvrow.ChangeBound
	// Unknown columns may have any value.
	Unknown kvrow.ColumnSet
}

// AddBound includes a further increment of bound.Column.
func (r *RowRange) AddBound(bound kvrow.ChangeBound) {
	index := slices.IndexFunc(r.Bounds, func(known kvrow.ChangeBound) bool { return known.Column == bound.Column })
	if index < 0 {
		r.Bounds = append(r.Bounds, bound)
		return
	}
	sum := &r.Bounds[index]
	sum.Low, sum.High = sum.Low+bound.Low, sum.High+bound.High
	if sum.Low > bound.Low || sum.High < bound.High {
		r.Unknown |= bound.Column.Set() // The sum has overflowed.
	}
}

// AddDelta includes both outcomes of delta.
func (r *RowRange) AddDelta(delta kvrow.Row) {
	_, assigned := delta.GetDeltaColumns()
	r.Unknown |= assigned
	for fields := delta.Fields(); fields.NextIncrement(); {
		r.AddBound(kvrow.ChangeBound{Column: fields.Column, Low: min(fields.Int, 0), High: max(fields.Int, 0)})
	}
}

// WithRow returns the range of the same deltas on row.
func (r RowRange) WithRow(row kvrow.Row) RowRange {
	r.Row = row
	return r
}
