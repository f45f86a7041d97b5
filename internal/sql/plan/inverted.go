package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/inverted"
)

// commutedSearchOperators has the operators with which the indexed value may be on the right.
var commutedSearchOperators = map[string]string{
	"@>": "<@", "<@": "@>", "&&": "&&", "=": "=", "@@": "@@", "@@@": "@@@", "%": "%", "<%": "%>", "<<%": "%>>",
}

func (t *tableSource) listTokenSearches(index *boundIndex, filters []exec.Expr) (searches []exec.TokenSearch) {
	for _, filter := range filters {
		call, isCall := filter.(*exec.Call)
		if !isCall || call.Function.Binary == nil || exec.IsVolatile(call) {
			continue
		}
		for side, operator := range []string{call.Function.Name, commutedSearchOperators[call.Function.Name]} {
			subject, operand := call.Arguments[side], call.Arguments[1-side]
			t.recordParametersNear(subject, collectSlotsNearConstants(index.keys))
			for position, key := range index.keys {
				search := inverted.Search{Column: index.GetInvertedColumn(position), Operator: operator}
				if search.IsSupported() && areSameValue(subject, key) && !readsAny(operand, t.slots) {
					searches = append(searches, exec.TokenSearch{Search: search, Operand: operand})
				}
			}
		}
	}
	return searches
}

// planInvertedScans returns the cheapest of best and the searches of inverted indexes.
func (t *tableSource) planInvertedScans(requested request, best path) path {
	for i := range t.invertedIndexes {
		index := &t.invertedIndexes[i]
		t.recordIndexParameters(index, requested.filters)
		searches := t.listTokenSearches(index, requested.filters)
		if len(searches) == 0 || !ImplyAll(requested.filters, index.predicate) {
			continue
		}
		if candidate := t.planInvertedScan(requested, index, searches); candidate.cost < best.cost {
			candidate.rowCount = best.rowCount
			best = candidate
		}
	}
	return best
}

func (t *tableSource) planInvertedScan(requested request, index *boundIndex, searches []exec.TokenSearch) (result path) {
	regionFilters, others := partitionSlice(requested.filters, func(filter exec.Expr) bool {
		return t.region != nil && slices.Equal(exec.CollectSlots(filter).Intersect(t.slots), exec.CollectSlots(t.region))
	})
	access := t.newAccessPath(&t.indexes[0], t.listRestrictions(regionFilters), nil)
	tableScan := exec.Scan{TableRead: t.newRead(access, widenRowGoal(requested.rowGoal))}
	tableScan.IsUntracked, tableScan.Filter, tableScan.HasResidual = t.recheck != nil, nil, false
	scan := &exec.InvertedScan{Scan: tableScan, TableScan: tableScan}
	scan.Access = exec.IndexAccess{
		Index: index.Index, Regions: access.Regions, RegionFilter: access.RegionFilter,
		Prefixes: [][]exec.KeyValue{nil}, Searches: searches,
	}
	result.node = &exec.Distinct{Input: scan, Slots: exec.ListKeySlots(t.layout, t.firstSlot)}
	result.node = t.compiler.addFilters(result, slices.Concat(access.residual, others), requested.rowGoal).node
	result.startupCost = access.setupCost + seekCost*access.homeCount
	result.cost = result.startupCost + access.scannedRowCount*containmentSelectivity*t.estimateRowCost(index)
	return result
}
