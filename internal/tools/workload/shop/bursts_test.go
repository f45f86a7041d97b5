package shop

import (
	"flag"
	"io"
	"slices"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/report"
)

var (
	churnRate     = flag.Float64("churn-rate", 200, "checkouts per second of TestPriceChurnMeetsItsObjectives")
	churnDuration = flag.Duration("churn-duration", 12*time.Second, "its measured virtual time")
	churnSeed     = flag.Uint64("churn-seed", 1, "seed of its clock offsets")
)

// newFiveRegionOptions returns the default topology, with one node in each region.
func newFiveRegionOptions(seed uint64) servertest.Options {
	topology := localcluster.NewDefaultTopology()
	return servertest.Options{
		Regions: topology.Regions, NodesPerRegion: 1, GetRoundTrip: topology.GetRoundTrip, Seed: seed,
	}
}

func TestPriceChurnMeetsItsObjectives(t *testing.T) {
	runWithShop(t, newFiveRegionOptions(*churnSeed), func(s *testShop) {
		// In a smaller catalog the mix's own price changes would make every row a hot one.
		if err := Init(s.Context(), s.target, NewDataset(20*minProductCount), io.Discard); err != nil {
			s.Fatal(err)
		}
		result := s.requireCorrectRun(Config{
			Rate: *churnRate, Duration: *churnDuration, HasPriceChurn: true,
			ShapePercentages: map[string]int{"cte": 20, "pipelined": 20, "updated-at": 10, "check": 10, "literals": 10},
		})
		isMissed := slices.ContainsFunc(result.Criteria, func(c report.Criterion) bool { return !c.IsMet })
		if isMissed || testing.Verbose() {
			result.WriteText(s.Output())
		}
		if isMissed {
			s.Error("a criterion of the price churn is missed")
		}
	})
}
