package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// PreferBBR is a Control function for net.Dialer and net.ListenConfig. At 0.1% loss between regions, a
// connection carries about 12 times more under BBR than under CUBIC (journal/measurements/separate-machines.md). The
// socket keeps the system's default where the kernel does not allow BBR.
func PreferBBR(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}
