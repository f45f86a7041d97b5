package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
)

// shape is a kind of transaction.
type shape struct {
	name string
	run  func(*client) error
}

const (
	probeShape       = "probe"
	interruptedShape = "interrupted"

	flashSaleInterval      = time.Second
	flashSaleBuyersPerNode = 3
)

var writeShapes = []shape{
	{"decrement", (*client).decrementRow},
	{"returning", (*client).decrementReturning},
	{"upsert", (*client).upsertCart},
	{"checkout", (*client).runCheckout},
	{"pipeline", (*client).sendPipeline},
	{"one-statement checkout", (*client).runCheckoutStatement},
	{"returning in a block", func(c *client) error { return c.runBlock(c.decrementReturning, c.insertOrder) }},
	{"upsert in a block", func(c *client) error { return c.runBlock(c.upsertCart, c.decrementRow) }},
	{"read then write", func(c *client) error { return c.runBlock(c.readThenAssign, c.insertOrder) }},
	{"write skew", func(c *client) error { return c.runBlock(c.readAnyRow, c.decrementRow, c.readAnyRow) }},
	{"scan then insert", func(c *client) error { return c.runBlock(c.scanThenInsert) }},
	{"savepoint", func(c *client) error { return c.runBlock(c.decrementRow, c.rollBackDecrement, c.insertOrder) }},
	{"sale", (*client).buyItem},
	{"sale in a block", func(c *client) error { return c.runBlock(c.buyItem, c.touchItem, c.insertOrder) }},
	{"sale after a read", func(c *client) error { return c.runBlock(c.readThenBuyItem, c.insertOrder) }},
	{"unique key", (*client).redeemCoupon},
	{"unique key in a block", func(c *client) error { return c.runBlock(c.insertOrder, c.redeemCoupon) }},
	{"serial key", func(c *client) error { return c.runBlock(c.drawTicket, c.insertOrder) }},
	{"explicit key or setval", (*client).overrideSequence},
	{"generated region", (*client).insertVoucher},
	{"child or move of parent", (*client).changeCustomer},
	{interruptedShape, (*client).interruptTransaction},
}

// refusableShapes are the blocks that lock a row or read its counter, and write. Only they may get 53400.
var refusableShapes = []string{
	"returning in a block", "upsert in a block", "read then write", "write skew", "scan then insert",
	"sale in a block", "sale after a read",
}

var flashSaleShape = shape{"flash sale", (*client).joinFlashSale}

var readShapes = []shape{
	{"query", (*client).runTimedQuery},
	{"subqueries", func(c *client) error { return c.runSubqueries(0) }},
	{"read-only block", func(c *client) error { return c.runBlock(c.readAnyRow, c.readAnyRow, c.readAnyRow) }},
	{"bounded-stale", func(c *client) error {
		return c.runSubqueries(pickOne(c.random, 100*time.Millisecond, time.Second, 5*time.Second))
	}},
}

// In these statements $1 is the row's home, $2 its id and $3 an amount.
const (
	byKey            = " WHERE region = $1 AND id = $2"
	guard            = " AND available >= $3"
	plainDecrement   = "UPDATE {table} SET available = available - $3" + byKey
	stampedDecrement = "UPDATE {table} SET available = available - $3, updated_at = now()" + byKey
	orderInsertion   = "INSERT INTO orders VALUES ($1, $2)"
)

// A table occurs in proportion to its share of the statements.
var (
	decrementedTables = []string{"stock", "stock", "stock", "stock", "stock", "stock", "accounts", "products"}
	assignedTables    = []string{"stock", "stock", "accounts", "accounts", "accounts", "accounts", "products"}
	queriedTables     = []string{"stock", "stock", "stock", "accounts", "products", "carts", "order_lines", "addresses"}
)

// newProbe returns a write without conflicts, which measures the availability of home.
func newProbe(home string) shape {
	statement := orderInsertion
	if home == globalHome {
		statement = "INSERT INTO global_orders VALUES ($1, $2)"
	}
	return shape{probeShape, func(c *client) error {
		c.current.OrderHome, c.current.UnavailableTimeout = home, c.unavailableTimeout
		return c.execute(statement, home, c.current.ID)
	}}
}

func (c *client) insertOrder() error {
	c.current.OrderHome = c.node.Region
	return c.execute(orderInsertion, c.node.Region, c.current.ID)
}

// pickDecrement returns a decrement with a guard, or one that relies on the CHECK constraint.
func (c *client) pickDecrement() string {
	return pickOne(c.random, plainDecrement, stampedDecrement) + pickOne(c.random, guard, "")
}

