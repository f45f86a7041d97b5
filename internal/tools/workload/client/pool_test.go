package client_test

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/workloadtest"
)

// countWorkingConnections acquires all that pool provides, and counts by node those that answer a query.
func countWorkingConnections(pool *client.Pool) (counts [3]int) {
	for {
		conn, err := pool.Acquire(100 * time.Millisecond)
		if errors.Is(err, client.ErrNoConnection) {
			return counts
		}
		defer pool.Release(conn)
		conn.SetDeadline(time.Now().Add(time.Minute))
		if _, err := conn.Query("SELECT 1"); err == nil {
			counts[conn.Node.ID-1]++
		}
	}
}

func TestPoolGrowsToItsLimitAndReconnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}})
		pool, err := workloadtest.DescribeCluster(cluster).OpenPool(t.Context(), "us-east", 3, 3, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer pool.Close()
		requireCounts := func(expected [3]int) {
			t.Helper()
			if counts := countWorkingConnections(pool); counts != expected {
				t.Errorf("working connections by node: %v, expected %v", counts, expected)
			}
		}
		requireCounts([3]int{2, 2, 2})
		cluster.Kill(3)
		requireCounts([3]int{2, 2, 0})
		cluster.Restart(3)
		cluster.WaitUntilReady(3)
		time.Sleep(10 * time.Second)
		requireCounts([3]int{2, 2, 2})
	})
}

func TestContinuedWorkGoesFirstAndNewWorkTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}})
		pool, err := workloadtest.DescribeCluster(cluster).OpenPool(t.Context(), "us-east", 3, 0, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer pool.Close()
		// Three callers hold the pool for a second. Three of new work, then three of continued work, wait.
		var callers sync.WaitGroup
		for index := range 9 {
			priority := [...]client.Priority{client.NewWork, client.NewWork, client.ContinuedWork}[index/3]
			callers.Go(func() {
				conn, err := pool.AcquireFor(priority, 1500*time.Millisecond)
				if errors.Is(err, client.ErrNoConnection) != (index/3 == 1) {
					t.Errorf("caller %d: error %v", index, err)
				}
				if err == nil {
					time.Sleep(time.Second)
					pool.Release(conn)
				}
			})
			synctest.Wait()
		}
		callers.Wait()
	})
}
