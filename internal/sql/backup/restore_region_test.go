package backup_test

import (
	"sync"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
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

func TestRestoredIndexThatAwaitedItsRepairIsNotUsedBeforeIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, threeRegions), newLocation(t)
		servertest.Execute(t, source.Connect(1), `CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); INSERT INTO users VALUES (1, 'a')`)
		store, users := source.GetStore(1), readTable(t, source, "users")
		testutil.RequireNoError(t, ddl.NewRegionEditor(store, new(schema.Cache), clusterid.PrimaryRegion).
			PrepareForRecoveredRows(t.Context(), []schema.OID{users.OID}, nil))
		testutil.RequireNoError(t, backUpTo(t, source.Connect(1), location))
		target := servertest.Start(t, threeRegions)
		operator := target.Connect(1)
		testutil.RequireNoError(t, restoreFrom(t, operator, location, nil))
		_, err := operator.Exec(t.Context(), "INSERT INTO users VALUES (2, 'a')")
		expectMessage(t, err, "has not been repaired")
		_, err = target.Recover(t.Context(), 1, servertest.RecoverOptions{Name: "us-east", AcceptsDataLoss: true})
		testutil.RequireNoError(t, err)
		expectTrue(t, operator, "SELECT id = 1 FROM users WHERE email = 'a'")
	})
}

func TestRestoreFailsIfTheGlobalGroupIsRecovered(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		source, location := servertest.Start(t, threeRegions).Connect(1), newLocation(t)
		servertest.Execute(t, source, "CREATE TABLE notes WITH (read_replicas = 0) AS SELECT 1 AS id")
		testutil.RequireNoError(t, backUpTo(t, source, location))
		target := servertest.Start(t, threeRegions)
		operator := target.Connect(1)
		delayDataFiles(location, time.Minute)
		var restore sync.WaitGroup
		restore.Go(func() { _ = restoreFrom(t, operator, location, nil) }) // The loss of the quorum may end the wait.
		time.Sleep(10 * time.Second)
		recoverFromLoss(t, target, "global")
		restore.Wait()
		time.Sleep(3 * time.Minute)
		expectTrue(t, target.Connect(1), "SELECT state = 'failed' AND last_error LIKE '%global group%' FROM regionsql.jobs WHERE kind = 'restore'",
			"SELECT to_regclass('notes') IS NULL")
	})
}
