package integration

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

func formatWithdrawal(amount int) string {
	return fmt.Sprintf("UPDATE accounts SET balance = balance - %d WHERE id = 1 AND balance >= %[1]d", amount)
}

// startStarvingWithdrawal starts a withdrawal of the whole balance, which then waits only for a later hold of holder.
func (c *lockTest) startStarvingWithdrawal() (holder *pgx.Conn, result <-chan error) {
	c.t.Helper()
	first := c.openSession(1, "BEGIN", formatWithdrawal(1))
	result = c.startStatements(c.Connect(3), formatWithdrawal(100))
	time.Sleep(200 * time.Millisecond)
	holder = c.openSession(2, "BEGIN", formatWithdrawal(1))
	c.expectCode(first, "", "ROLLBACK")
	time.Sleep(200 * time.Millisecond)
	return holder, result
}

func TestRejectionAndDepositPassAStarvingWithdrawal(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		_, result := c.startStarvingWithdrawal()
		other := c.openSession(1, "SET lock_timeout = '100ms'", formatWithdrawal(500))
		c.expectCode(other, "55P03", formatWithdrawal(1))
		c.expectCode(other, "", formatDeposit(1))
		c.expectResult(result, "")
	})
}

func TestSessionLockCycleThroughQueueOrderIsNoDeadlock(t *testing.T) {
	for _, lock := range []string{"LOCK TABLE users", "SELECT pg_advisory_xact_lock(7)"} {
		runLockTest(t, func(c *lockTest) {
			locker := c.openSession(2, "BEGIN", lock)
			holder, result := c.startStarvingWithdrawal()
			queued := c.startStatements(holder, lock, "ROLLBACK")
			c.expectCode(locker, "", formatWithdrawal(1), "COMMIT")
			c.expectResult(queued, "")
			c.expectResult(result, "")
		})
	}
}
