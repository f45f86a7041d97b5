package openloop

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// setTimeSlice requests a scheduler slice, or the default for 0, for the current threads of this process.
// From Linux 6.12 a waking thread preempts one with a longer slice, without gaining a larger share of
// the CPU. It is best effort: the report shows the start delay.
func setTimeSlice(slice time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if attributes, err := unix.SchedGetAttr(thread.PID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			// A node that this process restarts must not inherit the slice.
			attributes.Runtime, attributes.Flags = uint64(slice), unix.SCHED_FLAG_RESET_ON_FORK
			_ = unix.SchedSetAttr(thread.PID, attributes, 0)
		}
	}
}
