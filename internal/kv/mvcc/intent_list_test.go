package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/base/arena"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
)

func TestIntentListMatchesLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var list intentList
	var slab arena.Slab
	var writes []pendingWrite
	for range 20_000 {
		if index := random.IntN(8); index < len(writes) {
			list.remove(&slab, writes[index].intent)
			writes = slices.Delete(writes, index, index+1)
		} else {
			writes = append(writes, pendingWrite{&Intent{Timestamp: hlc.Timestamp(random.IntN(20))}, 1 << random.IntN(3)})
			list.add(&slab, writes[len(writes)-1])
		}
		columns, expected, actual := kvrow.ColumnSet(random.IntN(8)), hlc.MaxTimestamp, hlc.MaxTimestamp
		for _, write := range writes {
			if write.changed&columns != 0 {
				expected = min(expected, write.intent.Timestamp)
			}
		}
		if oldest := list.findOldest(columns); oldest != nil {
			actual = oldest.intent.Timestamp
		}
		if actual != expected {
			t.Fatalf("the oldest write of columns %b is at %d, expected %d", columns, actual, expected)
		}
	}
}
