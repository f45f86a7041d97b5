package shop

import (
	"context"
	"math/rand/v2"
	"time"

	"regionsql/internal/tools/workload/client"
)

// scanChunkRowCount is about the number of rows that one scanning statement examines.
const scanChunkRowCount = 20_000

const insertAdjustmentSQL = `INSERT INTO stock_adjustments VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING`

// resetAndReadBaseline lets a run follow earlier runs on the same data: it
// empties abandoned carts, restocks the products that sell out, and initializes
// the counters from the rows that differ from the loaded dataset.
func (r *run) resetAndReadBaseline(ctx context.Context) error {
	tasks := r.listScanTasks(
		func(_ client.Node, stockIndex, available int) {
			r.soldUnits[stockIndex].initialize(initialStock - available)
		},
		func(_ client.Node, sku, version int) { r.priceVersions[sku].initialize(version) })
	for regionIndex, region := range r.regions {
		if r.config.isDriven(region) && r.config.ShardIndex == 0 {
			tasks = append(tasks, task{region: region, run: func(conn *client.Conn) error { return r.resetRegion(conn, regionIndex) }})
		}
	}
	return runTasks(ctx, r.target, tasks, r.config.Progress, "Reading prices and stock")
}

// checkFinalState compares every price and stock row with its counter, which
// covers the writes that no query of the run happened to read. A cluster that
// is still unavailable is reported as a failure, and the run keeps its report.
func (r *run) checkFinalState(ctx context.Context) {
	tasks := r.listScanTasks(
		func(node client.Node, stockIndex, available int) {
			r.checkAvailable(node, staleStock, stockIndex, r.soldUnits[stockIndex].getFloor(), available)
		},
		func(node client.Node, sku, version int) {
			r.checkPrice(node, sku, r.priceVersions[sku].getFloor(), computePrice(sku, version), version)
		})
	err := r.target.CheckReachable(ctx)
	if err == nil {
		err = runTasks(ctx, r.target, tasks, r.config.Progress, "Checking prices and stock")
	}
	if err != nil {
		r.recordError("reading the final state", err)
	}
}

// listScanTasks returns the tasks that visit every product and every stock row that is never restocked.
func (r *run) listScanTasks(visitStock, visitVersion func(node client.Node, index, value int)) (tasks []task) {
	for regionIndex, region := range r.regions {
		for first, end := range splitRange(1, r.dataset.getLimitedSKU(0), scanChunkRowCount) {
			tasks = append(tasks, task{region: region, run: func(conn *client.Conn) error {
				result, err := conn.Query(r.design.scanStockSQL, region, r.design.encodeSKU(first), r.design.encodeSKU(end), initialStock)
				if err == nil {
					r.visitEachSKU(result, first, end, initialStock, func(sku, available int) {
						visitStock(conn.Node, r.dataset.getStockIndex(regionIndex, sku), available)
					})
				}
				return err
			}})
		}
	}
	scanVersionsSQL := `SELECT sku, price_version FROM ` + r.design.productsSource + `
		WHERE sku >= $1 AND sku < $2 AND price_version <> 0 ORDER BY sku`
	for first, end := range splitRange(1, r.dataset.ProductCount+1, scanChunkRowCount) {
		tasks = append(tasks, task{region: r.target.PrimaryRegion, run: func(conn *client.Conn) error {
			result, err := conn.Query(scanVersionsSQL, r.design.encodeSKU(first), r.design.encodeSKU(end))
			if err == nil {
				r.visitEachSKU(result, first, end, 0, func(sku, version int) { visitVersion(conn.Node, sku, version) })
			}
			return err
		}})
	}
	return tasks
}

// visitEachSKU expands sorted rows of (sku, value) that omit the SKUs with defaultValue.
func (r *run) visitEachSKU(result *client.Result, firstSKU, endSKU, defaultValue int, visit func(sku, value int)) {
	for sku, row := firstSKU, 0; sku < endSKU; sku++ {
		value := defaultValue
		if r.design.decodeSKU(result, row, 0) == sku {
			value = result.Int(row, 1)
			row++
		}
		visit(sku, value)
	}
}

func (r *run) resetRegion(conn *client.Conn, regionIndex int) error {
	if _, err := conn.Query(`DELETE FROM `+r.design.cartTable+` WHERE region = $1`, r.regions[regionIndex]); err != nil {
		return err
	}
	// The limited products sell out at evenly spaced instants of the measured interval.
	unitsPerSecond := r.config.Rate * getRegionShare(r.target, regionIndex) * meanLineCount * meanQuantity * limitedDrawProbability / limitedProductCount
	for i := range limitedProductCount {
		lifetime := r.config.Warmup + r.config.Duration*time.Duration(i+1)/(limitedProductCount+1)
		if err := r.restock(conn, regionIndex, r.dataset.getLimitedSKU(i), min(initialStock, int(unitsPerSecond*lifetime.Seconds())+1)); err != nil {
			return err
		}
	}
	if sale := r.config.FlashSale; sale != nil && r.regions[regionIndex] == r.target.PrimaryRegion {
		for i := range flashSaleProductCount {
			if err := r.restock(conn, regionIndex, r.dataset.getFlashSaleSKU(i), sale.getRowStock(i)); err != nil {
				return err
			}
		}
	}
	return nil
}

// restock sets a row's stock to available and records the difference for Check.
func (r *run) restock(conn *client.Conn, regionIndex, sku, available int) error {
	region := r.regions[regionIndex]
	if _, err := conn.Query(beginSQL); err != nil {
		return err
	}
	result, err := conn.Query(r.design.lockStockSQL, region, r.design.encodeSKU(sku))
	if err != nil {
		return err
	}
	previousAvailable := result.Int(0, 0)
	adjustmentID := newOrderID(time.Now(), rand.Uint64(), rand.Uint64())
	if _, err := conn.Query(insertAdjustmentSQL, region, adjustmentID, sku, available-previousAvailable, 0); err != nil {
		return err
	}
	if _, err := conn.Query(r.design.setStockSQL, region, r.design.encodeSKU(sku), available); err != nil {
		return err
	}
	acknowledge := r.beginRestock(r.dataset.getStockIndex(regionIndex, sku), previousAvailable, available)
	if _, err = conn.Query(commitSQL); err == nil {
		acknowledge()
	}
	return err
}
