package server_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

const priceQuery = "SELECT price FROM prices WHERE id = 1"

func startWithSuspensionChecks(t *testing.T) *servertest.Cluster {
	cluster := servertest.Start(t, servertest.Options{Configure: func(_ clusterid.NodeID, config *server.Config) {
		config.DetectsSuspensions = true
	}})
	servertest.Execute(t, cluster.Connect(1), "CREATE TABLE prices (id int PRIMARY KEY, price int) WITH (locality = 'global')")
	servertest.Execute(t, cluster.Connect(1), "INSERT INTO prices VALUES (1, 100)")
	time.Sleep(5 * time.Second)
	return cluster
}

// Node 9 exchanges no message and its clocks stand still. Each way to read starts before its next heartbeat.
func TestS2SuspendedNodeGivesNoStaleRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithSuspensionChecks(t)
		var readers []func()
		for _, query := range []string{
			priceQuery, "BEGIN; " + priceQuery, "SELECT 1 / (price - 100) FROM prices",
			"SELECT price, repeat('x', 600000) FROM prices", "BEGIN; DECLARE c CURSOR FOR " + priceQuery + "; FETCH c",
		} {
			connection := cluster.Connect(9)
			readers = append(readers, func() {
				results, err := connection.PgConn().Exec(context.Background(), query).ReadAll()
				if code := servertest.GetSQLState(err); code != pgerror.RegionUnavailable {
					t.Errorf("%s gave the error %v, expected 58R01", query, err)
				}
				for _, result := range results {
					if len(result.Rows) > 0 {
						t.Errorf("%s gave the price %s, expected no row", query, result.Rows[0][0])
					}
				}
			})
		}
		cluster.Isolate(9)
		var suspension, reads sync.WaitGroup
		suspension.Go(func() {
			for range 10_000 {
				cluster.GetServer(9).Placement().Host.Clock.AddDrift(-time.Millisecond)
				time.Sleep(time.Millisecond)
			}
		})
		servertest.Execute(t, cluster.Connect(1), "UPDATE prices SET price = 200 WHERE id = 1")
		suspension.Wait()
		cluster.Network.Heal()
		for _, read := range readers {
			reads.Go(read)
		}
		reads.Wait()
	})
}

func TestSuspensionCheckKeepsReadsInTheirRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithSuspensionChecks(t)
		reader := cluster.Connect(9)
		checkReads := func(state string, limit time.Duration) {
			for range 100 {
				start := time.Now()
				if price := servertest.QueryValue[int](t, reader, priceQuery); price != 100 || time.Since(start) > limit {
					t.Fatalf("%s, price %d after %v, expected 100 within %v", state, price, time.Since(start), limit)
				}
				time.Sleep(10 * time.Millisecond)
			}
		}
		checkReads("without a fault", 2*cluster.LocalRoundTrip)
		cluster.Isolate(7)
		checkReads("beside a silent neighbour", 10*cluster.LocalRoundTrip)
		cluster.Kill(7, 8)
		time.Sleep(5 * time.Second)
		servertest.QueryValue[int](t, reader, priceQuery)
		checkReads("without a neighbour", 0)
	})
}

func TestSuspensionCheckEndsWithinUnavailableTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithSuspensionChecks(t)
		var clients []func()
		for _, timeout := range []time.Duration{300 * time.Millisecond, 5 * time.Second} {
			for _, query := range []string{
				priceQuery, "BEGIN; " + priceQuery, "SELECT 1 / (price - 100) FROM prices",
				"BEGIN; DECLARE c CURSOR FOR " + priceQuery,
			} {
				connection := cluster.Connect(9)
				servertest.Execute(t, connection, fmt.Sprintf("SET unavailable_timeout = %d", timeout.Milliseconds()))
				clients = append(clients, func() {
					// The first query has its rows and lacks only the check. Later ones find no current replica.
					for first := time.Now(); time.Since(first) < 8*time.Second; {
						start := time.Now()
						_, err := connection.PgConn().Exec(context.Background(), query).ReadAll()
						if elapsed := time.Since(start); servertest.GetSQLState(err) != pgerror.RegionUnavailable || elapsed > timeout {
							t.Errorf("%s gave the error %v after %v, expected 58R01 within %v", query, err, elapsed, timeout)
							return
						}
						_, _ = connection.PgConn().Exec(context.Background(), "ROLLBACK").ReadAll()
					}
				})
			}
		}
		cluster.Isolate(9)
		var queries sync.WaitGroup
		for _, runClient := range clients {
			queries.Go(runClient)
		}
		queries.Wait()
	})
}
