package shop

import (
	"slices"
	"sync/atomic"
)

// maxQuietRowRate is the number of sales a second up to which a stock row should be within its budget.
const maxQuietRowRate = 0.5

// exactCheckouts counts the cross-region checkouts that read exact stock, which a hot row may refuse.
type exactCheckouts struct {
	onQuietRows, onOtherRows failureRatio
}

type failureRatio struct{ failureCount, count atomic.Int64 }

func (s *shape) readsExactStock() bool {
	return s.readsStockFirst || s.reserveSQL == lockStockSQL || s.reserveSQL == reserveReturningSQL
}

// recordIfExact counts the checkout of s, which has ended with err, if it belongs in exactCheckouts.
func (s *session) recordIfExact(err error) {
	isRemote := func(line cartLine) bool { return line.stockRegion != s.name }
	if !s.shape.readsExactStock() || !slices.ContainsFunc(s.lines, isRemote) || !s.isMeasuring() {
		return
	}
	ratio := &s.exactCheckouts.onQuietRows
	for _, line := range s.lines {
		share := getRegionShare(s.target, slices.Index(s.regions, line.stockRegion))
		lineRate := s.config.Rate * share * meanLineCount
		if s.sampler.isMoreLikelyThan(line.sku, maxQuietRowRate/lineRate, s.arrivedAt) {
			ratio = &s.exactCheckouts.onOtherRows
		}
	}
	ratio.count.Add(1)
	if err != nil {
		ratio.failureCount.Add(1)
	}
}

func (r *run) evaluateExactCheckouts() {
	quiet, other := &r.exactCheckouts.onQuietRows, &r.exactCheckouts.onOtherRows
	if quiet.count.Load() == 0 {
		return
	}
	r.recordCriterion("99% of the cross-region checkouts that read exact stock succeed if their rows are quiet",
		100*quiet.failureCount.Load() <= quiet.count.Load(),
		"%d of %d failed, and %d of %d with a row of over %g sales a second",
		quiet.failureCount.Load(), quiet.count.Load(), other.failureCount.Load(), other.count.Load(), maxQuietRowRate)
}
