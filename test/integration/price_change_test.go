package integration

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
)

// Each checkout reads eight prices, one of which changes every 250 ms: less than the time of one attempt.
func TestPriceChangesStarveNoCrossRegionCheckout(t *testing.T) {
	t.Parallel()
	const (
		productCount, changeCount, changeInterval = 8, 8, 2 * time.Second

		checkOut = `BEGIN; SELECT sum(price) FROM prices WHERE id < 8;
			UPDATE stock SET available = available - 1 WHERE region = 'eu-west' AND id = $1; COMMIT`
	)
	synctest.Test(t, func(t *testing.T) {
		cluster := startFiveRegions(t, 1, nil)
		createStock(t, cluster, 0)
		checkouts := startProbes(t, cluster, []clusterid.NodeID{1, 2, 4, 5}, checkOut)
		changes := startProbes(t, cluster, nil, changePrice)
		var writers sync.WaitGroup
		for id := range productCount {
			connection := cluster.Connect(1)
			writers.Go(func() {
				time.Sleep(time.Duration(id) * changeInterval / productCount)
				ticks := time.Tick(changeInterval)
				for range changeCount {
					changes.recordLatency(id, func() {
						if _, err := connection.Exec(t.Context(), changePrice, id); err != nil {
							t.Error(err)
						}
					})
					<-ticks
				}
			})
		}
		warmUpProbes(checkouts)
		writers.Wait()
		checkouts.expectMaxLatency("cross-region checkouts", 1300*time.Millisecond)
		changes.expectMaxLatency("price changes", 2*time.Second)
	})
}
