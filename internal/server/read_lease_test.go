package server_test

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// The transaction that waits holds a regional lock, for which a local writer waits in turn. The offsets
// put the cut into each part of the interval between two renewals.
func TestWriteWaitsForALostRegionsLeasesForUnderThreeSeconds(t *testing.T) {
	const (
		limit        = 3 * time.Second
		replaceStock = "UPDATE stock SET available = abs(available) + $1 WHERE region = 'us-west' AND id = 0"
	)
	for offset := time.Duration(0); offset < protocol.ReadLeaseRenewalInterval; offset += 50 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startFiveRegions(t, 1, nil)
				createStock(t, cluster, 0)
				west := []kv.NodeID{2}
				holder := startProbes(t, cluster, west, "BEGIN;"+replaceStock+";"+changePrice+";COMMIT")
				waiter := startProbes(t, cluster, west, replaceStock)
				time.Sleep(3*time.Second + offset)
				cluster.Isolate(cluster.ListNodes("ap-northeast")...)
				time.Sleep(2 * limit)
				holder.expectMaxLatency("the write of a regional and a global row", limit)
				waiter.expectMaxLatency("the local write of that regional row", limit)
			})
		})
	}
}
