package shop

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

const (
	repricedProductsRead = "repriced products"
	repricingBatch       = "repricing batch"

	repricingObjective = 20 * time.Second
	repricingTimeout   = 3 * time.Minute
	// atomicityProbeRate is the rate at which each region reads both ends of a batch, per second.
	atomicityProbeRate = 100

	repriceSQL         = `UPDATE products SET price = price + 0.01, price_version = price_version + 1 WHERE sku >= $1 AND sku <= $2`
	repriceCategorySQL = repriceSQL + ` AND category_id = $3`
	batchEndsSQL       = `SELECT sku, price, price_version FROM products WHERE sku IN ($1, $2) ORDER BY sku`
)

// Repricing changes the price of BatchCount * BatchSize products, as concurrent transactions of one UPDATE each.
type Repricing struct {
	BatchCount int
	// BatchSize is the number of rows in a batch. Zero divides half of the catalog among the batches.
	BatchSize int
	// UsesCategoryIndex takes each batch from one category, so that the secondary index finds its rows.
	// Otherwise a batch has consecutive SKUs.
	UsesCategoryIndex bool
	// ConnectionCount is the number of concurrent transactions. Zero means all.
	ConnectionCount int
	// Region is that of the connections. Empty means the primary region.
	Region string
	// HoldDuration is how long each transaction stays open after its UPDATE.
	HoldDuration time.Duration
	// RollsBack ends the transactions with ROLLBACK. No read may then see a new price.
	RollsBack bool
	// OnHalfway, if set, is called once, when half of the transactions have reached their end.
	OnHalfway func()

	// stride is the distance between the SKUs of a batch.
	stride      int
	endingCount atomic.Int64
}

func (p *Repricing) needsExplicitTransactions() bool {
	return p.HoldDuration > 0 || p.RollsBack || p.OnHalfway != nil
}

func (p *Repricing) recordEnding() {
	if int(p.endingCount.Add(1)) == (p.BatchCount+1)/2 && p.OnHalfway != nil {
		p.OnHalfway()
	}
}

func (p *Repricing) countConnections() int {
	return min(cmp.Or(p.ConnectionCount, p.BatchCount), p.BatchCount)
}

// getObjective allows a connection that runs many transactions in turn the time of one price change for each.
func (p *Repricing) getObjective() time.Duration {
	sequentialCount := time.Duration(p.BatchCount / p.countConnections())
	return max(repricingObjective, sequentialCount*maxPriceChangeLatency) + p.HoldDuration
}

// validate also replaces a zero BatchSize.
func (p *Repricing) validate(dataset Dataset) error {
	if p == nil {
		return nil
	}
	if p.BatchCount > 0 && p.BatchSize == 0 {
		p.BatchSize = dataset.ProductCount / 2 / p.BatchCount
	}
	if p.HoldDuration < 0 {
		return fmt.Errorf("hold duration %v is negative", p.HoldDuration)
	}
	if p.BatchCount < 1 || p.BatchSize < 2 || p.BatchSize > dataset.ProductCount/p.BatchCount {
		return fmt.Errorf("cannot reprice %d batches of %d rows: a batch needs at least 2 of the %d products", p.BatchCount, p.BatchSize, dataset.ProductCount)
	}
	p.stride = 1
	if p.UsesCategoryIndex {
		p.stride = dataset.getCategoryCount()
	}
	_, lastSKU := p.getBatchBounds(p.BatchCount - 1)
	if lastSKU > dataset.ProductCount {
		return fmt.Errorf("%d batches of %d rows do not fit into the categories", p.BatchCount, p.BatchSize)
	}
	return nil
}

func (p *Repricing) getBatchBounds(batchIndex int) (firstSKU, lastSKU int) {
	firstSKU = 1 + batchIndex%p.stride + batchIndex/p.stride*p.stride*p.BatchSize
	return firstSKU, firstSKU + (p.BatchSize-1)*p.stride
}

// isBatchBoundary reports whether sku is the first or last of a batch. Only the
// repricing changes those, so the difference of their versions is constant.
func (p *Repricing) isBatchBoundary(sku int) bool {
	if p == nil {
		return false
	}
	position := (sku - 1) / p.stride
	batchIndex := position/p.BatchSize*p.stride + (sku-1)%p.stride
	return batchIndex < p.BatchCount && (position+1)%p.BatchSize <= 1
}

