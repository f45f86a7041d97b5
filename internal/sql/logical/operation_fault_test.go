package logical_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

// Each transaction has operations on both sides of the split, of which the net changes keep one insertion.
func TestOperationsSurviveMovesAndRestarts(t *testing.T) {
	const statements = "INSERT INTO t VALUES (%d, 0); UPDATE t SET n = 1 WHERE id = %[1]d; UPDATE t SET id = -id WHERE id = %[1]d"
	const changes = "t: INSERT: id:%d n:0; t: UPDATE: id:%[1]d n:1; t: UPDATE: old-key: id:%[1]d new-tuple: id:-%[1]d n:1"
	runOnCluster(t, servertest.Options{Regions: []string{"us-east", "us-west"}}, func(t *testing.T, cluster *servertest.Cluster) {
		operator := cluster.Connect(1)
		executeEach(t, operator, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE PUBLICATION p FOR TABLE t")
		createTextSlot(t, operator, "s")
		ctx, stopWriters := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stopWriters()
		for _, node := range []clusterid.NodeID{1, 4} {
			connection := cluster.Connect(node)
			writers.Go(func() {
				for id := int(node) * 1_000_000; ctxtime.Sleep(ctx, 20*time.Millisecond) == nil; id++ {
					_, _ = connection.Exec(t.Context(), fmt.Sprintf(statements, id)) // The table shows which have committed.
				}
			})
		}
		for _, fault := range []func(){
			func() { executeEach(t, operator, "SELECT regionsql.split_range('t', 0)") },
			func() { executeEach(t, operator, "SELECT regionsql.move_range('t', 0)") },
			func() { cluster.Restart(2, 5) },
			func() { executeEach(t, operator, "SELECT regionsql.move_range('t', -1)") },
			func() { cluster.Wipe(3); cluster.Restart(3, 6) },
		} {
			fault()
			time.Sleep(2 * time.Second)
			cluster.WaitUntilReady(cluster.ListNodes()...)
		}
		stopWriters()
		writers.Wait()
		cluster.Restart(cluster.ListNodes()...)
		cluster.WaitUntilReady(cluster.ListNodes()...)
		reader := cluster.Connect(3)
		ids, delivered := servertest.QueryValue[[]int](t, reader, "SELECT array_agg(-id) FROM t"), strings.Join(getChanges(t, reader, "s"), "; ")
		if count := strings.Count(delivered, "t: "); len(ids) < 100 || count != 3*len(ids) {
			t.Errorf("the slot has %d changes, expected 3 for each of %d rows, and at least 100 rows", count, len(ids))
		}
		for _, id := range ids {
			if !strings.Contains(delivered, fmt.Sprintf(changes, id)) {
				t.Fatalf("the slot lacks the changes of row %d", id)
			}
		}
	})
}

func TestOperationsOfABulkCommitSurviveAMove(t *testing.T) {
	runOnCluster(t, oneRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const rowCount = 3000
		connection := cluster.Connect(1)
		executeEach(t, connection, "CREATE TABLE t (id int PRIMARY KEY, padding text); CREATE PUBLICATION p FOR TABLE t", createBinarySlot,
			fmt.Sprintf("INSERT INTO t SELECT i, repeat('x', 2000) FROM generate_series(1, %d) i; UPDATE t SET id = -id", rowCount),
			"SELECT regionsql.move_range('t', 1)")
		time.Sleep(10 * time.Second)
		checkMessageTypes(t, connection, "p", strings.Repeat("I", rowCount)+strings.Repeat("U", rowCount)+"C")
	})
}
