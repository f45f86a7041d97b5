package shop

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

const (
	beginSQL     = `BEGIN`
	commitSQL    = `COMMIT`
	priceCartSQL = `SELECT c.sku, c.quantity, p.price, p.price_version, s.warehouse_id
		FROM cart_items c JOIN products p ON p.sku = c.sku
		LEFT JOIN stock s ON s.region = c.region AND s.sku = c.sku
		WHERE c.region = $1 AND c.shopper_id = $2 ORDER BY c.sku`
	reserveSQL     = `UPDATE stock SET available = available - $3 WHERE region = $1 AND sku = $2 AND available >= $3`
	insertOrderSQL = `INSERT INTO orders (region, shopper_id, order_id, total) VALUES ($1, $2, $3, $4)`
	emptyCartSQL   = `DELETE FROM cart_items WHERE region = $1 AND shopper_id = $2`

	readStockSQL         = `SELECT available FROM stock WHERE region = $1 AND sku = $2`
	lockStockSQL         = readStockSQL + ` FOR UPDATE`
	setStockSQL          = `UPDATE stock SET available = $3 WHERE region = $1 AND sku = $2`
	reserveReturningSQL  = reserveSQL + ` RETURNING available`
	reserveOtherGuardSQL = `UPDATE stock SET available = available - $3 WHERE region = $1 AND sku = $2 AND 0 <= available - $3`
	reserveUnguardedSQL  = `UPDATE stock SET available = available - $3 WHERE region = $1 AND sku = $2`
	reserveUpdatedAtSQL  = `UPDATE stock SET available = available - $3, updated_at = now()
		WHERE region = $1 AND sku = $2 AND available >= $3`
	addUpdatedAtSQL = `ALTER TABLE stock ADD COLUMN IF NOT EXISTS updated_at timestamptz`
	// The line with SKU $4 is reserved in region $5. The CHECK constraint on stock reports "sold out".
	singleStatementSQL = `WITH cart AS (
			DELETE FROM cart_items WHERE region = $1 AND shopper_id = $2 RETURNING region, sku, quantity
		), lines AS (
			SELECT c.sku, c.quantity, p.price, p.price_version, s.warehouse_id,
				CASE WHEN c.sku = $4 THEN $5::text ELSE c.region END AS stock_region
			FROM cart c JOIN products p ON p.sku = c.sku LEFT JOIN stock s ON s.region = c.region AND s.sku = c.sku
		), reserved AS (
			UPDATE stock s SET available = s.available - l.quantity FROM lines l WHERE s.region = l.stock_region AND s.sku = l.sku
		), new_order AS (
			INSERT INTO orders (region, shopper_id, order_id, total)
			SELECT $1, $2, $3::uuid, sum(price * quantity) FROM lines HAVING count(*) > 0
		), new_lines AS (
			INSERT INTO order_lines SELECT $1, $2, $3::uuid, sku, stock_region, quantity, price, price_version FROM lines
		) SELECT sku, quantity, price, price_version, warehouse_id FROM lines ORDER BY sku`
)

// insertLinesSQL[n-1] inserts n lines.
var insertLinesSQL = func() (statements [maxLineCount]string) {
	var rows []string
	for i := range statements {
		n := 4 + 5*i
		rows = append(rows, fmt.Sprintf("($1, $2, $3, $%d, $%d, $%d, $%d, $%d)", n, n+1, n+2, n+3, n+4))
		statements[i] = "INSERT INTO order_lines VALUES " + strings.Join(rows, ", ")
	}
	return statements
}()

// shape is one way in which applications write the same checkout.
type shape struct {
	name string
	// run makes one attempt. It may leave the transaction open after an error.
	run func(*checkout, *client.Conn) error

	// setupSQL, unless empty, adds what the shape needs to the schema. It is idempotent.
	setupSQL string

	// These vary runInteractive.
	reserveSQL      string
	readsStockFirst bool
	hasLiterals     bool
}

