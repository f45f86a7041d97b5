package integration

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const selectBalance = "SELECT balance FROM accounts WHERE id = 1"

// failAttempts runs statements count times in a block, whose commit then fails because of interference.
func (c *lockTest) failAttempts(connection *pgx.Conn, count int, interference string, statements ...string) {
	c.t.Helper()
	for range count {
		c.expectCode(connection, "", "BEGIN")
		c.expectCode(connection, "", statements...)
		c.expectCode(c.observer, "", interference)
		c.expectCode(connection, "40001", "COMMIT")
		time.Sleep(time.Second)
	}
}

func TestRetryOfARejectedGuardCommitsBesideOtherUpdates(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		block := []string{"UPDATE accounts SET balance = balance - 500 WHERE id = 1 AND balance <= 900 AND balance >= 500", formatDeposit(2)}
		for _, buyer := range []*pgx.Conn{c.Connect(1), c.Connect(7)} {
			// A cross-region attempt fails only if its guard becomes true.
			c.failAttempts(buyer, 1, "UPDATE accounts SET balance = balance + 500 WHERE id = 1", block...)
			c.expectCode(c.observer, "", "UPDATE accounts SET balance = balance - 499 WHERE id = 1")
			c.expectCode(buyer, "", "BEGIN", block[0], block[1])
			c.expectCode(c.observer, "", formatDeposit(1))
			c.expectCode(c.Connect(2), "55P03", "SET lock_timeout = '1s'", "UPDATE accounts SET balance = balance + 500 WHERE id = 1")
			c.expectCode(buyer, "", "COMMIT")
		}
		servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT array_agg(balance ORDER BY id) = '{104,102,100}' FROM accounts")
	})
}

func TestThirdAttemptLocksTheRowThatItDependsOn(t *testing.T) {
	for name, read := range map[string]string{
		"stale read":     "/*+ max_staleness(5s) */ " + selectBalance,
		"rejected guard": "UPDATE accounts SET balance = balance - 500 WHERE id = 1 AND balance >= 500 RETURNING balance",
	} {
		t.Run(name, func(t *testing.T) {
			runLockTest(t, func(c *lockTest) {
				buyer := c.Connect(1)
				c.failAttempts(buyer, 2, formatDeposit(1), read, formatDeposit(2))
				c.expectCode(buyer, "", "BEGIN", read, formatDeposit(2))
				result := c.startStatements(c.Connect(2), formatDeposit(1))
				time.Sleep(200 * time.Millisecond)
				c.expectCode(buyer, "", "COMMIT")
				c.expectResult(result, "")
			})
		})
	}
}

func TestRetryAfterPriceChangesBlocksNoSchemaChange(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		const read, change = "SELECT price FROM prices WHERE id = 1", "UPDATE prices SET price = price + 1"
		buyer := c.Connect(1)
		c.failAttempts(buyer, 2, change, read, formatDeposit(2))
		c.expectCode(buyer, "", "BEGIN", read, formatDeposit(2))
		c.expectCode(c.observer, "", "CREATE TABLE unrelated (id int)")
		c.expectCode(buyer, "", "COMMIT", "SET local_only = on")
		c.failAttempts(buyer, 3, change, read, formatDeposit(2))
	})
}

// learnLock makes selectBalance lock its row in the blocks of node 1.
func (c *lockTest) learnLock() *pgx.Conn {
	connections := []*pgx.Conn{c.openSession(1, "BEGIN", selectBalance), c.openSession(1, "BEGIN", selectBalance)}
	c.expectCode(c.observer, "", formatDeposit(1))
	for _, connection := range connections {
		c.expectCode(connection, "40001", "UPDATE accounts SET balance = 7 WHERE id = 1", "COMMIT")
		c.expectCode(connection, "", "ROLLBACK")
	}
	return c.Connect(1)
}

func TestReadOnlyBlockWithASavepointTakesNoLearnedLock(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		reader := c.learnLock()
		c.expectCode(reader, "", "BEGIN READ ONLY", "SAVEPOINT s", selectBalance)
		c.expectCode(c.observer, "", formatAccountLock(1)+" NOWAIT")
		c.expectCode(reader, "", "COMMIT", "BEGIN", selectBalance)
		c.expectLocked(1)
	})
}

func TestLargeReaderWithALearnedLockCommits(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		reader := c.learnLock()
		c.expectCode(reader, "", "BEGIN", selectBalance,
			"SELECT sum((SELECT balance FROM accounts WHERE id = n)) FROM generate_series(2, 70000) n")
		c.expectCode(c.observer, "", formatDeposit(2))
		c.expectCode(reader, "", "COMMIT")
	})
}

func TestOldReadingBlockFailsOnlyForASecondUncertainRow(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 20 * time.Second} {
		runLockTest(t, func(c *lockTest) {
			writer := c.Connect(2)
			reader := c.openSession(1, "BEGIN READ ONLY", selectBalance)
			c.expectCode(writer, "", formatDeposit(1), formatDeposit(3))
			time.Sleep(pause)
			c.expectCode(writer, "", formatDeposit(2))
			servertest.WaitUntilTrue(c.t, reader, 0, "SELECT balance = 100 FROM accounts WHERE id = 2")
			c.expectCode(reader, "", "SELECT repeat('x', 1000) FROM accounts, generate_series(1, 2000) WHERE id = 2")
			// That change may have been acknowledged before the block began, as far as stored versions tell (S5).
			c.expectCode(reader, "40001", "SELECT balance FROM accounts WHERE id = 3")
		})
	}
}

func TestLongReaderOutlastsTheRestartOfItsReadReplica(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		replica := servertest.QueryValue[clusterid.NodeID](c.t, c.observer,
			"SELECT max(node) FROM regionsql.ranges, unnest(read_replicas) node WHERE table_name = 'accounts'")
		reader := c.openSession(7+replica%3, "BEGIN READ ONLY", selectBalance)
		time.Sleep(time.Second)
		c.expectCode(c.observer, "", formatDeposit(1), formatDeposit(2))
		time.Sleep(10 * time.Second)
		testutil.RequireNoError(c.t, c.GetServer(replica).Placement().Host.Engine.Flush())
		c.Restart(replica)
		c.WaitUntilReady(replica)
		time.Sleep(10 * time.Second)
		servertest.WaitUntilTrue(c.t, reader, 0, "SELECT balance = 100 FROM accounts WHERE id = 2")
	})
}
