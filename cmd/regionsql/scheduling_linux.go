package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// nodeTimerSlack is how late the kernel may end a node's sleeps. After each sync of the log, the Go
// runtime's monitor thread polls every 20 µs plus this slack, which at the default of 50 µs takes up to
// 9% of a node's CPU time (journal/checkout-cpu.md).
const nodeTimerSlack = 250 * time.Microsecond

// init sets the timer slack and the scheduling policy of a node. Threads inherit them when they are created, and
// the monitor thread precedes all Go code, so the program executes itself again. That must happen on the main
// thread, which holds the parent-death signal. After an error the node runs as it is.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "start" || hasNodeTimerSlack() {
		return
	}
	disableWakeUpPreemption()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0)
	// The kernel silently ignores the slack of a real-time process, which would then loop.
	if path, err := os.Executable(); err == nil && hasNodeTimerSlack() {
		_ = unix.Exec(path, os.Args, os.Environ())
	}
}

// disableWakeUpPreemption keeps a thread that wakes up from preempting a worker, which may hold a latch or a
// batch of requests (journal/tail-latency.md). It leaves a policy that the operator has chosen.
func disableWakeUpPreemption() {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return
	}
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice}, 0)
}

func hasNodeTimerSlack() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) >= nodeTimerSlack
}
