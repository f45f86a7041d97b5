package shop

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

// The kinds of violation.
const (
	stalePrice       = "stale price"
	staleStock       = "stale stock"
	uncommittedRead  = "read of a value that was never committed"
	wrongPrice       = "wrong price"
	wrongResult      = "wrong result"
	oversell         = "oversell"
	falseSoldOut     = "false sold-out"
	lostOrder        = "lost order"
	rejectedOrder    = "failed commit is visible"
	stalenessBound   = "staleness bound exceeded"
	wrongTimestamp   = "wrong read timestamp"
	stockMismatch    = "stock does not match the orders"
	partialRepricing = "repricing is not atomic"
	unexpectedError  = "unexpected error"
)

// checker verifies answers against what this process has sent and received.
// Its methods are safe for concurrent use.
type checker struct {
	dataset        Dataset
	design         *design
	regions        []string
	maxClockOffset time.Duration
	// hasOtherWriters is set when other processes drive other regions. The ceilings then bound nothing.
	hasOtherWriters bool
	// mayHaveLostCommits is Config.MayHaveLostCommits.
	mayHaveLostCommits func(region string) bool

	origin        time.Time
	priceVersions []counter // by SKU
	soldUnits     []counter // initialStock minus available, by stock index
	sales         salesLog
	restocks      sync.Map // *restockRecord, by stock index
	violations    report.Tally
}

// restockRecord describes the write that set a row's stock before the run. As with a sale, a
// bounded-stale read may precede it.
type restockRecord struct {
	previousAvailable  int
	acknowledgedOffset time.Duration
}

func newChecker(target *client.Target, dataset Dataset, hasOtherWriters bool) *checker {
	return &checker{
		dataset: dataset, design: dataset.getDesign(),
		regions: target.Regions, maxClockOffset: target.MaxClockOffset(), hasOtherWriters: hasOtherWriters,
		origin:        time.Now(),
		priceVersions: make([]counter, dataset.ProductCount+1),
		soldUnits:     make([]counter, dataset.ProductCount*len(target.Regions)),
	}
}

func (c *checker) getCeiling(value *counter) int {
	if c.hasOtherWriters {
		return math.MaxInt32
	}
	return value.getCeiling()
}

func (c *checker) getStockRegion(stockIndex int) string {
	return c.regions[stockIndex/c.dataset.ProductCount]
}

func (c *checker) mayHaveLostSales(stockIndex int) bool {
	return c.mayHaveLostCommits != nil && c.mayHaveLostCommits(c.getStockRegion(stockIndex))
}

func (c *checker) describeStock(stockIndex int) string {
	return fmt.Sprintf("stock (%s, %d)", c.getStockRegion(stockIndex), stockIndex%c.dataset.ProductCount+1)
}

// reportf records a violation in an answer from node.
func (c *checker) reportf(node client.Node, kind, format string, arguments ...any) {
	c.violations.Addf(kind, "%s node %d (%s): %s", time.Now().UTC().Format("15:04:05.000"), node.ID, node.Region, fmt.Sprintf(format, arguments...))
}

// checkPrice verifies a default read of a product. floor is that of its version before the read.
func (c *checker) checkPrice(node client.Node, sku, floor int, price client.Cents, version int) {
	switch ceiling := c.getCeiling(&c.priceVersions[sku]); {
	case version < 0 || price != computePrice(sku, version):
		c.reportf(node, wrongPrice, "product %d has price %d cents at version %d", sku, price, version)
	case version < floor:
		c.reportf(node, stalePrice, "product %d has version %d, but %d was acknowledged or read earlier", sku, version, floor)
	case version > ceiling:
		c.reportf(node, uncommittedRead, "product %d has version %d, expected at most %d", sku, version, ceiling)
	default:
		c.priceVersions[sku].raiseFloor(version)
	}
}

// checkStock verifies a default read of a stock row. floor is that of its sold units before the read.
func (c *checker) checkStock(node client.Node, stockIndex, floor, available int) {
	if c.checkAvailable(node, staleStock, stockIndex, floor, available) {
		c.soldUnits[stockIndex].raiseFloor(initialStock - available)
	}
}

