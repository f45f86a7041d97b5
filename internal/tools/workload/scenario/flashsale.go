package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
)

func addFlashSale(sale shop.FlashSale) func(*run, context.Context) error {
	return func(r *run, _ context.Context) error {
		r.config.FlashSale = new(sale)
		r.config.FlashSale.Rate = r.attemptRate
		return nil
	}
}

// newShapedSale returns a sale by full checkouts of shape. A unitCount of zero means deep stock.
func newShapedSale(shape string, unitCount int) Scenario {
	name, stock := "flash-sale-"+shape, fmt.Sprint(unitCount, " units")
	if unitCount == 0 {
		name, stock = "flash-sale-deep-"+shape, "deep stock"
	}
	sale := shop.FlashSale{UnitCount: unitCount, HasFullCheckouts: true, Shape: shape, CancelledPercentage: 10}
	return Scenario{
		Name:        name,
		Description: fmt.Sprintf("Sell %s by checkouts of shape %s, a tenth of which are cancelled", stock, shape),
		prepare:     addFlashSale(sale),
	}
}

// evaluateSaleRows requires the latency objectives of the attempts, and of the product pages of the sale's rows.
func (r *run) evaluateSaleRows() report.Criterion {
	rows := slices.DeleteFunc(slices.Clone(r.result.Rows), func(row report.Row) bool { return !strings.Contains(row.Operation, "sale") })
	return report.RequireObjective("the sale's attempts and product pages", rows)
}

// getSaleFaultDelay returns the time from the start of a sale to its fault: a third of the sale.
func (r *run) getSaleFaultDelay() time.Duration { return r.config.Duration / 4 }

// addInterruptedSale offers stock that runs out soon after the fault, so that the last units are
// sold among the reservations that the fault has left behind.
func addInterruptedSale(sale shop.FlashSale, targetsLeader bool) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) error {
		err := addFlashSale(sale)(r, ctx)
		r.config.FlashSale.UnitCount = max(1, int(1.25*r.config.FlashSale.Rate*r.getSaleFaultDelay().Seconds()))
		if err != nil || !targetsLeader {
			return err
		}
		// The sale's rows are the last of the primary region's stock.
		const sql = `SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'stock' AND home_region = $1 AND end_key IS NULL`
		return r.selectNode(ctx, r.target.Nodes, sql, r.target.PrimaryRegion)
	}
}

func injectInMidSale(inject func(*run, context.Context) (string, error)) func(*run, context.Context) (string, error) {
	return func(r *run, ctx context.Context) (string, error) {
		if err := ctxtime.Sleep(ctx, r.getSaleFaultDelay()); err != nil {
			return "", err
		}
		return inject(r, ctx)
	}
}

// requireSaleRecovery requires answers to the attempts, outside the region of the fault, in the
// intervals of the timeline that start limit or more after the fault.
func requireSaleRecovery(limit time.Duration) func(*run) []report.Criterion {
	return func(r *run) []report.Criterion {
		faultSeconds := r.result.Events[len(r.result.Events)-1].OffsetSeconds
		firstInterval := int((faultSeconds+limit.Seconds())/report.TimelineInterval.Seconds()) + 1
		var count, failureCount int
		var worst report.Milliseconds
		for _, row := range r.selectRows(false, shop.FlashSaleConfirmed, shop.FlashSaleSoldOut) {
			for _, interval := range row.Timeline[min(firstInterval, len(row.Timeline)):] {
				count, failureCount, worst = count+interval.Count, failureCount+interval.FailureCount, max(worst, interval.P99)
			}
		}
		return []report.Criterion{{
			Description: fmt.Sprintf("from %v after the fault, attempts outside %s are answered within 1 s", limit, r.region),
			IsMet:       count > 0 && worst <= report.ConvertDuration(time.Second),
			Measured:    fmt.Sprintf("p99 %v ms in the worst second; %d of %d failed", worst, failureCount, count),
		}}
	}
}
