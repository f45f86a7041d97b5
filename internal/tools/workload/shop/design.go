package shop

import (
	"cmp"
	"slices"

	"regionsql/internal/tools/workload/client"
)

// design is one way to write the shop: its tables and statements. All designs run the same operations with the same
// checks, so a gain that only one of them shows is particular to its statements.
type design struct {
	name string
	// The prefixes are those of text keys. They are empty for integer keys.
	skuPrefix, shopperPrefix, categoryPrefix string
	// hasBursts is passed to openloop.Stream.
	hasBursts bool

	tableNames          []string
	listTableStatements func(localityClauses) []string
	indexStatements     []string

	// The comments give each statement's parameters, and after the colon its result.
	addToCartSQL    string // region, shopper, sku, quantity
	viewCartSQL     string // region, shopper: sku, quantity, price, price version, name
	orderHistorySQL string // region, shopper: order id, total
	productPageSQL  string // region, sku: name, description, price, price version, available units
	categoryPageSQL string // category, first sku: sku, name, price, price version
	stockSQL        string // region, sku: available units
	staleStockSQL   string // the same, bounded-stale
	changePriceSQL  string // sku: price, price version

	// shapes starts with the default way to check out, and checkoutStatements lists the statements of that one.
	shapes             []shape
	checkoutStatements []string

	// The rest is used before and after a measurement. A source is a FROM item with the columns of
	// the corresponding table of standardDesign.
	stockTable, cartTable                     string
	productsSource, ordersSource, linesSource string
	scanStockSQL                              string // region, first sku, end sku, omitted units: sku, available units
	lockStockSQL                              string // region, sku: available units
	setStockSQL                               string // region, sku, available units

	// These append rows to load, a referenced table's first.
	appendProduct func(*copyTables, loadedProduct)
	appendStock   func(*copyTables, loadedStock)
	appendOrder   func(*copyTables, loadedOrder)
}

var designs = []*design{standardDesign, warehouseDesign, marketplaceDesign, storefrontDesign}

// ListDesignNames returns the values of Dataset.DesignName, the default first.
func ListDesignNames() []string {
	var names []string
	for _, design := range designs {
		names = append(names, design.name)
	}
	return names
}

// getDesign returns nil for an unknown DesignName.
func (d Dataset) getDesign() *design {
	for _, design := range designs {
		if design.name == cmp.Or(d.DesignName, standardDesign.name) {
			return design
		}
	}
	return nil
}

// GetBusiestTables returns the names of the tables whose rows the mix updates and deletes.
func (d Dataset) GetBusiestTables() (stockTable, cartTable string) {
	return d.getDesign().stockTable, d.getDesign().cartTable
}

func (d *design) listCheckoutStatements() []string {
	return slices.Concat(d.checkoutStatements, []string{d.viewCartSQL})
}

func (d *design) encodeSKU(sku int) client.Key { return client.Key{Prefix: d.skuPrefix, Number: sku} }

func (d *design) decodeSKU(result *client.Result, row, column int) int {
	return result.KeyNumber(row, column, d.skuPrefix)
}

func (d *design) encodeShopper(shopperID int) client.Key {
	return client.Key{Prefix: d.shopperPrefix, Number: shopperID}
}

func (d *design) encodeCategory(categoryID int) client.Key {
	return client.Key{Prefix: d.categoryPrefix, Number: categoryID}
}

// getShopperType returns the SQL type of a shopper's key.
func (d *design) getShopperType() string {
	if d.shopperPrefix == "" {
		return "bigint"
	}
	return "text"
}

// divideStock returns the part of initialStock that the warehouse of the given index holds.
func divideStock(index, warehouseCount int) int { return (initialStock + index) / warehouseCount }

// chooseWarehouse returns the warehouse that supplies a line. The first holds all units of a product that sells out.
func (c *checkout) chooseWarehouse(line cartLine, warehouses []string) string {
	if line.sku > c.dataset.getOrdinaryProductCount() {
		return warehouses[0]
	}
	return warehouses[c.shopperID%len(warehouses)]
}

// beginAndReserve starts a checkout of a design with several warehouses: it reads the cart with viewCartSQL, and
// executes reserveSQL with the region, SKU, warehouse and quantity of each line.
func (c *checkout) beginAndReserve(conn *client.Conn, reserveSQL string, warehouses []string) error {
	if _, err := conn.Query(beginSQL); err != nil {
		return err
	}
	if err := c.readCart(conn); err != nil {
		return err
	}
	c.computeTotal()
	for _, line := range c.lines {
		warehouse := c.chooseWarehouse(line, warehouses)
		result, err := conn.Query(reserveSQL, line.stockRegion, c.design.encodeSKU(line.sku), warehouse, line.quantity)
		if err == nil && result.AffectedCount == 0 {
			c.checkSoldOut(conn.Node, line)
			return errSoldOut
		}
		if err := requireAffectedCount(conn, result, err, 1); err != nil {
			return err
		}
	}
	return nil
}

// executeWrite returns an error unless the statement changes rowCount rows.
func executeWrite(conn *client.Conn, rowCount int, sql string, arguments ...any) error {
	result, err := conn.Query(sql, arguments...)
	return requireAffectedCount(conn, result, err, rowCount)
}
