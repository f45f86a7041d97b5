package shop

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestBestSellerHasItsZipfShareAndShifts(t *testing.T) {
	const productCount, drawCount = 10_000, 200_000
	random := rand.New(rand.NewPCG(1, 1))
	findBestSeller := func(isUniform bool, offset time.Duration) (sku int, share float64) {
		sampler, counts := newProductSampler(NewDataset(productCount), isUniform, 1), make([]int, productCount+1)
		for range drawCount {
			counts[sampler.drawSKU(random, offset)]++
		}
		return slices.Index(counts, slices.Max(counts)), float64(slices.Max(counts)) / drawCount
	}
	first, share := findBestSeller(false, 0)
	// The sum of k^-0.99 over 10,000 ranks is 10.22.
	if share < 0.094 || share > 0.1 {
		t.Errorf("the best seller's share is %.4f, expected about 0.097", share)
	}
	same, _ := findBestSeller(false, shiftInterval-1)
	next, _ := findBestSeller(false, shiftInterval)
	if same != first || next == first {
		t.Errorf("best sellers %d, %d and %d; expected a change only at %v", first, same, next, shiftInterval)
	}
	if _, share := findBestSeller(true, 0); share > 0.003 {
		t.Errorf("the uniform best seller's share is %.4f", share)
	}
}
