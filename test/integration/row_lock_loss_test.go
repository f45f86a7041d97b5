package integration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// lockTest is a cluster with a table of three rows in us-east. Nodes 1, 4 and 7 are in different regions.
type lockTest struct {
	*servertest.Cluster
	t        *testing.T
	observer *pgx.Conn
}

func runLockTest(t *testing.T, test func(c *lockTest)) {
	synctest.Test(t, func(t *testing.T) {
		c := &lockTest{Cluster: servertest.Start(t, servertest.Options{}), t: t}
		c.observer = c.openSession(5, `CREATE TABLE accounts (id int PRIMARY KEY, balance int);
			CREATE TABLE prices (id int PRIMARY KEY, price int) WITH (locality = 'global');
			CREATE TABLE users (email text PRIMARY KEY, region text DEFAULT gateway_region())
				WITH (locality = 'regional_by_row', region_column = 'region');
			INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100);
			INSERT INTO prices VALUES (1, 1); INSERT INTO users VALUES ('first')`)
		time.Sleep(time.Second)
		test(c)
	})
}

func (c *lockTest) openSession(node clusterid.NodeID, statements ...string) *pgx.Conn {
	c.t.Helper()
	connection := c.Connect(node)
	c.expectCode(connection, "", statements...)
	return connection
}

// startStatements runs statements one at a time, up to the first error, which it sends to the result.
func (c *lockTest) startStatements(connection *pgx.Conn, statements ...string) <-chan error {
	result := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < len(statements) && err == nil; i++ {
			_, err = connection.Exec(c.t.Context(), statements[i])
		}
		result <- err
	}()
	return result
}

func (c *lockTest) expectResult(result <-chan error, code string) {
	c.t.Helper()
	select {
	case err := <-result:
		if servertest.GetSQLState(err) != code || (err == nil) != (code == "") {
			c.t.Fatalf("got %v, expected SQLSTATE %q", err, code)
		}
	case <-time.After(time.Minute):
		c.t.Fatalf("got no result, expected SQLSTATE %q", code)
	}
}

func (c *lockTest) expectCode(connection *pgx.Conn, code string, statements ...string) {
	c.t.Helper()
	c.expectResult(c.startStatements(connection, statements...), code)
}

func (c *lockTest) expectLocked(id int) {
	c.t.Helper()
	c.expectCode(c.observer, "55P03", formatAccountLock(id)+" NOWAIT")
}

func formatAccountLock(id int) string {
	return fmt.Sprintf("SELECT balance FROM accounts WHERE id = %d FOR UPDATE", id)
}

func formatDeposit(id int) string {
	return fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE id = %d", id)
}

func TestInterruptedLockRequestLeavesItsQueue(t *testing.T) {
	for setting, code := range map[string]string{"lock_timeout": "55P03", "statement_timeout": "57014"} {
		for _, request := range []string{formatAccountLock(2), formatDeposit(2), "SELECT FROM accounts ORDER BY id DESC FOR UPDATE"} {
			runLockTest(t, func(c *lockTest) {
				holder, idle := c.openSession(2, "BEGIN", formatAccountLock(2)), c.openSession(7, "BEGIN", formatAccountLock(1))
				c.expectCode(idle, code, "SAVEPOINT s", "SET LOCAL "+setting+" = '300ms'", request)
				c.expectCode(idle, "", "ROLLBACK TO s")
				time.Sleep(time.Second)
				c.expectCode(holder, "55P03", "SET LOCAL lock_timeout = '3s'", formatAccountLock(1))
				c.expectCode(holder, "", "ROLLBACK", "SET lock_timeout = '1s'", "UPDATE accounts SET balance = 0 WHERE id > 1")
				c.expectLocked(1)
				c.expectCode(idle, "", formatAccountLock(2), formatDeposit(3), "COMMIT")
			})
		}
	}
}

func TestFailedNoWaitRequestKeepsNoLock(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		c.openSession(2, "BEGIN", formatAccountLock(3))
		refused := c.openSession(1, "BEGIN", formatAccountLock(1), "SAVEPOINT s")
		c.expectCode(refused, "55P03", "SELECT FROM accounts FOR UPDATE NOWAIT")
		c.expectLocked(1)
		c.expectCode(c.observer, "", formatAccountLock(2)+" NOWAIT")
	})
}

