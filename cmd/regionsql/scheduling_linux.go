package main

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// disableWakeUpPreemption keeps a thread that wakes up from preempting a worker, which may hold a latch or a
// batch of requests (journal/design/tail-latency.md). New threads inherit the policy. It leaves one that the operator
// has chosen, and after an error a thread runs as it is.
func disableWakeUpPreemption() {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		attributes, err := unix.SchedGetAttr(thread.PID, 0)
		if err == nil && attributes.Policy == unix.SCHED_NORMAL {
			_ = unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice}, 0)
		}
	}
}
