package shop

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

// The operations' names in reports.
const (
	LocalCheckout       = "local checkout"
	CrossRegionCheckout = "cross-region checkout"
	SoldOutCheckout     = "sold-out checkout"
	AddToCart           = "add to cart"
	ViewCart            = "view cart"
	OrderHistory        = "order history"
	ProductPage         = "product page"
	CategoryPage        = "category page"
	StaleStockRead      = "bounded-stale stock"
	PriceChange         = "price change"
	// StockReadPrefix is followed by the region of the stock row.
	StockReadPrefix = "stock in "
)

var (
	localWriteObjective  = report.Objective{P99: 25 * time.Millisecond}
	localReadObjective   = report.Objective{P99: 5 * time.Millisecond}
	crossRegionObjective = report.Objective{P99: 750 * time.Millisecond}
	priceChangeObjective = report.Objective{P99: 650 * time.Millisecond}
)

// OperationsPerCheckout counts a checkout and its other queries.
const OperationsPerCheckout = 13

const (
	productPagesPerCheckout = 5
	// These rates are per second, whatever the checkout rate.
	uniformPriceChangeRate = 10
	popularPriceChangeRate = 0.2
	localityProbeRate      = 5

	minConnectionsPerNode = 2
	maxPoolSize           = 20_000
	// basePoolGrowth keeps statements that block on a few rows from delaying all others in the driver.
	basePoolGrowth = 300
	// The pools of local operations also grow until each operation can spend maxServerTime in a node, so that
	// the offered load reaches a node that answers or refuses within that time. maxRateGrowth bounds the sum
	// over one process, which has a limit of open files.
	maxServerTime = 500 * time.Millisecond
	maxRateGrowth = 9000
)

// regionDriver generates the traffic of one region's shoppers.
type regionDriver struct {
	*run
	index       int
	name        string
	rate        float64 // checkouts per second
	streamSeeds *rand.PCG
	startDelays report.Series

	// Operations that can stall for different reasons use different pools, so
	// that the driver does not spread a stall from one kind to the others.
	readPool  *client.Pool
	writePool *client.Pool
	peers     []*peer // the other regions, or this one if there is no other

	addToCart, viewCart, orderHistory, productPage, categoryPage, staleStockRead, soldOutCheckout *report.Series
	localCheckouts, crossRegionCheckouts                                                          []*report.Series // by shape

	// priceChange is set in the one driver that changes prices.
	priceChange *report.Series

	// busyShopperIDs holds the shoppers whose carts may not be empty.
	busyShopperIDs sync.Map
}

// peer is a region whose stock this region's shoppers read and reserve.
type peer struct {
	index     int
	pool      *client.Pool
	stockRead *report.Series
}

func (r *run) addRegionDriver(ctx context.Context, index int) error {
	d := &regionDriver{
		run: r, index: index, name: r.regions[index], rate: r.config.Rate * getRegionShare(r.target, index) / float64(r.config.ShardCount),
		streamSeeds: rand.NewPCG(r.config.Seed, ^uint64(r.config.ShardIndex*len(r.regions)+index)),
	}
	if d.hasShopOverload() {
		d.rate = slices.Max(r.config.Overload.Rates)
	}
	r.drivers = append(r.drivers, d)
	d.addLocalSeries()

	if err := d.openLocalPools(ctx); err != nil {
		return err
	}
	if err := d.addPeers(ctx); err != nil {
		return err
	}

	streamCount := len(r.streams)
	d.addStream(d.rate, 0, d.runShopperSession)
	d.addStream(d.rate*productPagesPerCheckout, 0, func(scheduled time.Duration, random *rand.Rand) {
		d.readProductPage(d.productPage, scheduled, d.sampler.drawSKU(random, scheduled))
	})
	d.addStream(d.rate, 0, d.readCategoryPage)
	d.addStream(d.rate, 0, d.readPeerStock)
	if d.hasShopOverload() {
		r.varyLatestStreams(ShopLoad, len(r.streams)-streamCount)
	}
	if d.isMultiRegion() {
		d.addStream(localityProbeRate, r.config.Warmup, d.probeLocality)
	}
	if d.name == r.target.PrimaryRegion && r.config.ShardIndex == 0 {
		return d.addPriceChanges(ctx)
	}
	return nil
}