func TestDeadlockVictimWithASavepointUnblocksTheWinner(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		winner := c.openSession(1, "BEGIN", formatAccountLock(1))
		time.Sleep(time.Second)
		victim := c.openSession(2, "BEGIN", "SAVEPOINT s", formatAccountLock(2))
		result := c.startStatements(winner, formatAccountLock(2), "COMMIT")
		c.expectCode(victim, "40P01", formatAccountLock(1))
		c.expectResult(result, "")
	})
}

func TestCommitFailsAfterALockIsLostWithItsLeader(t *testing.T) {
	const insert = "INSERT INTO accounts VALUES (9, 0)"
	for name, statements := range map[string][]string{
		"unchanged row":        {"UPDATE accounts SET balance = balance WHERE id = 1"},
		"unchanged upsert":     {"INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 100"},
		"lock after rollback":  {"SAVEPOINT s", insert, formatAccountLock(1), "ROLLBACK TO s", formatAccountLock(1)},
		"write of another row": {formatAccountLock(1), insert},
		"lock after a write":   {insert, formatAccountLock(1)},
		"prices":               {"SELECT FROM prices WHERE id = 1 FOR UPDATE", "INSERT INTO prices VALUES (2, 2)"},
	} {
		t.Run(name, func(t *testing.T) {
			runLockTest(t, func(c *lockTest) {
				table := "accounts"
				if name == "prices" {
					table = name
				}
				holder := c.openSession(8, "BEGIN")
				c.expectCode(holder, "", statements...)
				c.Kill(servertest.QueryValue[clusterid.NodeID](c.t, c.observer,
					"SELECT leader_node_id FROM regionsql.ranges WHERE table_name = $1", table))
				time.Sleep(5 * time.Second)
				c.expectCode(holder, "40001", "COMMIT")
			})
		})
	}
}

func TestIdleHoldIsDroppedWithoutTheLocksOfItsTransaction(t *testing.T) {
	for _, node := range []clusterid.NodeID{1, 7} {
		runLockTest(t, func(c *lockTest) {
			holder := c.openSession(node, "BEGIN", formatAccountLock(1), formatAccountLock(2), formatDeposit(1), formatDeposit(3))
			blocked := c.startStatements(c.Connect(2), "UPDATE accounts SET balance = 2 * balance WHERE id = 1")
			c.expectCode(c.Connect(3), "", "SET lock_timeout = '7s'", "UPDATE accounts SET balance = 0 WHERE id = 3")
			time.Sleep(10 * time.Second)
			c.expectLocked(2)
			c.expectCode(holder, "", "COMMIT")
			c.expectResult(blocked, "")
			servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT array_agg(balance ORDER BY id) = '{202,100,1}' FROM accounts")
		})
	}
}

func TestRaceForAUniqueKeyKeepsEarlierLocks(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		var results []<-chan error
		for _, racer := range []*pgx.Conn{c.openSession(1, "BEGIN", formatAccountLock(1)), c.openSession(7, "BEGIN", formatAccountLock(2))} {
			results = append(results,
				c.startStatements(racer, "INSERT INTO users VALUES ('same') ON CONFLICT DO NOTHING", "SELECT pg_sleep(5)", "COMMIT"))
		}
		time.Sleep(3 * time.Second)
		c.expectLocked(1)
		c.expectLocked(2)
		for _, result := range results {
			c.expectResult(result, "")
		}
	})
}

func TestDeadlockOfAUniqueKeyAndAnEarlierLockIsReported(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		winner := c.openSession(1, "BEGIN", "INSERT INTO users VALUES ('same')")
		victim := c.openSession(7, "BEGIN", formatAccountLock(1))
		result := c.startStatements(winner, formatAccountLock(1), "COMMIT")
		c.expectCode(victim, "40P01", "INSERT INTO users VALUES ('same')")
		c.expectResult(result, "")
	})
}

func TestStalledTransactionKeepsItsLockOnAHotRow(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		remote := c.openSession(7, "BEGIN", formatAccountLock(2))
		buyer := c.openSession(2, formatDeposit(1), formatDeposit(1), formatDeposit(1), formatDeposit(1), formatDeposit(1))
		result := c.startStatements(c.Connect(1), "BEGIN", formatAccountLock(1), formatAccountLock(2), "COMMIT")
		time.Sleep(200 * time.Millisecond)
		c.expectCode(buyer, "55P03", "SET lock_timeout = '1s'", formatDeposit(1))
		c.expectCode(remote, "", "COMMIT")
		c.expectResult(result, "")
	})
}

