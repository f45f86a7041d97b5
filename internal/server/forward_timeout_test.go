package server_test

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
