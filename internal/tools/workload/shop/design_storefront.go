package shop

import (
	"time"

	"regionsql/internal/tools/workload/client"
)

const (
	allocateUnitsSQL = `UPDATE depot_stocks SET allocated = allocated + $4
		WHERE (region, variant_id, depot) = ($1, $2, $3) AND on_hand >= allocated + $4`
	insertDraftSQL = `INSERT INTO invoices (region, id, user_id, status, total) VALUES ($1, $2, $3, 'draft', 0)
		RETURNING id, placed_at`
	insertInvoiceLineSQL = `INSERT INTO invoice_lines
		(region, invoice_id, variant_id, source_region, units, unit_price, lock_version)
		VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING units * unit_price`
	placeInvoiceSQL = `UPDATE invoices SET status = 'placed', total = (
			SELECT sum(units * unit_price) FROM invoice_lines l WHERE l.region = $1 AND l.invoice_id = $2)
		WHERE region = $1 AND id = $2 AND status = 'draft'`
	insertEventSQL = `INSERT INTO outbox_events (region, topic, payload)
		VALUES ($1, 'invoice.placed', jsonb_build_object('invoice', $2::uuid, 'total', $3::numeric))`
	clearSelectionsSQL = `DELETE FROM selections WHERE region = $1 AND user_id = $2 RETURNING variant_id`
)

var depots = []string{"central", "coastal", "inland", "outlet"}

// storefrontDesign is the held-out design: nothing is profiled or tuned on it. It is written as an ORM would write it,
// with text keys, soft deletion, translated texts, four depots, grouped joins, an order that is inserted as a draft
// and then updated, an outbox, and no colocation.
var storefrontDesign = &design{
	name:      "storefront",
	skuPrefix: "variant_", shopperPrefix: "user_", categoryPrefix: "taxon/",
	hasBursts: true,
	tableNames: []string{
		"selections", "outbox_events", "invoice_lines", "invoices", "depot_stocks", "variant_texts", "variants"},
	listTableStatements: listStorefrontTables,
	indexStatements: []string{
		`CREATE INDEX ON variants (taxon, id) WHERE NOT is_deleted`,
		`CREATE INDEX ON invoices (region, user_id, id DESC) WHERE status <> 'draft'`,
	},

	addToCartSQL: `INSERT INTO selections AS s (region, user_id, variant_id, units) VALUES ($1, $2, $3, $4)
		ON CONFLICT ON CONSTRAINT selections_pkey DO UPDATE SET units = $4, change_count = s.change_count + 1`,
	viewCartSQL: `SELECT v.id, s.units, v.price, v.lock_version, t.title FROM selections s
		INNER JOIN variants v ON v.id = s.variant_id AND NOT v.is_deleted
		LEFT OUTER JOIN variant_texts t ON t.variant_id = v.id AND t.locale = 'en'
		WHERE s.region = $1 AND s.user_id = $2 ORDER BY v.id ASC`,
	orderHistorySQL: `SELECT i.id, i.total, coalesce(sum(l.units), 0) FROM (
			SELECT region, id, total FROM invoices WHERE region = $1 AND user_id = $2 AND status <> 'draft'
			ORDER BY id DESC LIMIT 10) i
		LEFT OUTER JOIN invoice_lines l ON l.region = i.region AND l.invoice_id = i.id
		GROUP BY i.id, i.total ORDER BY i.id DESC`,
	productPageSQL: `SELECT t.title, t.body, v.price, v.lock_version, sum(d.on_hand - d.allocated) FROM variants v
		INNER JOIN variant_texts t ON t.variant_id = v.id AND t.locale = 'en'
		LEFT OUTER JOIN depot_stocks d ON d.variant_id = v.id AND d.region = $1
		WHERE v.id = $2 AND NOT v.is_deleted GROUP BY t.title, t.body, v.price, v.lock_version LIMIT 1`,
	categoryPageSQL: `SELECT v.id, t.title, v.price, v.lock_version FROM variants v
		LEFT OUTER JOIN variant_texts t ON t.variant_id = v.id AND t.locale = 'en'
		WHERE v.taxon = $1 AND v.id >= $2 AND NOT v.is_deleted ORDER BY v.id ASC LIMIT 20`,
	stockSQL: `SELECT sum(on_hand) - sum(allocated) FROM depot_stocks WHERE region = $1 AND variant_id = $2`,
	staleStockSQL: `SELECT /*+ max_staleness(5s) */ sum(on_hand) - sum(allocated) FROM depot_stocks
		WHERE region = $1 AND variant_id = $2`,
	changePriceSQL: `UPDATE variants SET price = price + 0.01, lock_version = lock_version + 1
		WHERE id = $1 AND NOT is_deleted RETURNING price, lock_version`,

	shapes: []shape{{name: "interactive", run: (*checkout).runStorefrontCheckout}},
	checkoutStatements: []string{beginSQL, allocateUnitsSQL, insertDraftSQL, insertInvoiceLineSQL, placeInvoiceSQL,
		insertEventSQL, clearSelectionsSQL, commitSQL},

	stockTable:     "depot_stocks",
	cartTable:      "selections",
	productsSource: `(SELECT id AS sku, lock_version AS price_version FROM variants) products`,
	ordersSource:   `(SELECT region, user_id AS shopper_id, id AS order_id, total FROM invoices) orders`,
	linesSource: `(SELECT i.region, i.user_id AS shopper_id, i.id AS order_id, l.variant_id AS sku,
			l.source_region AS stock_region, l.units AS quantity, l.unit_price, l.lock_version AS price_version
		FROM invoices i JOIN invoice_lines l ON l.region = i.region AND l.invoice_id = i.id) order_lines`,
	scanStockSQL: `SELECT variant_id, sum(on_hand - allocated) FROM depot_stocks
		WHERE region = $1 AND variant_id >= $2 AND variant_id < $3
		GROUP BY variant_id HAVING sum(on_hand - allocated) <> $4 ORDER BY variant_id`,
	lockStockSQL: `SELECT sum(on_hand - allocated) FROM (
		SELECT on_hand, allocated FROM depot_stocks WHERE region = $1 AND variant_id = $2 FOR UPDATE) locked`,
	setStockSQL: `UPDATE depot_stocks SET on_hand = allocated + CASE depot WHEN 'central' THEN $3::int ELSE 0 END
		WHERE region = $1 AND variant_id = $2`,

	appendProduct: func(tables *copyTables, product loadedProduct) {
		tables.appendRow("variants", product.sku, product.category, product.price, 0, "false")
		tables.appendRow("variant_texts", product.sku, "en", product.name, product.description)
	},
	appendStock: func(tables *copyTables, stock loadedStock) {
		for i, depot := range depots {
			tables.appendRow("depot_stocks", stock.region, stock.sku, depot, divideStock(i, len(depots)), 0)
		}
	},
	appendOrder: func(tables *copyTables, order loadedOrder) {
		placedAt := order.createdAt.Format(time.RFC3339)
		tables.appendRow("invoices", order.region, order.id, order.shopper, "shipped", order.total, placedAt)
		for _, sku := range order.skus {
			tables.appendRow("invoice_lines", order.region, order.id, sku, order.region, 1, computePrice(sku.Number, 0), 0)
		}
	},
}

