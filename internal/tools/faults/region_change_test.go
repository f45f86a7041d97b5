package faults

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/localcluster"
	"regionsql/internal/tools/workload/report"
	"regionsql/internal/tools/workload/shop"
	"regionsql/internal/tools/workload/workloadtest"
)

const maxLocalCheckoutMS = 100

// The flag -seed selects the clock offsets and the arrivals.
func TestSixthRegionIsAddedAndDroppedUnderTheMix(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		distances := localcluster.NewDefaultTopology()
		cluster := servertest.Start(t, servertest.Options{
			Seed: *firstSeed, Regions: distances.Regions, ClockSkew: 20 * time.Millisecond,
			GetRoundTrip: func(first, second string) time.Duration {
				if first == "ap-south" {
					return 150 * time.Millisecond
				}
				return distances.GetRoundTrip(first, second)
			},
		})
		target, connection, logDirectory := workloadtest.DescribeCluster(cluster), cluster.Connect(4), t.TempDir()
		testutil.RequireNoError(t, shop.Init(t.Context(), target, shop.NewDataset(1000), io.Discard))
		config := shop.Config{
			Rate: max(*checkoutRate, 30), Duration: 40 * time.Second, Seed: *firstSeed,
			LogDirectory: logDirectory, Progress: io.Discard,
		}
		reports := make(chan *report.Report, 1)
		go func() {
			result, err := shop.Run(t.Context(), target, config)
			if err != nil {
				t.Error(err)
			}
			reports <- result
		}()

		time.Sleep(5 * time.Second)
		servertest.Execute(t, connection, "SELECT regionsql.add_region('ap-south')")
		for range 3 {
			cluster.StartNode("ap-south")
		}
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT bool_and(state = 'open') FROM regionsql.regions")
		servertest.Execute(t, connection, "SELECT regionsql.drop_region('ap-south')")
		if len(reports) > 0 {
			t.Error("the mix ended before the region was dropped")
		}
		if result := <-reports; result != nil {
			checkLocalCheckouts(t, result)
		}
		checked, err := shop.Check(t.Context(), target, logDirectory, io.Discard)
		if err != nil || len(checked.Violations) > 0 {
			t.Errorf("the check returned %+v and %v", checked, err)
		}
	})
}

func checkLocalCheckouts(t *testing.T, result *report.Report) {
	if len(result.Violations) > 0 {
		t.Errorf("wrong answers: %v", result.Violations)
	}
	checkoutCount := 0
	for _, row := range result.Rows {
		isLocalCheckout := row.Operation == shop.LocalCheckout
		if isLocalCheckout {
			checkoutCount += row.Count
			t.Logf("%s: %+v", row.Region, row.Summary)
		}
		if row.FailureCount > 0 || isLocalCheckout && row.Max > maxLocalCheckoutMS {
			t.Errorf("%s in %s has %d failures, and a maximum of %v ms", row.Operation, row.Region, row.FailureCount,
				row.Max)
		}
	}
	if checkoutCount == 0 {
		t.Error("no local checkout was recorded")
	}
}
