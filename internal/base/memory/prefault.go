package memory

import (
	"context"
	"runtime/debug"
	"time"
	"unsafe"

	"regionsql/internal/base/ctxtime"
)

const (
	hugePageBytes    = 2 << 20
	prefaultInterval = 100 * time.Millisecond
	// The heap is prefaulted for the allocations of prefaultedIntervalCount intervals, within these bounds.
	prefaultedIntervalCount = 4
	minPrefaultedBytes      = 4 * hugePageBytes
	maxPrefaultedBytes      = 32 * hugePageBytes
)

// addressRange is page-aligned memory. Unlike a slice, it keeps no object alive.
type addressRange struct{ start, end uintptr }

func getAddressRange(region []byte) addressRange {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(region)))
	return addressRange{start, start + uintptr(len(region))}
}

// Prefault makes the kernel back region, which is page-aligned, with memory now, in huge pages if it has them.
// It changes no byte. A request that touched the pages first would wait for each, up to 8 ms per 2 MiB in a
// virtual machine.
func Prefault(region []byte) {
	addresses := getAddressRange(region)
	addresses.adviseHugePages()
	addresses.populate()
}

// heapReserve is the memory into which the Go heap will grow, in pieces of hugePageBytes. It relies on two
// properties of the runtime for speed only: the heap is never unmapped, and its lowest free addresses are used first.
type heapReserve struct {
	pieces []addressRange
	// initialBytes is the part of the heap that lies below pieces.
	initialBytes int64
}

// reserveHeap asks for huge pages for the next byteCount of the heap, by allocating and freeing them. At the
// start of a process that takes no memory, because the runtime does not write to new pages.
func reserveHeap(byteCount int64) heapReserve {
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	reserve := heapReserve{initialBytes: getOccupiedBytes()}
	allocations := make([][]byte, byteCount/hugePageBytes)
	for index := range allocations {
		allocations[index] = make([]byte, hugePageBytes)
	}
	for _, allocation := range allocations {
		piece := getAddressRange(allocation)
		piece.adviseHugePages()
		reserve.pieces = append(reserve.pieces, piece)
	}
	return reserve
}

func getOccupiedBytes() int64 {
	return sumMetrics("/memory/classes/heap/objects:bytes", "/memory/classes/heap/unused:bytes",
		"/memory/classes/heap/stacks:bytes")
}

// runPrefaulting stays just ahead of a growing heap until ctx ends. Prefaulting the whole reserve at once would
// take a processor for seconds.
func (r heapReserve) runPrefaulting(ctx context.Context) {
	previousBytes := r.initialBytes
	ctxtime.RunEachTick(ctx, nil, prefaultInterval, func() {
		occupiedBytes := getOccupiedBytes()
		for _, piece := range r.listNextPieces(occupiedBytes, occupiedBytes-previousBytes) {
			piece.populate()
		}
		previousBytes = occupiedBytes
	})
}

// listNextPieces returns what a heap of occupiedBytes is about to use, if it grew by growthBytes in the last interval.
func (r heapReserve) listNextPieces(occupiedBytes, growthBytes int64) []addressRange {
	getIndex := func(heapBytes int64) int {
		return min(int(max(heapBytes-r.initialBytes, 0)/hugePageBytes), len(r.pieces))
	}
	firstIndex := getIndex(occupiedBytes)
	if firstIndex <= getIndex(occupiedBytes-growthBytes) {
		return nil
	}
	prefaultedBytes := min(max(prefaultedIntervalCount*growthBytes, minPrefaultedBytes), maxPrefaultedBytes)
	return r.pieces[firstIndex:getIndex(occupiedBytes+prefaultedBytes)]
}
