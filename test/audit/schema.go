package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
)

const (
	globalHome = "global"

	// writesPerRow keeps a value far below 2^60, from which on its updates lock exclusively.
	writesPerRow = 50
	initialValue = int64(1)<<writesPerRow - 1
	// rowsPerRound is more than the clients use of one table and home during one round of faults.
	rowsPerRound = 2000
)

// supply describes the rows of a table that takes claims.
type supply struct{ unitCount, claimsPerRow int }

var supplies = map[string]supply{
	"sales":       {unitCount: 10, claimsPerRow: 25},
	"coupons":     {unitCount: 1, claimsPerRow: 4},
	"flash_sales": {unitCount: 40, claimsPerRow: 70},
	"vouchers":    {unitCount: 1, claimsPerRow: 4},
	"tickets":     {unitCount: 1}, // The sequence allocates its rows.
}

func createSchema(ctx context.Context, connection *pgx.Conn, regions []string, rowCount int) error {
	const (
		byRow    = "WITH (locality = 'regional_by_row', region_column = 'region')"
		global   = "WITH (locality = 'global')"
		order    = "(region text, id bigint, PRIMARY KEY (region, id))"
		quantity = `(region text, id int, available bigint NOT NULL CHECK (available >= 0), updated_at timestamptz,
			PRIMARY KEY (region, id))`
	)
	script := fmt.Sprintf(`
		CREATE TABLE stock %[1]s %[3]s; CREATE TABLE accounts %[1]s %[3]s; CREATE TABLE carts %[1]s %[3]s;
		CREATE TABLE sales %[1]s %[3]s; CREATE TABLE flash_sales %[1]s %[3]s; CREATE TABLE products %[1]s %[4]s;
		CREATE TABLE orders %[2]s %[3]s; CREATE TABLE global_orders %[2]s %[4]s;
		CREATE TABLE order_lines (region text, id int, amount bigint, PRIMARY KEY (region, id, amount)) %[3]s;
		CREATE TABLE coupons (region text, order_id bigint, id int UNIQUE, PRIMARY KEY (region, order_id)) %[3]s`,
		quantity, order, byRow, global)
	if _, err := connection.Exec(ctx, script+";"+localitySchema); err != nil {
		return err
	}
	const fill = " SELECT region, id, $1::bigint FROM unnest($2::text[]) region, generate_series(0, $3::int) id"
	var batch pgx.Batch
	batch.Queue("INSERT INTO stock"+fill, initialValue, regions, rowCount)
	batch.Queue("INSERT INTO accounts"+fill, initialValue, regions, rowCount)
	batch.Queue("INSERT INTO products"+fill, initialValue, []string{globalHome}, rowCount)
	batch.Queue("INSERT INTO sales"+fill, supplies["sales"].unitCount, regions, rowCount)
	batch.Queue("INSERT INTO flash_sales"+fill, supplies["flash_sales"].unitCount, regions, rowCount)
	batch.Queue(`INSERT INTO customers SELECT region, id, region
		FROM unnest($1::text[]) region, generate_series(0, $2::int) id`, regions, rowCount)
	return connection.SendBatch(ctx, &batch).Close()
}

// checkEscrowIsUsed returns an error if the audit's decrements would not exercise escrow locks.
func checkEscrowIsUsed(ctx context.Context, connection *pgx.Conn, region string) error {
	block, err := connection.Begin(ctx)
	if err != nil {
		return err
	}
	defer block.Rollback(ctx)
	statement := strings.ReplaceAll(stampedDecrement+guard, "{table}", "stock")
	if _, err := block.Exec(ctx, statement, region, 0, initialValue); err != nil {
		return err
	}
	var modes []string
	if err := block.QueryRow(ctx, "SELECT array_agg(mode) FROM pg_locks").Scan(&modes); err != nil {
		return err
	}
	if !slices.Contains(modes, "EscrowLock") {
		return fmt.Errorf("a decrement took the locks %q, expected an EscrowLock", modes)
	}
	return nil
}

