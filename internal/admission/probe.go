package admission

import (
	"os"
	"time"
)

// MeasureQueueDelay returns the time from making a pipe readable until its reader runs, which is what
// a client's request waits, or 0 if the process has no file descriptor left. A timer or a yield would
// miss most of it: the runtime takes few sockets from the kernel at a time, so the queue is in the
// kernel's ready list.
func MeasureQueueDelay() time.Duration {
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0
	}
	defer reader.Close()
	defer writer.Close()
	raw, _ := reader.SyscallConn() // This and Read fail only on a closed file.
	start := time.Now()
	// The first call makes the pipe readable and parks this goroutine. The second finds it closed.
	_ = raw.Read(func(uintptr) (isDone bool) { return writer.Close() != nil })
	return time.Since(start)
}
