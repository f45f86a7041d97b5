package exec

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// RowFilter is a condition without which a row of a TableRead has no effect on the statement. It only narrows the
// conflicts of the read (S30): other operators still evaluate the whole condition.
type RowFilter struct {
	// Operands, unless empty, are those of an AND, or with IsDisjunction of an OR.
	Operands      []*RowFilter
	IsDisjunction bool
	// Otherwise the filter compares the column at Ordinal with Constant, or with IsList with any of its elements.
	Ordinal  int
	Outcomes table.Outcomes
	Constant Expr
	IsList   bool
}

func (f *RowFilter) encodePredicate(s *State, index *table.Index) kv.Predicate {
	if len(f.Operands) > 0 {
		combine := table.NewConjunction
		if f.IsDisjunction {
			combine = table.NewDisjunction
		}
		predicate := f.Operands[0].encodePredicate(s, index)
		for _, operand := range f.Operands[1:] {
			predicate = combine(predicate, operand.encodePredicate(s, index))
		}
		return predicate
	}
	value, err := f.Constant.Eval(s)
	switch {
	case err != nil:
		return "" // The statement fails only if a row reaches this expression.
	case f.IsList && !value.IsNull():
		return index.NewComparison(f.Ordinal, f.Outcomes, value.Array().Elements)
	}
	return index.NewComparison(f.Ordinal, f.Outcomes, []types.Value{value})
}

// readPredicates is a RowFilter as it was encoded in one execution, for the scanned index and for the table's rows.
type readPredicates struct {
	execution, settingsVersion uint64
	entries, primaryRows       kv.Predicate
}

// minFilteredLookupKeys is the size from which a lookup of table rows gets a predicate that all of them match. Such
// lookups can be condensed to a span.
const minFilteredLookupKeys = 64

// encodePredicates makes r.predicates current.
func (r *indexReader) encodePredicates() {
	root, filter, index := r.s.root, r.read.Filter, r.access.Index
	isCurrent := r.predicates.execution == root.execution && r.predicates.settingsVersion == root.SettingsVersion
	if isCurrent || filter == nil || r.read.Lock != kv.NoLock || r.read.IsUntracked {
		return
	}
	r.predicates = readPredicates{execution: root.execution, settingsVersion: root.SettingsVersion}
	if r.read.HasResidual {
		r.predicates.entries = filter.encodePredicate(r.s, index)
	}
	if r.read.primaryDecoder != nil {
		r.predicates.primaryRows = filter.encodePredicate(r.s, index.Layout.Primary())
	}
}

// followSettings discards the buffered entries if a change of settings has changed the predicates with which they were read.
func (r *indexReader) followSettings() {
	previous := r.predicates
	r.encodePredicates()
	if r.predicates.entries == previous.entries && r.predicates.primaryRows == previous.primaryRows {
		return
	}
	for i := r.groupBounds[r.group]; i < r.groupBounds[r.fetchedGroups]; i++ {
		scan, position := &r.scans[i], r.pages[i].position
		if position == len(scan.Pairs) {
			continue
		}
		if next := slices.Clone(scan.Pairs[position].Key); scan.Reverse {
			scan.Span.End = append(next, 0)
		} else {
			scan.Span.Start = next
		}
		scan.Pairs, scan.Done = scan.Pairs[:position], false
	}
}