// shapes are those of standardDesign, the default first.
var shapes = []shape{
	{name: "interactive", run: (*checkout).runInteractive, reserveSQL: reserveSQL},
	{name: "pipelined", run: (*checkout).runPipelined},
	{name: "cte", run: (*checkout).runSingleStatement},
	{name: "returning", run: (*checkout).runInteractive, reserveSQL: reserveReturningSQL},
	{name: "for-update", run: (*checkout).runInteractive, reserveSQL: lockStockSQL},
	{name: "guard", run: (*checkout).runInteractive, reserveSQL: reserveOtherGuardSQL},
	{name: "literals", run: (*checkout).runInteractive, reserveSQL: reserveSQL, hasLiterals: true},
	{name: "updated-at", run: (*checkout).runInteractive, reserveSQL: reserveUpdatedAtSQL, setupSQL: addUpdatedAtSQL},
	{name: "check", run: (*checkout).runInteractive, reserveSQL: reserveUnguardedSQL},
	{name: "read-first", run: (*checkout).runInteractive, reserveSQL: reserveSQL, readsStockFirst: true},
}

// ListShapeNames returns the checkout shapes that can be mixed in with the default one.
func ListShapeNames() []string {
	var names []string
	for _, shape := range shapes[1:] {
		names = append(names, shape.name)
	}
	return names
}

// setUpShapes changes the schema for the shapes of the run.
func (r *run) setUpShapes(ctx context.Context) error {
	for _, shape := range shapes {
		if shape.setupSQL == "" || !r.config.usesShape(shape.name) {
			continue
		}
		if err := r.target.ExecuteAll(ctx, shape.setupSQL); err != nil {
			return fmt.Errorf("changing the schema for shape %s: %w", shape.name, err)
		}
	}
	return nil
}

func (c *Config) usesShape(name string) bool {
	return c.ShapePercentages[name] > 0 || c.FlashSale != nil && c.FlashSale.Shape == name
}

func drawShapeIndex(random *rand.Rand, percentages map[string]int) int {
	remainder := random.IntN(100)
	for index, shape := range shapes {
		if remainder -= percentages[shape.name]; remainder < 0 {
			return index
		}
	}
	return 0
}

func (c *checkout) query(conn *client.Conn, sql string, arguments ...any) (*client.Result, error) {
	if c.shape.hasLiterals {
		return conn.QueryText(client.InlineArguments(sql, arguments...))
	}
	return conn.Query(sql, arguments...)
}

// runInteractive takes one round trip for each statement.
func (c *checkout) runInteractive(conn *client.Conn) error {
	if c.shape.readsStockFirst {
		for i := range c.lines {
			c.lines[i].soldFloor = c.soldUnits[c.lines[i].stockIndex].getFloor()
		}
	}
	if _, err := c.query(conn, beginSQL); err != nil {
		return err
	}
	result, err := c.query(conn, priceCartSQL, c.name, c.shopperID)
	if err != nil {
		return err
	}
	if err := c.priceCart(conn, result); err != nil {
		return err
	}
	for _, line := range c.lines {
		if err := c.reserveLine(conn, line); err != nil {
			return err
		}
	}
	for _, write := range c.listOrderWrites() {
		result, err := c.query(conn, write.sql, write.arguments...)
		if err := requireAffectedCount(conn, result, err, write.rowCount); err != nil {
			return err
		}
	}
	return c.commit(conn)
}

func (c *checkout) reserveLine(conn *client.Conn, line cartLine) error {
	floor := c.soldUnits[line.stockIndex].getFloor()
	if c.shape.reserveSQL == lockStockSQL {
		return c.lockAndReserveLine(conn, line, floor)
	}
	if c.shape.readsStockFirst {
		if _, err := c.readAvailable(conn, readStockSQL, line, line.soldFloor); err != nil {
			return err
		}
	}
	result, err := c.query(conn, c.shape.reserveSQL, line.stockRegion, line.sku, line.quantity)
	switch {
	case c.shape.isSoldOut(result, err):
		c.checkSoldOut(conn.Node, line)
		return errSoldOut
	case err == nil && c.shape.reserveSQL == reserveReturningSQL:
		c.checkStock(conn.Node, line.stockIndex, floor, result.Int(0, 0)+line.quantity)
	}
	return requireAffectedCount(conn, result, err, 1)
}

// isSoldOut interprets the outcome of reserveSQL. Only a statement without a guard may violate the CHECK constraint.
func (s *shape) isSoldOut(result *client.Result, err error) bool {
	if s.reserveSQL == reserveUnguardedSQL {
		return client.GetSQLState(err) == pgerrcode.CheckViolation
	}
	return err == nil && result.AffectedCount == 0
}

