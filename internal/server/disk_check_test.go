package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/replication"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

func TestMajorityRestartsOnceRebootedDisksAreConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var markers [3]replication.LogMarker
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion, Configure: func(id kv.NodeID, config *server.Config) {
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
