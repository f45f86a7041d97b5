package integration

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

const (
	// Tables with different read_replicas share no group.
	createStockInOtherGroup = "CREATE TABLE stock (id int PRIMARY KEY, quantity int) WITH (read_replicas = 0); INSERT INTO stock VALUES (1, 0)"
	restock                 = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1"
	lockStock               = "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE"
)

// openBlockBesideHolds makes row 1 hot. It returns a cross-region block with holds on rows 1 and 2, and a local
// block that has run statements meanwhile.
func (c *lockTest) openBlockBesideHolds(statements ...string) (remote, local *pgx.Conn) {
	c.t.Helper()
	remote, local = c.openSession(7, "BEGIN", formatDeposit(1), formatDeposit(2)), c.Connect(1)
	for range 4 {
		c.expectCode(local, "", formatDeposit(1))
	}
	c.expectCode(local, "", "BEGIN", "SET LOCAL lock_timeout = '100ms'")
	c.expectCode(local, "", statements...)
	return remote, local
}

func TestBlockWithAHotRowPrecedesCrossRegionHolds(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		remote, local := c.openBlockBesideHolds(formatAccountLock(1), formatAccountLock(2), doubleBalance)
		c.expectCode(local, "", "COMMIT")
		c.expectCode(remote, "", "COMMIT")
		servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT balance = 209 FROM accounts WHERE id = 1")
	})
}

func TestCommitsOnHotRowsAreAlignedWhileBlocksLockSeveral(t *testing.T) {
	const buyerCount, spacing = 10, 37 * time.Millisecond
	for lockCount, areAligned := range map[int]bool{1: false, 2: true} {
		runLockTest(t, func(c *lockTest) {
			remote, local := c.openBlockBesideHolds([]string{formatAccountLock(1), formatAccountLock(2)}[:lockCount]...)
			c.expectCode(local, "", "ROLLBACK")
			c.expectCode(remote, "", "ROLLBACK")
			var buyers []*pgx.Conn
			for range buyerCount {
				buyers = append(buyers, c.Connect(7))
			}
			var results []<-chan error
			for _, buyer := range buyers {
				c.expectCode(local, "", formatDeposit(1))
				results = append(results, c.startStatements(buyer, "BEGIN", formatDeposit(1), "COMMIT"))
				time.Sleep(spacing)
			}
			var previous time.Time
			batchCount := 0
			for _, result := range results {
				if c.expectResult(result, ""); time.Since(previous) > spacing/2 {
					batchCount++
				}
				previous = time.Now()
			}
			if (batchCount <= 4) != areAligned {
				t.Errorf("after a block with %d locks, %d commits ended at %d times", lockCount, buyerCount, batchCount)
			}
		})
	}
}

func TestCommitFailsAfterAHoldCommitsUnderItsLock(t *testing.T) {
	const lockWithoutCounter = "SELECT FROM accounts WHERE id IN (1, 2) FOR UPDATE"
	for name, statements := range map[string][]string{
		"no write":             {formatAccountLock(1)},
		"write of the row":     {doubleBalance},
		"unread counter":       {lockWithoutCounter},
		"write of another row": {lockWithoutCounter, formatDeposit(3)},
		"lock after rollback":  {"SAVEPOINT s", doubleBalance, "ROLLBACK TO s", lockWithoutCounter, formatDeposit(3)},
	} {
		t.Run(name, func(t *testing.T) {
			for _, delay := range []time.Duration{0, 2 * time.Second} {
				runLockTest(t, func(c *lockTest) {
					remote, local := c.openBlockBesideHolds(statements...)
					c.expectCode(remote, "", "COMMIT")
					time.Sleep(delay)
					c.expectCode(local, "40001", "COMMIT")
				})
			}
		})
	}
}

// A flush removes the versions that would show whether a hold has committed under the lock.
func TestPrecedingLockIsVerifiedAfterAFlush(t *testing.T) {
	for name, statements := range map[string][]string{
		"no write":             {formatAccountLock(1)},
		"write of the row":     {doubleBalance},
		"write of another row": {formatAccountLock(1), formatDeposit(3)},
		"unread counter":       {"SELECT FROM accounts WHERE id IN (1, 2) FOR UPDATE"},
	} {
		for remoteEnd, expectedCode := range map[string]string{"ROLLBACK": "", "SELECT 1": "", "COMMIT": "40001"} {
			t.Run(name+"/"+remoteEnd, func(t *testing.T) {
				runLockTest(t, func(c *lockTest) {
					remote, local := c.openBlockBesideHolds(statements...)
					c.expectCode(remote, "", remoteEnd)
					for range 20 {
						c.expectCode(c.observer, "", formatDeposit(3))
						time.Sleep(time.Second)
					}
					c.expectCode(local, expectedCode, "COMMIT")
				})
			})
		}
	}
}

