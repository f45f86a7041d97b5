package shop

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

func listKinds(findings []report.Finding) (kinds []string) {
	for _, finding := range findings {
		kinds = append(kinds, finding.Kind)
	}
	return kinds
}

func TestCheckerReportsPlantedAnswers(t *testing.T) {
	// The row starts with 10 units.
	const sku, index = minProductCount, minProductCount - 1
	var node client.Node
	sell := func(c *checker, quantity int) {
		c.acknowledgeSale(node, index, c.soldUnits[index].beginIncrement(quantity))
	}
	readStock := func(c *checker, available int) { c.checkStock(node, index, c.soldUnits[index].getFloor(), available) }
	readPrice := func(c *checker, version int) {
		c.checkPrice(node, sku, c.priceVersions[sku].getFloor(), computePrice(sku, version), version)
	}
	readStaleAfterSale := func(saleAge, lag time.Duration) func(*checker) {
		return func(c *checker) {
			sell(c, 1)
			time.Sleep(saleAge)
			c.checkStaleStock(node, index, 10, time.Now(), time.Now().Add(-lag))
		}
	}
	readStaleAfterRestock := func(restockAge, lag time.Duration, available int) func(*checker) {
		return func(c *checker) {
			c.beginRestock(index, 20, 10)()
			time.Sleep(restockAge)
			c.checkStaleStock(node, index, available, time.Now(), time.Now().Add(-lag))
		}
	}
	line := cartLine{sku: sku, stockIndex: index, quantity: 2}
	tests := []struct {
		name, expected string
		run            func(*checker)
	}{
		{"fresh stock", "", func(c *checker) { sell(c, 1); readStock(c, 9) }},
		{"commit in flight", "", func(c *checker) { c.soldUnits[index].beginIncrement(1); readStock(c, 10); readStock(c, 9) }},
		{"stale stock", staleStock, func(c *checker) { sell(c, 1); readStock(c, 10) }},
		{"stock goes back", staleStock, func(c *checker) { c.soldUnits[index].beginIncrement(1); readStock(c, 9); readStock(c, 10) }},
		{"stale among other writers", staleStock, func(c *checker) { c.hasOtherWriters = true; readStock(c, 5); sell(c, 1); readStock(c, 5) }},
		{"failed commit", uncommittedRead, func(c *checker) { c.soldUnits[index].beginIncrement(1).cancel(); readStock(c, 9) }},
		{"missing row", wrongResult, func(c *checker) { readStock(c, client.InvalidNumber) }},
		{"oversell", oversell, func(c *checker) { sell(c, 10); sell(c, 1) }},
		{"true sold-out", "", func(c *checker) { sell(c, 9); c.checkSoldOut(node, line); readStock(c, 1) }},
		{"false sold-out", falseSoldOut, func(c *checker) { sell(c, 8); c.checkSoldOut(node, line) }},
		{"stock after sold-out", staleStock, func(c *checker) {
			pending := c.soldUnits[index].beginIncrement(9)
			c.checkSoldOut(node, line)
			pending.cancel()
			readStock(c, 10)
		}},
		{"stale price", stalePrice, func(c *checker) { c.priceVersions[sku].beginIncrement(1).acknowledge(); readPrice(c, 0) }},
		{"price goes back", stalePrice, func(c *checker) { c.priceVersions[sku].beginIncrement(1); readPrice(c, 1); readPrice(c, 0) }},
		{"price from the future", uncommittedRead, func(c *checker) { readPrice(c, 1) }},
		{"price of another version", wrongPrice, func(c *checker) { c.checkPrice(node, sku, 0, computePrice(sku, 1), 0) }},
		{"stale within the bound", "", readStaleAfterSale(time.Second, 2*time.Second)},
		{"timestamp beyond the bound", stalenessBound, readStaleAfterSale(time.Second, maxStaleness+time.Millisecond)},
		{"data older than its timestamp", stalenessBound, readStaleAfterSale(2*time.Second, time.Second)},
		{"timestamp before the restock", "", readStaleAfterRestock(time.Second, 2*time.Second, 20)},
		{"wrong value before the restock", stalenessBound, readStaleAfterRestock(time.Second, 2*time.Second, 19)},
		{"restock missing at its timestamp", stalenessBound, readStaleAfterRestock(2*time.Second, time.Second, 20)},
		{"future timestamp", wrongTimestamp, readStaleAfterSale(0, -time.Second)},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newChecker(&client.Target{Regions: []string{"east"}, MaxClockOffsetMS: 50}, NewDataset(minProductCount), false)
				c.soldUnits[index].initialize(initialStock - 10)
				test.run(c)
				var expected []string
				if test.expected != "" {
					expected = []string{test.expected}
				}
				if findings := c.violations.ListFindings(); !slices.Equal(listKinds(findings), expected) {
					t.Errorf("violations %v, expected %q", findings, expected)
				}
			})
		})
	}
}
