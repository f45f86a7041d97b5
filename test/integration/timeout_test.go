package integration

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/transport/link"
)

const unavailableTimeout, firstOutage, maxWorkDuration = 5 * time.Second, 3 * time.Second, 300 * time.Millisecond

// startWithRemoteTables homes the table returns on node 4, and absent on node 5.
func startWithRemoteTables(t *testing.T) *servertest.Cluster {
	cluster := servertest.Start(t, servertest.Options{Regions: []string{"a", "b", "c", "d", "e"}, NodesPerRegion: 1})
	connection := cluster.Connect(1)
	servertest.Execute(t, connection, `
		CREATE TABLE returns (id int PRIMARY KEY, next int) WITH (locality = 'regional', home_region = 'd', read_replicas = 0);
		CREATE TABLE absent (id int PRIMARY KEY, next int) WITH (locality = 'regional', home_region = 'e', read_replicas = 0)`)
	servertest.Execute(t, connection, "INSERT INTO returns VALUES (1, 1)")
	return cluster
}

// setIsolated blocks or unblocks the links between node id and the nodes below it.
func setIsolated(cluster *servertest.Cluster, id clusterid.NodeID, isIsolated bool) {
	for _, other := range cluster.ListNodes()[:id-1] {
		cluster.Network.SetBlocked(servertest.GetHost(id), servertest.GetHost(other), isIsolated)
		cluster.Network.SetBlocked(servertest.GetHost(other), servertest.GetHost(id), isIsolated)
	}
}

// Each statement waits for a region that returns, and then for one that does not.
func TestUnavailableTimeoutBoundsTheSumOfAStatementsWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(1)
		setIsolated(cluster, 5, true)
		for _, statement := range []string{
			"SELECT * FROM absent WHERE id = (SELECT next FROM returns WHERE id = 1)",
			"UPDATE absent SET next = 2 WHERE id = (SELECT next FROM returns WHERE id = 1)",
			"UPDATE absent SET next = 2 WHERE id = (SELECT next FROM returns WHERE id = 1 FOR UPDATE)",
		} {
			setIsolated(cluster, 4, true)
			time.Sleep(unavailableTimeout)
			time.AfterFunc(firstOutage, func() { setIsolated(cluster, 4, false) })
			expectRefusalAtTimeout(t, connection, statement)
		}
	})
}

func expectRefusalAtTimeout(t *testing.T, connection *pgx.Conn, statement string) {
	t.Helper()
	expectRefusalAfter(t, connection, statement, unavailableTimeout)
}

func expectRefusalAfter(t *testing.T, connection *pgx.Conn, statement string, timeout time.Duration) {
	t.Helper()
	start := time.Now()
	_, err := connection.Exec(t.Context(), statement)
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	if elapsed := time.Since(start); refusal == nil || refusal.Code != pgerror.RegionUnavailable || (elapsed-timeout).Abs() > maxWorkDuration {
		t.Errorf("%s: error %v after %v, expected 58R01 after %v", statement, err, elapsed, timeout)
	}
}

// The global leader accepts the request, and refuses it only once it notices that it has no quorum.
func TestUnavailableTimeoutCountsTheWaitAtACutOffLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, "CREATE TABLE prices (id int PRIMARY KEY) WITH (locality = 'global')")
		cluster.Isolate(1, 2, 3)
		expectRefusalAtTimeout(t, connection, "INSERT INTO prices VALUES (1)")
	})
}

// The gateway has used only the leader of the remote group, so it does not yet monitor the other voters.
func TestGatewayDetectsAllVotersOfACutOffRegionTogether(t *testing.T) {
	const maxOutage = 2 * time.Second // One failure detection, not two.
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"a", "b", "c"}, NodesPerRegion: 4, RoundTrip: 240 * time.Millisecond})
		holder, waiter := cluster.Connect(12), cluster.Connect(12)
		servertest.Execute(t, holder, `
			CREATE TABLE distant (id int PRIMARY KEY) WITH (locality = 'regional', home_region = 'b', read_replicas = 0);
			CREATE TABLE nearby (id int PRIMARY KEY) WITH (locality = 'regional', home_region = 'c')`)
		time.Sleep(15 * time.Second)
		servertest.Execute(t, holder, "BEGIN; INSERT INTO nearby VALUES (1); INSERT INTO distant VALUES (1)")
		cluster.Isolate(cluster.ListNodes("b")...)
		var statement sync.WaitGroup
		defer statement.Wait()
		statement.Go(func() { expectRefusalAtTimeout(t, holder, "INSERT INTO distant VALUES (2)") })
		start := time.Now()
		servertest.Execute(t, waiter, "INSERT INTO nearby VALUES (1)")
		if elapsed := time.Since(start); elapsed > maxOutage {
			t.Errorf("waited %v for the local row, expected at most %v", elapsed, maxOutage)
		}
	})
}

// The round trips of the subqueries are no waits, but the statement must still end at its timeout.
func TestUnavailableTimeoutCoversTheRoundTripsOfSubqueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "INSERT INTO returns SELECT id, id + 1 FROM generate_series(2, 200) id")
		setIsolated(cluster, 5, true)
		time.Sleep(unavailableTimeout)
		servertest.Execute(t, connection, "BEGIN")
		expectRefusalAtTimeout(t, connection, formatChainQuery(12))
	})
}

