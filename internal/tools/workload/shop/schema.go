package shop

import (
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

// tableNames starts with the table that marks the others as this workload's.
var tableNames = []string{"shop_dataset", "stock_adjustments", "cart_items", "order_lines", "orders", "stock", "products"}

// checkTablesAreReplaceable keeps Init from dropping an application's tables of the same names.
func checkTablesAreReplaceable(conn *client.Conn) error {
	for i, name := range tableNames {
		switch _, err := conn.QueryText("SELECT 1 FROM " + name + " LIMIT 0"); {
		case client.GetSQLState(err) == pgerrcode.UndefinedTable:
		case err != nil || i == 0:
			return err
		default:
			return fmt.Errorf("table %q exists and was not created by this workload: drop it or use another database", name)
		}
	}
	return nil
}

// listSchemaStatements returns the statements that replace the shop's tables.
func listSchemaStatements(target *client.Target) []string {
	const byRow = "locality = 'regional_by_row', region_column = 'region', "
	global := target.FormatLocality("locality = 'global'")
	homeOnly := target.FormatLocality(byRow + "read_replicas = 0")
	withOrders := target.FormatLocality(byRow + "read_replicas = 0, colocate_with = 'orders'")
	return []string{
		`DROP TABLE IF EXISTS ` + strings.Join(tableNames, ", "),

		`CREATE TABLE products (
			sku bigint PRIMARY KEY, category_id int NOT NULL, name text NOT NULL, description text NOT NULL,
			price numeric(10,2) NOT NULL CHECK (price >= 0), price_version bigint NOT NULL DEFAULT 0)` + global,

		`CREATE INDEX ON products (category_id, sku)`,

		`CREATE TABLE stock (
			region text NOT NULL, sku bigint NOT NULL REFERENCES products,
			warehouse_id int NOT NULL, available int NOT NULL CHECK (available >= 0),
			PRIMARY KEY (region, sku))` + target.FormatLocality(byRow+"read_replicas = 2"),

		`CREATE TABLE orders (
			region text NOT NULL, shopper_id bigint NOT NULL, order_id uuid NOT NULL,
			total numeric(12,2) NOT NULL, created_at timestamptz NOT NULL DEFAULT now(),
			PRIMARY KEY (region, shopper_id, order_id))` + homeOnly,

		`CREATE TABLE order_lines (
			region text NOT NULL, shopper_id bigint NOT NULL, order_id uuid NOT NULL,
			sku bigint NOT NULL REFERENCES products, stock_region text NOT NULL, quantity int NOT NULL,
			unit_price numeric(10,2) NOT NULL, price_version bigint NOT NULL,
			PRIMARY KEY (region, shopper_id, order_id, sku),
			FOREIGN KEY (region, shopper_id, order_id) REFERENCES orders)` + withOrders,

		`CREATE TABLE cart_items (
			region text NOT NULL, shopper_id bigint NOT NULL, sku bigint NOT NULL REFERENCES products,
			quantity int NOT NULL CHECK (quantity > 0), updated_at timestamptz NOT NULL DEFAULT now(),
			PRIMARY KEY (region, shopper_id, sku))` + withOrders,

		// Changes of stock that no order explains. Up to unknown_quantity more units may have been taken.
		`CREATE TABLE stock_adjustments (
			region text NOT NULL, adjustment_id uuid NOT NULL, sku bigint NOT NULL,
			quantity bigint NOT NULL, unknown_quantity bigint NOT NULL,
			PRIMARY KEY (region, adjustment_id))` + homeOnly,

		// One row, inserted when the load is complete.
		`CREATE TABLE shop_dataset (
			id bigint PRIMARY KEY, product_count bigint NOT NULL, shopper_count bigint NOT NULL,
			order_count bigint NOT NULL)` + global,
	}
}
