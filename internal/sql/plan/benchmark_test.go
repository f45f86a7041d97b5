package plan_test

import (
	"context"
	"slices"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
	"regionsql/internal/testutil"
)

var shopQueries = []struct {
	name, text string
	arguments  []string
	rowCount   int64
}{
	{"checkout_cart", `SELECT c.sku, c.quantity, p.price, p.price_version, s.warehouse_id
		FROM cart_items c JOIN products p ON p.sku = c.sku LEFT JOIN stock s ON s.region = c.region AND s.sku = c.sku
		WHERE c.region = $1 AND c.shopper_id = $2 ORDER BY c.sku`, []string{"us-east", "5"}, 3},
	{"product_page", `SELECT p.name, p.description, p.price, s.available
		FROM products p JOIN stock s ON s.sku = p.sku AND s.region = $1 WHERE p.sku = $2`, []string{"us-east", "5"}, 1},
	{"category_page", "SELECT sku, name, price FROM products WHERE category_id = $1 AND sku >= $2 ORDER BY sku LIMIT 20", []string{"3", "100"}, 20},
	{"order_history", "SELECT order_id, total, created_at FROM orders WHERE region = $1 AND shopper_id = $2 ORDER BY order_id DESC LIMIT 10",
		[]string{"us-east", "5"}, 10},
	{"stock", "SELECT available FROM stock WHERE region = $1 AND sku = $2", []string{"eu-west", "5"}, 1},
}

// replayingTxn answers the n-th request of each execution as the store answered it in the first,
// so that a benchmark measures the executor alone.
type replayingTxn struct {
	kv.Txn
	rows                [][]kvrow.Row
	scans               [][]kv.Scan
	getCount, scanCount int
}

func (t *replayingTxn) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) (err error) {
	if t.getCount++; t.getCount > len(t.rows) {
		err = t.Txn.Get(ctx, keys, options, rows)
		t.rows = append(t.rows, slices.Clone(rows))
	}
	copy(rows, t.rows[t.getCount-1])
	return err
}

func (t *replayingTxn) Scan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) (err error) {
	if t.scanCount++; t.scanCount > len(t.scans) {
		err = t.Txn.Scan(ctx, scans, options)
		t.scans = append(t.scans, slices.Clone(scans))
	}
	copy(scans, t.scans[t.scanCount-1])
	return err
}

func drainStatement(t testing.TB, statement *exec.Statement, c *exec.Context, parameters []types.Value) (rowCount int64) {
	cursor, err := statement.Start(c, parameters)
	for ok := err == nil; ok; {
		_, ok, err = cursor.Next()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer cursor.Close()
	return cursor.RowCount()
}

func BenchmarkExecute(b *testing.B) {
	database := newTestDatabase(b, "shop.sql")
	for _, query := range shopQueries {
		b.Run(query.name, func(b *testing.B) {
			statement, err := database.compileStatement(query.text)
			testutil.RequireNoError(b, err)
			c, _ := database.beginStatement()
			txn, parameters := &replayingTxn{Txn: c.Txn}, database.parseArguments(statement, query.arguments)
			c.Txn = txn
			b.ReportAllocs()
			for b.Loop() {
				txn.getCount, txn.scanCount = 0, 0
				if rowCount := drainStatement(b, statement, c, parameters); rowCount != query.rowCount {
					b.Fatalf("row count is %d, expected %d", rowCount, query.rowCount)
				}
			}
		})
	}
}

func BenchmarkCompile(b *testing.B) {
	_, environment := newTestDatabase(b, "shop.sql").beginStatement()
	for _, query := range shopQueries {
		b.Run(query.name, func(b *testing.B) {
			parsed, err := parse.ParseOne(query.text)
			b.ReportAllocs()
			for err == nil && b.Loop() {
				_, err = plan.Compile(environment, parsed.Node, nil)
			}
			testutil.RequireNoError(b, err)
		})
	}
}
