package integration

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestMoveNeitherAwaitsNorDelaysLearnedSpanLocks(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		const findLastNumber = "SELECT max(number) FROM invoices WHERE tenant = $1"
		operator, holder, other := cluster.Connect(localNode), cluster.Connect(localNode), cluster.Connect(localNode)
		servertest.Execute(t, operator, "CREATE TABLE invoices (tenant int, number int, PRIMARY KEY (tenant, number))")
		servertest.Execute(t, other, "SET statement_timeout = '2s'")
		for number := range 2 { // Two conflicts teach the query its lock.
			loser := cluster.Connect(localNode)
			servertest.Execute(t, loser, "BEGIN")
			servertest.Execute(t, loser, findLastNumber, 0)
			servertest.Execute(t, other, "INSERT INTO invoices VALUES (0, $1)", number)
			expectSQLState(t, loser, "an insert after an outdated scan", "INSERT INTO invoices VALUES (0, 100); COMMIT", "40001")
		}
		servertest.Execute(t, holder, "BEGIN")
		servertest.Execute(t, holder, findLastNumber, 1)
		servertest.WaitUntilTrue(t, operator, 0, "SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'span')")

		target := servertest.QueryValue[int](t, operator, "SELECT regionsql.move_range('invoices', 1)")
		time.Sleep(2 * time.Second)
		servertest.Execute(t, other, "BEGIN")
		servertest.Execute(t, other, findLastNumber, 1)
		servertest.Execute(t, other, "INSERT INTO invoices VALUES (1, 1); COMMIT")
		servertest.WaitUntilTrue(t, operator, 0,
			"SELECT bool_and(group_id = $1) FROM regionsql.ranges WHERE table_name = 'invoices'", target)
		expectSQLState(t, holder, "an insert after the loss of the span lock", "INSERT INTO invoices VALUES (1, 2); COMMIT", "40001")
	})
}
