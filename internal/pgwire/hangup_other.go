//go:build !linux

package pgwire

import (
	"net"
	"time"
)

// hasHungUp needs POLLRDHUP. Without it a hang-up is noticed when the statement ends.
func hasHungUp(net.Conn) bool { return false }

// isPeerUnresponsive needs TCP_INFO. Without it only keepalive probes find a client that has vanished.
func isPeerUnresponsive(net.Conn, time.Duration) bool { return false }

func clearUserTimeout(net.Conn) {}
