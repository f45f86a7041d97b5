package shop

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

// The names of a sale's attempts in reports. A failed attempt counts under the first.
const (
	FlashSaleConfirmed = "flash sale confirmed"
	FlashSaleSoldOut   = "flash sale sold out"
	flashSaleCancelled = "flash sale cancelled"
)

// maxBuyerLatency is the objective for every buyer of a sale with a Shape.
const maxBuyerLatency = 2 * time.Second

// saleCartTime is the time that a buyer may spend adding to its cart and viewing it, before the pool for those grows.
const saleCartTime = 50 * time.Millisecond

// flashSalePageRate is the rate at which the home region reads the sale's product pages, per second.
const flashSalePageRate = 200

// FlashSale adds attempts to buy one unit of five stock rows of the primary
// region. They come from the other regions, if there are any.
type FlashSale struct {
	// Rate is the number of attempts per second over all buying regions.
	Rate float64
	// UnitCount is the stock over all five rows. Zero means stock that does not run out.
	UnitCount int
	// HasFullCheckouts makes each attempt a shopper's session instead of one UPDATE.
	HasFullCheckouts bool
	// Shape is that of the full checkouts: one of ListShapeNames, or "" for the interactive one.
	Shape string
	// CancelledPercentage of the full checkouts reserve their unit and do not commit. Half of those roll
	// back, and half disconnect.
	CancelledPercentage int
}

func (f *FlashSale) validate() error {
	switch {
	case f == nil:
	case !(f.Rate > 0 && f.Rate <= maxRate):
		return fmt.Errorf("flash sale rate %g is not in (0, %d]", f.Rate, maxRate)
	case f.UnitCount < 0 || f.UnitCount > initialStock:
		return fmt.Errorf("flash sale unit count %d is not between 0 and %d", f.UnitCount, initialStock)
	case f.Shape != "" && !slices.Contains(ListShapeNames(), f.Shape):
		return fmt.Errorf("flash sale shape %q is not one of %q", f.Shape, ListShapeNames())
	case f.CancelledPercentage < 0 || f.CancelledPercentage > 99:
		return fmt.Errorf("flash sale cancelled percentage %d is not between 0 and 99", f.CancelledPercentage)
	case !f.HasFullCheckouts && (f.Shape != "" || f.CancelledPercentage > 0):
		return errors.New("a flash sale with a shape or cancelled checkouts needs full checkouts")
	}
	return nil
}

func (f *FlashSale) getShape() shape { return shapes[1+slices.Index(ListShapeNames(), f.Shape)] }

func (f *FlashSale) drawEnding(random *rand.Rand) checkoutEnding {
	switch {
	case f.CancelledPercentage == 0 || random.IntN(100) >= f.CancelledPercentage:
		return endWithCommit
	case random.IntN(2) == 0:
		return endWithRollback
	}
	return endWithDisconnect
}

// evaluateBuyers returns the criteria that every checkout of a sale with a Shape must meet.
func (f *FlashSale) evaluateBuyers(rows []report.Row) []report.Criterion {
	if f == nil || f.Shape == "" {
		return nil
	}
	rows = slices.DeleteFunc(slices.Clone(rows), func(row report.Row) bool {
		return !slices.Contains([]string{FlashSaleConfirmed, FlashSaleSoldOut, flashSaleCancelled}, row.Operation)
	})
	failureCount, count := 0, 0
	for _, row := range rows {
		failureCount += row.FailureCount
		count += row.Count
	}
	return []report.Criterion{
		{
			Description: "every checkout commits, unless it is cancelled or sold out",
			IsMet:       failureCount == 0, Measured: fmt.Sprintf("%d of %d failed", failureCount, count),
		},
		report.RequireMaxLatency("the sale's checkouts", rows, maxBuyerLatency),
	}
}

func (f *FlashSale) getRowStock(rowIndex int) int {
	if f.UnitCount == 0 {
		return initialStock
	}
	return (f.UnitCount + rowIndex) / flashSaleProductCount
}

// flashSaleRun is a flash sale in progress.
type flashSaleRun struct {
	*run
	*FlashSale
	homeIndex int
	rows      [flashSaleProductCount]flashSaleRow
}

