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

// ReadKernelClockError returns the kernel's maximum error of the wall clock. It ignores STA_UNSYNC, which chrony
// clears only with its rtcsync directive.
func ReadKernelClockError() time.Duration {
	var state unix.Timex // Without Modes, the call changes nothing and needs no privilege.
	if _, err := unix.Adjtimex(&state); err != nil {
		return hlc.MaxKernelError // A seccomp filter forbids the call.
	}
	return time.Duration(state.Maxerror) * time.Microsecond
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
