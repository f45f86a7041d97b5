// Package background keeps long computations from delaying requests.
//
// The Go scheduler has no priorities: while every processor runs a long goroutine, sockets are polled
// and goroutines preempted only every 10 ms. The kernel, in contrast, prefers a thread that has just
// woken. So the process gets one more Go processor for each such computation.
// journal/bulk-transactions.md has the measurements.
package background

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"regionsql/internal/ctxtime"
)

const (
	maxAddedProcessors = 4
	sampleInterval     = 100 * time.Millisecond
	// releaseDelay keeps changes rare, since each one briefly stops all goroutines.
	releaseDelay = 3 * time.Second
)

// taskCount is process-wide, like the processors.
var taskCount atomic.Int64

// BeginTask records the start of a computation that may keep a processor busy for a long time.
func BeginTask() { taskCount.Add(1) }

// EndTask undoes BeginTask.
func EndTask() { taskCount.Add(-1) }

// AdjustProcessors adds a processor for each task, until ctx ends. It adds none permanently, because
// idle processors cost wake-ups.
func AdjustProcessors(ctx context.Context) {
	baseCount := runtime.GOMAXPROCS(0)
	followTaskCount(ctx, func(addedCount int) { runtime.GOMAXPROCS(baseCount + addedCount) })
}

// followTaskCount ignores a task that only one sample sees.
func followTaskCount(ctx context.Context, setAddedCount func(int)) {
	var addedCount, previousSample int
	var lastNeededAt time.Time
	for ctxtime.Sleep(ctx, sampleInterval) == nil {
		sample := int(min(taskCount.Load(), maxAddedProcessors))
		neededCount := min(sample, previousSample)
		if previousSample = sample; neededCount < addedCount && time.Since(lastNeededAt) < releaseDelay {
			continue
		}
		if lastNeededAt = time.Now(); neededCount != addedCount {
			addedCount = neededCount
			setAddedCount(addedCount)
		}
	}
}
