package integration

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// forEachInterruption runs body for each way in which a client's statement can be ended. expectInterruption runs
// statement on client, interrupts it after 500 ms, and expects its end within a further 2 s.
func forEachInterruption(t *testing.T,
	body func(t *testing.T, cluster *servertest.Cluster, client *pgx.Conn, expectInterruption func(statement string))) {
	for name, expectedCode := range map[string]string{
		"statement_timeout": "57014", "pg_cancel_backend": "57014", "pg_terminate_backend": "57P01",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startWithRemoteTables(t)
				client, operator := cluster.Connect(1), cluster.Connect(1)
				body(t, cluster, client, func(statement string) {
					pid, done := client.PgConn().PID(), make(chan struct{})
					if name == "statement_timeout" {
						servertest.Execute(t, client, "SET statement_timeout = '500ms'")
						close(done)
					} else {
						time.AfterFunc(500*time.Millisecond, func() {
							defer close(done)
							servertest.Execute(t, operator, "SELECT "+name+"($1)", pid)
						})
					}
					start := time.Now()
					_, err := client.Exec(t.Context(), statement)
					elapsed := time.Since(start)
					if servertest.GetSQLState(err) != expectedCode || elapsed > 2500*time.Millisecond {
						t.Errorf("error %v after %v, expected %s within 2.5 s", err, elapsed, expectedCode)
					}
					<-done
				})
			})
		})
	}
}

func TestInterruptedWriteIsNotForwardedAfterACut(t *testing.T) {
	forEachInterruption(t, func(t *testing.T, cluster *servertest.Cluster, client *pgx.Conn, expectInterruption func(string)) {
		servertest.Execute(t, client, "SET unavailable_timeout = '60s'")
		setIsolated(cluster, 5, true)
		time.Sleep(unavailableTimeout)
		time.AfterFunc(5*time.Second, func() { setIsolated(cluster, 5, false) })
		expectInterruption("INSERT INTO absent VALUES (1, 1)")
		time.Sleep(10 * time.Second)
		servertest.WaitUntilTrue(t, cluster.Connect(1), 0, "SELECT count(*) = 0 FROM absent")
	})
}

// The home region assumes that the key is absent, so it waits for the lock within the commit (S19).
func TestForwardedCommitIsInterruptedInALockWait(t *testing.T) {
	forEachInterruption(t, func(t *testing.T, cluster *servertest.Cluster, client *pgx.Conn, expectInterruption func(string)) {
		holder := cluster.Connect(5)
		servertest.Execute(t, client, "INSERT INTO absent VALUES (1, 1)")
		servertest.Execute(t, holder, "BEGIN; INSERT INTO absent VALUES (2, 2)")
		var release sync.WaitGroup
		defer release.Wait()
		release.Go(func() { servertest.Execute(t, holder, "SELECT pg_sleep(5); ROLLBACK") })
		expectInterruption("INSERT INTO absent VALUES (2, 2)")
		time.Sleep(6 * time.Second)
		servertest.WaitUntilTrue(t, cluster.Connect(1), 0, "SELECT count(*) = 1 FROM absent")
	})
}

// The request is written to its connection just after the cut, and delivered at the heal.
func TestForwardedWriteExpiresInTransit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		client, other := cluster.Connect(5), cluster.Connect(4)
		servertest.Execute(t, client, "UPDATE returns SET next = 2 WHERE id = 1")
		servertest.Execute(t, client, "SET statement_timeout = '400ms'")
		gateway, home := servertest.GetHost(5), servertest.GetHost(4)
		cluster.Network.SetBlocked(gateway, home, true)
		time.AfterFunc(700*time.Millisecond, func() { cluster.Network.SetBlocked(gateway, home, false) })
		_, err := client.Exec(t.Context(), "UPDATE returns SET next = next + 1 WHERE id = 1")
		if servertest.GetSQLState(err) != "57014" {
			t.Errorf("error %v, expected 57014", err)
		}
		servertest.WaitUntilTrue(t, other, 0, "SELECT next = 2 FROM returns")
	})
}

func TestWriteUnderAnAdvisoryLockStaysAtItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startWithRemoteTables(t).Connect(1)
		claimed := servertest.QueryValue[int](t, client,
			"UPDATE returns SET next = 2 WHERE id = (SELECT id FROM returns WHERE pg_try_advisory_lock(id)) RETURNING id")
		plan := servertest.QueryValue[string](t, client,
			"EXPLAIN (ANALYZE, FORMAT JSON) UPDATE returns SET next = 3 WHERE id = 1")
		if strings.Contains(strings.ToLower(plan), "forwarded from") {
			t.Errorf("the write was forwarded, although only its gateway checks the lock's lease: %s", plan)
		}
		servertest.WaitUntilTrue(t, client, 0, "SELECT pg_advisory_unlock($1) AND NOT pg_advisory_unlock($1)", claimed)
	})
}

func TestForwardingLeavesANodeWithABadClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := map[clusterid.NodeID]*hlc.Clock{}
		cluster := servertest.Start(t, servertest.Options{
			Configure: func(id clusterid.NodeID, config *server.Config) { clocks[id] = config.Clock },
		})
		client := cluster.Connect(4)
		servertest.Execute(t, client, "CREATE TABLE stock (id int PRIMARY KEY, n int) WITH (read_replicas = 0)")
		servertest.Execute(t, client, "INSERT INTO stock VALUES (1, 0)")
		for _, node := range cluster.ListNodes("us-east") {
			clocks[node].SetSkew(300 * time.Millisecond)
			time.Sleep(5 * time.Second)
			servertest.Execute(t, client, "UPDATE stock SET n = 1 WHERE id = 1")
			clocks[node].SetSkew(0)
			time.Sleep(5 * time.Second)
		}
	})
}