func TestLockPrecedesALocalHoldAfterItsStall(t *testing.T) {
	for statement, expectedBalance := range map[string]string{formatAccountLock(1): "105", doubleBalance: "209"} {
		runLockTest(t, func(c *lockTest) {
			remote := c.openSession(7, "BEGIN", formatDeposit(2))
			buyer, locker := c.openSession(2, "BEGIN", formatDeposit(1)), c.Connect(1)
			buyerCommit := c.startStatements(buyer, formatAccountLock(2), "COMMIT")
			time.Sleep(500 * time.Millisecond)
			for range 4 {
				c.expectCode(locker, "", formatDeposit(1))
			}
			c.expectCode(locker, "", "BEGIN", "SET LOCAL lock_timeout = '100ms'", formatAccountLock(1))
			c.expectCode(remote, "", "COMMIT")
			time.Sleep(200 * time.Millisecond)
			c.expectCode(locker, "", statement, "COMMIT")
			c.expectResult(buyerCommit, "")
			servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT balance = "+expectedBalance+" FROM accounts WHERE id = 1")
		})
	}
}

// The buyer's stall in another group ends with a timeout, so only its commit can wait for the locker.
func TestCommitOfAStalledHoldWaitsForAPrecedingLock(t *testing.T) {
	for statement, expectedBalance := range map[string]string{formatAccountLock(1): "105", doubleBalance: "209"} {
		runLockTest(t, func(c *lockTest) {
			c.expectCode(c.observer, "", createStockInOtherGroup)
			remote := c.openSession(7, "BEGIN", restock)
			buyer, locker := c.openSession(2, "BEGIN", formatDeposit(1)), c.Connect(1)
			stalled := c.startStatements(buyer, "SAVEPOINT s", "SET LOCAL lock_timeout = '700ms'", lockStock)
			time.Sleep(500 * time.Millisecond)
			for range 4 {
				c.expectCode(locker, "", formatDeposit(1))
			}
			c.expectCode(locker, "", "BEGIN", "SET LOCAL lock_timeout = '100ms'", formatAccountLock(1))
			c.expectResult(stalled, "55P03")
			c.expectCode(remote, "", "COMMIT")
			buyerCommit := c.startStatements(buyer, "ROLLBACK TO s", "COMMIT")
			time.Sleep(200 * time.Millisecond)
			if len(buyerCommit) != 0 {
				c.t.Errorf("the buyer's commit returned before the locker's, which continues with %q", statement)
			}
			c.expectCode(locker, "", statement, "COMMIT")
			c.expectResult(buyerCommit, "")
			servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT balance = "+expectedBalance+" FROM accounts WHERE id = 1")
		})
	}
}

// Both blocks use row 1 before a second row. The locker passes the buyer on row 1, so it must also get the second first.
func TestLockThatPrecedesAStalledHoldDoesNotDeadlock(t *testing.T) {
	for _, second := range []struct{ remote, buyer, locker string }{
		{formatDeposit(2), formatAccountLock(2), formatAccountLock(2)},
		{formatAccountLock(2), formatDeposit(2), formatAccountLock(2)},
		{restock, lockStock, lockStock},
		{lockStock, restock, lockStock},
	} {
		runLockTest(t, func(c *lockTest) {
			c.expectCode(c.observer, "", createStockInOtherGroup)
			remote := c.openSession(7, "BEGIN", second.remote)
			buyer, locker := c.openSession(2, "BEGIN", formatDeposit(1)), c.Connect(1)
			buyerCommit := c.startStatements(buyer, second.buyer, "COMMIT")
			time.Sleep(500 * time.Millisecond)
			for range 4 {
				c.expectCode(locker, "", formatDeposit(1))
			}
			c.expectCode(locker, "", "BEGIN", formatAccountLock(1))
			c.expectCode(remote, "", "COMMIT")
			time.Sleep(500 * time.Millisecond)
			c.expectCode(locker, "", second.locker, "COMMIT")
			c.expectResult(buyerCommit, "")
		})
	}
}

func TestLockDoesNotPrecedeAHoldAfterItsStallHasEnded(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		c.expectCode(c.observer, "", createStockInOtherGroup)
		remote := c.openSession(7, "BEGIN", restock)
		buyer, locker := c.openSession(2, "BEGIN", formatDeposit(1)), c.Connect(1)
		stalled := c.startStatements(buyer, lockStock)
		time.Sleep(500 * time.Millisecond)
		c.expectCode(remote, "", "COMMIT")
		c.expectResult(stalled, "")
		for range 4 {
			c.expectCode(locker, "", formatDeposit(1))
		}
		lockerCommit := c.startStatements(locker, "BEGIN", formatAccountLock(1), lockStock, "COMMIT")
		time.Sleep(500 * time.Millisecond)
		c.expectCode(buyer, "", "COMMIT")
		c.expectResult(lockerCommit, "")
	})
}
