package contention

import (
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

var errSoldOut = errors.New("sold out")

// buyer is one connection. It retries conflicts and refusals at once.
type buyer struct {
	run  *run
	id   int
	node client.Node
	conn *client.Conn

	// checkouts and observations describe the committed transactions.
	checkouts    []checkout
	observations []observation
	retryCount   int
	isSoldOut    bool
	finishedAt   time.Time
}

type checkout struct{ start, end time.Time }

// observation is the number of earlier sales, or of earlier uses of coupon, that a checkout was told.
type observation struct{ coupon, priorCount int }

func (b *buyer) buyUntilEnd() {
	defer func() { b.finishedAt = time.Now() }()
	b.conn.SetDeadline(b.run.end.Add(finishTimeout))
	for start := time.Now(); start.Before(b.run.end); start = time.Now() {
		err := b.checkOut()
		if errors.Is(err, errSoldOut) {
			b.isSoldOut = true
			return
		}
		if err != nil {
			b.run.violations.Addf("unfinished checkout", "buyer %d in %s: %v", b.id, b.node.Region, err)
			return
		}
		b.run.commitCount.Add(1)
		b.checkouts = append(b.checkouts, checkout{start, time.Now()})
	}
}

func (b *buyer) checkOut() error {
	for {
		committedCount := len(b.observations)
		err := b.attemptCheckout()
		if err == nil {
			return nil
		}
		b.observations = b.observations[:committedCount]
		b.conn.Rollback()
		if class := client.ClassifyError(err); class != client.Conflict && class != client.Refused {
			return err
		}
		if !time.Now().Before(b.run.start) {
			b.retryCount++
			b.run.errors.Addf(client.GetSQLState(err), "%v", err)
		}
	}
}

func (b *buyer) attemptCheckout() error {
	begin := "BEGIN ISOLATION LEVEL SERIALIZABLE"
	if b.run.IsReadCommitted {
		begin = "BEGIN ISOLATION LEVEL READ COMMITTED"
	}
	if _, err := b.conn.Query(begin); err != nil {
		return err
	}
	contend := b.reserveUnit
	if b.run.shape.usesCoupon() {
		contend = b.useCoupon
	}
	if err := contend(); err != nil {
		return err
	}
	if _, err := b.conn.Query(orderSQL, b.node.Region, b.id, len(b.checkouts)); err != nil {
		return err
	}
	time.Sleep(b.run.ThinkTime)
	_, err := b.conn.Query("COMMIT")
	return err
}

func (b *buyer) reserveUnit() error {
	shape := b.run.shape
	if shape.read != "" {
		stock, err := b.conn.Query(shape.read)
		if err != nil {
			return err
		}
		if shape.isExact || !b.run.IsReadCommitted {
			b.observations = append(b.observations, observation{priorCount: b.run.UnitCount - stock.Int(0, 0)})
		}
	}
	for i, update := range shape.updates {
		updated, err := b.conn.Query(update)
		switch {
		case client.GetSQLState(err) == pgerrcode.CheckViolation:
			return errSoldOut
		case err != nil:
			return err
		case updated.AffectedCount == 0 && i == 0:
			return errSoldOut
		case updated.AffectedCount != 1:
			return fmt.Errorf("%q changed %d rows, expected 1", update, updated.AffectedCount)
		case updated.RowCount > 0:
			b.observations = append(b.observations, observation{priorCount: b.run.UnitCount - updated.Int(0, 1) - 1})
		}
	}
	return nil
}

func (b *buyer) useCoupon() error {
	coupon := int(b.run.commitCount.Load() / usesPerCoupon)
	uses, err := b.conn.Query(countSQL, coupon)
	if err != nil {
		return err
	}
	if !b.run.IsReadCommitted {
		b.observations = append(b.observations, observation{coupon, uses.Int(0, 0)})
	}
	_, err = b.conn.Query(useCouponSQL, coupon, b.id, len(b.checkouts))
	return err
}
