package recovery_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/schema"
	"regionsql/internal/testutil"
)

func TestRecoveryDoesNotWaitForSchemaChangesOfLostTables(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		const tableCount = 4
		connection := cluster.Connect(1)
		for i := range tableCount {
			servertest.Execute(t, connection, fmt.Sprintf(`CREATE TABLE stock%d (id int PRIMARY KEY, amount int)
				WITH (home_region = 'eu-west'); INSERT INTO stock%[1]d VALUES (1, 1)`, i))
		}
		// The job of this index is in progress once the region is lost.
		servertest.Execute(t, connection, `SET unavailable_timeout = '60s';
			CREATE TABLE slow (id int PRIMARY KEY, amount int) WITH (home_region = 'eu-west'); INSERT INTO slow VALUES (1, 1)`)
		observer := cluster.Connect(1)
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() {
			expectRefusal(t, connection, "CREATE UNIQUE INDEX ON slow (amount)", "rolled back")
		})
		for hasJob := false; !hasJob; time.Sleep(time.Millisecond) {
			const query = "SELECT count(*) > 0 FROM regionsql.jobs WHERE kind = 'index build'"
			testutil.RequireNoError(t, observer.QueryRow(t.Context(), query).Scan(&hasJob))
		}
		wipeAndRestart(t, cluster, 3)
		for i := range tableCount {
			migration := cluster.Connect(1)
			servertest.Execute(t, migration, "SET unavailable_timeout = '60s'")
			calls.Go(func() {
				if _, err := migration.Exec(t.Context(), fmt.Sprintf("CREATE UNIQUE INDEX ON stock%d (amount)", i)); err != nil {
					t.Errorf("index of table %d: %v", i, err)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		t.Logf("the recovery took %v", time.Since(startTime))
		calls.Wait()
		expectRefusal(t, connection, "INSERT INTO stock0 VALUES (2, 1)", "23505")
	})
}

func TestRecoveryReportsItsWaitForTheCatalogLock(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE stock (id int PRIMARY KEY, amount int UNIQUE) WITH (home_region = 'eu-west', read_replicas = 0)")
		wipeAndRestart(t, cluster, 3)
		var holder sync.WaitGroup
		defer holder.Wait()
		holder.Go(func() {
			testutil.RequireNoError(t, kv.RunTransaction(t.Context(), cluster.GetStore(1).NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
				_, err := new(schema.Cache).LockCatalog(t.Context(), txn)
				time.Sleep(40 * time.Second)
				return err
			}))
		})
		requireOutput(t, cluster, 1, acceptPartial("eu-west"), "Waiting for the catalog lock", "Recovered")
	})
}
