package shop

import "time"

// standardDesign has integer keys, one stock row for each product and region, and a shopper's rows in one group.
var standardDesign = &design{
	name:                "standard",
	tableNames:          []string{"cart_items", "order_lines", "orders", "stock", "products"},
	listTableStatements: listStandardTables,
	indexStatements: []string{
		`CREATE INDEX ON products (category_id, sku)`,
	},

	addToCartSQL: `INSERT INTO cart_items (region, shopper_id, sku, quantity) VALUES ($1, $2, $3, $4)
		ON CONFLICT (region, shopper_id, sku) DO UPDATE SET quantity = excluded.quantity, updated_at = now()`,
	viewCartSQL: `SELECT c.sku, c.quantity, p.price, p.price_version, p.name
		FROM cart_items c JOIN products p ON p.sku = c.sku WHERE c.region = $1 AND c.shopper_id = $2 ORDER BY c.sku`,
	orderHistorySQL: `SELECT order_id, total, created_at FROM orders
		WHERE region = $1 AND shopper_id = $2 ORDER BY order_id DESC LIMIT 10`,
	productPageSQL: `SELECT p.name, p.description, p.price, p.price_version, s.available
		FROM products p JOIN stock s ON s.sku = p.sku WHERE s.region = $1 AND p.sku = $2`,
	categoryPageSQL: `SELECT sku, name, price, price_version FROM products
		WHERE category_id = $1 AND sku >= $2 ORDER BY sku LIMIT 20`,
	stockSQL:      `SELECT available FROM stock WHERE region = $1 AND sku = $2`,
	staleStockSQL: `SELECT /*+ max_staleness(5s) */ available FROM stock WHERE region = $1 AND sku = $2`,
	changePriceSQL: `UPDATE products SET price = price + 0.01, price_version = price_version + 1
		WHERE sku = $1 RETURNING price, price_version`,

	shapes: shapes,
	checkoutStatements: append([]string{beginSQL, priceCartSQL, reserveSQL, insertOrderSQL, emptyCartSQL, commitSQL},
		insertLinesSQL[:]...),

	stockTable:     "stock",
	cartTable:      "cart_items",
	productsSource: "products",
	ordersSource:   "orders",
	linesSource:    "order_lines",
	scanStockSQL: `SELECT sku, available FROM stock
		WHERE region = $1 AND sku >= $2 AND sku < $3 AND available <> $4 ORDER BY sku`,
	lockStockSQL: lockStockSQL,
	setStockSQL:  setStockSQL,

	appendProduct: func(tables *copyTables, product loadedProduct) {
		tables.appendRow("products", product.sku, product.category, product.name, product.description, product.price, 0)
	},
	appendStock: func(tables *copyTables, stock loadedStock) {
		tables.appendRow("stock", stock.region, stock.sku, computeWarehouseID(stock.regionIndex, stock.sku.Number),
			initialStock)
	},
	appendOrder: func(tables *copyTables, order loadedOrder) {
		tables.appendRow("orders", order.region, order.shopper, order.id, order.total,
			order.createdAt.Format(time.RFC3339))
		for _, sku := range order.skus {
			tables.appendRow("order_lines", order.region, order.shopper, order.id, sku, order.region, 1,
				computePrice(sku.Number, 0), 0)
		}
	},
}

func listStandardTables(locality localityClauses) []string {
	return []string{
		`CREATE TABLE products (
			sku bigint PRIMARY KEY, category_id int NOT NULL, name text NOT NULL, description text NOT NULL,
			price numeric(10,2) NOT NULL CHECK (price >= 0), price_version bigint NOT NULL DEFAULT 0)` + locality.global,

		`CREATE TABLE stock (
			region text NOT NULL, sku bigint NOT NULL REFERENCES products,
			warehouse_id int NOT NULL, available int NOT NULL CHECK (available >= 0),
			PRIMARY KEY (region, sku))` + locality.replicated,

		`CREATE TABLE orders (
			region text NOT NULL, shopper_id bigint NOT NULL, order_id uuid NOT NULL,
			total numeric(12,2) NOT NULL, created_at timestamptz NOT NULL DEFAULT now(),
			PRIMARY KEY (region, shopper_id, order_id))` + locality.homeOnly,

		`CREATE TABLE order_lines (
			region text NOT NULL, shopper_id bigint NOT NULL, order_id uuid NOT NULL,
			sku bigint NOT NULL REFERENCES products, stock_region text NOT NULL, quantity int NOT NULL,
			unit_price numeric(10,2) NOT NULL, price_version bigint NOT NULL,
			PRIMARY KEY (region, shopper_id, order_id, sku),
			FOREIGN KEY (region, shopper_id, order_id) REFERENCES orders)` + locality.withOrders,

		`CREATE TABLE cart_items (
			region text NOT NULL, shopper_id bigint NOT NULL, sku bigint NOT NULL REFERENCES products,
			quantity int NOT NULL CHECK (quantity > 0), updated_at timestamptz NOT NULL DEFAULT now(),
			PRIMARY KEY (region, shopper_id, sku))` + locality.withOrders,
	}
}
