package backup_test

import (
	"sync"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestRestoreFailsIfARegionOfItsRowsIsRecoveredOrDropped(t *testing.T) {
	for event, cause := range map[string]func(*testing.T, *servertest.Cluster){
		"recovered": func(t *testing.T, target *servertest.Cluster) { recoverFromLoss(t, target, "eu-west") },
		"dropped": func(t *testing.T, target *servertest.Cluster) {
			servertest.Execute(t, target.Connect(1), "SELECT regionsql.drop_region('eu-west')")
		},
	} {
		t.Run(event, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				source, location := servertest.Start(t, threeRegions).Connect(1), newLocation(t)
				servertest.Execute(t, source, `CREATE TABLE first WITH (home_region = 'eu-west', read_replicas = 0) AS SELECT 1 AS id;
					CREATE TABLE second WITH (home_region = 'eu-west', read_replicas = 0) AS SELECT 2 AS id`)
				testutil.RequireNoError(t, backUpTo(t, source, location))
				target := servertest.Start(t, threeRegions)
				operator, transferCount := target.Connect(1), delayDataFiles(location, time.Minute)
				var restore sync.WaitGroup
				restore.Go(func() { expectMessage(t, restoreFrom(t, operator, location, nil), event) })
				time.Sleep(10 * time.Second)
				cause(t, target)
				restore.Wait()
				expectTrue(t, operator, "SELECT to_regclass('first') IS NULL")
				waitForCount(t, transferCount, 1)
			})
		})
	}
}
