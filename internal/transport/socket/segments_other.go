//go:build !linux

package socket

import "syscall"

// readSegmentCounts needs Linux's TCP_INFO.
func readSegmentCounts(syscall.RawConn) (counts SegmentCounts, isKnown bool) { return counts, false }
