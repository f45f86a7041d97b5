package shop

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

// loadChunkRowCount is the number of rows in one COPY transaction.
const loadChunkRowCount = 50_000

// historyEpoch is the creation time of the newest preloaded orders.
var historyEpoch = time.Date(1999, time.January, 1, 0, 0, 0, 0, time.UTC)

// Init replaces the shop's tables and loads dataset, each row through its home region.
func Init(ctx context.Context, target *client.Target, dataset Dataset, progress io.Writer) error {
	if err := dataset.Validate(); err != nil {
		return err
	}
	if err := target.Retry(ctx, target.PrimaryRegion, checkTablesAreReplaceable); err != nil {
		return err
	}
	fmt.Fprintln(progress, "Creating the shop's tables")
	if err := target.ExecuteAll(ctx, strings.Join(listSchemaStatements(target), ";\n")); err != nil {
		return err
	}
	var productTasks, regionalTasks []task
	for first, end := range splitRange(1, dataset.ProductCount+1, loadChunkRowCount) {
		productTasks = append(productTasks, newLoadTask(target.PrimaryRegion, func() []*copyBuffer { return dataset.generateProducts(first, end) }))
		for regionIndex, region := range target.Regions {
			regionalTasks = append(regionalTasks, newLoadTask(region, func() []*copyBuffer { return generateStock(regionIndex, region, first, end) }))
		}
	}
	shoppersPerChunk := max(1, loadChunkRowCount/(1+meanLineCount)*dataset.ShopperCount/max(1, dataset.OrderCount))
	for regionIndex, region := range target.Regions {
		for first, end := range splitRange(0, dataset.countShoppers(target, regionIndex), shoppersPerChunk) {
			regionalTasks = append(regionalTasks, newLoadTask(region, func() []*copyBuffer { return dataset.generateOrders(regionIndex, region, first, end) }))
		}
	}
	if err := runTasks(ctx, target, productTasks, progress, fmt.Sprintf("Loading %d products", dataset.ProductCount)); err != nil {
		return err
	}
	if err := runTasks(ctx, target, regionalTasks, progress, fmt.Sprintf("Loading stock and %d orders", dataset.OrderCount)); err != nil {
		return err
	}
	statements := []string{client.InlineArguments("INSERT INTO shop_dataset VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
		rand.Int(), dataset.ProductCount, dataset.ShopperCount, dataset.OrderCount)}
	if target.IsPostgreSQL {
		// Statistics for the still empty cart_items would produce plans with sequential scans.
		statements = append(statements, "VACUUM (ANALYZE) products, stock, orders, order_lines")
	}
	return target.ExecuteAll(ctx, statements...)
}

// newLoadTask returns a task that copies the generated tables in one transaction.
func newLoadTask(region string, generate func() []*copyBuffer) task {
	mayHaveCommitted := false
	return task{region: region, run: func(conn *client.Conn) error {
		if _, err := conn.QueryText(beginSQL); err != nil {
			return err
		}
		for _, buffer := range generate() {
			result, err := conn.CopyFrom("COPY "+buffer.table+" FROM STDIN", buffer.data)
			if mayHaveCommitted && client.GetSQLState(err) == pgerrcode.UniqueViolation {
				return nil
			} else if err != nil {
				return fmt.Errorf("copying into %s: %w", buffer.table, err)
			}
			if result.AffectedCount != buffer.rowCount {
				return fmt.Errorf("COPY %s reported %d rows, expected %d", buffer.table, result.AffectedCount, buffer.rowCount)
			}
		}
		_, err := conn.QueryText(commitSQL)
		mayHaveCommitted = mayHaveCommitted || client.ClassifyError(err) == client.Unknown
		return err
	}}
}

// copyBuffer holds rows in COPY's text format.
type copyBuffer struct {
	table    string
	data     []byte
	rowCount int
}

func (b *copyBuffer) appendRow(values ...any) {
	for _, value := range values {
		b.data = append(client.AppendCopyValue(b.data, value), '\t')
	}
	b.data[len(b.data)-1] = '\n'
	b.rowCount++
}

func (d Dataset) generateProducts(firstSKU, endSKU int) []*copyBuffer {
	products := &copyBuffer{table: "products"}
	for sku := firstSKU; sku < endSKU; sku++ {
		products.appendRow(sku, sku%d.getCategoryCount(), string(appendName(nil, sku)), getDescription(sku), computePrice(sku, 0), 0)
	}
	return []*copyBuffer{products}
}

func generateStock(regionIndex int, region string, firstSKU, endSKU int) []*copyBuffer {
	stock := &copyBuffer{table: "stock"}
	for sku := firstSKU; sku < endSKU; sku++ {
		stock.appendRow(region, sku, computeWarehouseID(regionIndex, sku), initialStock)
	}
	return []*copyBuffer{stock}
}

// generateOrders returns the order history of a range of shoppers. It predates
// initialStock, so it does not count against it.
func (d Dataset) generateOrders(regionIndex int, region string, firstShopperID, endShopperID int) []*copyBuffer {
	orders, lines := &copyBuffer{table: "orders"}, &copyBuffer{table: "order_lines"}
	random := rand.New(rand.NewPCG(uint64(regionIndex), uint64(firstShopperID)))
	for shopperID := firstShopperID; shopperID < endShopperID; shopperID++ {
		for i := range d.countPreloadedOrders(shopperID) {
			createdAt := historyEpoch.Add(-time.Duration(i) * time.Second)
			orderID := newOrderID(createdAt, random.Uint64(), random.Uint64())
			total, sku := client.Cents(0), 0
			for range 1 + random.IntN(maxLineCount) {
				sku += 1 + random.IntN(d.getOrdinaryProductCount()/maxLineCount)
				lines.appendRow(region, shopperID, orderID, sku, region, 1, computePrice(sku, 0), 0)
				total += computePrice(sku, 0)
			}
			orders.appendRow(region, shopperID, orderID, total, createdAt.Format(time.RFC3339))
		}
	}
	return []*copyBuffer{orders, lines}
}
