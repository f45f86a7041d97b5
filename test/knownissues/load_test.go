//go:build knownissues

package knownissues

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// client repeats a transaction through node, with one round trip for each of its statements.
type client struct {
	node       clusterid.NodeID
	statements []string
}

// sample is the result of one transaction. code is empty after a success, and otherwise the SQLSTATE or the text of the error.
type sample struct {
	code     string
	duration time.Duration
	endTime  time.Time
}

// createStock creates the table stock, with the ids 1 to 100 in each region.
func createStock(t *testing.T, cluster *servertest.Cluster) {
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, `CREATE TABLE stock (region text, id int, amount int, PRIMARY KEY (region, id))
		WITH (locality = 'regional_by_row', region_column = 'region')`)
	servertest.Execute(t, connection, "INSERT INTO stock SELECT region, id, 0 FROM unnest($1::text[]) region, generate_series(1, 100) id", cluster.Regions)
	time.Sleep(3 * time.Second)
}

// runTransaction stops at the first of statements that fails, and then rolls back.
func runTransaction(t *testing.T, connection *pgx.Conn, statements ...string) sample {
	startTime := time.Now()
	for _, statement := range statements {
		if _, err := connection.Exec(t.Context(), statement); err != nil {
			result := sample{cmp.Or(servertest.GetSQLState(err), err.Error()), time.Since(startTime), time.Now()}
			if _, rollbackErr := connection.Exec(t.Context(), "ROLLBACK"); rollbackErr != nil {
				t.Errorf("ROLLBACK after %v: %v", err, rollbackErr)
			}
			return result
		}
	}
	return sample{"", time.Since(startTime), time.Now()}
}

// recordClients runs clients until runScenario returns, and returns the samples of each.
func recordClients(t *testing.T, cluster *servertest.Cluster, clients []client, runScenario func()) [][]sample {
	const interval = 50 * time.Millisecond
	samples := make([][]sample, len(clients))
	var isFinished atomic.Bool
	var running sync.WaitGroup
	for index, c := range clients {
		connection := cluster.Connect(c.node)
		running.Go(func() {
			for ; !isFinished.Load(); time.Sleep(interval) {
				samples[index] = append(samples[index], runTransaction(t, connection, c.statements...))
			}
		})
	}
	defer running.Wait()
	defer isFinished.Store(true)
	runScenario()
	return samples
}

func countCodes(samples ...[]sample) map[string]int {
	counts := map[string]int{}
	for _, s := range slices.Concat(samples...) {
		counts[s.code]++
	}
	return counts
}

func findMaxDuration(samples ...[]sample) (maxDuration time.Duration) {
	for _, s := range slices.Concat(samples...) {
		maxDuration = max(maxDuration, s.duration)
	}
	return maxDuration
}