// formatQuery returns a query for a row's value. Its parameters, the home and the id, follow parameterCount others.
func formatQuery(table string, parameterCount int) string {
	value := "available"
	if table == "order_lines" || table == "addresses" {
		value = fmt.Sprintf("(%d - sum(amount))::bigint", initialValue)
	}
	return fmt.Sprintf("SELECT %s FROM %s WHERE region = $%d AND id = $%d",
		value, table, parameterCount+1, parameterCount+2)
}

func readFinalState(ctx context.Context, n node) (state finalState, err error) {
	connection, err := pgx.Connect(ctx, n.URL)
	if err != nil {
		return state, err
	}
	defer connection.Close(ctx)

	query := fmt.Sprintf(`SELECT * FROM (
		SELECT 'coupons' AS name, '%[1]s' AS region, id, count(*) AS total FROM coupons GROUP BY id
		UNION ALL SELECT 'tickets', '%[1]s', id + 0, count(*) FROM tickets GROUP BY id + 0
		UNION ALL SELECT 'vouchers', region, id, count(*) FROM vouchers GROUP BY region, id
		UNION ALL SELECT 'sales', region, id, %[2]d - available FROM sales
		UNION ALL SELECT 'flash_sales', region, id, %[3]d - available FROM flash_sales
		UNION ALL SELECT 'addresses', region, id, sum(amount)::bigint FROM addresses GROUP BY region, id
		UNION ALL SELECT 'order_lines', region, id, sum(amount)::bigint FROM order_lines GROUP BY region, id`,
		globalHome, supplies["sales"].unitCount, supplies["flash_sales"].unitCount)
	for _, table := range []string{"stock", "accounts", "carts", "products"} {
		query += fmt.Sprintf(" UNION ALL SELECT '%[1]s', region, id, %[2]d - available FROM %[1]s", table, initialValue)
	}
	rows, _ := connection.Query(ctx, query+") totals WHERE total <> 0 ORDER BY 1, 2, 3") // CollectRows has the error.
	state.Rows, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (result finalRow, err error) {
		err = row.Scan(&result.Row.Table, &result.Row.Home, &result.Row.ID, &result.Total)
		return result, err
	})
	if err != nil {
		return state, err
	}
	if err := connection.QueryRow(ctx, misplacedRowQuery).Scan(&state.MisplacedRowCount); err != nil {
		return state, err
	}
	rows, _ = connection.Query(ctx, "SELECT id FROM orders UNION ALL SELECT id FROM global_orders ORDER BY 1")
	state.Node = n.ID
	state.OrderIDs, err = pgx.CollectRows(rows, pgx.RowTo[int64])
	return state, err
}

// rowAllocator sends all clients to the same few rows of each table and home, until those are used up.
type rowAllocator struct {
	// lockedRowCount is the number of current rows in a table whose writers lock exclusively. Across regions,
	// such a row serves only about two transactions a second. Other tables have one current row.
	lockedRowCount int

	mutex     sync.Mutex
	useCounts map[rowKey]int // by table and home
}

// getWrite returns the write that is number index in its table and home.
func (a *rowAllocator) getWrite(table, home string, index int) write {
	rowCount := 1
	if table == "products" || table == "carts" || table == "accounts" {
		rowCount = a.lockedRowCount
	}
	passCount := index / rowCount
	id := passCount/writesPerRow*rowCount + index%rowCount
	return write{Row: rowKey{table, home, id}, Amount: 1 << (passCount % writesPerRow)}
}

func (a *rowAllocator) addUses(table, home string, count int) (previousCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	key := rowKey{Table: table, Home: home}
	previousCount = a.useCounts[key]
	a.useCounts[key] += count
	return previousCount
}

func (a *rowAllocator) allocateWrite(table, home string) write {
	return a.getWrite(table, home, a.addUses(table, home, 1))
}

func (a *rowAllocator) allocateClaim(table, home string) *claim {
	index := a.addUses(table, home, 1)
	return &claim{Row: rowKey{table, home, index / supplies[table].claimsPerRow}}
}

// pickRecentRow returns the row of one of the latest writes.
func (a *rowAllocator) pickRecentRow(table, home string, random *rand.Rand) rowKey {
	index := max(a.addUses(table, home, 0)-random.IntN(10), 0)
	return a.getWrite(table, home, index).Row
}
