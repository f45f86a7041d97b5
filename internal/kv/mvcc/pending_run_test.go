package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func TestSearchedIntentConflictsWithExactlyItsRowsAndColumns(t *testing.T) {
	const timestamp, keyLimit = 100, 3*minSearchedWrites + 6
	random := rand.New(rand.NewPCG(1, 0))
	drawColumn := func() kvrow.ColumnSet { return kvrow.ColumnID(1 + random.IntN(3)).Set() }
	sorted := make([]protocol.Write, minSearchedWrites)
	for i := range sorted {
		sorted[i] = protocol.Write{Key: newBenchmarkKey(1, uint64(3+3*i)), Kind: protocol.Patch, Changed: drawColumn()}
	}
	reversed := slices.Clone(sorted)
	slices.Reverse(reversed)
	run := &protocol.Run{End: newBenchmarkKey(1, 20)}
	bulk := []protocol.Write{{Key: newBenchmarkKey(1, 10), Kind: protocol.Bulk, Changed: drawColumn(), Run: run}}

	for _, writes := range [][]protocol.Write{sorted, reversed, bulk} {
		table, intent := openTable(t), &Intent{Writes: writes, Timestamp: timestamp}
		table.AddCommitIntent(intent)
		for start := range uint64(keyLimit) {
			key := newBenchmarkKey(1, start)
			for _, span := range []kvkey.Span{{Start: key}, {Start: key, End: newBenchmarkKey(1, start+1+random.Uint64N(8))}} {
				probe := Probe{Columns: drawColumn(), Timestamp: timestamp}
				expected := slices.ContainsFunc(writes, func(write protocol.Write) bool {
					return write.GetSpan().Overlaps(span) && write.Changed&probe.Columns != 0
				})
				table.Inspect(span, &probe)
				isBlocked, isChanged := probe.Blocker == intent, table.FindNextChange(span, probe.Columns, 0) == timestamp
				if isBlocked != expected || isChanged != expected {
					t.Fatalf("span %x: blocked is %v and changed is %v, expected %v", span, isBlocked, isChanged, expected)
				}
			}
		}
		table.RemoveIntent(intent)
		if next := table.FindNextChange(kvkey.PrefixSpan(testPrefix), kvrow.AllColumns, 0); next != hlc.MaxTimestamp {
			t.Errorf("a removed intent still changes rows at %d", next)
		}
	}
}
