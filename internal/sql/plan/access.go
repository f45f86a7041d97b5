package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
)

// restriction is a comparison of an expression over a table's row with a value that is known before the read.
type restriction struct {
	comparison
	filter exec.Expr
}

// restrictions is a conjunction of filters on one table, prepared for matching with its indexes.
type restrictions struct {
	filters []exec.Expr
	terms   []restriction
	// disjunctions holds the arms of each filter that is an OR.
	disjunctions [][]*restrictions
	// selectivity is that of filters. It is not set in disjunctions.
	selectivity float64
}

func (t *tableSource) listRestrictions(filters []exec.Expr) *restrictions {
	result := &restrictions{filters: filters}
	for _, filter := range filters {
		if exec.IsVolatile(filter) {
			continue
		}
		if or, ok := filter.(*exec.Or); ok {
			result.disjunctions = append(result.disjunctions, mapSlice(or.Arguments, func(arm exec.Expr) *restrictions {
				return t.listRestrictions(exec.SplitConjuncts(arm))
			}))
		}
		for _, term := range listComparisons(filter) {
			if !readsAny(term.operand, t.slots) {
				result.terms = append(result.terms, restriction{term, filter})
			}
		}
	}
	return result
}

// find returns a restriction of subject by the first of operators that has one, or nil.
func (r *restrictions) find(subject exec.Expr, operators ...string) *restriction {
	for _, operator := range operators {
		for i, term := range r.terms {
			if term.operator == operator && areSameValue(term.subject, subject) {
				return &r.terms[i]
			}
		}
	}
	return nil
}

func (r *restrictions) excludeNull(subject exec.Expr) bool {
	return r.find(subject, isNotNullOperator, "=", inListOperator, "<>", "<", "<=", ">", ">=") != nil
}

// matchPrefix returns alternatives for the longest run of leading keys that are restricted to
// listed values, and the restrictions that all alternatives enforce.
func (r *restrictions) matchPrefix(keys []exec.Expr) (prefixes [][]exec.KeyValue, enforced []*restriction) {
	common := mapSlice(keys, r.findValues)
	match := func(arm *restrictions) (prefix []exec.KeyValue) {
		for i, key := range keys {
			term := common[i]
			if term == nil {
				term = arm.findValues(key)
			}
			if term == nil {
				break
			}
			prefix = append(prefix, exec.KeyValue{
				Value: term.operand, IsList: term.operator == inListOperator,
				MatchesNull: term.operator == isNullOperator,
			})
		}
		return prefix
	}
	prefixes = [][]exec.KeyValue{match(r)}
	for _, arms := range r.disjunctions {
		alternatives := mapSlice(arms, match)
		length := slices.Min(mapSlice(alternatives, func(prefix []exec.KeyValue) int { return len(prefix) }))
		if length > len(prefixes[0]) {
			prefixes = mapSlice(alternatives, func(prefix []exec.KeyValue) []exec.KeyValue { return prefix[:length] })
		}
	}
	return prefixes, common[:len(prefixes[0])]
}

func (r *restrictions) findValues(key exec.Expr) *restriction {
	return r.find(key, "=", isNullOperator, inListOperator)
}

// accessPath is one way to read a table. Its path has no node yet.
type accessPath struct {
	path
	exec.IndexAccess
	// rangeTerms are the comparisons behind HasRange.
	rangeTerms []comparison
	// residual holds those of filters that the access does not enforce.
	filters, residual                     []exec.Expr
	spanCount, homeCount, scannedRowCount float64
	// setupCost is paid once by an operator, however many outer rows it reads for.
	setupCost float64
}

func (t *tableSource) newAccessPath(index *boundIndex, r *restrictions, ordering []sortKey) *accessPath {
	a := &accessPath{IndexAccess: exec.IndexAccess{Index: index.Index}, filters: r.filters}
	var enforced []*restriction
	a.Prefixes, enforced = r.matchPrefix(index.keys)
	if t.region != nil {
		regions, enforcedRegion := r.matchPrefix([]exec.Expr{t.region})
		a.Regions, enforced = slices.Concat(regions...), append(enforced, enforcedRegion...)
		a.HomeRule = t.matchHomeRule(&a.IndexAccess)
	}
	if length := len(a.Prefixes[0]); length < len(index.keys) {
		enforced = append(enforced, a.matchRange(index, length, r)...)
	} else {
		a.IsPoint = !slices.ContainsFunc(slices.Concat(a.Prefixes...), func(value exec.KeyValue) bool {
			return value.MatchesNull
		})
	}
	a.residual = filterSlice(r.filters, func(filter exec.Expr) bool {
		return !containsEqual(index.predicate, filter) &&
			!slices.ContainsFunc(enforced, func(term *restriction) bool {
				return term != nil && term.filter == filter && !term.isLossy
			})
	})
	if t.region != nil && !a.IsLocalFirst() {
		a.matchRegionFilter(t)
	}
	t.estimateAccess(a, index, r)
	if ordering != nil {
		a.matchOrdering(t, index, r, ordering)
	}
	return a
}

