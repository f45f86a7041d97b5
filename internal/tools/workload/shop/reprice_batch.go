package shop

import (
	"context"
	"math/rand/v2"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/tools/workload/client"
)

const lockPriceSQL = `SELECT price_version FROM products WHERE sku = $1 FOR UPDATE`

// priceBatch is one transaction of a repricing, over all of its attempts. At most one commits.
type priceBatch struct {
	*run
	firstSKU, lastSKU int
	// initialVersion is that of firstSKU, which only this batch changes.
	initialVersion int
	// changes is set from the sending of a commit until its outcome is known.
	changes []increment
}

func (r *run) newPriceBatch(batchIndex int) *priceBatch {
	first, last := r.config.Repricing.getBatchBounds(batchIndex)
	return &priceBatch{run: r, firstSKU: first, lastSKU: last, initialVersion: r.priceVersions[first].getFloor()}
}

// complete backs off and tries again after a failure, as a batch job would.
func (b *priceBatch) complete(ctx context.Context, pool *client.Pool) error {
	deadline := time.Now().Add(repricingTimeout + b.config.Repricing.HoldDuration)
	for {
		conn, err := pool.Acquire(operationTimeout)
		if err == nil {
			conn.SetDeadline(deadline)
			err = b.runAttempt(ctx, conn)
			pool.Release(conn)
		}
		if err == nil || client.ClassifyError(err) == client.Unexpected || time.Now().After(deadline) || ctxtime.Sleep(ctx, rand.N(time.Second)) != nil {
			return err
		}
		b.retryCount.Add(1)
	}
}

func (b *priceBatch) runAttempt(ctx context.Context, conn *client.Conn) (err error) {
	wasInDoubt := b.changes != nil
	if wasInDoubt || b.config.Repricing.needsExplicitTransactions() {
		err = b.runTransaction(ctx, conn)
	} else {
		b.beginChanges()
		err = b.updatePrices(conn)
	}
	switch {
	case err == nil:
		for _, change := range b.changes {
			change.acknowledge()
		}
	case isDefiniteFailure(err) && !wasInDoubt:
		for _, change := range b.changes {
			change.cancel()
		}
		b.changes = nil
	}
	return err
}

// runTransaction allows the new prices only from its COMMIT on, so an earlier read of one is a violation.
func (b *priceBatch) runTransaction(ctx context.Context, conn *client.Conn) error {
	repricing := b.config.Repricing
	if _, err := conn.Query(beginSQL); err != nil {
		return err
	}
	if b.changes != nil {
		if result, err := conn.Query(lockPriceSQL, b.firstSKU); err != nil || result.Int(0, 0) > b.initialVersion {
			return err
		}
	}
	if err := b.updatePrices(conn); err != nil {
		return err
	}
	if err := ctxtime.Sleep(ctx, repricing.HoldDuration); err != nil {
		return err
	}
	repricing.recordEnding()
	ending := "ROLLBACK"
	if !repricing.RollsBack {
		ending = commitSQL
		b.beginChanges()
	}
	_, err := conn.Query(ending)
	return err
}

func (b *priceBatch) updatePrices(conn *client.Conn) error {
	repricing := b.config.Repricing
	sql, arguments := repriceSQL, []any{b.firstSKU, b.lastSKU}
	if repricing.UsesCategoryIndex {
		sql, arguments = repriceCategorySQL, append(arguments, b.firstSKU%repricing.stride)
	}
	result, err := conn.Query(sql, arguments...)
	return requireAffectedCount(conn, result, err, repricing.BatchSize)
}

func (b *priceBatch) beginChanges() {
	if b.changes != nil {
		return
	}
	b.changes = make([]increment, b.config.Repricing.BatchSize)
	for i := range b.changes {
		b.changes[i] = b.priceVersions[b.firstSKU+i*b.config.Repricing.stride].beginIncrement(1)
	}
}
