package integration

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// Both blocks use row 1 before the second row, but the buyer's hold on row 1 is deferred to its commit.
func TestDeferredHoldDoesNotDeadlockWithLocksInTheSameOrder(t *testing.T) {
	const schema = `CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (2, 100);
		CREATE TABLE other_group (id int PRIMARY KEY, n int) WITH (read_replicas = 0); INSERT INTO other_group VALUES (2, 100)`
	for _, table := range []string{"stock", "other_group"} {
		t.Run(table, func(t *testing.T) {
			runSingleRegionTest(t, schema, func(t *testing.T, connections []*pgx.Conn) {
				c := &lockTest{t: t}
				for index, buyer := range connections {
					if !trainDeferral(t, buyer) {
						t.Fatalf("the decrement on node %d made a call to another node, expected none", index+1)
					}
					locker := connections[(index+1)%len(connections)]
					c.expectCode(buyer, "", "BEGIN", decrementStock, fmt.Sprintf("UPDATE %s SET n = n - 1 WHERE id = 2", table))
					lockerCommit := c.startStatements(locker, "BEGIN", "SELECT n FROM stock WHERE id = 1 FOR UPDATE",
						fmt.Sprintf("SELECT n FROM %s WHERE id = 2 FOR UPDATE", table), "COMMIT")
					time.Sleep(50 * time.Millisecond)
					c.expectCode(buyer, "", "COMMIT")
					c.expectResult(lockerCommit, "")
				}
				servertest.WaitUntilTrue(t, connections[0], 0, fmt.Sprintf("SELECT n = 97 FROM %s WHERE id = 2", table))
			})
		})
	}
}

// The buyer's exclusive lock is part of the cycle, so giving up its holds does not end it. This is a known issue:
// without the deferral, the locker would have waited for row 1.
func TestDeadlockOfADeferredHoldAndALockIsReported(t *testing.T) {
	runSingleRegionTest(t, "CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (2, 100)", func(t *testing.T, connections []*pgx.Conn) {
		const lockSecondRow = "SELECT n FROM stock WHERE id = 2 FOR UPDATE"
		c, deadlockCount := &lockTest{t: t}, 0
		// The leader's own gateway defers no hold.
		for index, buyer := range connections {
			trainDeferral(t, buyer)
			locker := connections[(index+1)%len(connections)]
			c.expectCode(buyer, "", "BEGIN", decrementStock, lockSecondRow)
			time.Sleep(100 * time.Millisecond)
			lockerCommit := c.startStatements(locker, "BEGIN", "SELECT n FROM stock WHERE id = 1 FOR UPDATE", lockSecondRow, "COMMIT")
			time.Sleep(50 * time.Millisecond)
			c.expectCode(buyer, "", "COMMIT")
			if err := <-lockerCommit; servertest.GetSQLState(err) == "40P01" {
				deadlockCount++
				c.expectCode(locker, "", "ROLLBACK")
			} else if err != nil {
				t.Fatal(err)
			}
		}
		if deadlockCount == 0 {
			t.Error("no locker got 40P01; if that is fixed, remove this test here and from docs/known-issues.md")
		}
	})
}
