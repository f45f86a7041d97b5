//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// The move awaits the first bulk transaction and delays the second, whose row the first needs. No detector sees that cycle.
func TestMoveBesideBulkTransactionsStillGivesAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const load = "INSERT INTO events SELECT i, repeat('x', 2000) FROM generate_series($1::int, $1 + 2500) i"
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		first, second := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, first, `CREATE TABLE events (id int PRIMARY KEY, payload text);
			CREATE TABLE loads (id int PRIMARY KEY, name text); INSERT INTO loads VALUES (1, '')`)
		servertest.Execute(t, first, "BEGIN")
		servertest.Execute(t, first, load, 0)
		servertest.Execute(t, first, "INSERT INTO events VALUES (2501, '')")
		servertest.Execute(t, second, "SELECT regionsql.move_range('events', 1)")
		time.Sleep(2 * time.Second)
		servertest.Execute(t, second, "BEGIN; UPDATE loads SET name = 'b' WHERE id = 1")
		result, startTime := make(chan error, 1), time.Now()
		go func() {
			_, err := first.Exec(t.Context(), "UPDATE loads SET name = 'a' WHERE id = 1; COMMIT")
			result <- err
		}()
		servertest.Execute(t, second, load, 10000)
		servertest.Execute(t, second, "COMMIT")
		if err := <-result; err != nil {
			t.Fatal(err)
		}
		if duration := time.Since(startTime); duration < 5*time.Second {
			t.Errorf("both ended after %v; if that is fixed, remove this test here and from docs/known-issues.md", duration)
		}
	})
}
