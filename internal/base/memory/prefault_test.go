package memory

import (
	"slices"
	"testing"
)

func TestPrefaultingStaysJustAheadOfAGrowingHeap(t *testing.T) {
	reserve := heapReserve{initialBytes: 10 * hugePageBytes}
	for index := range uintptr(100) {
		reserve.pieces = append(reserve.pieces, addressRange{start: index})
	}
	// The sizes are in pieces.
	for _, test := range []struct{ occupied, growth, expectedStart, expectedEnd int64 }{
		{occupied: 5, growth: 1},
		{occupied: 30, growth: 0},
		{occupied: 30, growth: -10},
		{occupied: 30, growth: 1, expectedStart: 20, expectedEnd: 24},
		{occupied: 30, growth: 3, expectedStart: 20, expectedEnd: 32},
		{occupied: 60, growth: 50, expectedStart: 50, expectedEnd: 82},
		{occupied: 108, growth: 5, expectedStart: 98, expectedEnd: 100},
		{occupied: 500, growth: 5},
	} {
		actual := reserve.listNextPieces(test.occupied*hugePageBytes, test.growth*hugePageBytes)
		if !slices.Equal(actual, reserve.pieces[test.expectedStart:test.expectedEnd]) {
			t.Errorf("%+v: the pieces are %v", test, actual)
		}
	}
}

func TestReserveOccupiesNoHeap(t *testing.T) {
	const byteCount = 64 << 20
	reserve := reserveHeap(byteCount)
	if addedBytes := getOccupiedBytes() - reserve.initialBytes; addedBytes > hugePageBytes {
		t.Errorf("a reserve of %d bytes occupies %d", byteCount, addedBytes)
	}
}
