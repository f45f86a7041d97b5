package shop

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

var (
	errSoldOut   = errors.New("sold out")
	errCancelled = errors.New("checkout cancelled")
)

// checkoutEnding is what a shopper does once every line is reserved.
type checkoutEnding uint8

const (
	endWithCommit checkoutEnding = iota
	endWithRollback
	endWithDisconnect
)

// checkout tracks the attempts to commit one order. They all use the same order
// id, so at most one commits, even if an earlier one is still in doubt.
type checkout struct {
	*session
	orderID   client.UUID
	total     client.Cents
	outcome   orderOutcome
	isSoldOut bool

	// reservations holds an increment for each line from when a commit is sent until every commit sent has certainly failed.
	reservations []increment
	isCommitSent bool // in the current attempt
}

func (s *session) checkOut() *checkout {
	c := &checkout{session: s, orderID: newOrderID(time.Now(), rand.Uint64(), rand.Uint64()), outcome: orderRejected}
	err := s.retry(s.checkoutPool, client.ContinuedWork, c.attempt)
	series := s.checkoutSeries
	switch {
	case c.isSoldOut:
		series = s.soldOutSeries
	case errors.Is(err, errCancelled):
		series, err = s.cancelledSeries, nil
	}
	s.record(series, s.scheduled, err)
	s.recordIfExact(err)
	entry := loggedOrder{ID: c.orderID, Outcome: c.outcome, Total: int64(c.total), RegionIndex: uint8(s.index), ShopperID: int64(s.shopperID)}
	entry.FinishedAtNanoseconds = time.Now().UnixNano()
	for _, line := range s.lines {
		entry.IsCrossRegion = entry.IsCrossRegion || s.getStockRegion(line.stockIndex) != s.name
		entry.Digest += digestLine(s.index, s.shopperID, line.stockIndex, line.quantity)
	}
	s.orderLog.append(entry)
	return c
}

// attempt returns nil if the order was committed or a line is sold out.
func (c *checkout) attempt(conn *client.Conn) error {
	if c.outcome == orderUnknown {
		if err := c.findOrder(conn); err != nil || c.outcome == orderAcknowledged {
			return err
		}
	}
	c.loadVersionFloors()
	c.isCommitSent = false
	err := c.shape.run(c, conn)
	switch {
	case err == nil:
		c.acknowledge(conn.Node)
	case c.isCommitSent && !isDefiniteFailure(err):
		c.outcome = orderUnknown
	case c.outcome != orderUnknown:
		c.cancelReservations()
	case errors.Is(err, errWrongResult) || errors.Is(err, errSoldOut) || client.GetSQLState(err) == pgerrcode.UniqueViolation:
		// The attempt in doubt may have committed since the lookup, emptying the cart.
		conn.Rollback()
		if err := c.findOrder(conn); err != nil || c.outcome == orderAcknowledged {
			return err
		}
	}
	if c.isSoldOut = errors.Is(err, errSoldOut); c.isSoldOut {
		return nil
	}
	return err
}

// findOrder acknowledges the order if it exists. Its absence proves nothing yet.
func (c *checkout) findOrder(conn *client.Conn) error {
	sql := `SELECT total FROM ` + c.design.ordersSource + ` WHERE region = $1 AND shopper_id = $2 AND order_id = $3`
	result, err := conn.Query(sql, c.name, c.getShopperKey(), c.orderID)
	if err == nil && result.RowCount > 0 {
		c.total = result.Cents(0, 0)
		c.acknowledge(conn.Node)
	}
	return err
}

// beginCommit must be called before the statement that commits is sent.
func (c *checkout) beginCommit() {
	c.isCommitSent = true
	if c.reservations == nil {
		c.reservations = make([]increment, len(c.lines))
		for i, line := range c.lines {
			c.reservations[i] = c.soldUnits[line.stockIndex].beginIncrement(line.quantity)
		}
	}
}

func (c *checkout) acknowledge(node client.Node) {
	c.outcome = orderAcknowledged
	for i, reservation := range c.reservations {
		c.acknowledgeSale(node, c.lines[i].stockIndex, reservation)
	}
}

func (c *checkout) cancelReservations() {
	for _, reservation := range c.reservations {
		reservation.cancel()
	}
	c.reservations = nil
}

// priceCart verifies the checkout's read of the cart and computes the total.
func (c *checkout) priceCart(conn *client.Conn, result *client.Result) error {
	err := c.checkCart(conn, result, func(row, sku int) bool { return result.Int(row, 4) == computeWarehouseID(c.index, sku) })
	c.computeTotal()
	return err
}

func (c *checkout) computeTotal() {
	c.total = 0
	for _, line := range c.lines {
		c.total += line.price * client.Cents(line.quantity)
	}
}

// newOrderID returns a version 7 UUID, which sorts by createdAt.
func newOrderID(createdAt time.Time, randomA, randomB uint64) client.UUID {
	var id client.UUID
	binary.BigEndian.PutUint64(id[:8], uint64(createdAt.UnixMilli())<<16|0x7000|randomA&0xfff)
	binary.BigEndian.PutUint64(id[8:], 1<<63|randomB>>2)
	return id
}

func isPreloadedOrder(id client.UUID) bool {
	return int64(binary.BigEndian.Uint64(id[:8])>>16) <= historyEpoch.UnixMilli()
}
