//go:build knownissues

package knownissues

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// Row locks are in the leader's memory, and a transfer does not carry them.
func TestOrderlyRestartStillGivesALostRowLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 3})
		operator := cluster.Connect(1)
		servertest.Execute(t, operator, "CREATE TABLE stock (id int PRIMARY KEY, amount int); INSERT INTO stock VALUES (1, 100)")
		leader := servertest.QueryValue[clusterid.NodeID](t, operator, "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'stock'")
		holder := cluster.Connect(leader%3 + 1)
		commitAfter := func(action func()) error {
			servertest.Execute(t, holder, "BEGIN; SELECT FROM stock WHERE id = 1 FOR UPDATE")
			action()
			_, err := holder.Exec(t.Context(), "UPDATE stock SET amount = 0 WHERE id = 1; COMMIT")
			return err
		}
		if err := commitAfter(func() { time.Sleep(20 * time.Second) }); err != nil {
			t.Fatalf("without a restart: %v", err)
		}
		if err := commitAfter(func() { cluster.GetServer(leader).Drain(t.Context()) }); servertest.GetSQLState(err) != pgerrcode.SerializationFailure {
			t.Errorf("got %v, expected 40001; %s", err, removalHint)
		}
	})
}

// The lock has a lease, which lets its holder outlast an outage of the global log.
func TestDeadNodeStillGivesALongWaitForItsAdvisoryLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minWait = 30 * time.Second
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 3})
		holder, waiter := cluster.Connect(6), cluster.Connect(1)
		servertest.Execute(t, holder, "SELECT pg_advisory_lock(1)")
		cluster.Kill(6)
		startTime := time.Now()
		servertest.Execute(t, waiter, "SELECT pg_advisory_lock(1)")
		if duration := time.Since(startTime); duration < minWait {
			t.Errorf("the lock passed on after %v, expected at least %v; %s", duration, minWait, removalHint)
		}
	})
}

func TestBlockThatReadTheCatalogStillGivesAWaitOfAllSchemaChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		migrator, other := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, other, "SET lock_timeout = '5s'")
		servertest.Execute(t, migrator, "BEGIN; CREATE TABLE orders (id int)")
		servertest.Execute(t, other, "CREATE TABLE reviews (id int)")
		servertest.Execute(t, migrator, "ROLLBACK; BEGIN; SELECT FROM pg_class; CREATE TABLE orders (id int)")
		if _, err := other.Exec(t.Context(), "CREATE TABLE carts (id int)"); servertest.GetSQLState(err) != pgerrcode.LockNotAvailable {
			t.Errorf("got %v, expected 55P03; %s", err, removalHint)
		}
	})
}

func TestTableLockAfterACatalogQueryStillGivesAConflictWithoutAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		reader, migrator := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, migrator, "CREATE TABLE orders (id int)")
		lockAfter := func(statement string) error {
			servertest.Execute(t, reader, "BEGIN; SELECT FROM pg_class")
			defer servertest.Execute(t, reader, "ROLLBACK")
			servertest.Execute(t, migrator, statement)
			_, err := reader.Exec(t.Context(), "LOCK TABLE orders IN SHARE MODE; SELECT FROM pg_class")
			return err
		}
		if err := lockAfter("SELECT"); err != nil {
			t.Fatalf("without a schema change: %v", err)
		}
		if err := lockAfter("CREATE TABLE reviews (id int)"); servertest.GetSQLState(err) != pgerrcode.SerializationFailure {
			t.Errorf("got %v, expected 40001; %s", err, removalHint)
		}
	})
}

// A join tries one candidate for each request.
func TestJoinWithSkipLockedStillGivesARoundTripForEachRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lockedCount, maxDuration = 100, 3 * time.Second
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		holder, worker := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, holder, `CREATE TABLE queues (id int PRIMARY KEY); CREATE TABLE jobs (id int PRIMARY KEY, queue_id int);
			INSERT INTO queues VALUES (1); INSERT INTO jobs SELECT generate_series(1, 200), 1`)
		servertest.Execute(t, holder, fmt.Sprintf("BEGIN; SELECT FROM jobs WHERE id <= %d FOR UPDATE", lockedCount))
		measureClaim := func(tables string) time.Duration {
			startTime := time.Now()
			servertest.Execute(t, worker, "BEGIN; SELECT FROM "+tables+" ORDER BY jobs.id LIMIT 1 FOR UPDATE OF jobs SKIP LOCKED; ROLLBACK")
			return time.Since(startTime)
		}
		if plain, joined := measureClaim("jobs"), measureClaim("jobs JOIN queues ON queues.id = queue_id"); plain > maxDuration || joined <= maxDuration {
			t.Errorf("the claim took %v without a join and %v with it, expected only that to exceed %v; %s", plain, joined, maxDuration, removalHint)
		}
	})
}

// The third attempt locks the matching rows from its scan to its commit.
func TestWritingScanStillGivesAStallOfMatchingWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minStall = time.Second
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		reporter, writer := cluster.Connect(1), cluster.Connect(1)
		servertest.Execute(t, reporter, "CREATE TABLE orders (id int PRIMARY KEY, total int); CREATE TABLE reports (total bigint)")
		servertest.Execute(t, reporter, "INSERT INTO orders VALUES (0, 1)")
		orderID := 0
		measureSlowestInsert := func(filter string) (slowest time.Duration) {
			var inserts sync.WaitGroup
			var isStopped atomic.Bool
			inserts.Go(func() {
				for ; !isStopped.Load(); time.Sleep(20 * time.Millisecond) {
					orderID++
					startTime := time.Now()
					if _, err := writer.Exec(t.Context(), "INSERT INTO orders VALUES ($1, 1)", orderID); err != nil {
						t.Errorf("inserting order %d: %v", orderID, err)
					}
					slowest = max(slowest, time.Since(startTime))
				}
			})
			// The sleep stands for the duration of a large scan.
			_, err := reporter.Exec(t.Context(), "INSERT INTO reports SELECT sum(total) FROM orders "+filter+" HAVING pg_sleep(2 + 0 * count(*)) IS NOT NULL")
			isStopped.Store(true)
			inserts.Wait()
			if err != nil {
				t.Fatal(err)
			}
			return slowest
		}
		if filtered, matching := measureSlowestInsert("WHERE id <= 0"), measureSlowestInsert(""); filtered >= minStall || matching < minStall {
			t.Errorf("inserts took up to %v beside a filtered sum and %v beside one of all rows, expected only that to reach %v; %s",
				filtered, matching, minStall, removalHint)
		}
	})
}
