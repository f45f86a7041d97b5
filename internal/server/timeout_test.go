package server_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/kv"
	"regionsql/internal/pgerror"
	"regionsql/internal/server/servertest"
)

// Each statement waits for a region that returns, and then for one that does not.
func TestUnavailableTimeoutBoundsTheSumOfAStatementsWaits(t *testing.T) {
	const timeout, firstOutage, maxWorkDuration = 5 * time.Second, 3 * time.Second, 300 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"a", "b", "c", "d", "e"}, NodesPerRegion: 1})
		setIsolated := func(id kv.NodeID, isIsolated bool) {
			for _, other := range cluster.ListNodes()[:id-1] {
				cluster.Network.SetBlocked(servertest.GetHost(id), servertest.GetHost(other), isIsolated)
				cluster.Network.SetBlocked(servertest.GetHost(other), servertest.GetHost(id), isIsolated)
			}
		}
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, `
			CREATE TABLE returns (id int PRIMARY KEY, next int) WITH (locality = 'regional', home_region = 'd', read_replicas = 0);
			CREATE TABLE absent (id int PRIMARY KEY, next int) WITH (locality = 'regional', home_region = 'e', read_replicas = 0)`)
		servertest.Execute(t, connection, "INSERT INTO returns VALUES (1, 1)")
		setIsolated(5, true)
		for _, statement := range []string{
			"SELECT * FROM absent WHERE id = (SELECT next FROM returns WHERE id = 1)",
			"UPDATE absent SET next = 2 WHERE id = (SELECT next FROM returns WHERE id = 1)",
			"UPDATE absent SET next = 2 WHERE id = (SELECT next FROM returns WHERE id = 1 FOR UPDATE)",
		} {
			setIsolated(4, true)
			time.Sleep(timeout)
			time.AfterFunc(firstOutage, func() { setIsolated(4, false) })
			start := time.Now()
			_, err := connection.Exec(t.Context(), statement)
			refusal, _ := errors.AsType[*pgconn.PgError](err)
			if elapsed := time.Since(start); refusal == nil || refusal.Code != pgerror.RegionUnavailable || (elapsed-timeout).Abs() > maxWorkDuration {
				t.Errorf("%s: error %v after %v, expected 58R01 after %v", statement, err, elapsed, timeout)
			}
		}
	})
}
