package openloop

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type systemTicker struct {
	file *os.File
	raw  syscall.RawConn
}

// newSystemTicker returns a timerfd that expires at every multiple of tickInterval
// from origin. Go's own timers have a resolution of 1 ms in an idle process.
func newSystemTicker(origin time.Time) (ticker, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	first := time.Until(origin)
	if first <= 0 {
		first = first%tickInterval + tickInterval
	}
	period := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(first)), Interval: unix.NsecToTimespec(int64(tickInterval))}
	if err := unix.TimerfdSettime(descriptor, 0, &period, nil); err != nil {
		file.Close()
		return nil, fmt.Errorf("timerfd_settime: %w", err)
	}
	raw, err := file.SyscallConn()
	return &systemTicker{file, raw}, err
}

// wait parks even if a tick is overdue. The runtime polls the network only when it has nothing to
// run, so a late scheduler that never parked would starve the replies.
func (t *systemTicker) wait() error {
	callCount := 0
	return t.raw.Read(func(descriptor uintptr) bool {
		callCount++
		return consumeExpirations(descriptor) && callCount > 1
	})
}

// consumeExpirations makes a raw system call, because an ordinary one wakes the runtime's monitor thread.
func consumeExpirations(descriptor uintptr) (hasExpired bool) {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno != unix.EAGAIN
}

func (t *systemTicker) Stop() { t.file.Close() }
