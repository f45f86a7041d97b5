package shop

import (
	"testing"
	"time"

	"regionsql/internal/server/servertest"
)

// countRoundTrips returns, for each operation, the median number of serial round trips at the slowest gateway.
func (s *testShop) countRoundTrips() map[string]int {
	for index, first := range s.cluster.ListNodes() {
		for _, second := range s.cluster.ListNodes()[:index] {
			s.cluster.Network.SetRoundTrip(servertest.GetHost(first), servertest.GetHost(second), time.Millisecond)
		}
	}
	counts, nodes := map[string]int{}, s.target.Nodes
	for index := range nodes {
		s.target.Nodes = nodes[index : index+1]
		s.requireCorrectRun(Config{Duration: time.Second}) // The statements learn.
		for _, row := range s.requireCorrectRun(Config{IsUniform: true, Duration: 2 * time.Second}).Rows {
			counts[row.Operation] = max(counts[row.Operation], int(row.P50))
		}
	}
	return counts
}

// The counts include the round trip of the replication. Time is virtual.
func TestRoundTripsOfEveryDesign(t *testing.T) {
	for design, maxCheckoutCount := range map[string]int{"standard": 4, "warehouse": 4, "marketplace": 5, "storefront": 5} {
		t.Run(design, func(t *testing.T) {
			runWithShop(t, servertest.Options{Regions: []string{"us-east"}}, func(s *testShop) {
				s.loadDesign(design)
				counts := s.countRoundTrips()
				s.Log(counts)
				for operation, maxCount := range map[string]int{"local checkout": maxCheckoutCount, "add to cart": 2} {
					if count := counts[operation]; count == 0 || count > maxCount {
						s.Errorf("%s takes %d round trips, expected 1 to %d", operation, count, maxCount)
					}
				}
			})
		})
	}
}