func (c *client) decrementRow() error {
	statement, arguments := c.addWrite(c.pickDecrement(), decrementedTables...)
	return c.execute(statement, arguments...)
}

func (c *client) writeReturning(template string, tables ...string) error {
	statement, arguments := c.addWrite(template+" RETURNING available", tables...)
	value, err := c.queryValue(statement, arguments...)
	if err == nil {
		c.addRead(c.getLastWrite().Row, value, len(c.current.Writes))
	}
	return err
}

func (c *client) decrementReturning() error {
	return c.writeReturning(c.pickDecrement(), decrementedTables...)
}

func (c *client) upsertCart() error {
	return c.writeReturning(fmt.Sprintf(`INSERT INTO carts VALUES ($1, $2, %d - $3::bigint) ON CONFLICT (region, id)
		DO UPDATE SET available = carts.available - $3, updated_at = now()`, initialValue), "carts")
}

func (c *client) runCheckout() error {
	return c.runBlock(c.decrementRow, c.decrementRow, c.insertOrder)
}

func (c *client) runCheckoutStatement() error {
	statement, arguments := c.addWrite("WITH reserved AS ("+c.pickDecrement()+` RETURNING id)
		INSERT INTO orders SELECT $4::text, $5::bigint FROM reserved`, decrementedTables...)
	c.current.OrderHome = c.node.Region
	return c.execute(statement, append(arguments, c.node.Region, c.current.ID)...)
}

func (c *client) sendPipeline() error {
	var batch pgx.Batch
	batch.Queue("BEGIN")
	for range 2 {
		statement, arguments := c.addWrite(c.pickDecrement(), decrementedTables...)
		batch.Queue(statement, arguments...)
	}
	c.current.OrderHome = c.node.Region
	batch.Queue(orderInsertion, c.node.Region, c.current.ID)
	batch.Queue("COMMIT")
	return c.connection.SendBatch(c.ctx, &batch).Close()
}

// readBeforeLastWrite reads the row of a write that is recorded but not yet sent.
func (c *client) readBeforeLastWrite(lockClause string) error {
	row := c.getLastWrite().Row
	value, err := c.queryValue(formatQuery(row.Table, 0)+lockClause, row.Home, row.ID)
	if err == nil {
		c.addRead(row, value, len(c.current.Writes)-1)
	}
	return err
}

// readThenAssign computes the new value in the client, as an ORM does.
func (c *client) readThenAssign() error {
	statement, _ := c.addWrite("UPDATE {table} SET available = $3, updated_at = now()"+byKey, assignedTables...)
	if err := c.readBeforeLastWrite(pickOne(c.random, "", " FOR UPDATE")); err != nil {
		return err
	}
	w, previous := c.getLastWrite(), c.current.Reads[len(c.current.Reads)-1]
	return c.execute(statement, w.Row.Home, w.Row.ID, initialValue-previous.Amounts-w.Amount)
}

func (c *client) scanThenInsert() error {
	statement, arguments := c.addWrite("INSERT INTO order_lines VALUES ($1, $2, $3)", "order_lines")
	if err := c.readBeforeLastWrite(""); err != nil {
		return err
	}
	return c.execute(statement, arguments...)
}

func (c *client) rollBackDecrement() error {
	if err := c.execute("SAVEPOINT item"); err != nil {
		return err
	}
	if err := c.decrementRow(); err != nil {
		return err
	}
	c.getLastWrite().IsRolledBack = true
	return c.execute("ROLLBACK TO SAVEPOINT item")
}

// executeClaim takes no changed row, or the error rejectionState, as a rejection.
func (c *client) executeClaim(rejectionState, statement string, arguments ...any) error {
	tag, err := c.connection.Exec(c.ctx, statement, arguments...)
	request := c.current.Claim
	request.AnsweredAt = c.readClock()
	if err == nil {
		request.IsRejected = tag.RowsAffected() == 0
	} else {
		request.IsRejected = c.getSQLState(err) == rejectionState
	}
	return err
}

func (c *client) buyItem() error {
	c.current.Claim = c.rows.allocateClaim("sales", c.pickHome("sales"))
	row := c.current.Claim.Row
	statement := strings.ReplaceAll(c.pickDecrement(), "{table}", "sales") + pickOne(c.random, "", "", " RETURNING *")
	return c.executeClaim(pgerrcode.CheckViolation, statement, row.Home, row.ID, 1)
}

