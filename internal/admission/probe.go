package admission

import (
	"os"
	"time"

	"regionsql/internal/base/eventloop"
)

// MeasureQueueDelay takes one pass through the work that a client's request waits for, on scheduler and in the
// Go runtime, and returns its duration. scheduler may be nil.
func MeasureQueueDelay(scheduler *eventloop.Scheduler) time.Duration {
	start := time.Now()
	scheduler.RunTask(func() {})
	waitForRuntimePoller()
	return time.Since(start)
}

// waitForRuntimePoller waits for a pipe that is readable, unless the process has no file descriptor left. A timer
// or a yield would miss most of the queue: the runtime takes few sockets from the kernel at a time, so the queue
// is in the kernel's ready list.
func waitForRuntimePoller() {
	reader, writer, err := os.Pipe()
	if err != nil {
		return
	}
	defer reader.Close()
	defer writer.Close()
	raw, _ := reader.SyscallConn() // This and Read fail only on a closed file.
	// The first call makes the pipe readable and parks this goroutine. The second finds it closed.
	_ = raw.Read(func(uintptr) (isDone bool) { return writer.Close() != nil })
}
