package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	defaultGCPercent = 100
	// minLiveBytes is the live heap that the runtime assumes for its lowest heap goal.
	minLiveBytes = 4 << 20
	// forcedCollectionInterval is when the runtime collects anyway, and then returns unused memory.
	forcedCollectionInterval = 2 * time.Minute
	// The headroom is at most the memory limit divided by headroomLimitDivisor. A process that is not busy
	// gets that divided by idleHeadroomDivisor.
	headroomLimitDivisor, idleHeadroomDivisor = 4, 8
)

// ManageHeap lets a busy process allocate headroomBytes between two garbage collections, beyond the size of
// its live heap, and prefaults that memory as it is needed, until ctx ends. It belongs at the start of the
// process, does not block, and does nothing if GOGC is set. A node's caches lie outside the Go heap,
// whose live part is therefore so small that the collector would run many times a second, and each cycle
// delays the requests that it overlaps (journal/design/background-work.md).
func ManageHeap(ctx context.Context, headroomBytes int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	// The second half is for the live heap.
	reserve := reserveHeap(2 * limitHeadroom(headroomBytes))
	go reserve.runPrefaulting(ctx)
	go keepHeadroom(ctx, headroomBytes)
}

func limitHeadroom(headroomBytes int64) int64 {
	return min(headroomBytes, debug.SetMemoryLimit(-1)/headroomLimitDivisor)
}

// keepHeadroom sets the headroom after each collection. A process is busy if it would use half of its headroom
// before the next forced collection.
func keepHeadroom(ctx context.Context, headroomBytes int64) {
	defer debug.SetGCPercent(defaultGCPercent)
	headroomBytes = limitHeadroom(headroomBytes)
	isBusy := false
	for {
		if isBusy {
			setHeadroom(headroomBytes)
		} else {
			setHeadroom(headroomBytes / idleHeadroomDivisor)
		}
		bytesPerSecond, err := measureNextCycle(ctx)
		if err != nil {
			return
		}
		isBusy = bytesPerSecond*forcedCollectionInterval.Seconds() > float64(headroomBytes/2)
	}
}

func setHeadroom(headroomBytes int64) {
	liveBytes := sumMetrics("/gc/heap/live:bytes", "/gc/scan/stack:bytes", "/gc/scan/globals:bytes")
	debug.SetGCPercent(defaultGCPercent + int(100*headroomBytes/max(liveBytes, minLiveBytes)))
}

// measureNextCycle waits for a garbage collection, and returns the rate of allocation until then.
func measureNextCycle(ctx context.Context) (bytesPerSecond float64, err error) {
	const allocatedMetric = "/gc/heap/allocs:bytes"
	startedAt, initialBytes := time.Now(), sumMetrics(allocatedMetric)
	// The sentinel holds a pointer, so it shares its memory with no other object.
	sentinel, collected := new(*byte), make(chan struct{})
	runtime.AddCleanup(sentinel, func(collected chan struct{}) { close(collected) }, collected)
	select {
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	case <-collected:
		return float64(sumMetrics(allocatedMetric)-initialBytes) / time.Since(startedAt).Seconds(), nil
	}
}

func sumMetrics(names ...string) (sum int64) {
	for _, name := range names {
		samples := []metrics.Sample{{Name: name}}
		metrics.Read(samples)
		sum += int64(samples[0].Value.Uint64())
	}
	return sum
}
