package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestPgLocksIdentifiesABlockerOnAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		holder, waiter, observer := cluster.Connect(1), cluster.Connect(2), cluster.Connect(3)
		servertest.Execute(t, holder, "CREATE USER clerk; CREATE TABLE items (id int PRIMARY KEY, units int); INSERT INTO items VALUES (7, 0), (8, 0)")
		// That global transaction keeps its locks until the leader's next sweep for settled commits.
		servertest.WaitUntilTrue(t, observer, 100*time.Millisecond, "SELECT count(*) = 0 FROM pg_locks")
		servertest.Execute(t, holder, "BEGIN; SELECT FROM items WHERE id = 7 FOR UPDATE; UPDATE items SET units = units + 1 WHERE id = 8")
		waiterError := make(chan error, 1)
		go func() {
			_, err := waiter.Exec(t.Context(), "DELETE FROM items WHERE id = 7")
			waiterError <- err
		}()
		servertest.WaitUntilTrue(t, observer, time.Second, `SELECT string_agg(concat_ws(' ', key, mode, granted, pid = $1), ', ' ORDER BY key, granted) = $2
			FROM pg_locks WHERE locktype = 'tuple' AND relation = 'items'::regclass AND home_region = 'us-east'`,
			holder.PgConn().PID(), "7 ExclusiveLock f f, 7 ExclusiveLock t t, 8 EscrowLock t t")

		servertest.Execute(t, observer, "SET ROLE clerk")
		servertest.WaitUntilTrue(t, observer, 0, "SELECT count(*) = 3 AND count(key) = 0 FROM pg_locks")
		servertest.Execute(t, observer, "RESET ROLE; SELECT pg_terminate_backend(pid) FROM pg_locks WHERE key = '7' AND granted")
		testutil.RequireNoError(t, <-waiterError)
		servertest.WaitUntilTrue(t, observer, time.Second, "SELECT count(*) = 0 FROM pg_locks")
	})
}
