package shop

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/tools/workload/client"
)

func TestWaitForAConnectionLeavesTheTimeoutWhole(t *testing.T) {
	runWithShop(t, singleNode, func(s *testShop) {
		pool, err := s.target.OpenPool(s.Context(), "us-east", 1, 0, nil)
		if err != nil {
			s.Fatal(err)
		}
		defer pool.Close()
		held, err := pool.Acquire(time.Second)
		if err != nil {
			s.Fatal(err)
		}
		time.AfterFunc(operationTimeout-time.Second, func() { pool.Release(held) })
		err = new(run).retry(pool, client.ContinuedWork, func(conn *client.Conn) error {
			_, err := conn.QueryText("SELECT pg_sleep(2)")
			return err
		})
		if err != nil {
			s.Errorf("a statement of 2 s failed after it had waited for a connection: %v", err)
		}
		synctest.Wait()
	})
}

func TestPoolsGrowWithTheRateUpToTheLimitOfAProcess(t *testing.T) {
	target := &client.Target{Regions: []string{"us-east"}}
	for rate, expected := range map[float64]int{100: 400, 660: 2640, 25_000: maxRateGrowth * 8 / OperationsPerCheckout} {
		driver := &regionDriver{rate: rate, run: &run{
			checker: &checker{regions: target.Regions}, target: target, config: Config{Rate: rate, ShardCount: 1}}}
		if growth := driver.computeRateGrowth(8); growth != expected {
			t.Errorf("the read pool at %v checkouts a second grows by %d, expected %d", rate, growth, expected)
		}
	}
}