// checkStaleStock verifies a bounded-stale read that was sent at start and reported timestamp.
func (c *checker) checkStaleStock(node client.Node, stockIndex, available int, start, timestamp time.Time) {
	oldest := start.Add(-maxStaleness)
	lag := start.Sub(timestamp)
	switch {
	case timestamp.Before(oldest.Truncate(time.Microsecond)):
		c.reportf(node, stalenessBound, "the read timestamp is %v before the query was sent", lag)
		return
	case time.Until(timestamp) > c.maxClockOffset:
		c.reportf(node, wrongTimestamp, "the read timestamp is %v after the reply", time.Until(timestamp))
		return
	}
	// A commit's timestamp is at most maxClockOffset after its acknowledgement.
	cutoff := start.Sub(c.origin) - min(maxStaleness, lag+c.maxClockOffset)
	if value, ok := c.restocks.Load(stockIndex); ok {
		if restock := value.(*restockRecord); cutoff < restock.acknowledgedOffset && available == restock.previousAvailable {
			return
		}
	}
	floor := c.sales.getAcknowledgedAt(stockIndex, &c.soldUnits[stockIndex], cutoff)
	c.checkAvailable(node, stalenessBound, stockIndex, floor, available)
}

func (c *checker) checkAvailable(node client.Node, staleKind string, stockIndex, floor, available int) bool {
	switch ceiling := c.getCeiling(&c.soldUnits[stockIndex]); {
	case available == client.InvalidNumber:
		c.reportf(node, wrongResult, "%s is missing", c.describeStock(stockIndex))
	case available < 0:
		c.reportf(node, oversell, "%s has available = %d", c.describeStock(stockIndex), available)
	case available > initialStock-floor && !c.mayHaveLostSales(stockIndex):
		c.reportf(node, staleKind, "%s has available = %d, but %d was acknowledged or read earlier", c.describeStock(stockIndex), available, initialStock-floor)
	case available < initialStock-ceiling:
		c.reportf(node, uncommittedRead, "%s has available = %d, expected at least %d", c.describeStock(stockIndex), available, initialStock-ceiling)
	default:
		return true
	}
	return false
}

// checkSoldOut verifies the answer that at least one of lines lacks stock.
func (c *checker) checkSoldOut(node client.Node, lines ...cartLine) {
	isPossible := slices.ContainsFunc(lines, func(line cartLine) bool {
		return line.sku > c.dataset.getOrdinaryProductCount() && c.getCeiling(&c.soldUnits[line.stockIndex])+line.quantity > initialStock
	})
	if first := lines[0]; !isPossible {
		c.reportf(node, falseSoldOut, "%s refused %d units, but has at least %d",
			c.describeStock(first.stockIndex), first.quantity, initialStock-c.soldUnits[first.stockIndex].getCeiling())
	} else if len(lines) == 1 {
		c.soldUnits[first.stockIndex].raiseFloor(initialStock - first.quantity + 1)
	}
}

// acknowledgeSale records a confirmed reservation.
func (c *checker) acknowledgeSale(node client.Node, stockIndex int, sold increment) {
	c.sales.acknowledge(stockIndex, sold, func() time.Duration { return time.Since(c.origin) })
	if excess := sold.counter.getFloor() - initialStock; excess > 0 && !c.mayHaveLostSales(stockIndex) {
		c.reportf(node, oversell, "%s confirmed %d units more than it had, or than it reported", c.describeStock(stockIndex), excess)
	}
}

// beginRestock must be called before the commit that sets a row's stock to available is sent. A retry
// keeps the first previousAvailable, since it may have read the write of an earlier attempt.
func (c *checker) beginRestock(stockIndex, previousAvailable, available int) (acknowledge func()) {
	c.soldUnits[stockIndex].initialize(initialStock - available)
	record, _ := c.restocks.LoadOrStore(stockIndex, &restockRecord{previousAvailable: previousAvailable})
	return func() { record.(*restockRecord).acknowledgedOffset = time.Since(c.origin) }
}
