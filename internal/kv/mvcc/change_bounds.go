package mvcc

import (
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// AppendChangeBounds appends the bounds of the changes that columns of key have in (after, through]. It
// returns false if one is not an increment. It sees only changes above GetThreshold.
func (t *Table) AppendChangeBounds(
	bounds []kvrow.ChangeBound, key []byte, columns kvrow.ColumnSet, after, through hlc.Timestamp,
) ([]kvrow.ChangeBound, bool) {
	isRelevant := func(v version) bool {
		return v.timestamp > after && v.timestamp <= through && v.changed&columns != 0
	}
	if slices.ContainsFunc(t.listOverlays(kvkey.Span{Start: key}), func(o *overlay) bool { return isRelevant(o.version) }) {
		return nil, false
	}
	row := t.findHistory(key)
	switch {
	case row == nil:
		return bounds, true
	case slices.ContainsFunc(row.replacements[row.replacements.countThrough(after):], isRelevant):
		return nil, false
	case row.deltas == nil:
		return bounds, true
	}
	for i := range row.deltas.assignments {
		assignments := &row.deltas.assignments[i]
		if assignments.column.Set()&columns != 0 && assignments.findLast(after, through) != nil {
			return nil, false
		}
	}
	first, end := row.deltas.versions.countThrough(after), row.deltas.versions.countThrough(through)
	for i := range row.deltas.sums {
		if sums := &row.deltas.sums[i]; sums.column.Set()&columns != 0 {
			bounds = append(bounds, sums.boundChanges(first, end, after))
		}
	}
	return bounds, true
}

// boundChanges returns the bound of the deltas from first to end, which are above after.
func (s *columnSums) boundChanges(first, end int, after hlc.Timestamp) kvrow.ChangeBound {
	bound := kvrow.ChangeBound{Column: s.column}
	if s.lastIncrease <= after || s.lastDecrease <= after {
		total := s.prefix[end] - s.prefix[first]
		bound.Low, bound.High = min(total, 0), max(total, 0)
		return bound
	}
	for i := first; i < end; i++ {
		change := s.prefix[i+1] - s.prefix[i]
		bound.Low += min(change, 0)
		bound.High += max(change, 0)
	}
	return bound
}
