//go:build linux && (amd64 || arm64) && !race

package socket

import (
	"syscall"
	"unsafe"
)

// transferBytes bypasses the scheduler's system call accounting, which wakes the runtime's monitor
// thread and hands the processor to another thread. The socket is non-blocking, so neither helps.
func transferBytes(trap, descriptor uintptr, data []byte, flags uintptr) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall6(trap, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), maxTransferBytes)), flags, 0, 0)
	return int(count), errno
}

func readSocket(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_RECVFROM, descriptor, data, 0)
}

func writeSocket(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return transferBytes(syscall.SYS_SENDTO, descriptor, data, syscall.MSG_NOSIGNAL)
}
