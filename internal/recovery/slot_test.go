package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

func TestRecoveryInvalidatesAnUnreadSlotOfItsRegion(t *testing.T) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, createOrders)
		servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot('earlier', 'pgoutput')")
		servertest.Execute(t, connection, "SET replication_slot_region = 'us-east'")
		servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot('elsewhere', 'pgoutput')")
		servertest.Execute(t, connection, "RESET replication_slot_region")
		wipeAndRestart(t, cluster, 3)
		requireOutput(t, cluster, 1, acceptLoss("eu-west"), "Recovered")
		servertest.Execute(t, connection, "SELECT pg_create_logical_replication_slot('later', 'pgoutput')")
		time.Sleep(5 * time.Second)
		expectTrue(t, connection, `SELECT array_agg(wal_status ORDER BY slot_name) = '{lost,reserved,reserved}' FROM pg_replication_slots`)
	})
}