func listStorefrontTables(locality localityClauses) []string {
	return []string{
		`CREATE TABLE variants (
			id text PRIMARY KEY, taxon text NOT NULL, price numeric(10,2) NOT NULL, lock_version int NOT NULL,
			is_deleted boolean NOT NULL DEFAULT false)` + locality.global,

		`CREATE TABLE variant_texts (
			variant_id text REFERENCES variants ON DELETE CASCADE, locale text, title text NOT NULL, body text,
			PRIMARY KEY (variant_id, locale))` + locality.global,

		`CREATE TABLE depot_stocks (
			region text, variant_id text REFERENCES variants, depot text, on_hand int NOT NULL, allocated int NOT NULL,
			PRIMARY KEY (region, variant_id, depot), CHECK (allocated <= on_hand))` + locality.replicated,

		`CREATE TABLE invoices (
			region text, id uuid, user_id text NOT NULL, status text NOT NULL CHECK (status IN ('draft', 'placed', 'shipped')),
			total numeric(12,2) NOT NULL, placed_at timestamptz NOT NULL DEFAULT now(),
			PRIMARY KEY (region, id))` + locality.homeOnly,

		`CREATE TABLE invoice_lines (
			region text, invoice_id uuid, variant_id text REFERENCES variants, source_region text NOT NULL,
			units int NOT NULL CHECK (units > 0), unit_price numeric(10,2) NOT NULL, lock_version int NOT NULL,
			PRIMARY KEY (region, invoice_id, variant_id),
			FOREIGN KEY (region, invoice_id) REFERENCES invoices ON DELETE CASCADE)` + locality.homeOnly,

		`CREATE TABLE outbox_events (
			region text, id uuid DEFAULT gen_random_uuid(), topic text NOT NULL, payload jsonb NOT NULL,
			PRIMARY KEY (region, id))` + locality.homeOnly,

		`CREATE TABLE selections (
			region text, user_id text, variant_id text REFERENCES variants, units int NOT NULL,
			change_count int NOT NULL DEFAULT 0, PRIMARY KEY (region, user_id, variant_id))` + locality.homeOnly,
	}
}

func (c *checkout) runStorefrontCheckout(conn *client.Conn) error {
	if err := c.beginAndReserve(conn, allocateUnitsSQL, depots); err != nil {
		return err
	}
	if err := executeWrite(conn, 1, insertDraftSQL, c.name, c.orderID, c.getShopperKey()); err != nil {
		return err
	}
	for _, line := range c.lines {
		err := executeWrite(conn, 1, insertInvoiceLineSQL, c.name, c.orderID, c.design.encodeSKU(line.sku),
			line.stockRegion, line.quantity, line.price, line.priceVersion)
		if err != nil {
			return err
		}
	}
	if err := executeWrite(conn, 1, placeInvoiceSQL, c.name, c.orderID); err != nil {
		return err
	}
	if err := executeWrite(conn, 1, insertEventSQL, c.name, c.orderID, c.total); err != nil {
		return err
	}
	if err := executeWrite(conn, len(c.lines), clearSelectionsSQL, c.name, c.getShopperKey()); err != nil {
		return err
	}
	return c.commit(conn)
}
