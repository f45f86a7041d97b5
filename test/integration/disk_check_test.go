package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestMajorityRestartsOnceRebootedDisksAreConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var markers [3]replication.LogMarker
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, Configure: func(id clusterid.NodeID, config *server.Config) {
			config.LogMarker = &markers[id-1]
		}})
		cluster.Kill(1, 2, 3)
		clear(markers[:])
		cluster.Restart(1, 2, 3)
		time.Sleep(10 * time.Second)
		cluster.Kill(1, 2, 3)
		cluster.Restart(2, 3)
		cluster.WaitUntilReady(2, 3)
	})
}

func TestCleanlyRebootedVoterReplacesALostOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// No node keeps its marker, so every restart is a reboot.
		cluster := servertest.Start(t, servertest.Options{Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.LogMarker = nil
		}})
		connection := cluster.Connect(7)
		servertest.Execute(t, connection,
			"CREATE TABLE orders (id int PRIMARY KEY) WITH (locality = 'regional', home_region = 'eu-west')")
		cluster.Kill(9)
		for id := range 2 {
			cluster.GetServer(8).Drain(t.Context())
			cluster.GetServer(8).RecordStop()
			cluster.Restart(8)
			time.Sleep(5 * time.Second)
			servertest.Execute(t, connection, "INSERT INTO orders VALUES ($1)", id)
		}
	})
}

func TestS12StopRecordIsConsumedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		time.Sleep(time.Second)
		controller, stop := cluster.GetServer(1).Placement(), cluster.GetServer(3).Placement().Replication.StopCleanly()
		expectRecordAtStart := func(run uint64, expected replication.StopRecord) {
			t.Helper()
			if record, err := controller.RecordStart(t.Context(), run); err != nil || record != expected {
				t.Errorf("run %d got the record %v and the error %v, expected %v", run, record, err, expected)
			}
		}
		running := controller.Replication.PrepareStartRecord(replication.StopRecord{})
		expectRecordAtStart(1, running)
		testutil.RequireNoError(t, controller.RecordStop(t.Context(), 1, 1, stop))
		expectRecordAtStart(2, stop)
		expectRecordAtStart(2, stop)                                               // A retry.
		testutil.RequireNoError(t, controller.RecordStop(t.Context(), 1, 1, stop)) // A late duplicate.
		expectRecordAtStart(3, running)
	})
}
