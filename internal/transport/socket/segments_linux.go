package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// readSegmentCounts returns the totals of a TCP socket, and false if it is closed.
func readSegmentCounts(raw syscall.RawConn) (counts SegmentCounts, isKnown bool) {
	err := raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			counts, isKnown = SegmentCounts{Sent: info.Data_segs_out, Retransmitted: info.Total_retrans}, true
		}
	})
	return counts, isKnown && err == nil
}
