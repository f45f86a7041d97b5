package integration

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

const doubleBalance = "UPDATE accounts SET balance = 2 * balance WHERE id = 1"

func TestUpdateInABlockWaitsForACrossRegionEscrowUpdate(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		remote, updater := c.openSession(7, "BEGIN", formatDeposit(1)), c.openSession(1, "BEGIN")
		result := c.startStatements(updater, doubleBalance)
		time.Sleep(time.Second)
		c.expectCode(remote, "", "COMMIT")
		c.expectResult(result, "")
		c.expectCode(updater, "", "COMMIT")
		servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT balance = 202 FROM accounts WHERE id = 1")
	})
}

func TestNoWaitIgnoresTheLocksOfAnEndedTransaction(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		near, distant := c.Connect(1), c.Connect(7)
		for _, query := range []string{formatAccountLock(1), "SELECT FROM prices FOR UPDATE"} {
			for _, end := range []string{"ROLLBACK", "COMMIT"} {
				c.expectCode(distant, "", "BEGIN", query)
				c.expectCode(near, "55P03", query+" NOWAIT")
				c.expectCode(distant, "", end)
				c.expectCode(near, "", query+" NOWAIT")
			}
		}
		c.expectCode(distant, "", "BEGIN", formatDeposit(3), "ROLLBACK")
		c.expectCode(near, "", "BEGIN", "SELECT FROM accounts FOR UPDATE NOWAIT")
		time.Sleep(time.Second)
		c.expectLocked(1)
		c.expectLocked(3)
		c.expectCode(near, "", "COMMIT")
	})
}

func TestForwardedWaitersDoNotAllBecomeCrossRegionLocks(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		holder := c.openSession(2, "BEGIN", formatAccountLock(1))
		var results []<-chan error
		for range 40 {
			results = append(results, c.startStatements(c.Connect(7), formatDeposit(1)+" RETURNING balance"))
		}
		time.Sleep(7 * time.Second)
		c.expectCode(holder, "", "COMMIT")
		releasedAt := time.Now()
		for _, result := range results {
			c.expectResult(result, "")
		}
		if elapsed := time.Since(releasedAt); elapsed > 3*time.Second {
			c.t.Errorf("the waiters took %v of virtual time after the release", elapsed)
		}
		servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT balance = 140 FROM accounts WHERE id = 1")
	})
}

func TestLockTimeoutSpansTheAttemptsOfAForwardedStatement(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		c.openSession(2, "BEGIN", formatAccountLock(1))
		first, second := c.openSession(7, "SET lock_timeout = '5s'"), c.openSession(7, "SET lock_timeout = '5s'")
		for _, statement := range []string{doubleBalance, formatDeposit(1)} {
			startedAt := time.Now()
			for _, result := range []<-chan error{c.startStatements(first, statement), c.startStatements(second, statement)} {
				c.expectResult(result, "55P03")
				if elapsed := time.Since(startedAt); elapsed < 5*time.Second || elapsed > 6*time.Second {
					c.t.Errorf("%s: got 55P03 after %v of virtual time, expected 5 to 6 s", statement, elapsed)
				}
			}
		}
	})
}

func TestRejectionsBesideHoldsOnTheSameRowDoNotDeadlock(t *testing.T) {
	const rejected = "UPDATE accounts SET balance = balance - 500 WHERE id = 1 AND balance <= 900 AND balance >= 500"
	runLockTest(t, func(c *lockTest) {
		for _, node := range []clusterid.NodeID{1, 7} {
			first := c.openSession(node, "BEGIN", rejected, formatDeposit(1))
			second := c.openSession(node+1, "BEGIN", formatDeposit(1), rejected)
			result := c.startStatements(first, "COMMIT")
			c.expectCode(second, "", "COMMIT")
			c.expectResult(result, "")
		}
		// The commit still depends on the rejection, and on a query of the counter.
		for _, test := range [][2]string{
			{selectBalance, formatDeposit(1)}, {"SELECT 1", "UPDATE accounts SET balance = balance + 395 WHERE id = 1"},
		} {
			c.failAttempts(c.Connect(1), 1, test[1], test[0], rejected, formatDeposit(1))
		}
		servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT balance = 500 FROM accounts WHERE id = 1")
	})
}

func TestThirdAttemptLocksTheRowThatViolatesACheck(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		buyer := c.openSession(1, "ALTER TABLE accounts ADD CHECK (balance >= 0)")
		for _, code := range []string{"40001", "40001", ""} {
			c.expectCode(buyer, "23514",
				"BEGIN", formatDeposit(2), "SAVEPOINT s", "UPDATE accounts SET balance = balance - 500 WHERE id = 1")
			deposit := c.startStatements(c.observer, formatDeposit(1))
			time.Sleep(time.Second)
			c.expectCode(buyer, code, "ROLLBACK TO s", "COMMIT")
			c.expectResult(deposit, "")
		}
	})
}

func TestLateWithdrawalDoesNotFailTheLoserOfARaceForAUniqueKey(t *testing.T) {
	const insert = "INSERT INTO users VALUES ('same')"
	runLockTest(t, func(c *lockTest) {
		winner := c.openSession(1, "BEGIN", "INSERT INTO users VALUES ('winner')")
		loser := c.openSession(4, "BEGIN", "INSERT INTO users VALUES ('loser')")
		lost := c.startStatements(loser, insert)
		time.Sleep(10 * time.Millisecond)
		won := c.startStatements(winner, insert, "COMMIT")
		// The loser has locked the key in the third region, where its withdrawal will be late.
		time.Sleep(c.RoundTrip)
		for _, isBlocked := range []bool{true, false} {
			for node := clusterid.NodeID(7); node <= 9; node++ {
				c.Network.SetBlocked(servertest.GetHost(4), servertest.GetHost(node), isBlocked)
			}
			time.Sleep(800 * time.Millisecond)
		}
		c.expectResult(won, "")
		c.expectResult(lost, "23505")
	})
}
