package shop

import (
	"sync"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/tools/workload/report"
)

// countInShards runs two shards in each region at once, and returns their total count of operation.
func (s *testShop) countInShards(operation string, newConfig func() Config) (count int) {
	const shardCount = 2
	results := make([]*report.Report, shardCount*len(s.target.Regions))
	var drivers sync.WaitGroup
	start := time.Now().Add(3 * time.Second)
	for i := range results {
		config := newConfig()
		config.Regions, config.StartTime = []string{s.target.Regions[i/shardCount]}, start
		config.ShardIndex, config.ShardCount = i%shardCount, shardCount
		drivers.Go(func() { results[i] = s.requireCorrectRun(config) })
	}
	drivers.Wait()
	for _, result := range results {
		for _, row := range result.Rows {
			if row.Operation == operation {
				count += row.Count
			}
		}
	}
	return count
}

func TestShardsShareOneFlashSaleAndOneRepricing(t *testing.T) {
	runWithShop(t, servertest.Options{NodesPerRegion: 1}, func(s *testShop) {
		// The sale lasts 3 s, so its attempts have a Poisson distribution with a mean of 300.
		attemptCount := s.countInShards(FlashSaleConfirmed, func() Config {
			return Config{Rate: 10, Duration: 4 * time.Second, FlashSale: &FlashSale{Rate: 100}}
		})
		if attemptCount < 180 || attemptCount > 430 {
			s.Errorf("the shards made %d attempts, expected about 300", attemptCount)
		}
		batchCount := s.countInShards(repricingBatch, func() Config { return Config{Rate: 10, Repricing: &Repricing{BatchCount: 1}} })
		if batchCount != 1 {
			s.Errorf("the shards ran %d batches, expected 1", batchCount)
		}
		s.requireConsistency()
	})
}
