package integration

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server/servertest"
)

func TestHotRowRefusesNoBlockThatFindsItSoldOut(t *testing.T) {
	runWithHotRow(t, "", 1000, func(t *testing.T, cluster *servertest.Cluster, _ *pgx.Conn) {
		remote := cluster.Connect(2)
		for _, test := range []struct{ update, code string }{
			{"UPDATE stock SET available = available - 5000" + whereFirstSKU + " AND available >= 5000", ""},
			{"UPDATE stock SET available = available - 5000" + whereFirstSKU, "23514"},
		} {
			for i, rest := range [][]string{
				{"COMMIT"},
				{"INSERT INTO orders VALUES ('us-west')", "COMMIT"},
				{reserveWithoutGuard, "COMMIT"},
			} {
				exceedBudget(t, cluster, remote)
				servertest.Execute(t, remote, "BEGIN; SAVEPOINT s")
				expectSQLState(t, remote, fmt.Sprint(test.code, i), test.update, test.code)
				if test.code != "" {
					servertest.Execute(t, remote, "ROLLBACK TO s")
				}
				for _, statement := range rest {
					expectSQLState(t, remote, fmt.Sprint(test.code, "/", i), statement, "")
				}
			}
		}
	})
}

func TestCommitAfterASoldOutRowFailsOnlyIfItsGuardBecomesTrue(t *testing.T) {
	runWithHotRow(t, "", 10, func(t *testing.T, cluster *servertest.Cluster, home *pgx.Conn) {
		for _, test := range []struct {
			change int
			code   string
		}{{-1, ""}, {40, ""}, {1, "40001"}} {
			remote := cluster.Connect(2)
			servertest.Execute(t, remote, "BEGIN; UPDATE stock SET available = available - 50"+whereFirstSKU+" AND available >= 50")
			servertest.Execute(t, remote, "INSERT INTO orders VALUES ('us-west')")
			servertest.Execute(t, home, "UPDATE stock SET available = available + $1"+whereFirstSKU, test.change)
			expectSQLState(t, remote, fmt.Sprint("a change by ", test.change), "COMMIT", test.code)
		}
		servertest.WaitUntilTrue(t, home, 0, "SELECT available = 50 AND (SELECT count(*) FROM orders) = 2 FROM stock")
	})
}
