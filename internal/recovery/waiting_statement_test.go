package recovery_test

import (
	"sync"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestS20WaitingStatementContinuesAfterTheRecovery(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		servertest.Execute(t, cluster.Connect(3), "CREATE TABLE stock (id int PRIMARY KEY, amount int) WITH (home_region = 'eu-west')")
		servertest.Execute(t, cluster.Connect(3), "INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0)")
		time.Sleep(5 * time.Second)
		wipeAndRestart(t, cluster, 3)
		statements := []string{
			"SELECT 1 / (count(*) / 3) FROM stock",
			"SELECT * FROM stock WHERE id = 1",
			"BEGIN; SELECT * FROM stock WHERE id = 3 FOR UPDATE; DELETE FROM stock WHERE id = 3; INSERT INTO stock VALUES (3, 0); COMMIT",
			"BEGIN; UPDATE stock SET amount = amount + 1 WHERE id = 1; COMMIT",
			"UPDATE stock SET amount = amount + 1 WHERE id = 2",
			"INSERT INTO stock VALUES (4, 0)",
			"BEGIN; INSERT INTO stock VALUES (5, 0); COMMIT",
		}
		var calls sync.WaitGroup
		for _, statement := range statements {
			connection := cluster.Connect(1)
			servertest.Execute(t, connection, "SET unavailable_timeout = '60s'")
			calls.Go(func() {
				if _, err := connection.Exec(t.Context(), statement); err != nil {
					t.Errorf("%s: %v", statement, err)
				}
			})
		}
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		calls.Wait()
		expectTrue(t, cluster.Connect(1), "SELECT count(*) = 5 AND sum(amount) = 2 FROM stock")
	})
}
