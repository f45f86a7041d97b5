package integration

import (
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// Scans skip the rows that were dequeued before. They must still find an urgent job that is inserted among those,
// and a read of an older snapshot must still find the dequeued ones.
func TestDequeuesSkipOnlyDeletedRows(t *testing.T) {
	const jobCount, workerCount = 400, 4
	const dequeue = "DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id"
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		nodes := cluster.ListNodes("us-east")
		producer := cluster.Connect(nodes[0])
		servertest.Execute(t, producer, "CREATE TABLE jobs (id int PRIMARY KEY)")
		servertest.Execute(t, producer, "INSERT INTO jobs SELECT 2 * generate_series(1, $1::int)", jobCount)
		time.Sleep(5 * time.Second)

		var clients sync.WaitGroup
		var isEmpty atomic.Bool
		dequeued := make([][]int, workerCount)
		for index := range workerCount {
			worker := cluster.Connect(nodes[index%len(nodes)])
			clients.Go(func() {
				defer isEmpty.Store(true)
				for id := 0; ; time.Sleep(20 * time.Millisecond) {
					if err := worker.QueryRow(t.Context(), dequeue).Scan(&id); err != nil {
						if !errors.Is(err, pgx.ErrNoRows) {
							t.Errorf("the dequeue failed: %v", err)
						}
						return
					}
					dequeued[index] = append(dequeued[index], id)
				}
			})
		}
		for _, node := range []clusterid.NodeID{nodes[1], cluster.ListNodes("eu-west")[0]} {
			for _, hint := range []string{"", "/*+ max_staleness(10s) */ "} {
				reader := cluster.Connect(node)
				clients.Go(func() {
					for ; !isEmpty.Load(); time.Sleep(50 * time.Millisecond) {
						var first, firstInReverse *int
						err := reader.QueryRow(t.Context(), hint+`SELECT (SELECT id FROM jobs ORDER BY id LIMIT 1),
							(SELECT min(id) FROM (SELECT id FROM jobs ORDER BY id DESC LIMIT 10000) reversed)`).Scan(&first, &firstInReverse)
						if err != nil || !reflect.DeepEqual(first, firstInReverse) {
							t.Errorf("hint %q: the scans of both directions differ, or failed: %v", hint, err)
							return
						}
					}
				})
			}
		}
		var expected []int
		for id := 1; id < 20; id += 2 {
			time.Sleep(100 * time.Millisecond)
			servertest.Execute(t, producer, "INSERT INTO jobs VALUES ($1)", id)
			expected = append(expected, id)
		}
		clients.Wait()
		for number := range jobCount {
			expected = append(expected, 2*(number+1))
		}
		slices.Sort(expected)
		if actual := slices.Sorted(slices.Values(slices.Concat(dequeued...))); !slices.Equal(actual, expected) {
			t.Errorf("the workers dequeued %v, expected %v", actual, expected)
		}
	})
}
