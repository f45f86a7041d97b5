package shaper

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// descriptorTimer is a timerfd, which wakes the network poller on time.
type descriptorTimer struct {
	file *os.File
	raw  syscall.RawConn
}

func newPreciseTimer() (timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	return descriptorTimer{file, raw}, err
}

func (t descriptorTimer) reset(delay time.Duration) {
	expiration := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))} // Zero would disarm it.
	// Both calls fail only after close.
	_ = t.raw.Control(func(descriptor uintptr) { _ = unix.TimerfdSettime(int(descriptor), 0, &expiration, nil) })
}

func (t descriptorTimer) wait() bool {
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err == nil
}

func (t descriptorTimer) close() { _ = t.file.Close() }
