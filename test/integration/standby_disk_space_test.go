package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

func TestX3StandbyOnANearlyFullDiskPausesUntilItCanMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disks := map[clusterid.NodeID]*sizedFS{}
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, Configure: func(id clusterid.NodeID, config *server.Config) {
			disks[id] = &sizedFS{FS: config.FS}
			disks[id].freeBytes.Store(500 << 20)
			config.FS = disks[id]
		}})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE east (id int PRIMARY KEY)")
		const remoteReplicas = " FROM regionsql.replicas WHERE group_id = 2 AND node_id > 1"
		standby := clusterid.NodeID(servertest.QueryValue[int](t, connection, "SELECT node_id"+remoteReplicas+" AND is_standby"))
		other := 5 - standby
		disks[standby].freeBytes.Store(300 << 20)
		disks[other].freeBytes.Store(300 << 20)
		time.Sleep(time.Second)
		appliedIndex := servertest.QueryValue[int](t, connection, "SELECT max(applied_index)"+remoteReplicas)
		servertest.Execute(t, connection, "INSERT INTO east VALUES (1)")
		time.Sleep(5 * time.Second)
		servertest.WaitUntilTrue(t, connection, 0, "SELECT bool_and(node_id = $1 AND applied_index = $2)"+remoteReplicas, standby, appliedIndex)

		third := cluster.AddNode(cluster.Regions[other-1])
		servertest.WaitUntilTrue(t, connection, 10*time.Second, "SELECT bool_and(node_id = $1 AND applied_index > $2)"+remoteReplicas, third, appliedIndex)
		servertest.WaitUntilTrue(t, connection, 5*time.Second, "SELECT witnesses = ARRAY[$1::int] FROM regionsql.ranges", third)
	})
}