func TestForUpdateWaitsForACrossRegionEscrowUpdate(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		remote, locker := c.openSession(7, "BEGIN", formatDeposit(1)), c.openSession(1, "BEGIN")
		result := c.startStatements(locker, formatAccountLock(1))
		time.Sleep(time.Second)
		c.expectCode(remote, "", "COMMIT")
		c.expectResult(result, "")
		c.expectCode(locker, "", "UPDATE accounts SET balance = 2 * balance WHERE id = 1", "COMMIT")
		servertest.WaitUntilTrue(c.t, c.observer, 0, "SELECT balance = 202 FROM accounts WHERE id = 1")
	})
}

func TestAssigningACounterToItselfLocksTheRow(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		const lock = "UPDATE accounts SET balance = balance WHERE id = 1"
		c.openSession(1, "BEGIN", lock)
		c.expectCode(c.Connect(2), "55P03", "SET lock_timeout = '1s'", "BEGIN", lock)
	})
}

func TestNoWaitIgnoresTheLocksOfAnAcknowledgedGlobalCommit(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		connection := c.Connect(servertest.QueryValue[clusterid.NodeID](c.t, c.observer,
			"SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'prices'"))
		for range 10 {
			c.expectCode(connection, "", "UPDATE prices SET price = price + 1", "SELECT FROM prices FOR UPDATE NOWAIT")
		}
	})
}

func TestCommitFailsAfterALockedTableIsRewritten(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		for _, test := range []struct{ change, code string }{
			{"ALTER TABLE accounts ADD note text", ""},
			{"CREATE INDEX ON accounts (note)", ""},
			{"TRUNCATE prices", ""},
			{"ALTER TABLE accounts ALTER balance TYPE numeric(10,2)", "40001"},
			{"ALTER TABLE accounts SET (read_replicas = 0)", "40001"},
			{"ALTER TABLE accounts SET (home_region = 'eu-west')", "40001"},
			{"TRUNCATE accounts; INSERT INTO accounts VALUES (1, 1)", "40001"},
			{"DROP TABLE accounts", "40001"},
		} {
			c.t.Log(test.change)
			holder := c.openSession(1, "BEGIN", "SELECT FROM prices", formatAccountLock(1))
			c.expectCode(c.observer, "", test.change)
			c.expectCode(holder, test.code, "SELECT 1", "COMMIT")
		}
	})
}

func TestLaterStatementsDoNotHideTheRewriteOfALockedTable(t *testing.T) {
	for _, change := range []string{
		"ALTER TABLE accounts ALTER balance TYPE numeric(10,2)", "TRUNCATE accounts", "DROP TABLE accounts",
	} {
		t.Run(change, func(t *testing.T) {
			runLockTest(t, func(c *lockTest) {
				c.expectCode(c.observer, "", "CREATE TABLE notes (id int PRIMARY KEY)",
					"INSERT INTO accounts SELECT generate_series(4, 20), 100")
				var holders []*pgx.Conn
				statements := []string{
					"SELECT * FROM notes", "SELECT * FROM prices", "INSERT INTO notes VALUES (2)", "UPDATE prices SET price = 3",
					"SELECT FROM notes FOR UPDATE", "SELECT pg_advisory_xact_lock(1)", "LOCK notes", "CREATE TABLE other (id int)",
				}
				for index := range 2 * len(statements) {
					holder := c.openSession(1, "BEGIN", "SAVEPOINT s", formatAccountLock(index+1))
					if index >= len(statements) {
						c.expectCode(holder, "", "ROLLBACK TO s", formatAccountLock(index+1))
					}
					holders = append(holders, holder)
				}
				c.expectCode(c.observer, "", change, "INSERT INTO notes VALUES (1)", "UPDATE prices SET price = 2")
				for index, holder := range holders {
					statement := statements[index%len(statements)]
					if err := <-c.startStatements(holder, statement, "COMMIT"); servertest.GetSQLState(err) != "40001" {
						t.Errorf("%s: got %v, expected SQLSTATE 40001", statement, err)
					}
					c.expectCode(holder, "", "ROLLBACK")
				}
			})
		})
	}
}