// prepareRepricing adds the atomicity probes. It returns the function that
// reprices, or nil if this process does not.
func (r *run) prepareRepricing(ctx context.Context) (reprice func(), err error) {
	repricing := r.config.Repricing
	if repricing == nil {
		return nil, nil
	}
	if repricing.Region != "" && !slices.Contains(r.regions, repricing.Region) {
		return nil, fmt.Errorf("the repricing's region %q is not one of %q", repricing.Region, r.regions)
	}
	differences := make([]int, repricing.BatchCount)
	for i := range differences {
		first, last := repricing.getBatchBounds(i)
		differences[i] = r.priceVersions[last].getFloor() - r.priceVersions[first].getFloor()
	}
	for _, driver := range r.drivers {
		series := driver.addSeries(repricedProductsRead, localReadObjective)
		driver.addStream(atomicityProbeRate, 0, func(scheduled time.Duration, random *rand.Rand) {
			i := random.IntN(len(differences))
			r.execute(series, driver.readPool, scheduled, func(conn *client.Conn) error { return r.probeBatch(conn, i, differences[i]) })
		})
		if driver.name == cmp.Or(repricing.Region, r.target.PrimaryRegion) && r.config.ShardIndex == 0 {
			pool, err := driver.openPool(ctx, repricing.countConnections(), repriceSQL, repriceCategorySQL)
			if err != nil {
				return nil, err
			}
			series := driver.addSeries(repricingBatch, report.Objective{P99: repricing.getObjective()})
			reprice = func() { r.repriceAll(ctx, series, pool) }
		}
	}
	return reprice, nil
}

func (r *run) repriceAll(ctx context.Context, series *report.Series, pool *client.Pool) {
	repricing, start := r.config.Repricing, r.config.getEventOffset()
	r.recordEvent("repricing starts")
	var batches sync.WaitGroup
	var completedCount atomic.Int64
	connections := make(chan struct{}, repricing.countConnections())
	for i := 0; i < repricing.BatchCount && ctx.Err() == nil; i++ {
		connections <- struct{}{}
		batches.Go(func() {
			defer func() { <-connections }()
			err := r.newPriceBatch(i).complete(ctx, pool)
			if r.record(series, start, err); err == nil {
				completedCount.Add(1)
			}
		})
	}
	batches.Wait()
	r.recordEvent("repricing ends")
	elapsed := r.scheduler.Now() - start
	outcome := "repriced"
	if repricing.RollsBack {
		outcome = "updated and rolled back"
	}
	r.recordCriterion(fmt.Sprintf("%d rows are %s within %v", repricing.BatchCount*repricing.BatchSize, outcome, repricing.getObjective()),
		int(completedCount.Load()) == repricing.BatchCount && elapsed <= repricing.getObjective(),
		"%d of %d batches in %.1f s", completedCount.Load(), repricing.BatchCount, elapsed.Seconds())
}

func (r *run) probeBatch(conn *client.Conn, batchIndex, expectedDifference int) error {
	first, last := r.config.Repricing.getBatchBounds(batchIndex)
	firstFloor, lastFloor := r.priceVersions[first].getFloor(), r.priceVersions[last].getFloor()
	result, err := conn.Query(batchEndsSQL, first, last)
	if err != nil {
		return err
	}
	if result.RowCount != 2 || result.Int(0, 0) != first || result.Int(1, 0) != last {
		return newResultError(conn, result, "products %d and %d", first, last)
	}
	r.checkPrice(conn.Node, first, firstFloor, result.Cents(0, 1), result.Int(0, 2))
	r.checkPrice(conn.Node, last, lastFloor, result.Cents(1, 1), result.Int(1, 2))
	if result.Int(1, 2)-result.Int(0, 2) != expectedDifference {
		r.reportf(conn.Node, partialRepricing, "one statement read %v, expected versions that differ by %d", result, expectedDifference)
	}
	return nil
}

// evaluateRepricing requires that no read of the catalog queued behind the repricing, and that the mix
// kept its objective. Price changes are exempt: they wait for the locks on their rows.
func (r *run) evaluateRepricing(rows []report.Row) []report.Criterion {
	reads := slices.DeleteFunc(slices.Clone(rows), func(row report.Row) bool {
		return !slices.Contains([]string{ProductPage, CategoryPage, ViewCart, repricedProductsRead}, row.Operation)
	})
	mix := slices.DeleteFunc(slices.Clone(rows), func(row report.Row) bool { return row.Operation == PriceChange || row.Operation == repricingBatch })
	return []report.Criterion{
		report.RequireMaxLatency("catalog reads", reads, r.maxClockOffset+25*time.Millisecond),
		report.RequireObjective("operations other than price changes", mix),
	}
}
