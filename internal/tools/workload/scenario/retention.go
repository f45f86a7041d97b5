package scenario

import (
	"context"
	"fmt"
	"time"

	"regionsql/internal/tools/workload/client"
)

// The expired orders are copies of a ninth of the preloaded ones. So the final check of the stored orders also shows
// that exactly the copies were deleted.
const (
	expiredOrderID = "('00000000' || substr(order_id::text, 9))::uuid"
	isExpired      = "order_id < '00000001-0000-0000-0000-000000000000'"
	isPreloaded    = "created_at < '2000-01-01'"
	isCopied       = "order_id < '00dc0000-0000-0000-0000-000000000000' AND right(order_id::text, 2) < '1c'"

	insertExpiredOrders = `WITH copied AS (INSERT INTO orders SELECT region, shopper_id, ` + expiredOrderID + `, total,
			created_at - interval '1 year' FROM orders WHERE ` + isCopied + ` ON CONFLICT DO NOTHING)
		INSERT INTO order_lines SELECT region, shopper_id, ` + expiredOrderID + `, sku, stock_region, quantity, unit_price,
			price_version FROM order_lines WHERE ` + isCopied + ` ON CONFLICT DO NOTHING`
	sumOrders           = "SELECT sum(total) FROM orders WHERE " + isPreloaded
	deleteExpiredOrders = `WITH lines AS (DELETE FROM order_lines WHERE ` + isExpired + `),
		deleted AS (DELETE FROM orders WHERE ` + isExpired + ` RETURNING 1) SELECT count(*) FROM deleted`

	batchStatementTimeout = 10 * time.Minute
)

// batchStatement is a long statement that returns one value.
type batchStatement struct{ description, sql, expected string }

// queryValue runs sql once, in the primary region.
func (r *run) queryValue(ctx context.Context, sql string) (value string, err error) {
	session := r.target.NewSession(r.target.PrimaryRegion, 0)
	defer session.Close()
	err = session.Attempt(ctx, batchStatementTimeout, func(conn *client.Conn) error {
		result, err := conn.QueryText(sql)
		if err == nil && result.RowCount > 0 {
			value = string(result.Bytes(0, 0))
		}
		return err
	})
	return value, err
}

func (r *run) prepareRetention(ctx context.Context) error {
	fmt.Fprintln(r.config.Progress, "Adding expired orders")
	if err := r.target.ExecuteAll(ctx, "CREATE TABLE IF NOT EXISTS shop_order_totals (total numeric)"); err != nil {
		return err
	}
	expiredCount, err := r.queryValue(ctx, insertExpiredOrders+"; SELECT count(*) FROM orders WHERE "+isExpired)
	if err != nil {
		return fmt.Errorf("adding expired orders, which needs the standard design: %w", err)
	}
	total, err := r.queryValue(ctx, sumOrders)
	r.batchStatements = []batchStatement{
		{"the sum of the earlier orders", "INSERT INTO shop_order_totals " + sumOrders + " RETURNING total", total},
		{"the deletion of the oldest tenth", deleteExpiredOrders, expiredCount},
	}
	return err
}

func (r *run) runBatchStatements(ctx context.Context) (string, error) {
	for _, statement := range r.batchStatements {
		start := time.Now()
		value, err := r.queryValue(ctx, statement.sql)
		if err != nil {
			return "", fmt.Errorf("%s: %w", statement.description, err)
		}
		description := fmt.Sprintf("%s commits during the mix, and returns %s", statement.description, statement.expected)
		r.recordBatchCriterion(description, value, value == statement.expected, start)
	}
	return "the sum and the deletion have committed", nil
}
