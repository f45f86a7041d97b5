package shop

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

const (
	// beginSnapshot starts a transaction that client.Session rolls back at the end of the task.
	beginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
	// lookupBatchSize is the number of orders that one statement looks up.
	lookupBatchSize = 1000
)

// CheckResult is the outcome of Check.
type CheckResult struct {
	OrderLogCount     int `json:"order_log_count"`
	AcknowledgedCount int `json:"acknowledged_order_count"`
	RejectedCount     int `json:"rejected_order_count"`
	UnknownCount      int `json:"unknown_order_count"`
	StoredOrderCount  int `json:"stored_order_count"`
	StockRowCount     int `json:"stock_row_count"`
	// DiscardedOrderCount counts the acknowledged orders that CheckAfterRecovery allows to be missing, and that are.
	DiscardedOrderCount int `json:"discarded_order_count,omitempty"`
	// LateStockRowCount counts the rows changed by orders of unknown outcome that committed during the check.
	LateStockRowCount int              `json:"late_stock_row_count"`
	Violations        []report.Finding `json:"violations"`
}

// WriteText prints the result for a terminal.
func (r *CheckResult) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Order logs: %d, with %d acknowledged orders, %d rejected and %d of unknown outcome\n",
		r.OrderLogCount, r.AcknowledgedCount, r.RejectedCount, r.UnknownCount)
	fmt.Fprintf(w, "Database: %d orders, %d stock rows\n", r.StoredOrderCount, r.StockRowCount)
	if r.DiscardedOrderCount > 0 {
		fmt.Fprintf(w, "A recovery discarded %d acknowledged orders, which are excepted below\n", r.DiscardedOrderCount)
	}
	switch {
	case len(r.Violations) > 0:
		fmt.Fprintln(w, "Checks: FAILED")
		report.WriteFindings(w, "VIOLATION", r.Violations)
	case r.OrderLogCount == 0:
		fmt.Fprintln(w, "Checks: totals, prices and stock add up; durability was not checked, because no order log was found")
	default:
		fmt.Fprintln(w, "Checks: passed (every acknowledged order is stored, no rejected one is, and totals, prices and stock add up)")
	}
}

// audit is the state of one call of Check. Each task applies its findings only
// after its last statement has succeeded, which makes it safe to retry.
type audit struct {
	target      *client.Target
	dataset     Dataset
	design      *design
	violations  report.Tally
	keptThrough map[string]time.Time

	mutex        sync.Mutex
	result       CheckResult
	unseenOrders map[client.UUID]loggedOrder
	// unknownKeys holds, by region, the keys of the orders of unknown outcome as SQL rows.
	unknownKeys    map[string][]string
	preloadedCount int
	soldUnits      []int       // by stock index: ordered units minus adjustments
	unknownUnits   map[int]int // by stock index
}

// Check verifies a shop on which no run is in progress: the orders logged in
// logDirectory are stored if and only if they were acknowledged, every order's
// total and prices are right, and every stock row matches the orders.
func Check(ctx context.Context, target *client.Target, logDirectory string, progress io.Writer) (*CheckResult, error) {
	return CheckAfterRecovery(ctx, target, logDirectory, progress, nil)
}

// CheckAfterRecovery is Check with one exception: a local order of a region in keptThrough may be missing, together
// with its reservations, if it was acknowledged after that region's time.
func CheckAfterRecovery(ctx context.Context, target *client.Target, logDirectory string, progress io.Writer,
	keptThrough map[string]time.Time,
) (*CheckResult, error) {
	dataset, err := ReadDataset(ctx, target, target.PrimaryRegion)
	if err != nil {
		return nil, err
	}
	a := &audit{target: target, dataset: dataset, design: dataset.getDesign(), keptThrough: keptThrough,
		soldUnits: make([]int, dataset.ProductCount*len(target.Regions)), unknownUnits: map[int]int{}}
	if a.unseenOrders, a.result.OrderLogCount, err = readOrderLogs(logDirectory, dataset); err != nil {
		return nil, err
	}
	counts := map[orderOutcome]int{}
	a.unknownKeys = map[string][]string{}
	for id, order := range a.unseenOrders {
		if counts[order.Outcome]++; order.Outcome == orderUnknown && int(order.RegionIndex) < len(target.Regions) {
			region := target.Regions[order.RegionIndex]
			shopper := a.design.encodeShopper(int(order.ShopperID))
			key := client.InlineArguments("($1::"+a.design.getShopperType()+", $2::uuid)", shopper, id)
			a.unknownKeys[region] = append(a.unknownKeys[region], key)
		}
	}
	a.result.AcknowledgedCount, a.result.RejectedCount, a.result.UnknownCount = counts[orderAcknowledged], counts[orderRejected], counts[orderUnknown]
	if err := a.checkAllOrders(ctx, progress); err != nil {
		return nil, err
	}
	var tasks []task
	for regionIndex, region := range target.Regions {
		for first, end := range splitRange(1, dataset.ProductCount+1, scanChunkRowCount) {
			tasks = append(tasks, task{region: region, run: func(conn *client.Conn) error { return a.checkStock(conn, regionIndex, first, end) }})
		}
	}
	if err := runTasks(ctx, target, tasks, progress, "Checking stock"); err != nil {
		return nil, err
	}
	a.result.Violations = a.violations.ListFindings()
	return &a.result, nil
}