// flashSaleRow counts the outcomes of this process's attempts on one row.
type flashSaleRow struct {
	confirmedCount, unknownCount, soldOutCount atomic.Int64
}

// flashSaleBuyer generates the attempts of one region.
type flashSaleBuyer struct {
	*regionDriver
	sale                                            *flashSaleRun
	pool, cartPool                                  *client.Pool
	confirmedSeries, soldOutSeries, cancelledSeries *report.Series
}

// prepareFlashSale adds the sale's streams. It returns nil if the run has no sale.
func (r *run) prepareFlashSale(ctx context.Context) (*flashSaleRun, error) {
	if r.config.FlashSale == nil {
		return nil, nil
	}
	sale := &flashSaleRun{run: r, FlashSale: r.config.FlashSale, homeIndex: slices.Index(r.regions, r.target.PrimaryRegion)}
	start := r.config.getEventOffset()
	r.events = append(r.events, report.Event{OffsetSeconds: (start - r.config.Warmup).Seconds(), Description: "flash sale starts"})
	for _, driver := range r.drivers {
		if driver.index == sale.homeIndex {
			series := driver.addSeries("flash sale product page", localReadObjective)
			driver.addStream(flashSalePageRate/float64(r.config.ShardCount), start, func(scheduled time.Duration, random *rand.Rand) {
				driver.readProductPage(series, scheduled, r.dataset.getFlashSaleSKU(random.IntN(flashSaleProductCount)))
			})
		}
		if driver.index != sale.homeIndex || !r.isMultiRegion() {
			if err := sale.addBuyer(ctx, driver); err != nil {
				return nil, err
			}
		}
	}
	return sale, nil
}

func (s *flashSaleRun) addBuyer(ctx context.Context, driver *regionDriver) (err error) {
	rate := s.Rate / float64(s.config.ShardCount)
	if s.isMultiRegion() {
		rate *= getRegionShare(s.target, driver.index) / (1 - getRegionShare(s.target, s.homeIndex))
	}
	buyer := &flashSaleBuyer{regionDriver: driver, sale: s}
	objective := report.Objective{P99: s.target.RoundTrip(driver.name, s.target.PrimaryRegion) + localWriteObjective.P99}
	statements := []string{reserveSQL}
	if s.HasFullCheckouts {
		statements = s.design.listCheckoutStatements()
		if s.isMultiRegion() {
			objective = crossRegionObjective
		}
	}
	buyer.confirmedSeries = driver.addSeries(FlashSaleConfirmed, objective)
	buyer.soldOutSeries = driver.addSeries(FlashSaleSoldOut, report.Objective{P99: time.Second})
	if s.CancelledPercentage > 0 {
		buyer.cancelledSeries = driver.addSeries(flashSaleCancelled, report.Objective{P99: maxBuyerLatency})
	}
	size := driver.computePoolSize(rate * objective.P99.Seconds())
	if s.config.Overload != nil {
		size = min(getOverloadPoolSize(rate, objective.P99), maxOverloadConnectionCount/max(len(s.regions)-1, 1))
	}
	if buyer.pool, err = driver.openPool(ctx, size, statements...); err == nil && s.HasFullCheckouts {
		// The mix's pools are sized for its own rate, and its operations must not wait for the sale's.
		size = driver.computePoolSize(rate * saleCartTime.Seconds())
		buyer.cartPool, err = driver.openPool(ctx, size, s.design.addToCartSQL, s.design.viewCartSQL)
	}
	driver.addStream(rate, s.config.getEventOffset(), buyer.buy)
	s.varyLatestStreams(SaleLoad, 1)
	return err
}

func (b *flashSaleBuyer) buy(scheduled time.Duration, random *rand.Rand) {
	rowIndex := random.IntN(flashSaleProductCount)
	row, line := &b.sale.rows[rowIndex], b.newCartLine(b.sale.homeIndex, b.dataset.getFlashSaleSKU(rowIndex), 1)
	if !b.sale.HasFullCheckouts {
		b.reserve(scheduled, row, line)
		return
	}
	s := &session{
		regionDriver: b.regionDriver, random: random, scheduled: scheduled, lines: []cartLine{line},
		shape: b.sale.getShape(), ending: b.sale.drawEnding(random), cancelledSeries: b.cancelledSeries,
		cartWritePool: b.cartPool, cartReadPool: b.cartPool, checkoutPool: b.pool, checkoutSeries: b.confirmedSeries, soldOutSeries: b.soldOutSeries,
	}
	switch order := s.fillCartAndCheckOut(); {
	case order == nil:
	case order.outcome == orderAcknowledged:
		row.confirmedCount.Add(1)
		s.releaseShopper(order)
	case order.outcome == orderUnknown:
		row.unknownCount.Add(1)
	case order.isSoldOut:
		row.soldOutCount.Add(1)
	}
}

