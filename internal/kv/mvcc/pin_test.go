package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

func installNumberedRow(table *Table, number int, timestamp hlc.Timestamp) {
	write := protocol.Write{Key: newBenchmarkKey(1, uint64(number)), Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil)}
	table.Install([]protocol.Write{write}, timestamp, timestamp)
}

func TestDensePinsMatchModel(t *testing.T) {
	for seed := range uint64(10) {
		table, random := openTable(t), rand.New(rand.NewPCG(seed, 0))
		var expected model
		var now, flushed hlc.Timestamp
		var pins []hlc.Timestamp
		for range 10 {
			for range 40 {
				now += []hlc.Timestamp{1, 1, bucketWidth / 20, bucketWidth - now%bucketWidth}[random.IntN(4)]
				if random.IntN(2) == 0 {
					expected = append(expected, expected.generateWrite(random, now))
					table.Install([]protocol.Write{expected[len(expected)-1].Write}, now, now)
				}
				if random.IntN(2) == 0 {
					pins = append(pins, now)
				}
			}
			pins = slices.DeleteFunc(pins, func(hlc.Timestamp) bool { return random.IntN(4) == 0 })
			flushed += hlc.Timestamp(random.Int64N(int64(now - flushed + 1)))
			testutil.RequireNoError(t, table.Flush(flushed, pins))
			for _, timestamp := range pins {
				checkReads(t, table, expected, timestamp, random)
			}
		}
		testutil.RequireNoError(t, table.Flush(now+bucketWidth, nil))
		if objectCount := table.slab.CountObjects(); objectCount != 0 || len(table.pins.pins) != 0 {
			t.Fatalf("%d objects and %d pins remain", objectCount, len(table.pins.pins))
		}
	}
}

func TestFlushStepToPinVisitsOnlyItsOwnRows(t *testing.T) {
	const rowCount, rowsPerPin = 2000, 10
	table := openTable(t)
	var pins []hlc.Timestamp
	for number := 1; number <= rowCount; number++ {
		if installNumberedRow(table, number, hlc.Timestamp(number)); number%rowsPerPin == 0 {
			pins = append(pins, hlc.Timestamp(number))
		}
	}
	testutil.RequireNoError(t, table.Flush(rowCount, pins))
	if capacity := cap(table.flushedRows); capacity > 4*rowsPerPin {
		t.Errorf("a step needed room for %d rows, expected about %d", capacity, rowsPerPin)
	}
}

func TestPinsWithoutChangeBetweenThemShareSnapshot(t *testing.T) {
	const pinCount, maxSnapshotCount = 3000, 3
	table := openTable(t)
	var pins []hlc.Timestamp
	for index := range hlc.Timestamp(pinCount) {
		pins = append(pins, (index+1)*bucketWidth/100)
	}
	installNumberedRow(table, 1, pins[pinCount/2+50])
	testutil.RequireNoError(t, table.Flush(pins[pinCount-1], pins))
	if count := len(table.pins.pins); count > maxSnapshotCount {
		t.Errorf("%d pins around one write have %d snapshots, expected at most %d", pinCount, count, maxSnapshotCount)
	}
}

func TestRetainDropsEveryUnusedPinWithinOneSweep(t *testing.T) {
	const pinCount = 8 * maxRetainedPinsPerSweep
	table := openTable(t)
	var pins, retained []hlc.Timestamp
	for number := 1; number <= pinCount; number++ {
		installNumberedRow(table, number, hlc.Timestamp(number))
		if pins = append(pins, hlc.Timestamp(number)); number%2 == 0 {
			retained = append(retained, hlc.Timestamp(number))
		}
	}
	testutil.RequireNoError(t, table.Flush(pinCount, pins))
	for remainingCount := pinCount; remainingCount > len(retained); {
		table.pins.retain(retained)
		if remainingCount -= maxRetainedPinsPerSweep; len(table.pins.pins) != remainingCount {
			t.Fatalf("%d pins remain, expected %d", len(table.pins.pins), remainingCount)
		}
	}
}
