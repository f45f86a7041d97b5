package kvkey

import (
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"regionsql/internal/clusterid"
)

func TestIndexMapKeepsTheFirstValueOfEachPrefixUnderConcurrentAdditions(t *testing.T) {
	var indexes IndexMap[int]
	var writers sync.WaitGroup
	results := make([]map[[IndexPrefixLength]byte]*int, 4)
	for i := range results {
		results[i] = map[[IndexPrefixLength]byte]*int{}
		writers.Go(func() {
			random := rand.New(rand.NewPCG(1, 0))
			for range 2000 {
				key := AppendIndexPrefix(nil, Partition{Home: clusterid.RegionID(random.IntN(3))}, random.Uint32N(100), random.Uint32N(5))
				earlier := indexes.Find(key)
				stored := indexes.Add(append(key, byte(i)), new(int))
				if earlier != nil && earlier != stored || indexes.Find(key) != stored {
					t.Errorf("the value of prefix %x has changed", key)
				}
				results[i][[IndexPrefixLength]byte(key)] = stored
			}
		})
	}
	writers.Wait()
	for i, expected := range results {
		if actual := maps.Collect(indexes.All); !maps.Equal(actual, expected) {
			t.Errorf("the map has %d entries, which differ from the %d of writer %d", len(actual), len(expected), i)
		}
	}
}