func (b *flashSaleBuyer) reserve(scheduled time.Duration, row *flashSaleRow, line cartLine) {
	series := b.confirmedSeries
	err := b.retry(b.pool, client.NewWork, func(conn *client.Conn) error {
		reservation := b.soldUnits[line.stockIndex].beginIncrement(line.quantity)
		result, err := conn.Query(reserveSQL, line.stockRegion, line.sku, line.quantity)
		switch {
		case isDefiniteFailure(err):
			reservation.cancel()
		case err != nil:
			row.unknownCount.Add(1)
		case result.AffectedCount == 0:
			reservation.cancel()
			b.checkSoldOut(conn.Node, line)
			row.soldOutCount.Add(1)
			series = b.soldOutSeries
			return nil
		default:
			b.acknowledgeSale(conn.Node, line.stockIndex, reservation)
			row.confirmedCount.Add(1)
		}
		return requireAffectedCount(conn, result, err, 1)
	})
	b.record(series, scheduled, err)
}

// finish compares the rows' final stock with the outcomes of the attempts.
func (s *flashSaleRun) finish(ctx context.Context) error {
	var confirmedCount, unknownCount, soldOutCount int64
	for i := range s.rows {
		adjustmentID := newOrderID(time.Now(), rand.Uint64(), rand.Uint64())
		err := s.target.Retry(ctx, s.target.PrimaryRegion, func(conn *client.Conn) error { return s.finishRow(conn, i, adjustmentID) })
		if err != nil {
			return fmt.Errorf("reading the flash sale's final stock: %w", err)
		}
		confirmedCount += s.rows[i].confirmedCount.Load()
		unknownCount += s.rows[i].unknownCount.Load()
		soldOutCount += s.rows[i].soldOutCount.Load()
	}
	rate := float64(confirmedCount) / (s.config.Warmup + s.config.Duration - s.config.getEventOffset()).Seconds()
	measured := fmt.Sprintf("%d confirmed, %.0f/s; %d sold out; %d of unknown outcome", confirmedCount, rate, soldOutCount, unknownCount)
	switch unitCount := int64(s.UnitCount); {
	case s.hasOtherWriters: // The totals are spread over several processes.
	case s.config.Overload != nil: // Its rate varies.
	case unitCount == 0:
		expectedRate := s.Rate * float64(100-s.CancelledPercentage) / 100
		description := fmt.Sprintf("95%% of %g attempts a second are confirmed", expectedRate)
		s.recordCriterion(description, rate >= 0.95*expectedRate, "%s", measured)
	default:
		isMet := confirmedCount <= unitCount && confirmedCount+unknownCount >= unitCount
		s.recordCriterion(fmt.Sprintf("exactly %d units are sold", unitCount), isMet, "%s", measured)
	}
	return nil
}

func (s *flashSaleRun) finishRow(conn *client.Conn, rowIndex int, adjustmentID client.UUID) error {
	region, sku, row := s.target.PrimaryRegion, s.dataset.getFlashSaleSKU(rowIndex), &s.rows[rowIndex]
	if !s.HasFullCheckouts {
		_, err := conn.Query(insertAdjustmentSQL, region, adjustmentID, sku, -int(row.confirmedCount.Load()), int(row.unknownCount.Load()))
		if err != nil {
			return err
		}
	}
	stockIndex := s.dataset.getStockIndex(s.homeIndex, sku)
	floor := s.soldUnits[stockIndex].getFloor()
	result, err := conn.Query(s.design.stockSQL, region, sku)
	if err == nil {
		s.checkStock(conn.Node, stockIndex, floor, result.Int(0, 0))
	}
	return err
}
