package pgwire

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// controlSocket calls use with the descriptor of socket, unless that is closed or not a kernel socket.
func controlSocket(socket net.Conn, use func(descriptor int)) {
	kernelSocket, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := kernelSocket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}

// hasHungUp reports, without reading, whether the peer has closed socket.
func hasHungUp(socket net.Conn) (isClosed bool) {
	controlSocket(socket, func(descriptor int) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		isClosed = readyCount > 0
	})
	return isClosed
}

// isPeerUnresponsive reports whether socket has output for a peer that has acknowledged nothing for timeout. TCP
// sends no keepalive probes in that state, and retransmits for 15 minutes. TCP_USER_TIMEOUT would shorten
// that, but it also disconnects a live client that is slow to read its result.
func isPeerUnresponsive(socket net.Conn, timeout time.Duration) (isUnresponsive bool) {
	controlSocket(socket, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		sinceAcknowledgement := time.Duration(info.Last_ack_recv) * time.Millisecond
		sinceTransmission := time.Duration(info.Last_data_sent) * time.Millisecond
		ignoresData := sinceTransmission < sinceAcknowledgement && sinceTransmission > timeout/10
		// A live client whose window is full answers each probe, however rare the probes become.
		ignoresProbes := info.Probes > 2
		isUnresponsive = sinceAcknowledgement > timeout && (ignoresData || ignoresProbes)
	})
	return isUnresponsive
}

// clearUserTimeout removes a TCP_USER_TIMEOUT that socket has inherited from its listener.
func clearUserTimeout(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0) // Zero is always valid.
	})
}
