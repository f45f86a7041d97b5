package shop

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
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
	fmt.Fprintln(progress, "Creating the shop's tables")
	design := dataset.getDesign()
	if err := replaceTables(ctx, target, design); err != nil {
		return err
	}
	var productTasks, regionalTasks []task
	for first, end := range splitRange(1, dataset.ProductCount+1, loadChunkRowCount) {
		productTasks = append(productTasks, newLoadTask(target.PrimaryRegion, func() copyTables { return dataset.generateProducts(first, end) }))
		for regionIndex, region := range target.Regions {
			regionalTasks = append(regionalTasks, newLoadTask(region, func() copyTables { return dataset.generateStock(regionIndex, region, first, end) }))
		}
	}
	shoppersPerChunk := max(1, loadChunkRowCount/(1+meanLineCount)*dataset.ShopperCount/max(1, dataset.OrderCount))
	for regionIndex, region := range target.Regions {
		for first, end := range splitRange(0, dataset.countShoppers(target, regionIndex), shoppersPerChunk) {
			regionalTasks = append(regionalTasks, newLoadTask(region, func() copyTables { return dataset.generateOrders(regionIndex, region, first, end) }))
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
		// Without statistics, the foreign key checks of the load could scan these indexes instead of a primary key.
		statements = slices.Concat(design.indexStatements, statements)
		// Statistics for the still empty carts would produce plans with sequential scans.
		names := slices.DeleteFunc(slices.Clone(design.tableNames), func(name string) bool { return name == design.cartTable })
		statements = append(statements, "VACUUM (ANALYZE) "+strings.Join(names, ", "))
	}
	return target.ExecuteAll(ctx, statements...)
}

func replaceTables(ctx context.Context, target *client.Target, chosen *design) error {
	var previous *design
	err := target.Retry(ctx, target.PrimaryRegion, func(conn *client.Conn) (err error) {
		previous, err = findLoadedDesign(conn)
		if err != nil {
			return err
		}
		return checkTablesAreReplaceable(conn, previous, chosen)
	})
	if err != nil {
		return err
	}
	return target.ExecuteAll(ctx, strings.Join(listSchemaStatements(target, previous, chosen), ";\n"))
}

// newLoadTask returns a task that copies the generated tables in one transaction.
func newLoadTask(region string, generate func() copyTables) task {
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

// copyTables holds the rows of one transaction, with the tables in the order of their first rows.
type copyTables []*copyBuffer

func (t *copyTables) appendRow(table string, values ...any) {
	index := slices.IndexFunc(*t, func(buffer *copyBuffer) bool { return buffer.table == table })
	if index < 0 {
		index = len(*t)
		*t = append(*t, &copyBuffer{table: table})
	}
	buffer := (*t)[index]
	for _, value := range values {
		buffer.data = append(client.AppendCopyValue(buffer.data, value), '\t')
	}
	buffer.data[len(buffer.data)-1] = '\n'
	buffer.rowCount++
}

type loadedProduct struct {
	sku, category     client.Key
	name, description string
	price             client.Cents
}

type loadedStock struct {
	regionIndex int
	region      string
	sku         client.Key
}

// loadedOrder has one unit of each of skus, at its first price.
type loadedOrder struct {
	region    string
	shopper   client.Key
	id        client.UUID
	createdAt time.Time
	skus      []client.Key
	total     client.Cents
}

func (d Dataset) generateProducts(firstSKU, endSKU int) (tables copyTables) {
	design := d.getDesign()
	for sku := firstSKU; sku < endSKU; sku++ {
		design.appendProduct(&tables, loadedProduct{
			sku: design.encodeSKU(sku), category: design.encodeCategory(sku % d.getCategoryCount()),
			name: string(appendName(nil, sku)), description: getDescription(sku), price: computePrice(sku, 0),
		})
	}
	return tables
}

func (d Dataset) generateStock(regionIndex int, region string, firstSKU, endSKU int) (tables copyTables) {
	design := d.getDesign()
	for sku := firstSKU; sku < endSKU; sku++ {
		design.appendStock(&tables, loadedStock{regionIndex: regionIndex, region: region, sku: design.encodeSKU(sku)})
	}
	return tables
}

// generateOrders returns the order history of a range of shoppers. It predates
// initialStock, so it does not count against it.
func (d Dataset) generateOrders(regionIndex int, region string, firstShopperID, endShopperID int) (tables copyTables) {
	design := d.getDesign()
	random := rand.New(rand.NewPCG(uint64(regionIndex), uint64(firstShopperID)))
	for shopperID := firstShopperID; shopperID < endShopperID; shopperID++ {
		for i := range d.countPreloadedOrders(shopperID) {
			order := loadedOrder{region: region, shopper: design.encodeShopper(shopperID)}
			order.createdAt = historyEpoch.Add(-time.Duration(i) * time.Second)
			order.id = newOrderID(order.createdAt, random.Uint64(), random.Uint64())
			sku := 0
			for range 1 + random.IntN(maxLineCount) {
				sku += 1 + random.IntN(d.getOrdinaryProductCount()/maxLineCount)
				order.skus = append(order.skus, design.encodeSKU(sku))
				order.total += computePrice(sku, 0)
			}
			design.appendOrder(&tables, order)
		}
	}
	return tables
}
