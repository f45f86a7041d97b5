package shop

import (
	"slices"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/tools/workload/report"
)

func TestBatchesAreDisjointAndOnlyTheirEndsAreBoundaries(t *testing.T) {
	dataset := NewDataset(4000)
	for _, usesCategoryIndex := range []bool{false, true} {
		repricing := &Repricing{BatchCount: 73, BatchSize: 25, UsesCategoryIndex: usesCategoryIndex}
		testutil.RequireNoError(t, repricing.validate(dataset))
		isBoundary := map[int]bool{}
		for i := range repricing.BatchCount {
			first, last := repricing.getBatchBounds(i)
			for sku := first; sku <= last; sku += repricing.stride {
				isBoundary[sku] = sku == first || sku == last
			}
		}
		if len(isBoundary) != repricing.BatchCount*repricing.BatchSize {
			t.Errorf("UsesCategoryIndex %t: the batches have %d distinct rows", usesCategoryIndex, len(isBoundary))
		}
		for sku := 1; sku <= dataset.ProductCount; sku++ {
			if repricing.isBatchBoundary(sku) != isBoundary[sku] {
				t.Fatalf("UsesCategoryIndex %t: isBatchBoundary(%d) is not %t", usesCategoryIndex, sku, isBoundary[sku])
			}
		}
	}
}

func TestSmallRepricingsAndPriceChurnComplete(t *testing.T) {
	runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
		isMissed := func(criterion report.Criterion) bool { return !criterion.IsMet }
		result := s.requireCorrectRun(Config{HasPriceChurn: true})
		if slices.ContainsFunc(result.Criteria, isMissed) {
			s.Errorf("price churn: criteria %+v; expected all to be met", result.Criteria)
		}

		repricing := &Repricing{BatchCount: 20, UsesCategoryIndex: true, ConnectionCount: 10, Region: "us-west"}
		result = s.requireCorrectRun(Config{Repricing: repricing, Duration: 2 * time.Second})
		// The last criterion is the mix's p99. In so small a catalog, over 1% of the reads meet a commit wait.
		if slices.ContainsFunc(result.Criteria[:len(result.Criteria)-1], isMissed) {
			s.Errorf("repricing: criteria %+v; expected all but the last to be met", result.Criteria)
		}
		s.requireConsistency()
	})
}
