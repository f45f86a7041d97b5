//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
)

// A waiter for a row lock or an advisory lock is refused after unavailableTimeout.
func TestTableLockWaiterInACutOffRegionStillGetsALateRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lockTable, unavailableTimeout, minExcess = "BEGIN; LOCK TABLE stock IN EXCLUSIVE MODE", 5 * time.Second, time.Second
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		holder, waiter := cluster.Connect(1), cluster.Connect(3)
		servertest.Execute(t, holder, "CREATE TABLE stock (id int PRIMARY KEY)")
		servertest.Execute(t, waiter, "SET unavailable_timeout = '"+unavailableTimeout.String()+"'")
		time.Sleep(3 * time.Second)
		servertest.Execute(t, holder, lockTable)
		result := make(chan error)
		go func() {
			_, err := waiter.Exec(t.Context(), lockTable)
			result <- err
		}()
		time.Sleep(600 * time.Millisecond) // The first deadlock check follows the cut.
		cluster.Isolate(3)
		startTime := time.Now()
		err := <-result
		if duration := time.Since(startTime); servertest.GetSQLState(err) != pgerror.RegionUnavailable || duration < unavailableTimeout+minExcess {
			t.Errorf("duration %v and error %v, expected a late 58R01; %s", duration, err, removalHint)
		}
	})
}