// readAvailable returns the stock of line according to sql, or errSoldOut if that is too low.
func (c *checkout) readAvailable(conn *client.Conn, sql string, line cartLine, floor int) (int, error) {
	result, err := conn.Query(sql, line.stockRegion, line.sku)
	if err != nil {
		return 0, err
	}
	available := result.Int(0, 0)
	c.checkStock(conn.Node, line.stockIndex, floor, available)
	if available < line.quantity {
		return 0, errSoldOut
	}
	return available, nil
}

// lockAndReserveLine computes the new stock in the client, so it relies on the row lock.
func (c *checkout) lockAndReserveLine(conn *client.Conn, line cartLine, floor int) error {
	available, err := c.readAvailable(conn, lockStockSQL, line, floor)
	if err != nil {
		return err
	}
	return executeWrite(conn, 1, setStockSQL, line.stockRegion, line.sku, available-line.quantity)
}

// runPipelined takes three round trips: read the cart, write everything, commit.
func (c *checkout) runPipelined(conn *client.Conn) error {
	conn.Enqueue(beginSQL)
	conn.Enqueue(priceCartSQL, c.name, c.shopperID)
	result, err := conn.Sync(nil)
	if err != nil {
		return err
	}
	if err := c.priceCart(conn, result); err != nil {
		return err
	}
	for _, line := range c.lines {
		conn.Enqueue(reserveSQL, line.stockRegion, line.sku, line.quantity)
	}
	writes := c.listOrderWrites()
	for _, write := range writes {
		conn.Enqueue(write.sql, write.arguments...)
	}
	var firstErr error
	index := 0
	_, err = conn.Sync(func(result *client.Result) {
		switch {
		case firstErr != nil:
		case index >= len(c.lines):
			firstErr = requireAffectedCount(conn, result, nil, writes[index-len(c.lines)].rowCount)
		case result.AffectedCount == 0:
			c.checkSoldOut(conn.Node, c.lines[index])
			firstErr = errSoldOut
		default:
			firstErr = requireAffectedCount(conn, result, nil, 1)
		}
		index++
	})
	if firstErr != nil {
		return firstErr
	} else if err != nil {
		return err
	}
	return c.commit(conn)
}

// findRemoteLine returns the line that another region supplies, or else a local line without a product.
func (c *checkout) findRemoteLine() cartLine {
	for _, line := range c.lines {
		if line.stockRegion != c.name {
			return line
		}
	}
	return cartLine{stockRegion: c.name}
}

func (c *checkout) runSingleStatement(conn *client.Conn) error {
	remote := c.findRemoteLine()
	if c.ending == endWithCommit {
		c.beginCommit()
	} else if _, err := conn.Query(beginSQL); err != nil {
		return err
	}
	result, err := conn.Query(singleStatementSQL, c.name, c.shopperID, c.orderID, remote.sku, remote.stockRegion)
	if client.GetSQLState(err) == pgerrcode.CheckViolation {
		c.checkSoldOut(conn.Node, c.lines...)
		return errSoldOut
	} else if err != nil {
		return err
	}
	if err := c.priceCart(conn, result); err != nil || c.ending == endWithCommit {
		return err
	}
	return c.cancel(conn)
}

// cancel leaves the transaction to the rollback that precedes the release of a connection.
func (c *checkout) cancel(conn *client.Conn) error {
	if c.ending == endWithDisconnect {
		conn.Close()
	}
	return errCancelled
}

func (c *checkout) commit(conn *client.Conn) error {
	if c.ending != endWithCommit {
		return c.cancel(conn)
	}
	c.beginCommit()
	_, err := c.query(conn, commitSQL)
	return err
}

type orderWrite struct {
	sql       string
	arguments []any
	rowCount  int
}

// listOrderWrites returns the statements that follow the reservations.
func (c *checkout) listOrderWrites() [3]orderWrite {
	arguments := append(make([]any, 0, 3+5*len(c.lines)), c.name, c.shopperID, c.orderID)
	for _, line := range c.lines {
		arguments = append(arguments, line.sku, line.stockRegion, line.quantity, line.price, line.priceVersion)
	}
	return [...]orderWrite{
		{insertOrderSQL, append(arguments[:3:3], c.total), 1},
		{insertLinesSQL[len(c.lines)-1], arguments, len(c.lines)},
		{emptyCartSQL, arguments[:2], len(c.lines)},
	}
}
