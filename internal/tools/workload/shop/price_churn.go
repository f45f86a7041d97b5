package shop

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"regionsql/internal/tools/workload/report"
)

const (
	churnedProductCount = 16
	churnInterval       = 2 * time.Second

	// churnCrossRegionP99 is the time of two commits.
	churnCrossRegionP99   = 1300 * time.Millisecond
	maxPriceChangeLatency = 2 * time.Second
)

// preparePriceChurn returns the function that changes the best sellers' prices, or nil if this process does not.
func (r *run) preparePriceChurn(ctx context.Context) (churnPrices func(), err error) {
	index := slices.IndexFunc(r.drivers, func(d *regionDriver) bool { return d.priceChange != nil })
	if !r.config.HasPriceChurn || index < 0 {
		return nil, nil
	}
	driver := r.drivers[index]
	pool, err := driver.openPool(ctx, churnedProductCount, r.design.changePriceSQL)
	return func() {
		const spacing = churnInterval / churnedProductCount
		var changes sync.WaitGroup
		defer changes.Wait()
		for i := range int((r.config.Warmup + r.config.Duration) / spacing) {
			scheduled := time.Duration(i) * spacing
			if !r.scheduler.SleepUntil(scheduled) {
				return
			}
			sku := r.sampler.getSKUAtRank(i%churnedProductCount, scheduled)
			changes.Go(func() { driver.changePrice(driver.priceChange, pool, scheduled, sku) })
		}
	}, err
}

// evaluatePriceChurn requires that neither the checkouts nor the price changes starve.
func (r *run) evaluatePriceChurn(rows []report.Row) []report.Criterion {
	selectRows := func(prefix string) []report.Row {
		return slices.DeleteFunc(slices.Clone(rows), func(row report.Row) bool {
			return !strings.HasPrefix(row.Operation, prefix)
		})
	}
	return []report.Criterion{
		report.RequireP99("cross-region checkouts of every shape", selectRows(CrossRegionCheckout), churnCrossRegionP99),
		report.RequireP99("local checkouts of every shape", selectRows(LocalCheckout), r.maxClockOffset+25*time.Millisecond),
		report.RequireMaxLatency("price changes", selectRows(PriceChange), maxPriceChangeLatency),
	}
}
