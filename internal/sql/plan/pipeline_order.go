package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// maxPartialOrderKeys bounds the prefixes of an ordering that are tried as the input of an incremental sort.
const maxPartialOrderKeys = 3

// selectRows returns the cheapest plan for everything before the locks and the limit. It compares the cheapest
// input with those that start sooner, and with those that need less sorting.
func (p *pipeline) selectRows() path {
	required := p.listInputOrder()
	if p.isStreaming() && required == nil {
		return p.selectUnorderedRows()
	}
	unordered := p.from.plan(p.compiler, request{filters: p.filters, mayLock: p.rowGoal == nil})
	best := p.finishRows(p.planExtrema(unordered), nil)
	readFraction := p.getReadFraction(best.rowCount)
	for count := len(required); count > 0 && p.canSearch() && !unordered.isSingleRow; count-- {
		isPartial := count < len(required)
		if isPartial && (p.isGrouped || count > maxPartialOrderKeys) {
			continue
		}
		requested := request{filters: p.filters, ordering: p.expandKeys(required[:count]), mayLock: !isPartial}
		if p.ordering == nil || countSortedKeys(required, p.ordering) > 0 {
			requested.rowGoal, requested.readFraction = p.rowGoal, readFraction
		}
		if isPartial || !p.isStreaming() {
			requested.rowGoal = widenRowGoal(requested.rowGoal)
		}
		ordered := p.from.plan(p.compiler, requested)
		if !ordered.isOrdered || len(ordered.lockedTables) < len(unordered.lockedTables) && isPartial {
			continue
		}
		candidate := p.finishRows(ordered, required[:count])
		if candidate.getCost(readFraction) < best.getCost(readFraction) {
			best = candidate
		}
	}
	return best
}

// isStreaming reports whether, apart from ORDER BY, each input row becomes an output row at once.
func (q *query) isStreaming() bool { return !q.isGrouped && q.windows == nil }

func (p *pipeline) selectUnorderedRows() path {
	requested := request{filters: p.filters, rowGoal: p.rowGoal, mayLock: true}
	complete := p.finishRows(p.from.plan(p.compiler, requested), nil)
	requested.readFraction = p.getReadFraction(complete.rowCount)
	if requested.readFraction == 1 || !p.canSearch() {
		return complete
	}
	return p.finishRows(p.from.plan(p.compiler, requested), nil)
}

// getReadFraction returns the part of the rowCount rows before the limit that will be read.
func (p *pipeline) getReadFraction(rowCount float64) float64 {
	if p.limit == nil && p.offset == nil && p.consumerFraction < 1 {
		return p.consumerFraction
	}
	return estimateReadFraction(p.readCount, rowCount)
}

// listInputOrder returns the order that the first operator after WHERE could use. Its keys are slots.
func (p *pipeline) listInputOrder() []sortKey {
	switch {
	case p.expansion != nil:
		return nil
	case p.isGrouped:
		return p.listGroupOrder()
	}
	for _, w := range slices.Backward(p.windows) {
		if keys := w.listSortKeys(); len(keys) > 0 {
			return keys
		}
	}
	return p.ordering
}

// listGroupOrder returns an order of all group keys that agrees with ORDER BY, and then with an index.
func (p *pipeline) listGroupOrder() (keys []sortKey) {
	var order types.KeyOrder
	for _, key := range p.ordering {
		if !containsEqual(p.groupKeys, key.value) {
			break
		}
		keys, order = append(keys, key), key.order
	}
	for _, value := range slices.Concat(p.listIndexedGroupKeys(), p.groupKeys) {
		if !containsEqual(listKeyValues(keys), value) {
			keys = append(keys, sortKey{value, order})
		}
	}
	return keys
}