func (a *audit) checkAllOrders(ctx context.Context, progress io.Writer) error {
	lineCount := meanLineCount * (a.dataset.OrderCount + len(a.unseenOrders) + 1)
	shoppersPerChunk := max(1, scanChunkRowCount*a.dataset.ShopperCount/lineCount)
	expectedPreloadedCount := 0
	var tasks []task
	for regionIndex, region := range a.target.Regions {
		tasks = append(tasks, task{region: region, run: func(conn *client.Conn) error { return a.readAdjustments(conn, regionIndex) }})
		shopperCount := a.dataset.countShoppers(a.target, regionIndex)
		expectedPreloadedCount += shopperCount * a.dataset.OrderCount / a.dataset.ShopperCount
		for first, end := range splitRange(0, shopperCount, shoppersPerChunk) {
			if end == shopperCount {
				end = math.MaxInt // See acquireShopper.
			}
			tasks = append(tasks, task{region: region, run: func(conn *client.Conn) error { return a.checkOrders(conn, regionIndex, first, end) }})
		}
	}
	if err := runTasks(ctx, a.target, tasks, progress, "Checking orders"); err != nil {
		return err
	}
	for id, order := range a.unseenOrders {
		switch {
		case order.Outcome != orderAcknowledged:
		case a.mayBeDiscarded(order):
			a.result.DiscardedOrderCount++
		default:
			a.violations.Addf(lostOrder, "acknowledged order %v is not stored", id)
		}
	}
	if a.preloadedCount != expectedPreloadedCount {
		a.violations.Addf(lostOrder, "%d preloaded orders are stored, expected %d", a.preloadedCount, expectedPreloadedCount)
	}
	return nil
}

func (a *audit) mayBeDiscarded(order loggedOrder) bool {
	for region, keptThrough := range a.keptThrough {
		if slices.Index(a.target.Regions, region) == int(order.RegionIndex) {
			return !order.IsCrossRegion && order.FinishedAtNanoseconds > keptThrough.UnixNano()
		}
	}
	return false
}

type storedOrder struct {
	total     client.Cents
	lineTotal client.Cents
	digest    uint64
}

func (a *audit) checkOrders(conn *client.Conn, regionIndex, firstShopperID, endShopperID int) error {
	const predicate = ` WHERE region = $1 AND shopper_id >= $2 AND shopper_id < $3`
	region := a.target.Regions[regionIndex]
	if _, err := conn.QueryText(beginSnapshot); err != nil {
		return err
	}
	first, end := a.design.encodeShopper(firstShopperID), a.design.encodeShopper(endShopperID)
	result, err := conn.Query(`SELECT order_id, total FROM `+a.design.ordersSource+predicate, region, first, end)
	if err != nil {
		return err
	}
	orders := map[client.UUID]*storedOrder{}
	for row := range result.RowCount {
		orders[client.ParseUUID(result.Bytes(row, 0))] = &storedOrder{total: result.Cents(row, 1)}
	}
	result, err = conn.Query(`SELECT order_id, shopper_id, sku, stock_region, quantity, unit_price, price_version
		FROM `+a.design.linesSource+predicate, region, first, end)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for row := range result.RowCount {
		a.addLineLocked(regionIndex, orders, result, row)
	}
	for id, order := range orders {
		a.checkOrderLocked(id, order)
	}
	return nil
}

func (a *audit) addLineLocked(regionIndex int, orders map[client.UUID]*storedOrder, lines *client.Result, row int) {
	id, sku, quantity, price := client.ParseUUID(lines.Bytes(row, 0)), a.design.decodeSKU(lines, row, 2), lines.Int(row, 4), lines.Cents(row, 5)
	stockRegionIndex := slices.Index(a.target.Regions, string(lines.Bytes(row, 3)))
	order := orders[id]
	if order == nil || stockRegionIndex < 0 || sku < 1 || sku > a.dataset.ProductCount {
		a.violations.Addf(wrongResult, "the line of order %v for product %d in %s refers to no order or stock row", id, sku, lines.Bytes(row, 3))
		return
	}
	if version := lines.Int(row, 6); price != computePrice(sku, version) {
		a.violations.Addf(wrongPrice, "order %v has product %d at price %v and version %d", id, sku, price, version)
	}
	stockIndex := a.dataset.getStockIndex(stockRegionIndex, sku)
	order.lineTotal += price * client.Cents(quantity)
	order.digest += digestLine(regionIndex, lines.KeyNumber(row, 1, a.design.shopperPrefix), stockIndex, quantity)
	if !isPreloadedOrder(id) {
		a.soldUnits[stockIndex] += quantity
	}
}