// formatChainQuery reads length rows of returns, one after the other, and then a row of absent.
func formatChainQuery(length int) string {
	return fmt.Sprintf(`WITH RECURSIVE chain(id) AS (
		SELECT 2 UNION ALL SELECT (SELECT next FROM returns WHERE id = chain.id) FROM chain WHERE id < 2 + %d)
		SELECT * FROM absent WHERE id = (SELECT max(id) FROM chain)`, length)
}

func TestStatementOfManyRoundTripsSurvivesAFailover(t *testing.T) {
	const failoverDuration = time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "INSERT INTO returns SELECT id, id + 1 FROM generate_series(2, 200) id")
		for _, workDuration := range []time.Duration{unavailableTimeout - cluster.RoundTrip, 2 * unavailableTimeout} {
			setIsolated(cluster, 5, true)
			time.AfterFunc(workDuration+failoverDuration, func() { setIsolated(cluster, 5, false) })
			servertest.Execute(t, connection, "BEGIN")
			servertest.Execute(t, connection, formatChainQuery(int(workDuration/cluster.RoundTrip)))
			servertest.Execute(t, connection, "COMMIT")
		}
	})
}

// The first read is answered, but as late as after a few retransmissions.
func TestUnavailableTimeoutCountsTheDelayOfAnAnsweredRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(1)
		setIsolated(cluster, 5, true)
		time.Sleep(unavailableTimeout)
		gateway, home := servertest.GetHost(1), servertest.GetHost(4)
		for _, subquery := range []string{"SELECT next FROM returns WHERE id = 1", "SELECT max(next) FROM returns"} {
			cluster.Network.SetBlocked(gateway, home, true)
			time.AfterFunc(600*time.Millisecond, func() { cluster.Network.SetBlocked(gateway, home, false) })
			expectRefusalAtTimeout(t, connection, "SELECT * FROM absent WHERE id = ("+subquery+")")
		}
	})
}

// Every read is answered within the timeout, but the sum of their delays exceeds it.
func TestUnavailableTimeoutBoundsTheSumOfStalledLookups(t *testing.T) {
	const timeout = 2 * time.Second
	for name, test := range map[string]struct {
		delay       time.Duration
		lookupCount int
		isRefused   bool
	}{
		"stalls":       {520 * time.Millisecond, 5, true},
		"short delays": {150 * time.Millisecond, 15, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startWithRemoteTables(t)
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, fmt.Sprintf("SET unavailable_timeout = '%v'", timeout))
				query := "SELECT /*+ max_staleness(30s) */ 0"
				for id := range test.lookupCount {
					query += fmt.Sprintf(", (SELECT next FROM returns WHERE id = %d)", id)
				}
				time.Sleep(10 * time.Second)
				servertest.Execute(t, connection, query)
				cluster.Network.UpdateConditions(servertest.GetHost(4), servertest.GetHost(1),
					func(conditions *link.Conditions) { conditions.Delay += test.delay })
				if test.isRefused {
					expectRefusalAfter(t, connection, query, timeout)
				} else {
					servertest.Execute(t, connection, query)
				}
			})
		})
	}
}

func TestUnavailableTimeoutCountsTheWaitAfterAClockStep(t *testing.T) {
	for name, test := range map[string]struct{ step, timeout time.Duration }{
		"confirmed step": {10 * time.Millisecond, unavailableTimeout},
		"wrong clock":    {time.Hour, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startWithRemoteTables(t)
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, fmt.Sprintf("SET unavailable_timeout = '%v'", test.timeout))
				setIsolated(cluster, 5, true)
				time.Sleep(unavailableTimeout)
				cluster.GetServer(1).Placement().Host.Clock.SetSkew(test.step)
				expectRefusalAfter(t, connection, "SELECT * FROM absent WHERE id = 1", test.timeout)
			})
		})
	}
}

func TestUnavailableTimeoutCoversTheTransactionsOfFunctionsAndViews(t *testing.T) {
	const timeout = time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE items (id int PRIMARY KEY) WITH (home_region = 'eu-west')")
		servertest.Execute(t, cluster.Connect(1), "SELECT pg_create_logical_replication_slot('first', 'test_decoding')")
		var sessions sync.WaitGroup
		start := make(chan struct{})
		for _, statement := range []string{
			"SELECT pg_create_logical_replication_slot('second', 'test_decoding')",
			"SELECT * FROM pg_logical_slot_peek_changes('first', NULL, NULL)",
			"SELECT pg_drop_replication_slot('first')",
			"TABLE pg_replication_slots",
			"TABLE pg_stat_replication",
			"CREATE TABLE later (id int PRIMARY KEY)",
			"SELECT regionsql.move_range('items', 7)",
			"SELECT regionsql.pause_job(1)",
		} {
			connection := cluster.Connect(3)
			servertest.Execute(t, connection, fmt.Sprintf("SET unavailable_timeout = '%v'", timeout))
			sessions.Go(func() {
				<-start
				startTime := time.Now()
				_, err := connection.Exec(t.Context(), statement)
				limit := timeout + maxWorkDuration
				if servertest.GetSQLState(err) == pgerrcode.StatementCompletionUnknown {
					limit += 2 * time.Second
				}
				if elapsed := time.Since(startTime); elapsed > limit {
					t.Errorf("%s: error %v after %v, expected at most %v", statement, err, elapsed, limit)
				}
			})
		}
		cluster.Isolate(3)
		time.Sleep(1700 * time.Millisecond) // The cut has been detected, and the lease on the schema has not ended.
		close(start)
		sessions.Wait()
	})
}
