package integration

import (
	"strings"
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

func TestMoveFailsNoReaderWithLearnedLocks(t *testing.T) {
	for name, statements := range map[string]struct{ query, write string }{
		"span": {"SELECT count(*) FROM invoices WHERE tenant = $1", "INSERT INTO invoices VALUES (0, $1, 0)"},
		"row":  {"SELECT total FROM invoices WHERE tenant = $1 AND number = 0", "UPDATE invoices SET total = $1 WHERE tenant = 0 AND number = 0"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				reader, other := cluster.Connect(localNode), cluster.Connect(localNode)
				servertest.Execute(t, other, `CREATE TABLE invoices (tenant int, number int, total int, PRIMARY KEY (tenant, number));
					INSERT INTO invoices VALUES (0, 0, 1), (1, 0, 1), (2, 0, 1)`)
				for number := 2; number < 4; number++ { // Two conflicts teach the query its lock.
					loser := cluster.Connect(localNode)
					servertest.Execute(t, loser, "BEGIN")
					servertest.Execute(t, loser, statements.query, 0)
					servertest.Execute(t, other, statements.write, number)
					expectSQLState(t, loser, "a write after an outdated read", strings.Replace(statements.write, "$1", "100", 1)+"; COMMIT", "40001")
				}
				servertest.Execute(t, reader, "BEGIN")
				servertest.Execute(t, reader, statements.query, 1)
				expectSQLState(t, other, "a row under the learned lock", "SELECT FROM invoices WHERE tenant = 1 FOR UPDATE NOWAIT", "55P03")

				target := servertest.QueryValue[int](t, other, "SELECT regionsql.move_range('invoices', 0)")
				time.Sleep(3 * time.Second)
				servertest.WaitUntilTrue(t, other, 0,
					"SELECT bool_and(group_id = $1) FROM regionsql.ranges WHERE table_name = 'invoices'", target)
				servertest.Execute(t, other, "UPDATE invoices SET total = 2; INSERT INTO invoices VALUES (1, 1, 0), (2, 1, 0)")
				for _, tenant := range []int{2, 1} {
					if value := servertest.QueryValue[int](t, reader, statements.query, tenant); value != 1 {
						t.Errorf("tenant %d: got %d, expected the snapshot's 1", tenant, value)
					}
				}
				servertest.Execute(t, reader, "COMMIT")
			})
		})
	}
}
