package txn

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

func TestSpilledWritesMatchTheBufferInMemory(t *testing.T) {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 0))
		generateKey := func() []byte {
			return append(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 1}, 1, random.Uint32N(3)), byte(random.IntN(200)))
		}
		var expected, spilled writeBuffer
		for step := range 1500 {
			if step == 20 {
				spilled.spill(engine, 1<<(10+seed))
			}
			write := protocol.Write{Key: generateKey(), Changed: 1 << random.IntN(20)}
			if random.IntN(5) > 0 {
				write.Value = kvrow.NewRow(nil).AppendInt(1, int64(step)).AppendBytes(2, make([]byte, random.IntN(400)))
			}
			expected.add(bufferedWrite{Write: write})
			spilled.add(bufferedWrite{Write: write})
			if random.IntN(100) == 0 {
				// The two buffers number the entries after a rollback differently, so the model keeps placeholders.
				position := max(spilled.getPosition()-random.IntN(60), 0)
				spilled.truncate(position)
				for expected.truncate(position); expected.getPosition() < spilled.getPosition(); {
					expected.add(bufferedWrite{Write: protocol.Write{Key: storage.AllKeys.End}})
				}
			}
			span, reverse, position := kvkey.Span{Start: generateKey()}, random.IntN(2) == 0, random.IntN(spilled.getPosition()+1)
			if span.End = append(slices.Clone(span.Start), 0); random.IntN(10) == 0 {
				span.End = generateKey()
			}
			var results [2][]protocol.Write
			for i, buffer := range []*writeBuffer{&spilled, &expected} {
				for written := range buffer.listInSpan(span, reverse, position) {
					results[i] = append(results[i], written.Write)
				}
				if found := buffer.find(span.Start, position); found != nil {
					results[i] = append(results[i], found.Write)
				}
			}
			if !reflect.DeepEqual(results[0], results[1]) {
				t.Fatalf("seed %d, step %d, span %x: got %v, expected %v", seed, step, span, results[0], results[1])
			}
		}
		if spilled.spilled.err != nil || spilled.spilled.close() != nil {
			t.Fatalf("seed %d: the files failed: %v", seed, spilled.spilled.err)
		}
	}
}

func TestSpilledWritesOfOneKeyAreReadWithLinearAllocation(t *testing.T) {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	const writeCount, valueBytes = 1000, 500
	var buffer writeBuffer
	buffer.spill(engine, 16*valueBytes)
	defer buffer.spilled.close()
	write := protocol.Write{Key: kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 1}, 1, 1), Changed: kvrow.AllColumns}
	for number := range int64(writeCount) {
		write.Value = kvrow.NewRow(nil).AppendInt(1, number).AppendBytes(2, make([]byte, valueBytes))
		buffer.add(bufferedWrite{Write: write})
	}
	for _, reverse := range []bool{false, true} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		written := slices.Collect(buffer.listInSpan(storage.AllKeys, reverse, buffer.getPosition()))
		runtime.ReadMemStats(&after)
		if len(written) != 1 || !slices.Equal(written[0].Value, write.Value) {
			t.Errorf("reverse %t: got %d entries, expected only the last write", reverse, len(written))
		}
		if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > 50*writeCount*valueBytes {
			t.Errorf("reverse %t: %d bytes were allocated for %d writes of %d", reverse, byteCount, writeCount, valueBytes)
		}
	}
}

func TestLookupOfARecentKeyRereadsNoFile(t *testing.T) {
	engine, err := storage.Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	var buffer writeBuffer
	write := protocol.Write{Key: kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 1}, 1, 1), Changed: 1}
	for range 1000 {
		buffer.add(bufferedWrite{Write: write})
	}
	buffer.spill(engine, 1<<20)
	defer buffer.spilled.close()
	write.Changed = 2
	buffer.add(bufferedWrite{Write: write})
	var found *bufferedWrite
	allocationCount := testing.AllocsPerRun(10, func() { found = buffer.find(write.Key, buffer.getPosition()) })
	if found.Changed != 3 || allocationCount > 100 {
		t.Errorf("a lookup returned the columns %b with %v allocations, expected 11 and at most 100", found.Changed, allocationCount)
	}
}
