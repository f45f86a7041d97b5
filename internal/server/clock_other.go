//go:build !linux

package server

import (
	"time"

	"golang.org/x/sys/unix"

	"regionsql/internal/hlc"
)

// ReadKernelClockError reports an unknown error, since only Linux has adjtimex.
func ReadKernelClockError() hlc.KernelError { return hlc.KernelError{Bound: hlc.MaxKernelError} }

// ReadUptime returns the machine's monotonic clock, which all its processes share.
func ReadUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // Every supported system has this clock.
	return time.Duration(uptime.Nano())
}
