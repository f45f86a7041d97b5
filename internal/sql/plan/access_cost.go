package plan

import (
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/sql/exec"
)

func estimateChoiceCount(value exec.KeyValue) float64 {
	if !value.IsList {
		return 1
	}
	if constant, ok := value.Value.(*exec.Constant); ok && !constant.Value.IsNull() {
		return float64(max(1, len(constant.Value.Array().Elements)))
	}
	return listRowCount
}

// countSpans sets the fields of a that depend on no statistics, and returns the number of seeks.
func (a *accessPath) countSpans() (seekCount float64) {
	allHomes := float64(len(a.Index.Layout.Homes))
	for _, region := range a.Regions {
		a.homeCount += estimateChoiceCount(region)
	}
	if a.homeCount == 0 || a.homeCount > allHomes {
		a.homeCount = allHomes
	}
	for _, prefix := range a.Prefixes {
		combinationCount := 1.0
		for _, value := range prefix {
			combinationCount *= estimateChoiceCount(value)
		}
		a.spanCount += combinationCount
	}
	seekCount = a.spanCount * a.homeCount
	if a.IsPoint && a.Index.SpansHomes {
		seekCount = a.spanCount
	}
	a.isSingleRow = a.IsPoint && seekCount == 1
	// However long a list of keys is, the table may be longer.
	return min(seekCount, growthRowCount/(2*seekCost))
}

// estimateAccess sets the row counts and costs of a, which reads index.
func (t *tableSource) estimateAccess(a *accessPath, index *boundIndex, r *restrictions) {
	seekCount := a.countSpans()
	if a.IsPoint {
		a.scannedRowCount = seekCount
		a.startupCost = getCost * seekCount
	} else {
		a.scannedRowCount = 1 + t.getRowCount()*t.estimateSpans(estimator{t.compiler, false}, a, index) +
			growthRowCount*t.estimateSpans(estimator{t.compiler, true}, a, index)
		a.startupCost = seekCost * seekCount
	}
	a.setRowCount(min(a.scannedRowCount, t.getRowCount()*r.selectivity))
	rowCost := t.estimateRowCost(index) + filterCost*float64(len(a.residual))
	a.cost = a.startupCost + rowCost*a.scannedRowCount
	if len(a.residual) > 0 {
		a.startupCost += rowCost * min(a.scannedRowCount-a.rowCount, maxSkippedRowCount)
	}
	if a.HomeRule != nil {
		return // Each span is read in one home, like that of a named region.
	}
	if a.homeCount > 1 && len(a.Regions) == 0 {
		a.setupCost = fanOutCost
	}
	if a.IsLocalFirst() {
		a.setupCost /= a.homeCount
	}
	isRemote := func(home clusterid.RegionID) bool { return t.layout.IsRemote(home, t.compiler.statistics.LocalRegion) }
	if len(a.Regions) == 0 && !a.IsLocalFirst() && slices.ContainsFunc(t.layout.Homes, isRemote) {
		a.setupCost += fanOutCost
		a.cost += (remoteCostFactor - 1) * max(0, a.cost-a.startupCost-maxSkippedRowCount)
	}
}

// estimateSpans returns the fraction of the table's rows that have an entry in the spans of a.
func (t *tableSource) estimateSpans(e estimator, a *accessPath, index *boundIndex) float64 {
	var selectivity float64
	for _, prefix := range a.Prefixes {
		selectivity += e.estimateComparisons(listKeyComparisons(index.keys, prefix))
	}
	homeFraction := a.homeCount / float64(len(t.layout.Homes))
	return min(1, selectivity) * e.estimateComparisons(a.rangeTerms) *
		e.estimateConjunction(index.predicate) * homeFraction
}

func listKeyComparisons(keys []exec.Expr, prefix []exec.KeyValue) (terms []comparison) {
	for i, value := range prefix {
		term := comparison{subject: keys[i], operator: "=", operand: value.Value}
		if value.IsList {
			term.operator = inListOperator
		} else if value.MatchesNull {
			term.operator = isNullOperator
		}
		terms = append(terms, term)
	}
	return terms
}

func (t *tableSource) getRowCount() float64 {
	if t.statistics == nil {
		return tableRowCount
	}
	return t.statistics.RowCount
}

// estimateRowCost returns the cost of one entry of index, with the table row if that is needed.
func (t *tableSource) estimateRowCost(index *boundIndex) float64 {
	// The primary index wins a tie, and so does a small table: its rows then come in the order of their keys.
	const entryCost = 1.1
	switch {
	case !t.isCoveredBy(index.Index):
		return entryCost + getCost
	case !index.IsPrimary():
		return entryCost
	case t.statistics == nil || t.statistics.RowCount < growthRowCount:
		return 1
	}
	return 1 + t.statistics.RowBytes/rowBytesPerCost
}
