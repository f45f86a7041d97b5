package shop

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

// The values of Overload.Load.
const (
	// ShopLoad replaces the primary region's share of the mix.
	ShopLoad = "shop"
	// SaleLoad is a flash sale of deep stock by full checkouts.
	SaleLoad = "sale"
	// QueueLoad takes the first free job of a table in the primary region, and adds one at its end.
	QueueLoad = "queue"
)

// Dequeue is the name of an operation of QueueLoad in reports.
const Dequeue = "dequeue"

const (
	// The pools let each operation spend overloadServerTime in a node, up to maxOverloadConnectionCount connections.
	overloadServerTime         = 300 * time.Millisecond
	maxOverloadConnectionCount = 9000

	queuedJobCount = 20_000
	dequeueSQL     = `WITH taken AS (
			DELETE FROM queued_jobs WHERE id = (SELECT id FROM queued_jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id
		) INSERT INTO queued_jobs SELECT id + $1::bigint, 'payload' FROM taken`
)

// Overload is a load on the primary region whose rate changes during the run. The mix keeps its rate beside it.
type Overload struct {
	Load string
	// Rates has the arrivals of each second of the measurement. The first also applies before, and the last after.
	Rates []float64
}

func (o *Overload) validate(config *Config) error {
	switch {
	case o == nil:
	case !slices.Contains([]string{ShopLoad, SaleLoad, QueueLoad}, o.Load):
		return fmt.Errorf("load %q is not %s, %s or %s", o.Load, ShopLoad, SaleLoad, QueueLoad)
	case len(o.Rates) == 0 || !(slices.Min(o.Rates) >= 1 && slices.Max(o.Rates) <= maxRate):
		return fmt.Errorf("rates %v must be at least one, each from 1 to %d", o.Rates, maxRate)
	case len(config.Regions) > 0 || config.ShardCount > 1:
		return errors.New("an overload needs a single driver")
	}
	return nil
}

// getRateFactors returns an openloop.Stream.GetFactor relative to the highest rate, or nil unless load is the overload.
func (r *run) getRateFactors(load string) func(time.Duration) float64 {
	o := r.config.Overload
	if o == nil || o.Load != load {
		return nil
	}
	highestRate := slices.Max(o.Rates)
	return func(offset time.Duration) float64 {
		return o.Rates[min(max(int((offset-r.config.Warmup)/time.Second), 0), len(o.Rates)-1)] / highestRate
	}
}

// varyLatestStreams applies the rates of load to the last count streams, unless it is not the overload.
func (r *run) varyLatestStreams(load string, count int) {
	if getFactor := r.getRateFactors(load); getFactor != nil {
		for i := len(r.streams) - count; i < len(r.streams); i++ {
			r.streams[i].Start, r.streams[i].GetFactor = 0, getFactor
		}
	}
}

// getOverloadPoolSize returns the size of a pool whose operations arrive at rate and take serverTime.
func getOverloadPoolSize(rate float64, serverTime time.Duration) int {
	return min(int(rate*serverTime.Seconds())+1, maxOverloadConnectionCount)
}

// prepareQueue replaces the queue's table and adds its stream, if the run has that load.
func (r *run) prepareQueue(ctx context.Context) error {
	if r.getRateFactors(QueueLoad) == nil {
		return nil
	}
	err := r.target.ExecuteAll(ctx, "DROP TABLE IF EXISTS queued_jobs",
		"CREATE TABLE IF NOT EXISTS queued_jobs (id bigint PRIMARY KEY, payload text)"+r.target.FormatLocality(fmt.Sprintf("home_region = '%s'", r.target.PrimaryRegion)),
		fmt.Sprintf("INSERT INTO queued_jobs SELECT id, 'payload' FROM generate_series(1, %d) id ON CONFLICT DO NOTHING", queuedJobCount))
	if err != nil {
		return err
	}
	driver, rate := r.drivers[slices.Index(r.regions, r.target.PrimaryRegion)], slices.Max(r.config.Overload.Rates)
	series := driver.addSeries(Dequeue, report.Objective{P99: localWriteObjective.P99})
	pool, err := driver.openPool(ctx, getOverloadPoolSize(rate, overloadServerTime), dequeueSQL)
	driver.addStream(rate, 0, func(scheduled time.Duration, _ *rand.Rand) {
		r.execute(series, pool, scheduled, func(conn *client.Conn) error {
			result, err := conn.Query(dequeueSQL, queuedJobCount)
			return requireAffectedCount(conn, result, err, 1)
		})
	})
	r.varyLatestStreams(QueueLoad, 1)
	return err
}
