//go:build knownissues

package knownissues

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// CREATE TABLE AS runs its query under the catalog lock, which this recovery needs.
func TestCreateTableAsStillGivesASlowRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `SET unavailable_timeout = '90s';
			CREATE TABLE stock (id int PRIMARY KEY, amount int UNIQUE) WITH (home_region = 'eu-west', read_replicas = 0)`)
		cluster.Wipe(3)
		cluster.Restart(3)
		var migration sync.WaitGroup
		defer migration.Wait()
		migration.Go(func() {
			_, err := connection.Exec(t.Context(), "CREATE TABLE report AS SELECT * FROM stock")
			t.Logf("the schema change returned %v", err)
		})
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		_, err := cluster.Recover(t.Context(), 1, servertest.RecoverOptions{Name: "eu-west", AcceptsDataLoss: true, AcceptsPartialTransactions: true})
		if duration := time.Since(startTime); err != nil || duration < time.Minute {
			t.Errorf("duration %v and error %v, expected over a minute; if that is fixed, remove this test here and from docs/known-issues.md",
				duration, err)
		}
	})
}
