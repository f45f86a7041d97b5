package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	maxAttempts  = 8
	firstBackoff = 10 * time.Millisecond
	// regionUnavailable is the SQLSTATE of a statement that needs an unreachable region.
	regionUnavailable = "58R01"
)

var (
	errSoldOut        = errors.New("sold out")
	errUnknownProduct = errors.New("unknown product")
)

// order is identified by Region and ID. The shopper's client chooses ID, so repeating a request is safe.
type order struct {
	Region   string      `json:"region"`
	ID       pgtype.UUID `json:"id"`
	SKU      int64       `json:"sku"`
	Quantity int32       `json:"quantity"`
}

// isTransient reports whether another attempt of an idempotent transaction may succeed.
func isTransient(err error) bool {
	sqlError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		// A lost connection leaves the outcome of a commit unknown, as 40003 does.
		return err != nil && !errors.Is(err, errSoldOut) && !errors.Is(err, errUnknownProduct)
	}
	switch sqlError.Code {
	case pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected, pgerrcode.InsufficientResources,
		pgerrcode.AdminShutdown, pgerrcode.CannotConnectNow, regionUnavailable:
		return true // Nothing was committed.
	case pgerrcode.StatementCompletionUnknown:
		return true // It may have committed, or may yet. Only an idempotent transaction can be retried.
	}
	return false
}

// runIdempotent retries body, with randomized exponential backoff, until it commits.
func runIdempotent(ctx context.Context, pool *pgxpool.Pool, body func(pgx.Tx) error) error {
	for attempt := 1; ; attempt++ {
		err := pgx.BeginFunc(ctx, pool, body)
		if !isTransient(err) || attempt == maxAttempts {
			return err
		}
		select {
		case <-time.After(rand.N(firstBackoff << attempt)):
		case <-ctx.Done():
			return err
		}
	}
}

// placeOrder records o and reserves its stock, at most once, and returns its total.
func placeOrder(ctx context.Context, pool *pgxpool.Pool, o order) (total string, err error) {
	err = runIdempotent(ctx, pool, func(tx pgx.Tx) error {
		// The insert is also the lookup after 40003: of two attempts, only one can commit this key.
		err := tx.QueryRow(ctx, `
			INSERT INTO example_orders SELECT $1, $2, sku, $4, price * $4::int FROM example_products WHERE sku = $3
			ON CONFLICT DO NOTHING RETURNING total::text`, o.Region, o.ID, o.SKU, o.Quantity).Scan(&total)
		if errors.Is(err, pgx.ErrNoRows) {
			return findTotal(ctx, tx, o, &total)
		} else if err != nil {
			return err
		}
		tag, err := tx.Exec(ctx, `
			UPDATE example_stock SET available = available - $3
			WHERE region = $1 AND sku = $2 AND available >= $3`, o.Region, o.SKU, o.Quantity)
		if err == nil && tag.RowsAffected() == 0 {
			return errSoldOut
		}
		return err
	})
	return total, err
}

// findTotal reads the order that an earlier attempt committed.
func findTotal(ctx context.Context, tx pgx.Tx, o order, total *string) error {
	err := tx.QueryRow(ctx, `SELECT total::text FROM example_orders WHERE region = $1 AND order_id = $2`,
		o.Region, o.ID).Scan(total)
	if errors.Is(err, pgx.ErrNoRows) {
		return errUnknownProduct
	}
	return err
}

type stockLevel struct {
	Available int64     `json:"available"`
	AsOf      time.Time `json:"as_of"`
}

// readWorldwideStock sums the stock of all regions from nearby replicas, without waiting for the WAN.
func readWorldwideStock(ctx context.Context, pool *pgxpool.Pool, sku int64) (level stockLevel, err error) {
	err = pool.QueryRow(ctx, `
		SELECT /*+ max_staleness(5s) */ coalesce(sum(available), 0), read_timestamp()
		FROM example_stock WHERE sku = $1`, sku).Scan(&level.Available, &level.AsOf)
	return level, err
}
