package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/server/servertest"
)

// A transaction holds a regional lock at the cut, and announces a global write after the lost region's last
// possible renewal. The offsets put the cut into each part of the interval between two renewals.
func TestWriteWaitsForALostRegionsLeasesForUnderThreeSeconds(t *testing.T) {
	const replaceStock = "UPDATE stock SET available = abs(available) + $1 WHERE region = 'us-west' AND id = 0"
	for offset := time.Duration(0); offset < protocol.ReadLeaseRenewalInterval; offset += 40 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startFiveRegions(t, 1, nil)
				createStock(t, cluster, 0)
				holder := cluster.Connect(2)
				time.Sleep(3*time.Second + offset)
				servertest.Execute(t, holder, "BEGIN")
				servertest.Execute(t, holder, replaceStock, 1)
				cluster.Isolate(cluster.ListNodes("ap-northeast")...)
				waiter := startProbes(t, cluster, []clusterid.NodeID{2}, replaceStock)
				time.Sleep(protocol.MaxHolderLag)
				servertest.Execute(t, holder, changePrice, 1)
				servertest.Execute(t, holder, "COMMIT")
				time.Sleep(time.Second)
				waiter.expectMaxLatency("local writes of the locked row", 3*time.Second)
			})
		})
	}
}
