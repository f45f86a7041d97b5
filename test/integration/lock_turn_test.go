package integration

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// retryRefusedBlock returns the number of attempts that statements need to commit, or zero if maxCount do not suffice.
func (c *lockTest) retryRefusedBlock(connection *pgx.Conn, maxCount int, statements []string) int {
	for count := 1; count <= maxCount; count++ {
		err := <-c.startStatements(connection, statements...)
		if err == nil {
			return count
		}
		if code := servertest.GetSQLState(err); code != pgerror.HotRowBudgetExceeded && code != "40001" {
			c.t.Errorf("%q: %v", statements, err)
		}
		servertest.Execute(c.t, connection, "ROLLBACK")
	}
	return 0
}

func TestRefusedBlocksTakeTurnsOnAHotRow(t *testing.T) {
	const buyerCount, commitCount, maxAttemptCount = 4, 3, 12
	const resetBalance, changeUser = "UPDATE accounts SET balance = 1000 WHERE id = 1", "UPDATE users SET email = email"
	for name, test := range map[string]struct {
		nodes []clusterid.NodeID
		block []string
	}{
		"remote lock":            {[]clusterid.NodeID{4, 5, 7}, []string{"BEGIN", formatAccountLock(1), resetBalance, "COMMIT"}},
		"remote read":            {[]clusterid.NodeID{4, 7}, []string{"BEGIN", selectBalance, resetBalance, "COMMIT"}},
		"savepoint":              {[]clusterid.NodeID{4, 7}, []string{"BEGIN", "SAVEPOINT s", resetBalance, "COMMIT"}},
		"local lock, then other": {[]clusterid.NodeID{1, 2}, []string{"BEGIN", resetBalance, changeUser, "COMMIT"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runLockTest(t, func(c *lockTest) {
				var buyers, lockers sync.WaitGroup
				var isDone atomic.Bool
				var delayedTime atomic.Int64
				for range buyerCount {
					buyer := c.Connect(3)
					buyers.Go(func() {
						for ; !isDone.Load(); time.Sleep(100 * time.Millisecond) {
							startedAt := time.Now()
							servertest.Execute(c.t, buyer, formatDeposit(1))
							delayedTime.Add(int64(time.Since(startedAt)))
						}
					})
				}
				// The first locks exhaust the budget.
				for range 2 {
					c.retryRefusedBlock(c.Connect(8), 1, []string{"BEGIN", resetBalance, "COMMIT"})
					time.Sleep(300 * time.Millisecond)
				}
				startedAt := time.Now()
				delayedTime.Store(0)
				for _, node := range test.nodes {
					locker := c.Connect(node)
					lockers.Go(func() {
						for range commitCount {
							if count := c.retryRefusedBlock(locker, maxAttemptCount, test.block); count < 2 {
								t.Errorf("node %d: got %d as the attempt that committed, expected 2 to %d", node, count, maxAttemptCount)
							}
						}
					})
				}
				lockers.Wait()
				isDone.Store(true)
				buyers.Wait()
				if delayed, total := time.Duration(delayedTime.Load()/buyerCount), time.Since(startedAt); delayed > total/2 {
					t.Errorf("the buyers waited for %v of %v, expected at most half", delayed, total)
				}
			})
		})
	}
}
