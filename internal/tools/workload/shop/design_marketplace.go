package shop

import (
	"time"

	"regionsql/internal/tools/workload/client"
)

const (
	reserveStockLevelSQL = `UPDATE stock_levels SET quantity = quantity - $4, sold_count = sold_count + $4
		WHERE region = $1 AND code = $2 AND location = $3 AND quantity - $4 >= 0`
	insertSaleSQL = `INSERT INTO sales (region, id, account, total) VALUES ($1, $2, $3, $4) RETURNING created_at`
	// The line with code $3 is reserved in region $4.
	insertSaleItemsSQL = `INSERT INTO sale_items
		SELECT $1, $2::uuid, code, CASE code WHEN $3 THEN $4::text ELSE $1 END, quantity, amount, revision
		FROM unnest($5::text[], $6::int[], $7::numeric[], $8::int[]) AS lines (code, quantity, amount, revision)`
	insertPaymentSQL = `INSERT INTO payments (region, reference, sale_id, amount) VALUES ($1, 'pay_' || $2::uuid, $2, $3)`
	emptyBagSQL      = `DELETE FROM bag_entries WHERE region = $1 AND account = $2`
)

var stockLocations = []string{"depot", "store"}

// marketplaceDesign has text keys, prices in a table of their own, stock and carts that are found through secondary
// indexes, correlated aggregates, array parameters, a payment for each order, and no colocation.
var marketplaceDesign = &design{
	name:      "marketplace",
	skuPrefix: "listing_", shopperPrefix: "account_", categoryPrefix: "department ",
	hasBursts: true,
	tableNames: []string{
		"bag_entries", "payments", "sale_items", "sales", "stock_levels", "listing_prices", "listings"},
	listTableStatements: listMarketplaceTables,
	indexStatements: []string{
		`CREATE INDEX ON listings (department, code)`,
		`CREATE INDEX ON stock_levels (region, code)`,
		`CREATE INDEX ON sales (region, account)`,
		`CREATE INDEX ON payments (region, sale_id) WHERE state = 'authorized'`,
	},

	addToCartSQL: `INSERT INTO bag_entries (region, account, code, quantity) VALUES ($1, $2, $3, $4)
		ON CONFLICT (region, account, code) DO UPDATE SET quantity = excluded.quantity RETURNING id`,
	viewCartSQL: `SELECT e.code, e.quantity, p.amount, p.revision, l.name
		FROM bag_entries e JOIN listings l ON l.code = e.code JOIN listing_prices p ON p.code = e.code
		WHERE e.region = $1 AND e.account = $2 ORDER BY e.code`,
	orderHistorySQL: `SELECT s.id, s.total,
			(SELECT count(*) FROM sale_items i WHERE i.region = s.region AND i.sale_id = s.id)
		FROM sales s WHERE s.region = $1 AND s.account = $2 ORDER BY s.id DESC LIMIT 10`,
	productPageSQL: `SELECT l.name, l.summary, p.amount, p.revision,
			(SELECT sum(s.quantity) FROM stock_levels s WHERE s.region = $1 AND s.code = l.code)
		FROM listings l JOIN listing_prices p ON p.code = l.code WHERE l.code = $2`,
	categoryPageSQL: `SELECT l.code, l.name, p.amount, p.revision FROM listings l JOIN listing_prices p USING (code)
		WHERE l.department = $1 AND l.code >= $2 ORDER BY l.code LIMIT 20`,
	stockSQL: `SELECT coalesce(sum(quantity), 0) FROM stock_levels WHERE region = $1 AND code = $2`,
	staleStockSQL: `SELECT /*+ max_staleness(5s) */ coalesce(sum(quantity), 0) FROM stock_levels
		WHERE region = $1 AND code = $2`,
	changePriceSQL: `UPDATE listing_prices SET amount = amount + 0.01, revision = revision + 1
		WHERE code = $1 RETURNING amount, revision`,

	shapes: []shape{{name: "interactive", run: (*checkout).runMarketplaceCheckout}},
	checkoutStatements: []string{
		beginSQL, reserveStockLevelSQL, insertSaleSQL, insertSaleItemsSQL, insertPaymentSQL, emptyBagSQL, commitSQL},

	stockTable:     "stock_levels",
	cartTable:      "bag_entries",
	productsSource: `(SELECT code AS sku, revision AS price_version FROM listing_prices) products`,
	ordersSource:   `(SELECT region, account AS shopper_id, id AS order_id, total FROM sales) orders`,
	linesSource: `(SELECT s.region, s.account AS shopper_id, s.id AS order_id, i.code AS sku, i.stock_region,
			i.quantity, i.amount AS unit_price, i.revision AS price_version
		FROM sales s JOIN sale_items i ON i.region = s.region AND i.sale_id = s.id) order_lines`,
	scanStockSQL: `SELECT code, sum(quantity) FROM stock_levels
		WHERE region = $1 AND location IN ('depot', 'store') AND code >= $2 AND code < $3
		GROUP BY code HAVING sum(quantity) <> $4 ORDER BY code`,
	lockStockSQL: `SELECT sum(quantity) FROM (
		SELECT quantity FROM stock_levels WHERE region = $1 AND code = $2 FOR UPDATE) locked`,
	setStockSQL: `UPDATE stock_levels SET quantity = CASE location WHEN 'depot' THEN $3::int ELSE 0 END
		WHERE region = $1 AND code = $2`,

	appendProduct: func(tables *copyTables, product loadedProduct) {
		tables.appendRow("listings", product.sku, product.category, product.name, product.description)
		tables.appendRow("listing_prices", product.sku, product.price, "USD", 0)
	},
	appendStock: func(tables *copyTables, stock loadedStock) {
		for i, location := range stockLocations {
			tables.appendRow("stock_levels", stock.region, location, stock.sku, divideStock(i, len(stockLocations)), 0)
		}
	},
	appendOrder: func(tables *copyTables, order loadedOrder) {
		tables.appendRow("sales", order.region, order.id, order.shopper, order.total, order.createdAt.Format(time.RFC3339))
		for _, sku := range order.skus {
			tables.appendRow("sale_items", order.region, order.id, sku, order.region, 1, computePrice(sku.Number, 0), 0)
		}
		tables.appendRow("payments", order.region, "pay_"+order.id.String(), order.id, order.total, "captured")
	},
}