func (d *regionDriver) hasShopOverload() bool {
	return d.name == d.target.PrimaryRegion && d.getRateFactors(ShopLoad) != nil
}

func (d *regionDriver) openLocalPools(ctx context.Context) (err error) {
	reads, writes := []string{d.design.productPageSQL, d.design.categoryPageSQL, d.design.viewCartSQL, d.design.orderHistorySQL}, append(d.design.listCheckoutStatements(), d.design.addToCartSQL)
	if size := d.config.SharedConnectionCount; size > 0 {
		d.readPool, err = d.openPool(ctx, size, append(reads, writes...)...)
		d.writePool = d.readPool
		return err
	}
	const readsPerCheckout, writesPerCheckout = productPagesPerCheckout + 3, meanLineCount + 1
	if d.hasShopOverload() {
		// The connections are opened in advance, because a pool grows too slowly for a sudden overload.
		size := getOverloadPoolSize(d.rate*OperationsPerCheckout, overloadServerTime)
		if d.readPool, err = d.openPool(ctx, size*readsPerCheckout/OperationsPerCheckout+1, reads...); err == nil {
			d.writePool, err = d.openPool(ctx, size*writesPerCheckout/OperationsPerCheckout+1, writes...)
		}
		return err
	}
	delay := d.config.ServerQueueTime + d.getExportRoundTrip()
	size := d.computePoolSize(d.rate * readsPerCheckout * (localReadObjective.P99/2 + delay).Seconds())
	if d.readPool, err = d.openGrowingPool(ctx, cmp.Or(d.config.ReadConnectionCount, size), d.computeRateGrowth(readsPerCheckout), reads); err != nil {
		return err
	}
	size = d.computePoolSize(d.rate * writesPerCheckout * (localWriteObjective.P99/4 + delay).Seconds())
	d.writePool, err = d.openGrowingPool(ctx, cmp.Or(d.config.WriteConnectionCount, size), d.computeRateGrowth(writesPerCheckout), writes)
	return err
}

func (r *run) isMultiRegion() bool { return len(r.regions) > 1 }

// getExportRoundTrip returns the round trip to the nearest other region if commits wait for that, and otherwise zero.
func (d *regionDriver) getExportRoundTrip() (nearest time.Duration) {
	if !strings.EqualFold(d.target.Settings["commit_durability"], "region") {
		return 0
	}
	for _, region := range d.regions {
		if roundTrip := d.target.RoundTrip(d.name, region); region != d.name {
			nearest = min(cmp.Or(nearest, roundTrip), roundTrip)
		}
	}
	return nearest
}

func (d *regionDriver) addLocalSeries() {
	writeObjective, readObjective := localWriteObjective, localReadObjective
	if roundTrip := d.getExportRoundTrip(); roundTrip > 0 {
		// A fresh query of a row that has just changed waits as long as its writer.
		writeObjective.P99 = roundTrip + 50*time.Millisecond
		readObjective = writeObjective
	}
	d.localCheckouts = []*report.Series{d.addSeries(LocalCheckout, writeObjective)}
	d.crossRegionCheckouts = []*report.Series{d.addSeries(CrossRegionCheckout, crossRegionObjective)}
	for _, name := range ListShapeNames() {
		// The other shapes may be slower, but must not starve.
		objective := report.Objective{P99: operationTimeout}
		d.localCheckouts = append(d.localCheckouts, d.addSeries(LocalCheckout+" ("+name+")", objective))
		d.crossRegionCheckouts = append(d.crossRegionCheckouts, d.addSeries(CrossRegionCheckout+" ("+name+")", objective))
	}
	d.soldOutCheckout = d.addSeries(SoldOutCheckout, report.Objective{})
	d.addToCart = d.addSeries(AddToCart, writeObjective)
	d.viewCart = d.addSeries(ViewCart, readObjective)
	d.orderHistory = d.addSeries(OrderHistory, readObjective)
	d.productPage = d.addSeries(ProductPage, readObjective)
	d.categoryPage = d.addSeries(CategoryPage, localReadObjective)
	d.staleStockRead = d.addSeries(StaleStockRead, localReadObjective)
}

