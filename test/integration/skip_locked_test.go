package integration

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// claimJobs starts a block on worker, and returns the ids of query.
func claimJobs(t *testing.T, worker *pgx.Conn, query string) []int {
	t.Helper()
	servertest.Execute(t, worker, "BEGIN")
	rows, _ := worker.Query(t.Context(), query) // CollectRows reports the error.
	ids, err := pgx.CollectRows(rows, pgx.RowTo[int])
	testutil.RequireNoError(t, err)
	return ids
}

// Each request of the remote worker takes a round trip of at least 80 ms, so the latency bounds their number.
func TestSkipLockedPassesManyRowsInFewRequestsAndLocksNoSurplusRow(t *testing.T) {
	const lockedCount, maxLatency = 600, 3 * time.Second
	const byRow = "WITH (locality = 'regional_by_row', region_column = 'region')"
	for name, test := range map[string]struct{ options, index, clauses string }{
		"primary key":     {"", "", "ORDER BY id"},
		"reverse":         {"", "", "ORDER BY id DESC"},
		"filter":          {"", "", "WHERE state = 0 ORDER BY id"},
		"secondary index": {"", "CREATE INDEX ON jobs (state, priority)", "WHERE state = 0 ORDER BY priority"},
		"sort":            {"", "", "ORDER BY priority"},
		"several regions": {byRow, "", "WHERE state = 0 ORDER BY id"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				holder := cluster.Connect(1)
				servertest.Execute(t, holder, "CREATE TABLE jobs (id int PRIMARY KEY, priority int, state int, region text) "+test.options+";"+test.index)
				servertest.Execute(t, holder, `INSERT INTO jobs
					SELECT id, -id, 0, (ARRAY['us-east', 'us-west', 'eu-west'])[1 + id % 3] FROM generate_series(1, 700) id`)
				time.Sleep(5 * time.Second)
				query := "SELECT id FROM jobs " + test.clauses
				remaining := claimJobs(t, holder, query)[lockedCount:]
				servertest.Execute(t, holder, fmt.Sprintf("%s LIMIT %d FOR UPDATE", query, lockedCount))
				for _, limit := range []int{1, 5, 1} {
					worker, startTime := cluster.Connect(3), time.Now()
					actual := claimJobs(t, worker, fmt.Sprintf("%s LIMIT %d FOR UPDATE SKIP LOCKED", query, limit))
					if elapsed := time.Since(startTime); !slices.Equal(actual, remaining[:limit]) || elapsed > maxLatency {
						t.Fatalf("got the jobs %v after %v, expected %v within %v", actual, elapsed, remaining[:limit], maxLatency)
					}
					remaining = remaining[limit:]
				}
			})
		})
	}
}

// The local worker takes several jobs during each round trip of the remote one.
func TestRemoteWorkerThatSkipsLockedJobsDoesNotStarve(t *testing.T) {
	const query, maxLatency = "SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", time.Second
	for _, completion := range []string{"DELETE FROM jobs", "UPDATE jobs SET state = 1"} {
		t.Run(completion, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				local, remote := cluster.Connect(1), cluster.Connect(3)
				servertest.Execute(t, local, "CREATE TABLE jobs (id int PRIMARY KEY, state int); INSERT INTO jobs SELECT generate_series(1, 400), 0")
				var localWorker sync.WaitGroup
				var isStopped atomic.Bool
				localWorker.Go(func() {
					for ; !isStopped.Load(); time.Sleep(20 * time.Millisecond) {
						if _, err := local.Exec(t.Context(), completion+" WHERE id = ("+query+")"); err != nil {
							t.Errorf("the local worker failed: %v", err)
						}
					}
				})
				defer localWorker.Wait()
				defer isStopped.Store(true)
				time.Sleep(time.Second)
				startTime := time.Now()
				if ids := claimJobs(t, remote, query); len(ids) != 1 || time.Since(startTime) > maxLatency {
					t.Errorf("the remote worker got the jobs %v after %v, expected one within %v", ids, time.Since(startTime), maxLatency)
				}
			})
		})
	}
}

func TestLockingScanPassesDeletedRowsInFewRequests(t *testing.T) {
	const deletedCount, maxLatency = 600, time.Second
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		holder, remote := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, holder, "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 700)")
		time.Sleep(10 * time.Second)
		servertest.Execute(t, holder, fmt.Sprintf("BEGIN; DELETE FROM jobs WHERE id <= %d", deletedCount))
		var committer sync.WaitGroup
		defer committer.Wait()
		committer.Go(func() {
			time.Sleep(maxLatency / 2)
			if _, err := holder.Exec(t.Context(), "COMMIT"); err != nil {
				t.Errorf("the deletion failed: %v", err)
			}
		})
		startTime := time.Now()
		ids := claimJobs(t, remote, "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE")
		if elapsed := time.Since(startTime); !slices.Equal(ids, []int{deletedCount + 1}) || elapsed > maxLatency {
			t.Errorf("got the jobs %v after %v, expected job %d within %v", ids, elapsed, deletedCount+1, maxLatency)
		}
	})
}