func listMarketplaceTables(locality localityClauses) []string {
	return []string{
		`CREATE TABLE listings (
			code varchar(40) PRIMARY KEY, department varchar(40) NOT NULL, name varchar(200) NOT NULL,
			summary text)` + locality.global,

		`CREATE TABLE listing_prices (
			code varchar(40) PRIMARY KEY REFERENCES listings, amount numeric(12,2) NOT NULL, currency text NOT NULL,
			revision int NOT NULL)` + locality.global,

		`CREATE TABLE stock_levels (
			region text, location text, code varchar(40) REFERENCES listings,
			quantity int NOT NULL CHECK (quantity >= 0), sold_count int NOT NULL,
			PRIMARY KEY (region, location, code))` + locality.replicated,

		`CREATE TABLE sales (
			region text, id uuid, account varchar(60) NOT NULL, total numeric(14,2) NOT NULL CHECK (total >= 0),
			created_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (region, id))` + locality.homeOnly,

		`CREATE TABLE sale_items (
			region text, sale_id uuid, code varchar(40) REFERENCES listings, stock_region text NOT NULL,
			quantity int NOT NULL, amount numeric(12,2) NOT NULL, revision int NOT NULL,
			PRIMARY KEY (region, sale_id, code), FOREIGN KEY (region, sale_id) REFERENCES sales)` + locality.homeOnly,

		`CREATE TABLE payments (
			region text, reference text, sale_id uuid NOT NULL, amount numeric(14,2) NOT NULL,
			state text NOT NULL DEFAULT 'authorized', PRIMARY KEY (region, reference),
			FOREIGN KEY (region, sale_id) REFERENCES sales)` + locality.homeOnly,

		`CREATE TABLE bag_entries (
			region text, id uuid DEFAULT gen_random_uuid(), account varchar(60) NOT NULL,
			code varchar(40) NOT NULL REFERENCES listings, quantity int NOT NULL,
			PRIMARY KEY (region, id), UNIQUE (region, account, code))` + locality.homeOnly,
	}
}

func (c *checkout) runMarketplaceCheckout(conn *client.Conn) error {
	if err := c.beginAndReserve(conn, reserveStockLevelSQL, stockLocations); err != nil {
		return err
	}
	if err := executeWrite(conn, 1, insertSaleSQL, c.name, c.orderID, c.getShopperKey(), c.total); err != nil {
		return err
	}
	remote := c.findRemoteLine()
	err := executeWrite(conn, len(c.lines), insertSaleItemsSQL,
		c.name, c.orderID, c.design.encodeSKU(remote.sku), remote.stockRegion,
		c.formatLineArray(func(line cartLine) any { return c.design.encodeSKU(line.sku) }),
		c.formatLineArray(func(line cartLine) any { return line.quantity }),
		c.formatLineArray(func(line cartLine) any { return line.price }),
		c.formatLineArray(func(line cartLine) any { return line.priceVersion }))
	if err != nil {
		return err
	}
	if err := executeWrite(conn, 1, insertPaymentSQL, c.name, c.orderID, c.total); err != nil {
		return err
	}
	if err := executeWrite(conn, len(c.lines), emptyBagSQL, c.name, c.getShopperKey()); err != nil {
		return err
	}
	return c.commit(conn)
}

// formatLineArray returns an array literal with a value for each line. No value may need quoting.
func (c *checkout) formatLineArray(getValue func(cartLine) any) string {
	text := []byte{'{'}
	for _, line := range c.lines {
		text = append(client.AppendValue(text, getValue(line)), ',')
	}
	text[len(text)-1] = '}'
	return string(text)
}