func (d *regionDriver) addPeers(ctx context.Context) error {
	if !d.isMultiRegion() {
		d.peers = []*peer{{index: d.index, pool: d.readPool, stockRead: d.addSeries(StockReadPrefix+d.name, localReadObjective)}}
		return nil
	}
	for index, region := range d.regions {
		if index == d.index {
			continue
		}
		roundTrip := d.target.RoundTrip(d.name, region)
		objective := report.Objective{
			P50: roundTrip/2 + d.maxClockOffset + 15*time.Millisecond,
			P99: roundTrip*3/2 + d.maxClockOffset + 50*time.Millisecond,
		}
		busySeconds := objective.P50.Seconds()/2 + crossRegionProbability*(crossRegionObjective.P99+d.maxClockOffset).Seconds()
		size := d.computePoolSize(d.rate / float64(len(d.regions)-1) * (busySeconds + d.config.ServerQueueTime.Seconds()))
		pool, err := d.openPool(ctx, size, append(d.design.listCheckoutStatements(), d.design.stockSQL, d.design.staleStockSQL)...)
		if err != nil {
			return err
		}
		d.peers = append(d.peers, &peer{index: index, pool: pool, stockRead: d.addSeries(StockReadPrefix+region, objective)})
	}
	return nil
}

func (d *regionDriver) addPriceChanges(ctx context.Context) error {
	pool, err := d.openPool(ctx, d.computePoolSize(uniformPriceChangeRate*(priceChangeObjective.P99+d.maxClockOffset).Seconds()), d.design.changePriceSQL)
	if err != nil {
		return err
	}
	d.priceChange = d.addSeries(PriceChange, priceChangeObjective)
	d.addStream(uniformPriceChangeRate, 0, func(scheduled time.Duration, random *rand.Rand) {
		d.changePrice(d.priceChange, pool, scheduled, d.sampler.drawUniformSKU(random))
	})
	d.addStream(popularPriceChangeRate, 0, func(scheduled time.Duration, random *rand.Rand) {
		d.changePrice(d.priceChange, pool, scheduled, d.sampler.drawSKU(random, scheduled))
	})
	return nil
}

func (d *regionDriver) addSeries(operation string, objective report.Objective) *report.Series {
	series := &report.Series{Region: d.name, Operation: operation, Objective: objective}
	d.series = append(d.series, series)
	return series
}

// computePoolSize returns a size that a Poisson number of concurrent operations
// with the given mean rarely exceeds, even with a third of the nodes down.
func (d *regionDriver) computePoolSize(meanConcurrency float64) int {
	return int(1.5*meanConcurrency+4*math.Sqrt(meanConcurrency)) + minConnectionsPerNode*len(d.target.ListNodes(d.name))
}

// computeRateGrowth returns the connections that a pool with operationCount operations per checkout may add for its rate.
func (d *regionDriver) computeRateGrowth(operationCount int) int {
	var processRate float64
	for index, region := range d.regions {
		if len(d.config.Regions) == 0 || slices.Contains(d.config.Regions, region) {
			processRate += d.config.Rate * getRegionShare(d.target, index) / float64(d.config.ShardCount)
		}
	}
	seconds := min(maxServerTime.Seconds(), maxRateGrowth/(processRate*OperationsPerCheckout))
	return int(d.rate * float64(operationCount) * seconds)
}

func (d *regionDriver) openPool(ctx context.Context, size int, statements ...string) (*client.Pool, error) {
	return d.openGrowingPool(ctx, size, 0, statements)
}

func (d *regionDriver) openGrowingPool(ctx context.Context, size, rateGrowth int, statements []string) (*client.Pool, error) {
	if size > maxPoolSize {
		return nil, fmt.Errorf("a pool of %d connections exceeds the limit of %d: lower the rate", size, maxPoolSize)
	}
	growthCount := basePoolGrowth + rateGrowth
	if max(d.config.ReadConnectionCount, d.config.WriteConnectionCount, d.config.SharedConnectionCount) > 0 || d.target.IsPostgreSQL {
		growthCount = 0
	}
	pool, err := d.target.OpenPool(ctx, d.name, size, growthCount, statements)
	if err == nil {
		d.pools = append(d.pools, pool)
	}
	return pool, err
}
