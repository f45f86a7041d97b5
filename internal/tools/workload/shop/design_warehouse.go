package shop

import (
	"time"

	"regionsql/internal/tools/workload/client"
)

const (
	reserveInventorySQL = `UPDATE inventory SET reserved = reserved + $4
		WHERE region = $1 AND sku = $2 AND warehouse = $3 AND reserved + $4 <= on_hand`
	insertPurchaseSQL     = `INSERT INTO purchases (region, id, customer, total) VALUES ($1, $2, $3, $4)`
	insertPurchaseLineSQL = `INSERT INTO purchase_lines VALUES ($1, $2, $3, $4, $5, $6, $7, $8)`
	emptyBasketSQL        = `DELETE FROM basket_lines WHERE region = $1 AND customer = $2`
)

var inventoryWarehouses = []string{"central", "north", "south"}

// warehouseDesign has text keys, three warehouses for each product, sums over them, orders that are found through
// a secondary index, and no colocation. It inserts one line per statement, as an object-relational mapper does.
var warehouseDesign = &design{
	name:      "warehouse",
	skuPrefix: "SKU-", shopperPrefix: "customer-", categoryPrefix: "category/",
	hasBursts:           true,
	tableNames:          []string{"basket_lines", "purchase_lines", "purchases", "inventory", "items"},
	listTableStatements: listWarehouseTables,
	indexStatements: []string{
		`CREATE INDEX ON items (category, sku)`,
		`CREATE INDEX ON purchases (region, customer, id)`,
		`CREATE INDEX ON purchase_lines (region, sku)`,
	},

	addToCartSQL: `INSERT INTO basket_lines (region, customer, sku, quantity) VALUES ($1, $2, $3, $4)
		ON CONFLICT (region, customer, sku) DO UPDATE SET quantity = excluded.quantity`,
	viewCartSQL: `SELECT b.sku, b.quantity, i.price, i.revision, i.title, b.quantity * i.price AS subtotal
		FROM basket_lines b JOIN items i USING (sku)
		WHERE b.region = $1 AND b.customer = $2 AND i.is_active ORDER BY b.sku`,
	orderHistorySQL: `SELECT id, total, status, placed_at FROM purchases
		WHERE region = $1 AND customer = $2 ORDER BY id DESC LIMIT 10`,
	productPageSQL: `SELECT i.title, i.description, i.price, i.revision, sum(v.on_hand - v.reserved)
		FROM items i JOIN inventory v ON v.sku = i.sku WHERE v.region = $1 AND i.sku = $2
		GROUP BY i.title, i.description, i.price, i.revision`,
	categoryPageSQL: `SELECT sku, title, price, revision FROM items
		WHERE category = $1 AND sku >= $2 AND is_active ORDER BY sku LIMIT 20`,
	stockSQL: `SELECT sum(on_hand - reserved) FROM inventory WHERE region = $1 AND sku = $2`,
	staleStockSQL: `/*+ max_staleness(5s) */ SELECT sum(on_hand - reserved) FROM inventory
		WHERE region = $1 AND sku = $2`,
	changePriceSQL: `UPDATE items SET price = price + 0.01, revision = revision + 1
		WHERE sku = $1 RETURNING price, revision`,

	shapes: []shape{{name: "interactive", run: (*checkout).runWarehouseCheckout}},
	checkoutStatements: []string{
		beginSQL, reserveInventorySQL, insertPurchaseSQL, insertPurchaseLineSQL, emptyBasketSQL, commitSQL},

	stockTable:     "inventory",
	cartTable:      "basket_lines",
	productsSource: `(SELECT sku, revision AS price_version FROM items) products`,
	ordersSource:   `(SELECT region, customer AS shopper_id, id AS order_id, total FROM purchases) orders`,
	linesSource: `(SELECT p.region, p.customer AS shopper_id, p.id AS order_id, l.sku, l.stock_region, l.quantity,
			l.unit_price, l.revision AS price_version
		FROM purchases p JOIN purchase_lines l ON l.region = p.region AND l.purchase_id = p.id) order_lines`,
	scanStockSQL: `SELECT sku, sum(on_hand - reserved) FROM inventory WHERE region = $1 AND sku >= $2 AND sku < $3
		GROUP BY sku HAVING sum(on_hand - reserved) <> $4 ORDER BY sku`,
	lockStockSQL: `SELECT sum(units) FROM (
		SELECT on_hand - reserved AS units FROM inventory WHERE region = $1 AND sku = $2 FOR UPDATE) locked`,
	setStockSQL: `UPDATE inventory SET reserved = 0, on_hand = CASE warehouse WHEN 'central' THEN $3::int ELSE 0 END
		WHERE region = $1 AND sku = $2`,

	appendProduct: func(tables *copyTables, product loadedProduct) {
		tables.appendRow("items", product.sku, product.category, product.name, product.description, product.price, 0, "t")
	},
	appendStock: func(tables *copyTables, stock loadedStock) {
		for i, warehouse := range inventoryWarehouses {
			tables.appendRow("inventory", stock.region, stock.sku, warehouse, divideStock(i, len(inventoryWarehouses)), 0)
		}
	},
	appendOrder: func(tables *copyTables, order loadedOrder) {
		tables.appendRow("purchases", order.region, order.id, order.shopper, "delivered", order.total,
			order.createdAt.Format(time.RFC3339))
		for i, sku := range order.skus {
			tables.appendRow("purchase_lines", order.region, order.id, i+1, sku, order.region, 1,
				computePrice(sku.Number, 0), 0)
		}
	},
}