// matchRange sets the bounds of the key column at position, and returns the restrictions that they enforce.
func (a *accessPath) matchRange(index *boundIndex, position int, r *restrictions) []*restriction {
	key := index.keys[position]
	lower, upper, notNull := r.find(key, ">", ">="), r.find(key, "<", "<="), r.find(key, isNotNullOperator)
	if lower != nil {
		a.Lower = exec.Bound{
			Value: lower.operand, IsInclusive: lower.operator == ">=", Suffix: r.extendBound(index, position, lower),
		}
	}
	if upper != nil {
		a.Upper = exec.Bound{
			Value: upper.operand, IsInclusive: upper.operator == "<=", Suffix: r.extendBound(index, position, upper),
		}
	}
	enforced := filterSlice([]*restriction{lower, upper, notNull}, func(term *restriction) bool { return term != nil })
	a.rangeTerms = mapSlice(enforced, func(term *restriction) comparison { return term.comparison })
	a.HasRange = len(enforced) > 0
	return enforced
}

// extendBound recognizes the expansion of a row comparison, "a >= x AND (a > x OR b > y)", where
// bound is its first term and b is the next key column. It returns y and any values after that.
func (r *restrictions) extendBound(index *boundIndex, position int, bound *restriction) []exec.Expr {
	next, strictOperator := position+1, bound.operator[:1]
	if next == len(index.keys) || bound.operator == strictOperator ||
		index.KeyColumns[next].Order.Descending != index.KeyColumns[position].Order.Descending {
		return nil
	}
	for _, arms := range r.disjunctions {
		strict := arms[0].find(index.keys[position], strictOperator)
		nextBound := arms[1].find(index.keys[next], strictOperator, bound.operator)
		if len(arms) == 2 && strict != nil && nextBound != nil && exec.AreEqual(strict.operand, bound.operand) {
			return append([]exec.Expr{nextBound.operand}, arms[1].extendBound(index, next, nextBound)...)
		}
	}
	return nil
}

// matchRegionFilter moves the filters that read no column of t but the region out of the residual
// ones, so that the homes which they reject are not contacted.
func (a *accessPath) matchRegionFilter(t *tableSource) {
	var filters []exec.Expr
	filters, a.residual = partitionSlice(a.residual, func(filter exec.Expr) bool {
		return slices.Equal(exec.CollectSlots(filter).Intersect(t.slots), exec.CollectSlots(t.region)) &&
			!exec.IsVolatile(filter) && !hasCorrelatedSubquery(filter)
	})
	a.RegionFilter = exec.NewAnd(filters...)
}

// matchOrdering marks the access as ordered if a scan in either direction follows ordering.
func (a *accessPath) matchOrdering(t *tableSource, index *boundIndex, r *restrictions, ordering []sortKey) {
	isFixed := func(value exec.Expr) bool {
		return r.find(value, "=", isNullOperator) != nil || a.isSingleRow && t.slots.Contains(getSlot(value))
	}
	ordering = filterSlice(ordering, func(key sortKey) bool { return !isFixed(key.value) })
	a.isOrdered = len(ordering) == 0
	if a.isOrdered {
		return
	}
	isReverse, hasDirection := ordering[0].order.Descending, false
	isRegionFirst := t.region != nil && a.spanCount == 1 && areSameValue(ordering[0].value, t.region)
	if isRegionFirst {
		ordering, hasDirection = ordering[1:], true
	}
	for i := 0; i < len(index.keys) && len(ordering) > 0; i++ {
		key, stored, requested := index.keys[i], index.KeyColumns[i].Order, ordering[0].order
		if isFixed(key) {
			continue
		}
		if !key.Type().HasOrderedKeys() {
			return
		}
		if !hasDirection {
			isReverse, hasDirection = requested.Descending != stored.Descending, true
		}
		areNullsMisplaced := (requested.NullsFirst != stored.NullsFirst) != isReverse &&
			!r.excludeNull(key) && !t.isNotNull(key)
		if !areSameValue(key, ordering[0].value) || (requested.Descending != stored.Descending) != isReverse ||
			areNullsMisplaced {
			return
		}
		ordering = ordering[1:]
	}
	// After a key that identifies the row, its other columns cannot change the order.
	isRowIdentified := (!index.Unique || index.IsPrimary()) && (a.homeCount == 1 || index.SpansHomes || isRegionFirst)
	if !slices.ContainsFunc(ordering, func(key sortKey) bool {
		return !isRowIdentified || !t.slots.Contains(getSlot(key.value))
	}) {
		a.isOrdered, a.IsOrdered, a.IsReverse, a.IsRegionFirst = true, true, isReverse, isRegionFirst
	}
}

// isNotNull is true only for the primary key. A recovery can leave NULL in any other NOT NULL column (S20).
func (t *tableSource) isNotNull(value exec.Expr) bool {
	slot := getSlot(value)
	return t.slots.Contains(slot) && slices.Contains(t.layout.ListPrimaryKeyOrdinals(), slot-t.firstSlot)
}
