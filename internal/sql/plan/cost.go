package plan

import "math"

// Costs are in units of one narrow row of a long scan (journal/design/table-statistics.md).
const (
	// seekCost starts a scan of a span, and getCost reads a row by its whole key.
	seekCost = 14
	getCost  = 10
	// rowBytesPerCost is the size of a row that costs one more unit to scan.
	rowBytesPerCost = 400
	filterCost      = 0.2
	hashBuildCost   = 3
	hashProbeCost   = 0.7
	comparisonCost  = 0.2
	// coroutineCost is that of running a subquery for one outer row.
	coroutineCost = 30
	// fanOutCost is the wait of an operator that reads the rows of every region instead of one.
	fanOutCost = 500
	// remoteCostFactor applies to rows without a replica in this region, for which each request is a round trip.
	remoteCostFactor = 100
)

const (
	// growthRowCount is the number of rows that a table is assumed to have gained since its sample. Nothing is known
	// about them. So a table that was empty or small is still read by its keys, which also keeps read sets narrow.
	growthRowCount = 10_000
	// maxSkippedRowCount is the number of rows that a filter is assumed to reject before the first one that passes.
	maxSkippedRowCount = 1000
	// clusteringFactor is the allowance under a LIMIT for matching rows that are not spread evenly.
	clusteringFactor = 2
)

// estimate is what a plan is expected to produce and to cost.
type estimate struct {
	rowCount float64
	// cost is that of all rows. startupCost is the part that precedes the first one.
	startupCost, cost float64
	// isSingleRow is a guarantee of at most one row. It never depends on statistics, so a result may rely on it.
	isSingleRow bool
}

// getCost returns the cost of reading readFraction of the rows.
func (e estimate) getCost(readFraction float64) float64 {
	return e.startupCost + (e.cost-e.startupCost)*readFraction
}

// setRowCount keeps the count finite, and above zero so that later costs still count.
func (e *estimate) setRowCount(rowCount float64) {
	const maxRowCount = 1e30
	e.rowCount = min(max(rowCount, 1), maxRowCount)
	if e.isSingleRow {
		e.rowCount = 1
	}
}

// addBlockingCost accounts for an operator that needs blockFraction of its input before its first row.
func (e *estimate) addBlockingCost(cost, blockFraction float64) {
	e.cost += cost
	e.startupCost = e.getCost(blockFraction)
}

// estimateReadFraction returns the part of rowCount rows that a consumer of readCount rows pays for.
func estimateReadFraction(readCount, rowCount float64) float64 {
	return min(1, clusteringFactor*readCount/rowCount)
}

// estimateSortCost returns the cost of sorting rowCount rows, of which at most bufferedCount are compared at a time.
func estimateSortCost(rowCount, bufferedCount float64) float64 {
	return comparisonCost * rowCount * math.Log2(1+min(rowCount, bufferedCount))
}
