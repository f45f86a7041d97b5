//go:build amd64 || arm64

package wal

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"regionsql/internal/base/eventloop"
)

// Constants of linux/aio_abi.h.
const (
	commandSyncData   = 3 // IOCB_CMD_FDSYNC
	flagNotifyEventFD = 1 // IOCB_FLAG_RESFD
)

// controlBlock is struct iocb.
type controlBlock struct {
	_               [2]uint64
	command         uint16
	_               int16
	descriptor      uint32
	_               [4]uint64
	flags           uint32
	eventDescriptor uint32
}

// completion is struct io_event.
type completion struct {
	_      [2]uint64
	result int64
	_      int64
}

// asyncSyncer has a kernel thread run fdatasync, while the caller waits on an event loop.
type asyncSyncer struct {
	context         uintptr
	eventDescriptor int
	watch           *eventloop.Watch
	request         *controlBlock
}

func newAsyncSyncer(scheduler *eventloop.Scheduler) (*asyncSyncer, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	watch, err := scheduler.WatchDescriptor(descriptor, eventloop.High)
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	s := &asyncSyncer{eventDescriptor: descriptor, watch: watch}
	s.request = &controlBlock{command: commandSyncData, flags: flagNotifyEventFD, eventDescriptor: uint32(descriptor)}
	if _, _, errno := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&s.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), s.close())
	}
	return s, nil
}

// syncData returns errNotSubmitted if the kernel did not start the sync.
func (s *asyncSyncer) syncData(descriptor uintptr) error {
	s.request.descriptor = uint32(descriptor)
	_, _, errno := syscall.RawSyscall(unix.SYS_IO_SUBMIT, s.context, 1, uintptr(unsafe.Pointer(&s.request)))
	if errno != 0 {
		return errNotSubmitted
	}
	for {
		s.watch.Readable.Wait(eventloop.NoTimeout)
		var done completion
		count, _, errno := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, s.context, 0, 1,
			uintptr(unsafe.Pointer(&done)), 0, 0)
		if hasEnded, err := interpretCompletion(int(count), done, errno); hasEnded {
			return err
		}
	}
}

// interpretCompletion takes the results of an io_getevents. That is interrupted only if it finds nothing.
func interpretCompletion(count int, done completion, errno syscall.Errno) (hasEnded bool, err error) {
	switch {
	case errno == syscall.EINTR, errno == 0 && count == 0:
		return false, nil
	case errno != 0:
		return true, os.NewSyscallError("io_getevents", errno)
	case done.result < 0:
		return true, os.NewSyscallError("fdatasync", syscall.Errno(-done.result))
	}
	return true, nil
}

func (s *asyncSyncer) close() error {
	if s.context != 0 {
		_, _, _ = syscall.Syscall(unix.SYS_IO_DESTROY, s.context, 0, 0) // It fails only for an invalid context.
	}
	s.watch.Close()
	return unix.Close(s.eventDescriptor)
}
