package integration

import (
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

const lockDuration = 70 * time.Millisecond

// runSlowBlock keeps row 1 locked for lockDuration, and returns the SQLSTATE and the latency of its block.
func (c *lockTest) runSlowBlock(connection *pgx.Conn) (string, time.Duration) {
	startedAt := time.Now()
	err := <-c.startStatements(connection, "BEGIN", formatAccountLock(1))
	if err == nil {
		time.Sleep(lockDuration)
		err = <-c.startStatements(connection, formatDeposit(1), "COMMIT")
	}
	return servertest.GetSQLState(err), time.Since(startedAt)
}

func (c *lockTest) connectLocally(count int) (connections []*pgx.Conn) {
	for i := range count {
		connections = append(connections, c.Connect(clusterid.NodeID(1+i%3)))
	}
	return connections
}

func TestOverloadedLockQueueRefusesItsExcessAtOnce(t *testing.T) {
	const duration, maxLatency = 8 * time.Second, 3 * time.Second
	for _, overloadFactor := range []time.Duration{2, 4} {
		runLockTest(t, func(c *lockTest) {
			interval := lockDuration / overloadFactor
			var blocks sync.WaitGroup
			connections := c.connectLocally(int(duration / interval))
			startedAt := time.Now()
			for _, connection := range connections {
				blocks.Go(func() {
					code, latency := c.runSlowBlock(connection)
					if isTimely := code == "" && latency < maxLatency || code == "53000" && latency < lockDuration; !isTimely {
						t.Errorf("at %d times the capacity, got SQLSTATE %q after %v", overloadFactor, code, latency)
					}
				})
				time.Sleep(interval)
			}
			blocks.Wait()
			capacity := int(time.Since(startedAt) / lockDuration)
			if count := servertest.QueryValue[int](c.t, c.observer, selectBalance) - 100; count < capacity*9/10 {
				t.Errorf("%d blocks committed, expected 90%% of %d", count, capacity)
			}
		})
	}
}

func TestLockQueueOfAFixedNumberOfClientsRefusesNone(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		var clients sync.WaitGroup
		for _, connection := range c.connectLocally(64) {
			clients.Go(func() {
				for range 3 {
					if code, _ := c.runSlowBlock(connection); code != "" {
						t.Errorf("got SQLSTATE %q", code)
						return
					}
				}
			})
		}
		clients.Wait()
	})
}

func TestLockQueueBehindOneLongTransactionRefusesNone(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		holder := c.openSession(1, "BEGIN", formatAccountLock(1))
		var results []<-chan error
		for _, connection := range c.connectLocally(100) {
			results = append(results, c.startStatements(connection, "BEGIN", formatAccountLock(1), "COMMIT"))
			time.Sleep(100 * time.Millisecond)
		}
		c.expectCode(holder, "", "COMMIT")
		for _, result := range results {
			c.expectResult(result, "")
		}
	})
}