// joinFlashSale sends the same statement at the same moment as the other buyers, so the row's home combines them.
func (c *client) joinFlashSale() error {
	saleIndex := int(c.readClock()/flashSaleInterval) + 1
	time.Sleep(time.Duration(saleIndex)*flashSaleInterval - c.readClock())
	c.current.Start = c.readClock()
	c.current.Claim = c.rows.allocateClaim("flash_sales", c.regions[saleIndex%len(c.regions)])
	row := c.current.Claim.Row
	statement := strings.ReplaceAll(plainDecrement, "{table}", "flash_sales")
	if row.ID%2 == 0 {
		statement += guard
	}
	return c.executeClaim(pgerrcode.CheckViolation, statement, row.Home, row.ID, 1)
}

// touchItem writes the row of the claim again, which must not discard the guard of the decrement.
func (c *client) touchItem() error {
	row := c.current.Claim.Row
	return c.execute("UPDATE sales SET updated_at = now()"+byKey, row.Home, row.ID)
}

func (c *client) readThenBuyItem() error {
	request := c.rows.allocateClaim("sales", c.pickHome("sales"))
	query := formatQuery("sales", 0) + pickOne(c.random, "", " FOR UPDATE")
	var available int64
	if err := c.connection.QueryRow(c.ctx, query, request.Row.Home, request.Row.ID).Scan(&available); err != nil {
		return err
	}
	request.IsRejected, request.AnsweredAt = available == 0, c.readClock()
	c.current.Claim = request
	if request.IsRejected {
		return nil
	}
	return c.execute("UPDATE sales SET available = $3"+byKey, request.Row.Home, request.Row.ID, available-1)
}

// redeemCoupon inserts a local row with a key that is unique across the regions.
func (c *client) redeemCoupon() error {
	c.current.Claim = c.rows.allocateClaim("coupons", globalHome)
	statement := "INSERT INTO coupons VALUES ($1, $2, $3)" + pickOne(c.random, "", " ON CONFLICT DO NOTHING")
	return c.executeClaim(pgerrcode.UniqueViolation, statement, c.node.Region, c.current.ID, c.current.Claim.Row.ID)
}

// interruptTransaction cancels a transaction, or closes its socket, at a random moment. It ends the connection,
// so that a late cancellation reaches no other transaction.
func (c *client) interruptTransaction() error {
	connection, ctx := c.connection.PgConn(), c.ctx
	defer connection.Close(ctx)
	interrupt := pickOne(c.random, connection.Conn().Close, func() error { return connection.CancelRequest(ctx) })
	maxDelay := pickOne(c.random, 5*time.Millisecond, 500*time.Millisecond)
	timer := time.AfterFunc(time.Duration(c.random.Int64N(int64(maxDelay))), func() {
		_ = interrupt() // It fails if the node is down.
	})
	defer timer.Stop()
	return pickOne(c.random, c.runCheckout, c.sendPipeline, c.decrementReturning)()
}

func (c *client) pickQueriedRow() rowKey {
	table := pickOne(c.random, queriedTables...)
	return c.rows.pickRecentRow(table, c.pickHome(table), c.random)
}

func (c *client) readAnyRow() error {
	row := c.pickQueriedRow()
	value, err := c.queryValue(formatQuery(row.Table, 0), row.Home, row.ID)
	if err == nil {
		c.addRead(row, value, len(c.current.Writes))
	}
	return err
}

func (c *client) runTimedQuery() error {
	c.current.UnavailableTimeout = c.unavailableTimeout
	return c.readAnyRow()
}

// runSubqueries reads several rows in one statement, which is a default read if maxStaleness is zero.
func (c *client) runSubqueries(maxStaleness time.Duration) error {
	c.current.MaxStaleness, c.current.UnavailableTimeout = maxStaleness, c.unavailableTimeout
	query := "SELECT read_timestamp()"
	if maxStaleness > 0 {
		query = fmt.Sprintf("/*+ max_staleness(%v) */ %s", maxStaleness, query)
	}
	rows := make([]rowKey, 2+c.random.IntN(4))
	values := make([]*int64, len(rows))
	var timestamp time.Time
	var arguments []any
	targets := []any{&timestamp}
	for index := range rows {
		rows[index] = c.pickQueriedRow()
		query += ", (" + formatQuery(rows[index].Table, len(arguments)) + ")"
		arguments = append(arguments, rows[index].Home, rows[index].ID)
		targets = append(targets, &values[index])
	}
	if err := c.connection.QueryRow(c.ctx, query, arguments...).Scan(targets...); err != nil {
		return err
	}
	c.current.ReadTimestamp = timestamp.Sub(c.startTime)
	for index, row := range rows {
		c.addRead(row, values[index], 0)
	}
	return nil
}
