package contention

import (
	"flag"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/shop"
	"regionsql/internal/tools/workload/workloadtest"
)

var (
	mixRate         = flag.Float64("rate", 200, "checkouts per second of TestMixOfAllShapes")
	mixProductCount = flag.Int("products", 2000, "products of TestMixOfAllShapes")
	mixDuration     = flag.Duration("mix-duration", 4*time.Second, "virtual time of TestMixOfAllShapes")
	mixSeed         = flag.Uint64("seed", 1, "seed of TestMixOfAllShapes")
)

// With -v and its flags, this test is the benchmark for waits that spread from row to row. It runs the
// shop with 5% of the checkouts in each shape, in the default topology.
func TestMixOfAllShapes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		topology := localcluster.NewDefaultTopology()
		target := workloadtest.DescribeCluster(servertest.Start(t, servertest.Options{
			Regions: topology.Regions, GetRoundTrip: topology.GetRoundTrip, NodesPerRegion: 3,
			ClockSkew: 20 * time.Millisecond, Seed: *mixSeed, LocalRoundTrip: 600 * time.Microsecond,
		}))
		target.RoundTripsMS = topology.RoundTripsMS
		if err := shop.Init(t.Context(), target, shop.NewDataset(*mixProductCount), io.Discard); err != nil {
			t.Fatal(err)
		}
		config := shop.Config{
			Rate: *mixRate, Warmup: *mixDuration / 4, Duration: *mixDuration, Seed: *mixSeed,
			ShapePercentages: map[string]int{}, LogDirectory: t.TempDir(), Progress: io.Discard,
		}
		for _, name := range shop.ListShapeNames() {
			config.ShapePercentages[name] = 5
		}
		result, err := shop.Run(t.Context(), target, config)
		if err != nil {
			t.Fatal(err)
		}
		result.WriteText(t.Output())
		if len(result.Violations) > 0 || result.CheckoutCount == 0 {
			t.Fail()
		}
		for _, failure := range result.Errors {
			isRefusal := failure.Kind == pgerror.HotRowBudgetExceeded
			if !isRefusal || !strings.HasPrefix(failure.Examples[0], shop.CrossRegionCheckout+" (") {
				t.Errorf("%d operations failed with %s", failure.Count, failure.Kind)
			}
		}
	})
}