func (a *audit) checkOrderLocked(id client.UUID, order *storedOrder) {
	a.result.StoredOrderCount++
	if isPreloadedOrder(id) {
		a.preloadedCount++
	}
	switch logged := a.unseenOrders[id]; {
	case order.total != order.lineTotal:
		a.violations.Addf(wrongResult, "order %v has total %v, but its lines add up to %v", id, order.total, order.lineTotal)
	case logged.Outcome == orderRejected:
		a.violations.Addf(rejectedOrder, "order %v is stored", id)
	case logged.Outcome == orderAcknowledged && (client.Cents(logged.Total) != order.total || logged.Digest != order.digest):
		a.violations.Addf(lostOrder, "order %v is stored with other lines or another total than were acknowledged", id)
	}
	delete(a.unseenOrders, id)
}

func (a *audit) readAdjustments(conn *client.Conn, regionIndex int) error {
	result, err := conn.Query(`SELECT sku, quantity, unknown_quantity FROM stock_adjustments WHERE region = $1 AND sku BETWEEN 1 AND $2`,
		a.target.Regions[regionIndex], a.dataset.ProductCount)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for row := range result.RowCount {
		stockIndex := a.dataset.getStockIndex(regionIndex, result.Int(row, 0))
		a.soldUnits[stockIndex] -= result.Int(row, 1)
		a.unknownUnits[stockIndex] += result.Int(row, 2)
	}
	return nil
}

// checkStock compares stock rows with the orders of the same snapshot. Orders are never changed, so
// those are the scanned ones and any order of unknown outcome that has committed since its scan.
func (a *audit) checkStock(conn *client.Conn, regionIndex, firstSKU, endSKU int) error {
	region := a.target.Regions[regionIndex]
	if _, err := conn.QueryText(beginSnapshot); err != nil {
		return err
	}
	const omittedUnits = math.MinInt32 // A row with this value is reported as missing.
	result, err := conn.Query(a.design.scanStockSQL,
		region, a.design.encodeSKU(firstSKU), a.design.encodeSKU(endSKU), omittedUnits)
	if err != nil {
		return err
	}
	rowCount, availableUnits := result.RowCount, make([]int, 0, result.RowCount)
	for row := 0; row < rowCount && a.design.decodeSKU(result, row, 0) == firstSKU+row; row++ {
		availableUnits = append(availableUnits, result.Int(row, 1))
	}
	var lateUnits map[int]int
	if a.compareStock(new(report.Tally), regionIndex, firstSKU, availableUnits, nil) > 0 {
		if lateUnits, err = a.readLateUnits(conn, region, firstSKU, endSKU); err != nil {
			return err
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.result.StockRowCount += rowCount
	a.result.LateStockRowCount += len(lateUnits)
	a.compareStock(&a.violations, regionIndex, firstSKU, availableUnits, lateUnits)
	if sku := firstSKU + len(availableUnits); sku < endSKU {
		a.violations.Addf(wrongResult, "stock (%s, %d) is missing", region, sku)
	}
	return nil
}

// readLateUnits returns, by sku, the units of stockRegion taken by the orders of unknown outcome that
// the scan did not find. It also reads those that it found: an unacknowledged commit may be newer than the
// snapshot of the stock, and reading its order then fails the transaction, which is retried.
func (a *audit) readLateUnits(conn *client.Conn, stockRegion string, firstSKU, endSKU int) (map[int]int, error) {
	units := map[int]int{}
	for region, keys := range a.unknownKeys {
		for batch := range slices.Chunk(keys, lookupBatchSize) {
			result, err := conn.QueryText(client.InlineArguments(`SELECT order_id, sku, quantity
				FROM (VALUES `+strings.Join(batch, ", ")+`) AS keys (shopper_id, order_id)
				JOIN `+a.design.linesSource+` USING (shopper_id, order_id)
				WHERE region = $1 AND stock_region = $2 AND sku >= $3 AND sku < $4`,
				region, stockRegion, a.design.encodeSKU(firstSKU), a.design.encodeSKU(endSKU)))
			if err != nil {
				return nil, err
			}
			for row := range result.RowCount {
				if _, isLate := a.unseenOrders[client.ParseUUID(result.Bytes(row, 0))]; isLate {
					units[a.design.decodeSKU(result, row, 1)] += result.Int(row, 2)
				}
			}
		}
	}
	return units, nil
}

// compareStock checks the rows from firstSKU on, and returns the number of violations that it added.
func (a *audit) compareStock(violations *report.Tally, regionIndex, firstSKU int, availableUnits []int, lateUnits map[int]int) (violationCount int) {
	region := a.target.Regions[regionIndex]
	for i, available := range availableUnits {
		sku := firstSKU + i
		stockIndex := a.dataset.getStockIndex(regionIndex, sku)
		switch expected := initialStock - a.soldUnits[stockIndex] - lateUnits[sku]; {
		case expected < 0:
			violations.Addf(oversell, "stock (%s, %d) was oversold by %d units", region, sku, -expected)
		case available > expected || available < expected-a.unknownUnits[stockIndex]:
			violations.Addf(stockMismatch, "stock (%s, %d) has available = %d, expected %d", region, sku, available, expected)
		default:
			continue
		}
		violationCount++
	}
	return violationCount
}
