package shop

import (
	"io"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func (s *testShop) loadDesign(name string) {
	dataset := NewDataset(minProductCount)
	dataset.DesignName = name
	testutil.RequireNoError(s.T, Init(s.Context(), s.target, dataset, io.Discard))
}

func TestEveryDesignRunsAndDetectsLostStock(t *testing.T) {
	for name, corruption := range map[string]string{
		"warehouse":   `UPDATE inventory SET reserved = reserved + 1 WHERE sku = 'SKU-0000000007' AND warehouse = 'north'`,
		"marketplace": `UPDATE stock_levels SET quantity = quantity - 1 WHERE code = 'listing_0000000007'`,
		"storefront":  `UPDATE depot_stocks SET allocated = allocated + 1 WHERE variant_id = 'variant_0000000007'`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
				s.loadDesign(name)
				result := s.requireCorrectRun(Config{Duration: 10 * time.Second})
				if result.SoldOutCount == 0 {
					s.Error("no checkout was sold out")
				}
				s.requireConsistency()
				s.execute(corruption)
				if len(s.check().Violations) == 0 {
					s.Error("the check missed a unit that no order explains")
				}
				// Each load must recognize the tables of the one before as its own.
				s.loadDesign(standardDesign.name)
				s.loadDesign(name)
			})
		})
	}
}
