package server

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"regionsql/internal/hlc"
)

// ReadKernelClockError returns the time daemon's report on the wall clock. It ignores STA_UNSYNC, which chrony
// clears only with its rtcsync directive.
func ReadKernelClockError() hlc.KernelError {
	var state unix.Timex // Without Modes, the call changes nothing and needs no privilege.
	if _, err := unix.Adjtimex(&state); err != nil {
		return hlc.KernelError{Bound: hlc.MaxKernelError} // A seccomp filter forbids the call.
	}
	return convertTimex(state)
}

// convertTimex takes the uncorrected offset from Offset for ntpd and systemd-timesyncd, and from Esterror for chrony.
func convertTimex(state unix.Timex) hlc.KernelError {
	estimate := time.Duration(state.Offset).Abs()
	if state.Status&unix.STA_NANO == 0 {
		estimate *= time.Microsecond
	}
	// Esterror keeps its initial value under a daemon that does not set it.
	if stored := time.Duration(state.Esterror) * time.Microsecond; stored < hlc.MaxKernelError {
		estimate = max(estimate, stored)
	}
	return hlc.KernelError{Bound: time.Duration(state.Maxerror) * time.Microsecond, Estimate: estimate}
}

// ReadUptime returns the time since the machine's boot, including suspensions. It is the same in all time namespaces.
func ReadUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // Every supported kernel has this clock.
	return time.Duration(uptime.Nano()) - getBootTimeOffset()
}

var getBootTimeOffset = sync.OnceValue(func() time.Duration {
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // It is absent if the kernel has no time namespaces.
	return parseBootTimeOffset(string(offsets))
})

// parseBootTimeOffset takes lines of a clock's name, seconds and nanoseconds, as in time_namespaces(7).
func parseBootTimeOffset(offsets string) time.Duration {
	var seconds, nanoseconds time.Duration
	_, fields, _ := strings.Cut(offsets, "boottime")
	_, _ = fmt.Sscan(fields, &seconds, &nanoseconds) // Both stay zero if the line is absent.
	return seconds*time.Second + nanoseconds
}
