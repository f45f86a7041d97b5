package mvcc

import (
	"reflect"
	"slices"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func TestSelectOverlappingMatchesALinearSearch(t *testing.T) {
	newSpan := func(start, end int) kvkey.Span { return kvkey.Span{Start: newKey(start), End: newKey(end)} }
	spans := []kvkey.Span{{Start: newKey(1)}, newSpan(2, 5), newSpan(5, 6), {Start: newKey(6)}, newSpan(8, 10)}
	for start := range keyCount {
		for end := start + 1; end <= keyCount; end++ {
			target := newSpan(start, end)
			expected := slices.DeleteFunc(slices.Clone(spans), func(span kvkey.Span) bool { return !span.Overlaps(target) })
			selected := selectOverlapping(spans, target)
			if !reflect.DeepEqual(selected, expected) {
				t.Errorf("keys %d to %d: got %v, expected %v", start, end, selected, expected)
			}
		}
	}
}

// BenchmarkFlushBesideOverlays flushes 10,000 rows while 500 runs in another index wait for their rewrite.
func BenchmarkFlushBesideOverlays(b *testing.B) {
	table := openTable(b)
	newWrite := func(index uint32, number int) protocol.Write {
		return protocol.Write{Key: newBenchmarkKey(index, uint64(number)), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil)}
	}
	var now hlc.Timestamp
	for number := range 500 {
		now += bucketWidth
		installRun(table, []protocol.Write{newWrite(1, number)}, 1, now)
	}
	writes := make([]protocol.Write, 10_000)
	for number := range writes {
		writes[number] = newWrite(2, number)
	}
	for b.Loop() {
		now += bucketWidth
		table.Install(writes, now, now)
		if err := table.Flush(now, nil); err != nil {
			b.Fatal(err)
		}
	}
}

func TestOnlySpansWithASmallGapAreAdjacent(t *testing.T) {
	newSpan := func(index uint32, first, last uint64) kvkey.Span {
		return kvkey.Span{Start: newBenchmarkKey(index, first), End: append(newBenchmarkKey(index, last), 0)}
	}
	first := newSpan(1, 60_000, 65_535)
	for _, test := range []struct {
		second   kvkey.Span
		expected bool
	}{{newSpan(1, 65_536, 70_000), true}, {newSpan(1, 65_600, 70_000), true}, {newSpan(1, 70_000, 75_000), false}, {newSpan(2, 0, 5000), false}} {
		if areAdjacent(first, test.second) != test.expected {
			t.Errorf("areAdjacent(%x, %x) = %t", first, test.second, !test.expected)
		}
	}
}
