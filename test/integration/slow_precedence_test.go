package integration

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// The prepares of node 10 take longer than the global log is decided ahead, so they cannot precede a hold.
func TestCommitThatIsTooSlowToPrecedeAHoldWaitsForIt(t *testing.T) {
	runLockTest(t, func(c *lockTest) {
		c.expectCode(c.observer, "", `CREATE TABLE stock (id int PRIMARY KEY, available int) WITH (home_region = 'eu-west');
			CREATE TABLE reports (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 0)`, "INSERT INTO stock VALUES (1, 100)")
		gateway := c.AddNode("eu-west")
		for _, node := range []clusterid.NodeID{7, 8, 9} {
			c.Network.SetRoundTrip(servertest.GetHost(gateway), servertest.GetHost(node), 160*time.Millisecond)
		}
		reporter := c.openSession(gateway, "SET unavailable_timeout = '2s'", "INSERT INTO reports VALUES (0)")
		// An active global log has a shorter lead time than an idle one.
		updated := c.startStatements(c.observer, slices.Repeat([]string{"UPDATE prices SET price = price + 1"}, 30)...)
		time.Sleep(4 * time.Second)
		buyer := c.openSession(1, "BEGIN", "UPDATE stock SET available = available - 1 WHERE id = 1")
		committed := c.startStatements(reporter, "BEGIN", "SELECT available FROM stock WHERE id = 1", "INSERT INTO reports VALUES (1)", "COMMIT")
		time.Sleep(4 * time.Second)
		if len(committed) > 0 {
			t.Fatalf("the commit ended with %v, expected it to wait for the hold", <-committed)
		}
		c.expectCode(buyer, "", "ROLLBACK")
		c.expectResult(committed, "")
		c.expectResult(updated, "")
	})
}
