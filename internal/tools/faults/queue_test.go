package faults

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/history"
)

// Each tenant's part of the queue begins with rows that were just deleted, and there are more tenants than a replica
// keeps empty spans for. Each statement inserts or deletes queueBatchRowCount rows of every tenant.
const (
	queueTenantCount, queueBatchRowCount = 24, 20
	queueInterval                        = 100 * time.Millisecond
	queueTimeout                         = 10 * time.Second
)

// The statistics sampler of each node scans the queue too. A failed assertion of either ends the test's process.
func TestStaleScansOfAQueue(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		config := startSimulation(t, drawOptions(t, seed))
		queue := &queueWorkload{t: t, target: config.Target, region: config.Target.Regions[0]}
		ctx, cancel := context.WithTimeout(t.Context(), 2*history.MaxStaleness+config.Workload.Duration)
		queue.start(ctx)
		recorded, err := Run(t.Context(), config)
		cancel()
		queue.clients.Wait()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, history.Check(recorded).Err())
		if queue.scanCount.Load() == 0 || queue.sampledCount.Load() == 0 {
			t.Errorf("%d scans succeeded and %d plans had statistics, expected some of each", queue.scanCount.Load(), queue.sampledCount.Load())
		}
	})
}

type queueWorkload struct {
	t                       *testing.T
	target                  *client.Target
	region                  string
	clients                 sync.WaitGroup
	scanCount, sampledCount atomic.Int64
}

func (q *queueWorkload) start(ctx context.Context) {
	testutil.RequireNoError(q.t, q.target.ExecuteAll(ctx,
		"CREATE TABLE IF NOT EXISTS queue (tenant int, id int, attempt_count int, PRIMARY KEY (tenant, id))",
		// Another value of read_replicas puts this table into another group.
		"CREATE TABLE IF NOT EXISTS queue_results (id int PRIMARY KEY, total int) WITH (read_replicas = 0)",
		fmt.Sprintf("INSERT INTO queue SELECT generate_series(1, %d), 1e9, 0 ON CONFLICT DO NOTHING", queueTenantCount),
		"INSERT INTO queue_results VALUES (1, 0) ON CONFLICT DO NOTHING"))
	testutil.RequireNoError(q.t, ctxtime.Sleep(ctx, history.MaxStaleness))
	tenants := make([]string, queueTenantCount)
	for i := range tenants {
		tenants[i] = strconv.Itoa(i + 1)
	}
	filter, firstID := "tenant IN ("+strings.Join(tenants, ", ")+")", 0
	q.startClient(ctx, 0, func(conn *client.Conn) error {
		firstID += queueBatchRowCount
		_, err := conn.QueryText(fmt.Sprintf("INSERT INTO queue SELECT t, i, 0 FROM generate_series(1, %d) t, generate_series(%d, %d) i",
			queueTenantCount, firstID, firstID+queueBatchRowCount-1))
		if err == nil {
			_, err = conn.QueryText(fmt.Sprintf("DELETE FROM queue WHERE %s AND id BETWEEN %d AND %d", filter, firstID, firstID+queueBatchRowCount-1))
		}
		return err
	})
	// A transaction over two groups leaves an undecided write, below which a bounded-stale scan moves.
	q.startClient(ctx, 1, func(conn *client.Conn) error {
		_, err := conn.QueryText(fmt.Sprintf("UPDATE queue SET attempt_count = attempt_count %% 9 + 1 WHERE tenant = %d AND id = 1000000000;"+
			"UPDATE queue_results SET total = total %% 9 + 1 WHERE id = 1", queueTenantCount))
		return err
	})
	for nodeIndex := range q.target.ListNodes(q.region) {
		q.startClient(ctx, nodeIndex, func(conn *client.Conn) error { return q.checkScan(conn, filter) })
	}
}

func (q *queueWorkload) checkScan(conn *client.Conn, filter string) error {
	result, err := conn.QueryText(fmt.Sprintf(`SELECT /*+ max_staleness(%v) */ count(attempt_count),
		(SELECT (reltuples > 0)::int FROM pg_class WHERE relname = 'queue') FROM queue WHERE %s`, history.MaxStaleness, filter))
	if err != nil {
		return err
	}
	if count := result.Int(0, 0); count%(queueTenantCount*queueBatchRowCount) != queueTenantCount {
		q.t.Errorf("a scan has %d rows, expected whole batches and one row of each tenant", count)
	}
	q.scanCount.Add(1)
	q.sampledCount.Add(int64(result.Int(0, 1)))
	return nil
}

func (q *queueWorkload) startClient(ctx context.Context, nodeIndex int, work func(*client.Conn) error) {
	q.clients.Go(func() {
		session := q.target.NewSession(q.region, nodeIndex)
		defer session.Close()
		for ctxtime.Sleep(ctx, queueInterval) == nil {
			if err := session.Attempt(ctx, queueTimeout, work); ctx.Err() == nil && client.ClassifyError(err) == client.Unexpected {
				q.t.Errorf("a client of the queue got %v", err)
			}
		}
	})
}
