package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// The commit's messages are delayed for longer than unavailable_timeout, but not for 2 s.
func TestCommitLearnsItsOutcomeDespiteAShortUnavailableTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE payments (id int PRIMARY KEY)")
		servertest.Execute(t, connection, "BEGIN; INSERT INTO payments VALUES (1)")
		servertest.Execute(t, connection, "SET unavailable_timeout = '50ms'; INSERT INTO payments VALUES (2)")
		setBlocked := func(isBlocked bool) {
			setIsolated(cluster, 2, isBlocked)
			setIsolated(cluster, 3, isBlocked)
		}
		setBlocked(true)
		time.AfterFunc(200*time.Millisecond, func() { setBlocked(false) })
		_, err := connection.Exec(t.Context(), "COMMIT")
		time.Sleep(unavailableTimeout)
		isStored := servertest.QueryValue[bool](t, cluster.Connect(1), "SELECT count(*) > 0 FROM payments")
		if servertest.GetSQLState(err) == "40003" || isStored != (err == nil) {
			t.Errorf("COMMIT returned %v, and its rows are stored: %t", err, isStored)
		}
	})
}
