package integration

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// Scans skip the rows that were dequeued before. They must still find an urgent job that is inserted among those,
// and a read of an older snapshot must still find the dequeued ones.
func TestDequeuesSkipOnlyDeletedRows(t *testing.T) {
	const jobCount, workerCount = 400, 4
	const dequeue = "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		nodes := cluster.ListNodes("us-east")
		producer := cluster.Connect(nodes[0])
		servertest.Execute(t, producer, "CREATE TABLE jobs (id int PRIMARY KEY)")
		servertest.Execute(t, producer, "INSERT INTO jobs SELECT 2 * generate_series(1, $1::int)", jobCount)
		time.Sleep(5 * time.Second)

		var clients sync.WaitGroup
		var isEmpty atomic.Bool
		dequeued := make([][]int, workerCount)
		for index := range workerCount {
			worker := cluster.Connect(nodes[index%len(nodes)])
			clients.Go(func() {
				defer isEmpty.Store(true)
				for id := 0; ; time.Sleep(20 * time.Millisecond) {
					if err := worker.QueryRow(t.Context(), dequeue).Scan(&id); err != nil {
						if !errors.Is(err, pgx.ErrNoRows) {
							t.Errorf("the dequeue failed: %v", err)
						}
						return
					}
					dequeued[index] = append(dequeued[index], id)
				}
			})
		}
		for _, node := range []clusterid.NodeID{nodes[1], cluster.ListNodes("eu-west")[0]} {
			for _, hint := range []string{"", "/*+ max_staleness(10s) */ "} {
				reader := cluster.Connect(node)
				clients.Go(func() {
					for ; !isEmpty.Load(); time.Sleep(50 * time.Millisecond) {
						var first, firstInReverse *int
						err := reader.QueryRow(t.Context(), hint+`SELECT (SELECT id FROM jobs ORDER BY id LIMIT 1),
							(SELECT min(id) FROM (SELECT id FROM jobs ORDER BY id DESC LIMIT 10000) reversed)`).Scan(&first, &firstInReverse)
						if err != nil || !reflect.DeepEqual(first, firstInReverse) {
							t.Errorf("hint %q: the scans of both directions differ, or failed: %v", hint, err)
							return
						}
					}
				})
			}
		}
		var expected []int
		for id := 1; id < 20; id += 2 {
			time.Sleep(100 * time.Millisecond)
			servertest.Execute(t, producer, "INSERT INTO jobs VALUES ($1)", id)
			expected = append(expected, id)
		}
		clients.Wait()
		for number := range jobCount {
			expected = append(expected, 2*(number+1))
		}
		slices.Sort(expected)
		if actual := slices.Sorted(slices.Values(slices.Concat(dequeued...))); !slices.Equal(actual, expected) {
			t.Errorf("the workers dequeued %v, expected %v", actual, expected)
		}
	})
}

// Without SKIP LOCKED all workers wait for the same rows, and restart their queries once those are done.
func TestWorkersThatLockJobsInOrderDoNotDeadlock(t *testing.T) {
	const jobsPerWorker = 25
	for name, test := range map[string]struct {
		workerCount                         int
		index, firstStatement, lockingQuery string
	}{
		"filtered scan": {5, "", "SELECT count(*) FROM settings", "SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 6 FOR UPDATE"},
		"secondary index": {5, "CREATE INDEX ON jobs (state, priority)", "",
			"SELECT id FROM jobs WHERE state = 0 ORDER BY priority LIMIT 6 FOR UPDATE"},
		"many workers": {16, "CREATE INDEX ON jobs (priority) WHERE state = 0", "SELECT count(*) FROM settings",
			"SELECT id FROM jobs WHERE state = 0 ORDER BY priority LIMIT 1 FOR UPDATE"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := servertest.Start(t, servertest.Options{})
				nodes := cluster.ListNodes("us-east")
				owner := cluster.Connect(nodes[0])
				servertest.Execute(t, owner, "CREATE TABLE settings (); CREATE TABLE jobs (id int PRIMARY KEY, priority int, state int);"+test.index)
				servertest.Execute(t, owner, "INSERT INTO jobs SELECT id, -id, 0 FROM generate_series(1, 800) id")
				var workers sync.WaitGroup
				var doneCount atomic.Int64
				for index := range test.workerCount {
					worker := cluster.Connect(nodes[index%len(nodes)])
					workers.Go(func() {
						for range jobsPerWorker {
							jobCount, err := completeJobs(t.Context(), worker, test.firstStatement, test.lockingQuery)
							if doneCount.Add(jobCount); err != nil {
								t.Errorf("worker %d failed: %v", index, err)
							}
						}
					})
				}
				workers.Wait()
				if actual := servertest.QueryValue[int64](t, owner, "SELECT count(*) FROM jobs WHERE state = 1"); actual != doneCount.Load() {
					t.Errorf("%d jobs were done once, expected %d", actual, doneCount.Load())
				}
			})
		})
	}
}

// The local worker takes several jobs during each round trip of the remote one.
func TestRemoteWorkerThatLocksJobsInOrderDoesNotStarve(t *testing.T) {
	const lockingQuery, maxLatency = "SELECT id FROM jobs WHERE state = 0 ORDER BY priority LIMIT 1 FOR UPDATE", 4 * time.Second
	for name, index := range map[string]string{"sort": "", "secondary index": "CREATE INDEX ON jobs (state, priority)"} {
		t.Run(name, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				local, remote := cluster.Connect(1), cluster.Connect(3)
				servertest.Execute(t, local, "CREATE TABLE jobs (id int PRIMARY KEY, priority int, state int);"+index)
				servertest.Execute(t, local, "INSERT INTO jobs SELECT id, -id, 0 FROM generate_series(1, 400) id")
				var localWorker sync.WaitGroup
				var isStopped atomic.Bool
				localWorker.Go(func() {
					for ; !isStopped.Load(); time.Sleep(40 * time.Millisecond) {
						if _, err := completeJobs(t.Context(), local, "", lockingQuery); err != nil {
							t.Errorf("the local worker failed: %v", err)
						}
					}
				})
				time.Sleep(time.Second)
				startTime := time.Now()
				jobCount, err := completeJobs(t.Context(), remote, "", lockingQuery)
				if elapsed := time.Since(startTime); err != nil || jobCount != 1 || elapsed > maxLatency {
					t.Errorf("the remote worker got %d jobs and error %v after %v, expected one job within %v", jobCount, err, elapsed, maxLatency)
				}
				isStopped.Store(true)
				localWorker.Wait()
			})
		})
	}
}

// completeJobs runs firstStatement, which may be empty, and then updates each row of lockingQuery.
func completeJobs(ctx context.Context, worker *pgx.Conn, firstStatement, lockingQuery string) (jobCount int64, err error) {
	err = pgx.BeginFunc(ctx, worker, func(transaction pgx.Tx) error {
		if _, err := transaction.Exec(ctx, firstStatement); err != nil {
			return err
		}
		rows, _ := transaction.Query(ctx, lockingQuery) // CollectRows reports the error.
		ids, err := pgx.CollectRows(rows, pgx.RowTo[int])
		for i := 0; i < len(ids) && err == nil; i++ {
			_, err = transaction.Exec(ctx, "UPDATE jobs SET state = state + 1 WHERE id = $1", ids[i])
			jobCount++
		}
		return err
	})
	return jobCount, err
}