func listWarehouseTables(locality localityClauses) []string {
	return []string{
		`CREATE TABLE items (
			sku text PRIMARY KEY, category text NOT NULL, title text NOT NULL, description text NOT NULL,
			price numeric(10,2) NOT NULL, revision bigint NOT NULL, is_active boolean NOT NULL)` + locality.global,

		`CREATE TABLE inventory (
			region text, sku text REFERENCES items, warehouse text, on_hand int NOT NULL, reserved int NOT NULL,
			CHECK (reserved <= on_hand), PRIMARY KEY (region, sku, warehouse))` + locality.replicated,

		`CREATE TABLE purchases (
			region text, id uuid, customer text NOT NULL, status text NOT NULL DEFAULT 'placed',
			total numeric(12,2) NOT NULL, placed_at timestamptz NOT NULL DEFAULT now(),
			PRIMARY KEY (region, id))` + locality.homeOnly,

		`CREATE TABLE purchase_lines (
			region text, purchase_id uuid, line_number int, sku text NOT NULL REFERENCES items,
			stock_region text NOT NULL, quantity int NOT NULL, unit_price numeric(10,2) NOT NULL,
			revision bigint NOT NULL, PRIMARY KEY (region, purchase_id, line_number),
			FOREIGN KEY (region, purchase_id) REFERENCES purchases)` + locality.homeOnly,

		`CREATE TABLE basket_lines (
			region text, customer text, sku text REFERENCES items, quantity int NOT NULL,
			added_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY (region, customer, sku))` + locality.homeOnly,
	}
}

func (c *checkout) runWarehouseCheckout(conn *client.Conn) error {
	if err := c.beginAndReserve(conn, reserveInventorySQL, inventoryWarehouses); err != nil {
		return err
	}
	if err := executeWrite(conn, 1, insertPurchaseSQL, c.name, c.orderID, c.getShopperKey(), c.total); err != nil {
		return err
	}
	for i, line := range c.lines {
		err := executeWrite(conn, 1, insertPurchaseLineSQL, c.name, c.orderID, i+1, c.design.encodeSKU(line.sku),
			line.stockRegion, line.quantity, line.price, line.priceVersion)
		if err != nil {
			return err
		}
	}
	if err := executeWrite(conn, len(c.lines), emptyBasketSQL, c.name, c.getShopperKey()); err != nil {
		return err
	}
	return c.commit(conn)
}
