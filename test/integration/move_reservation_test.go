package integration

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestMoveAwaitsAnOpenReservationWithoutBlockingWriters(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		const checkout = "BEGIN; UPDATE stock SET units = units - 1 WHERE id = 2; UPDATE orders SET total = total + 1; COMMIT"
		operator, writer, holder := cluster.Connect(1), cluster.Connect(2), cluster.Connect(2)
		servertest.Execute(t, operator, `CREATE TABLE stock (id int PRIMARY KEY, units int);
			CREATE TABLE orders (id int PRIMARY KEY, total int) WITH (home_region = 'us-west');
			INSERT INTO stock VALUES (1, 1000), (2, 1000); INSERT INTO orders VALUES (1, 0)`)
		measureMaxLatency := func() (maxLatency time.Duration) {
			for endTime := time.Now().Add(5 * time.Second); time.Now().Before(endTime); {
				startTime := time.Now()
				servertest.Execute(t, writer, checkout)
				maxLatency = max(maxLatency, time.Since(startTime))
			}
			return maxLatency
		}
		limit := measureMaxLatency() + 500*time.Millisecond
		servertest.Execute(t, holder, "BEGIN")
		servertest.Execute(t, holder, "UPDATE stock SET units = units - 1 WHERE id = 1 AND units >= 1")
		target := servertest.QueryValue[int](t, operator, "SELECT regionsql.move_range('stock', 1)")
		if latency := measureMaxLatency(); latency > limit {
			t.Errorf("a checkout beside the reservation took %v, expected at most %v", latency, limit)
		}
		servertest.Execute(t, holder, "COMMIT")
		measureMaxLatency()
		servertest.WaitUntilTrue(t, operator, 0,
			"SELECT bool_and(group_id = $1) FROM regionsql.ranges WHERE table_name = 'stock'", target)
	})
}
