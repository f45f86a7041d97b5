// Package contention measures closed-loop buyers that all change one row, or insert into one span, for
// each shape in which applications write that. It checks every answer.
package contention

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

const (
	// deepStockUnits outlasts any run.
	deepStockUnits = 1_000_000_000
	// finishTimeout is how long after the end of a run a buyer may take for its last checkout.
	finishTimeout = time.Minute
	// usesPerCoupon bounds the rows that one count visits, so that a faster system gets no more work.
	usesPerCoupon = 100
)

// Config describes one run.
type Config struct {
	Shape string
	// The row's home is the primary region. Remote buyers are spread over the other regions.
	LocalBuyerCount, RemoteBuyerCount int
	// Warmup precedes Duration, and is checked but not measured.
	Warmup, Duration time.Duration
	// ThinkTime is the client's delay before each COMMIT.
	ThinkTime time.Duration
	// UnitCount, if positive, is the stock. Each buyer stops when it is told that the row is sold out.
	UnitCount int
	// IsReadCommitted asks PostgreSQL for that level instead of SERIALIZABLE. Its plain reads are then not checked.
	IsReadCommitted bool
}

// run is the state that the buyers share.
type run struct {
	Config
	target             *client.Target
	shape              *shape
	start, end         time.Time
	commitCount        atomic.Int64
	violations, errors report.Tally
}

// Run replaces the workload's tables, drives the buyers and verifies the outcome.
func Run(ctx context.Context, target *client.Target, config Config) (*Result, error) {
	shape, err := findShape(config.Shape)
	if err != nil {
		return nil, err
	}
	if err := config.validate(target); err != nil {
		return nil, err
	}
	r := &run{Config: config, target: target, shape: shape}
	if r.UnitCount == 0 {
		r.UnitCount = deepStockUnits
	}
	if err := r.createTables(ctx); err != nil {
		return nil, err
	}
	buyers := r.newBuyers()
	for _, b := range buyers {
		b.conn, err = target.Connect(ctx, b.node)
		if err != nil {
			return nil, err
		}
		defer b.conn.Close()
		defer context.AfterFunc(ctx, b.conn.Close)()
	}
	r.start = time.Now().Add(r.Warmup)
	r.end = r.start.Add(r.Duration)
	var running sync.WaitGroup
	for _, b := range buyers {
		running.Go(b.buyUntilEnd)
	}
	running.Wait()
	if err := errors.Join(ctx.Err(), r.checkOutcome(ctx, buyers)); err != nil {
		return nil, err
	}
	return r.summarize(buyers), nil
}

func (c *Config) validate(target *client.Target) error {
	switch {
	case min(c.LocalBuyerCount, c.RemoteBuyerCount) < 0 || c.LocalBuyerCount+c.RemoteBuyerCount == 0:
		return fmt.Errorf("%d local and %d remote buyers: at least one is required, and neither count may be negative",
			c.LocalBuyerCount, c.RemoteBuyerCount)
	case c.RemoteBuyerCount > 0 && len(target.Regions) == 1:
		return fmt.Errorf("%d remote buyers need a cluster of several regions", c.RemoteBuyerCount)
	case c.Duration <= 0:
		return fmt.Errorf("duration %v is not positive", c.Duration)
	case c.UnitCount < 0 || c.UnitCount > deepStockUnits:
		return fmt.Errorf("unit count %d is not between 0 and %d", c.UnitCount, deepStockUnits)
	}
	return nil
}

func (r *run) createTables(ctx context.Context) error {
	inHome := r.target.FormatLocality(fmt.Sprintf("home_region = '%s'", r.target.PrimaryRegion))
	byRow := r.target.FormatLocality("locality = 'regional_by_row', region_column = 'region'")
	statements := []string{
		"DROP TABLE IF EXISTS contention_stock, contention_coupon_uses, contention_orders",
		`CREATE TABLE contention_stock (sku int PRIMARY KEY, available int NOT NULL CHECK (available >= 0),
			category int, label text, updated_at timestamptz)` + inHome,
		`CREATE TABLE contention_coupon_uses (code int, buyer int, number int,
			PRIMARY KEY (code, buyer, number))` + inHome,
		`CREATE TABLE contention_orders (region text, buyer int, number int,
			PRIMARY KEY (region, buyer, number))` + byRow,
		fmt.Sprintf("INSERT INTO contention_stock VALUES (1, %d, 1) ON CONFLICT DO NOTHING", r.UnitCount),
	}
	if r.shape.setup != "" {
		statements = append(statements, r.shape.setup)
	}
	return r.target.ExecuteAll(ctx, statements...)
}

func (r *run) newBuyers() (buyers []*buyer) {
	addBuyer := func(region string, nodeIndex int) {
		nodes := r.target.ListNodes(region)
		buyers = append(buyers, &buyer{run: r, id: len(buyers), node: nodes[nodeIndex%len(nodes)]})
	}
	for i := range r.LocalBuyerCount {
		addBuyer(r.target.PrimaryRegion, i)
	}
	isHome := func(region string) bool { return region == r.target.PrimaryRegion }
	others := slices.DeleteFunc(slices.Clone(r.target.Regions), isHome)
	for i := range r.RemoteBuyerCount {
		addBuyer(others[i%len(others)], i/len(others))
	}
	return buyers
}

// checkOutcome compares the tables with what the buyers were told.
func (r *run) checkOutcome(ctx context.Context, buyers []*buyer) error {
	var soldCount, useCount, orderCount int
	err := r.target.Retry(ctx, r.target.PrimaryRegion, func(conn *client.Conn) error {
		stored, err := conn.QueryText(`SELECT (` + selectSQL + `),
			(SELECT count(*) FROM contention_coupon_uses), (SELECT count(*) FROM contention_orders)`)
		if err == nil {
			soldCount, useCount, orderCount = r.UnitCount-stored.Int(0, 0), stored.Int(0, 1), stored.Int(0, 2)
		}
		return err
	})
	if err != nil {
		return err
	}
	commitCount := int(r.commitCount.Load())
	if soldCount+useCount != commitCount || orderCount != commitCount {
		r.violations.Addf("wrong totals", "%d commits stored %d orders, %d sold units and %d coupon uses",
			commitCount, orderCount, soldCount, useCount)
	}
	// In a serial order each checkout finds the row, or its coupon, in another state.
	seen := map[observation]bool{}
	for _, b := range buyers {
		if b.isSoldOut && soldCount != r.UnitCount {
			r.violations.Addf("false sold out", "buyer %d, although %d of %d units were sold",
				b.id, soldCount, r.UnitCount)
		}
		for _, observed := range b.observations {
			if seen[observed] || observed.priorCount < 0 || observed.priorCount >= commitCount {
				r.violations.Addf("not serializable", "buyer %d committed after %+v, of %d commits",
					b.id, observed, commitCount)
			}
			seen[observed] = true
		}
	}
	return nil
}
