package shop

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	zipfExponent = 0.99
	// shiftInterval is how long one permutation assigns the popularity ranks to products.
	shiftInterval = 30 * time.Second
	// permutationStride is a prime above maxProductCount, so multiplying by it permutes the SKUs.
	permutationStride = 2_654_435_761
	// limitedDrawProbability puts a limited product in 2% of carts. They are
	// stocked for half of that demand, so 1% of checkouts find one sold out.
	limitedDrawProbability = 0.02 / meanLineCount
)

// productSampler draws SKUs.
type productSampler struct {
	dataset Dataset
	seed    uint64
	// cumulativeWeights is nil for the uniform distribution. math/rand's Zipf needs an exponent above 1.
	cumulativeWeights []float64
}

func newProductSampler(dataset Dataset, isUniform bool, seed uint64) *productSampler {
	sampler := &productSampler{dataset: dataset, seed: seed}
	if !isUniform {
		sampler.cumulativeWeights = make([]float64, dataset.getOrdinaryProductCount())
		total := 0.0
		for rank := range sampler.cumulativeWeights {
			total += math.Pow(float64(rank+1), -zipfExponent)
			sampler.cumulativeWeights[rank] = total
		}
	}
	return sampler
}

// drawSKU draws from the run's distribution, as it is at offset.
func (s *productSampler) drawSKU(random *rand.Rand, offset time.Duration) int {
	if random.Float64() < limitedDrawProbability {
		return s.dataset.getLimitedSKU(random.IntN(limitedProductCount))
	}
	count := len(s.cumulativeWeights)
	if count == 0 {
		return s.drawUniformSKU(random)
	}
	rank, _ := slices.BinarySearch(s.cumulativeWeights, random.Float64()*s.cumulativeWeights[count-1])
	return s.getSKUAtRank(rank, offset)
}

// getSKUAtRank returns the product with the given popularity at offset. The best seller has rank 0.
func (s *productSampler) getSKUAtRank(rank int, offset time.Duration) int {
	count := s.dataset.getOrdinaryProductCount()
	shift := int(rand.NewPCG(s.seed, uint64(offset/shiftInterval)).Uint64() % uint64(count))
	return 1 + (rank*permutationStride+shift)%count
}

// isMoreLikelyThan reports whether drawSKU returns sku at offset with more than probability.
func (s *productSampler) isMoreLikelyThan(sku int, probability float64, offset time.Duration) bool {
	count := s.dataset.getOrdinaryProductCount()
	switch {
	case sku > count:
		return limitedDrawProbability/limitedProductCount > probability
	case s.cumulativeWeights == nil:
		return 1/float64(count) > probability
	}
	likelyCount := int(math.Pow(probability*s.cumulativeWeights[count-1], -1/zipfExponent))
	for rank := range min(likelyCount, count) {
		if s.getSKUAtRank(rank, offset) == sku {
			return true
		}
	}
	return false
}

func (s *productSampler) drawUniformSKU(random *rand.Rand) int {
	return 1 + random.IntN(s.dataset.getOrdinaryProductCount())
}