// listIndexedGroupKeys returns the longest run of group keys with which an index starts.
func (p *pipeline) listIndexedGroupKeys() (longest []exec.Expr) {
	table := p.findTable(mapSlice(p.groupKeys, p.expandValue)...)
	if table == nil {
		return nil
	}
	for _, index := range table.indexes {
		var run []exec.Expr
		for _, key := range index.keys {
			position := slices.IndexFunc(p.groupKeys, func(k exec.Expr) bool {
				return areSameValue(p.expandValue(k), key)
			})
			if position < 0 {
				break
			}
			run = append(run, p.groupKeys[position])
		}
		if len(run) > len(longest) {
			longest = run
		}
		if index.IsPrimary() && len(run) == len(index.keys) {
			break // The other keys depend on these.
		}
	}
	return longest
}

func listKeyValues(keys []sortKey) []exec.Expr {
	return mapSlice(keys, func(key sortKey) exec.Expr { return key.value })
}

// expandValue returns the expression that q computes into the slot of reference, or else reference.
func (q *query) expandValue(reference exec.Expr) exec.Expr {
	for _, assignment := range slices.Concat(q.groupInputs, q.windowInputs, q.keyProjections) {
		if assignment.Slot == getSlot(reference) {
			return assignment.Value
		}
	}
	return reference
}

func (q *query) expandKeys(keys []sortKey) []sortKey {
	return mapSlice(keys, func(key sortKey) sortKey { return sortKey{q.expandValue(key.value), key.order} })
}

// countSortedKeys returns the number of leading keys of required that rows in the order available follow.
func countSortedKeys(available, required []sortKey) int {
	for i, key := range required {
		if i == len(available) || key.order != available[i].order || !exec.AreEqual(key.value, available[i].value) {
			return i
		}
	}
	return len(required)
}

func (p *pipeline) estimateGroups(keys []exec.Expr, rowCount float64) float64 {
	return p.estimateGroupCount(mapSlice(keys, p.expandValue), slices.Concat(p.from.conjuncts, p.filters), rowCount)
}

// addSort orders input, whose rows are in the order available, by keys. rowLimit may be nil.
func (p *pipeline) addSort(input path, available, keys []sortKey, rowLimit exec.Expr) path {
	sortedCount := countSortedKeys(available, keys)
	if sortedCount == len(keys) || input.isSingleRow {
		return input
	}
	input.node = &exec.Sort{Input: input.node, Keys: convertOrdering(keys),
		SortedKeyCount: sortedCount, RowLimit: rowLimit}
	groupCount := p.estimateGroups(listKeyValues(keys[:sortedCount]), input.rowCount)
	bufferedCount := max(input.rowCount/groupCount, exec.MinSortBatchRows)
	if rowLimit != nil {
		bufferedCount = min(bufferedCount, p.readCount)
	}
	input.addBlockingCost(estimateSortCost(input.rowCount, bufferedCount), 1/groupCount)
	return input
}

// planExtrema returns a plan that reads only the rows that decide the aggregates, if all are min or
// max and that costs less than complete. Otherwise it returns complete.
func (p *pipeline) planExtrema(complete path) path {
	isPlainAggregate := p.groupKeys == nil && p.aggregates != nil && !p.hasSideEffects
	if !isPlainAggregate || complete.isSingleRow {
		return complete
	}
	rows := &exec.Append{Slots: p.from.listSlots()}
	result := path{node: rows, estimate: estimate{rowCount: float64(len(p.aggregates))}}
	readFraction := estimateReadFraction(1, complete.rowCount)
	for _, call := range p.aggregates {
		if name := call.Function.Name; name != "min" && name != "max" || call.Filter != nil || !p.canSearch() {
			return complete
		}
		first := p.from.plan(p.compiler, request{
			filters:  append(slices.Clone(p.filters), p.newCall(isNotNullFunction, call.Arguments[0])),
			ordering: []sortKey{{call.Arguments[0], types.KeyOrder{Descending: call.Function.Name == "max"}}},
			rowGoal:  newInteger(1), readFraction: readFraction,
		})
		result.cost += first.getCost(readFraction)
		if !first.isOrdered || result.cost > complete.cost {
			return complete
		}
		rows.Inputs = append(rows.Inputs, &exec.Limit{
			Input: first.node, Count: newInteger(1), GoalSlot: p.allocateSlots(1),
		})
	}
	return result
}
