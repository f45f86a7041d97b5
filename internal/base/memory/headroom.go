package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultGCPercent = 100
	// minLiveBytes is the live heap that the runtime assumes for its lowest heap goal.
	minLiveBytes = 4 << 20
	// The headroom is at most the memory limit divided by headroomLimitDivisor.
	headroomLimitDivisor = 4
)

// KeepHeadroom lets the process allocate headroomBytes between two garbage collections, beyond the size
// of its live heap, until ctx ends. It does nothing if GOGC is set. A node's caches lie outside the Go
// heap, whose live part is therefore so small that the collector would run many times a second, and each
// cycle delays the requests that it overlaps (journal/background-work.md).
func KeepHeadroom(ctx context.Context, headroomBytes int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	if ctx.Err() != nil {
		debug.SetGCPercent(defaultGCPercent)
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	metrics.Read(samples)
	var liveBytes int64
	for _, sample := range samples[1:] {
		liveBytes += int64(sample.Value.Uint64())
	}
	debug.SetGCPercent(computeGCPercent(headroomBytes, liveBytes, int64(samples[0].Value.Uint64())))
	// The next cycle collects the sentinel. It holds a pointer, so it shares its memory with no other object.
	sentinel := new(*byte)
	runtime.AddCleanup(sentinel, func(ctx context.Context) { KeepHeadroom(ctx, headroomBytes) }, ctx)
}

func computeGCPercent(headroomBytes, liveBytes, limitBytes int64) int {
	headroomBytes = min(headroomBytes, limitBytes/headroomLimitDivisor)
	return defaultGCPercent + int(100*headroomBytes/max(liveBytes, minLiveBytes))
}
