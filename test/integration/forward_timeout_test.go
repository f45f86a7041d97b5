package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
)

// The statement is held up on its way to node 4, for less time than the detection of a failure takes.
func TestUnavailableTimeoutCountsTheTransitOfAForwardedStatement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(1)
		setIsolated(cluster, 5, true)
		time.Sleep(unavailableTimeout)
		gateway, home := servertest.GetHost(1), servertest.GetHost(4)
		cluster.Network.SetBlocked(gateway, home, true)
		time.AfterFunc(700*time.Millisecond, func() { cluster.Network.SetBlocked(gateway, home, false) })
		expectRefusalAtTimeout(t, connection,
			"UPDATE returns SET next = (SELECT next FROM absent WHERE id = returns.next) WHERE id = 1")
	})
}

// The query waits for node 5 until shortly before the timeout. It is then forwarded to node 4, over a new connection.
func TestUnavailableTimeoutBoundsTheHandshakeOfAForwardedQuery(t *testing.T) {
	const query = `SELECT * FROM returns WHERE id =
		(SELECT next FROM absent WHERE id = (SELECT next FROM returns WHERE id = 1))`
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, "INSERT INTO absent VALUES (1, 1)")
		cluster.Network.SetRoundTrip(servertest.GetHost(2), servertest.GetHost(4), 500*time.Millisecond)
		time.Sleep(20 * time.Second)
		startOutage := func(duration time.Duration) {
			setIsolated(cluster, 5, true)
			time.Sleep(unavailableTimeout)
			time.AfterFunc(duration, func() {
				cluster.Network.ResetConnections(servertest.GetHost(4))
				setIsolated(cluster, 5, false)
			})
		}
		startOutage(unavailableTimeout - 400*time.Millisecond)
		expectRefusalAtTimeout(t, connection, query)

		// After a shorter outage, the handshake ends in time.
		time.Sleep(unavailableTimeout)
		startOutage(unavailableTimeout / 2)
		servertest.Execute(t, connection, query)
	})
}

// Round trips alone do not keep a statement from being forwarded, even if the handshake exceeds the timeout.
func TestForwardedWriteOverANewConnectionSurvivesAShortTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startWithRemoteTables(t)
		connection := cluster.Connect(2)
		cluster.Network.SetRoundTrip(servertest.GetHost(2), servertest.GetHost(4), 500*time.Millisecond)
		time.Sleep(20 * time.Second)
		servertest.Execute(t, connection, "SET unavailable_timeout = '700ms'")
		cluster.Network.ResetConnections(servertest.GetHost(4))
		synctest.Wait()
		servertest.Execute(t, connection, "UPDATE returns SET next = 2 WHERE id = 1")
	})
}
