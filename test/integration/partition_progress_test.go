package integration

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
)

const byRowLocality = " WITH (locality = 'regional_by_row', region_column = 'region')"

func createLastUnits(t *testing.T, connection *pgx.Conn) {
	servertest.Execute(t, connection, "CREATE TABLE units (region text PRIMARY KEY, available int)"+byRowLocality)
	servertest.Execute(t, connection, "INSERT INTO units VALUES ('us-east', 1), ('us-west', 1), ('eu-west', 1)")
}

func formatUnitSale(region string) string {
	return fmt.Sprintf("UPDATE units SET available = available - 1 WHERE region = '%s' AND available >= 1", region)
}

func TestS2PartitionedRegionConfirmsNoStepForward(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		createLastUnits(t, cluster.Connect(1))
		setSkew := func(skew time.Duration, regions ...string) {
			for _, node := range cluster.ListNodes(regions...) {
				cluster.GetServer(node).Placement().Host.Clock.SetSkew(skew)
			}
			time.Sleep(5 * time.Second)
		}
		cluster.Isolate(cluster.ListNodes("us-west")...)
		setSkew(time.Hour, "us-west")
		setSkew(0, "us-west")
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)
		servertest.Execute(t, cluster.Connect(4), formatUnitSale("us-west"))

		// A step of every clock is still confirmed.
		setSkew(time.Hour)
		servertest.Execute(t, cluster.Connect(4), formatUnitSale("eu-west"))
	})
}

func TestWaitForGroupWithoutQuorumReleasesLocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		waiter, buyer := cluster.Connect(1), cluster.Connect(2)
		createLastUnits(t, waiter)
		cluster.Kill(cluster.ListNodes("eu-west")[:2]...)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, waiter, "BEGIN; UPDATE units SET available = 0 WHERE region = 'us-east'")
		var wait sync.WaitGroup
		wait.Go(func() { expectSQLState(t, waiter, "waiter", formatUnitSale("eu-west"), pgerror.RegionUnavailable) })
		servertest.Execute(t, buyer, "SET statement_timeout = '3s'")
		expectSQLState(t, buyer, "buyer", formatUnitSale("us-east"), "")
		wait.Wait()
	})
}

func TestWaitForPartitionedRegionReleasesRemoteHold(t *testing.T) {
	for _, hasBuyer := range []bool{false, true} {
		t.Run(fmt.Sprintf("buyer=%v", hasBuyer), func(t *testing.T) {
			runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
				waiter, buyer := cluster.Connect(1), cluster.Connect(2)
				createLastUnits(t, waiter)
				servertest.Execute(t, waiter, "SET unavailable_timeout = '20s'")
				servertest.Execute(t, buyer, "SET statement_timeout = '1s'")
				cluster.Isolate(3)
				time.Sleep(5 * time.Second)
				servertest.Execute(t, waiter, "BEGIN;"+formatUnitSale("us-east")+";"+formatUnitSale("us-west"))
				var wait sync.WaitGroup
				wait.Go(func() { expectSQLState(t, waiter, "waiter", formatUnitSale("eu-west"), "") })
				time.Sleep(2 * time.Second)
				expectedCode, expectedUnits := "", "0,0,0"
				if hasBuyer {
					expectSQLState(t, buyer, "buyer", formatUnitSale("us-west"), "")
					expectedCode, expectedUnits = pgerrcode.SerializationFailure, "1,1,0"
				}
				cluster.Network.Heal()
				wait.Wait()
				expectSQLState(t, waiter, "waiter", "COMMIT", expectedCode)
				const query = "SELECT string_agg(available::text, ',' ORDER BY region) FROM units"
				if units := servertest.QueryValue[string](t, waiter, query); units != expectedUnits {
					t.Errorf("the available units are %s, expected %s", units, expectedUnits)
				}
			})
		})
	}
}

func TestRandomTextKeyNeedsNoOtherRegion(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(2)
		cases := []struct{ column, code string }{
			{"text DEFAULT gen_random_uuid()", ""},
			{"varchar(36) DEFAULT gen_random_uuid()::text", ""},
			{"char(36) DEFAULT gen_random_uuid()", ""},
			{"text DEFAULT gen_random_uuid()::varchar(2)", pgerror.RegionUnavailable},
			{`text DEFAULT gen_random_uuid()::text::"char"`, pgerror.RegionUnavailable},
		}
		for i, test := range cases {
			servertest.Execute(t, connection,
				fmt.Sprintf("CREATE TABLE t%d (id %s PRIMARY KEY, region text)%s", i, test.column, byRowLocality))
		}
		cluster.Isolate(3)
		for i, test := range cases {
			expectSQLState(t, connection, test.column, fmt.Sprintf("INSERT INTO t%d (region) VALUES ('us-west')", i), test.code)
		}
	})
}

func TestS23PartialIndexHasSerialRecord(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, "CREATE TABLE t (id bigserial, region text, is_live bool, kind int)"+byRowLocality)
		servertest.Execute(t, connection, "CREATE UNIQUE INDEX ON t (id) WHERE is_live")
		const insert = "INSERT INTO t VALUES (DEFAULT, 'us-west', true, 0)"
		const insertNextKey = "INSERT INTO t VALUES (lastval() + 1, 'eu-west', false, 0)"
		servertest.Execute(t, connection, insert)
		cluster.Isolate(3)
		expectSQLState(t, connection, "during a partition", insert, "")
		cluster.Network.Heal()
		time.Sleep(5 * time.Second)

		servertest.Execute(t, connection, "CREATE UNIQUE INDEX complete ON t (id, kind)")
		servertest.Execute(t, connection, insertNextKey)
		expectSQLState(t, connection, "duplicate in another index", insert, pgerrcode.UniqueViolation)
		servertest.Execute(t, connection, "DROP INDEX complete")

		servertest.Execute(t, connection, insertNextKey)
		servertest.Execute(t, connection, "UPDATE t SET is_live = true")
		expectSQLState(t, connection, "row that entered the index", insert, pgerrcode.UniqueViolation)
	})
}

func TestUnavailableTimeoutCoversInternalTransactions(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		createLastUnits(t, connection)
		cluster.Isolate(3)
		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "SET unavailable_timeout = '1s'; SET statement_timeout = '3s'")
		for _, statement := range []string{"CREATE INDEX ON units (available)", "TABLE regionsql.ranges"} {
			expectSQLState(t, connection, "during a partition", statement, pgerror.RegionUnavailable)
		}
		servertest.Execute(t, connection, "BEGIN; ALTER TABLE units ADD note text; COMMIT") // The build was rolled back.
	})
}

func TestS23UpsertMovesRowIntoPartialIndexBeforeDraw(t *testing.T) {
	runOnThreeNodes(t, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection,
			"CREATE TABLE t (region text, code int, is_live bool, id serial, PRIMARY KEY (region, code))"+byRowLocality)
		servertest.Execute(t, connection, "CREATE UNIQUE INDEX ON t (id) WHERE is_live")
		servertest.Execute(t, connection, "INSERT INTO t VALUES ('us-east', 1, true)")
		servertest.Execute(t, connection, "INSERT INTO t VALUES ('us-west', 1, false, 3)")
		expectSQLState(t, connection, "upsert", `BEGIN; INSERT INTO t VALUES ('us-west', 1, true), ('us-east', 2, true)
			ON CONFLICT (region, code) DO UPDATE SET is_live = true`, pgerrcode.UniqueViolation)
	})
}
