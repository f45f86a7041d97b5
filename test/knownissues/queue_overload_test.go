//go:build knownissues

package knownissues

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

// measureRemoteArrivals runs one block with statement every 100 ms, each on its own connection to a remote region.
func measureRemoteArrivals(t *testing.T, statement string) (refusalCount int, maxLatency time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const arrivalCount, interval = 64, 100 * time.Millisecond
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE jobs (id int PRIMARY KEY, owner text);
			INSERT INTO jobs SELECT generate_series(1, 100), ''`)
		var connections []*pgx.Conn
		for range arrivalCount {
			connections = append(connections, cluster.Connect(3))
		}
		var blocks sync.WaitGroup
		var mutex sync.Mutex
		for _, connection := range connections {
			servertest.Execute(t, connection, "BEGIN")
			blocks.Go(func() {
				startTime := time.Now()
				_, err := connection.Exec(t.Context(), statement)
				if err == nil {
					_, err = connection.Exec(t.Context(), "COMMIT")
				}
				mutex.Lock()
				defer mutex.Unlock()
				maxLatency = max(maxLatency, time.Since(startTime))
				if servertest.GetSQLState(err) == pgerrcode.InsufficientResources {
					refusalCount++
				} else if err != nil {
					t.Errorf("%s: %v", statement, err)
				}
			})
			time.Sleep(interval)
		}
		blocks.Wait()
	})
	return refusalCount, maxLatency
}

// Overload is measured for each row, and the waiters move on to the next row after one grant.
func TestRemoteWorkersWithoutSkipLockedStillGiveAnUnboundedWait(t *testing.T) {
	const minLatency = 20 * time.Second
	if count, latency := measureRemoteArrivals(t, "UPDATE jobs SET owner = md5(owner) WHERE id = 1"); count == 0 {
		t.Fatalf("on one row, no block was refused, and the slowest took %v", latency)
	}
	count, latency := measureRemoteArrivals(t, "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE)")
	if count > 0 || latency < minLatency {
		t.Errorf("got %d refusals and a latency of %v, expected none and at least %v; %s", count, latency, minLatency, removalHint)
	}
}
