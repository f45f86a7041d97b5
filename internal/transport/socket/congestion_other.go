//go:build !linux

package socket

import "syscall"

// PreferBBR does nothing: only Linux lets a socket choose BBR.
func PreferBBR(string, string, syscall.RawConn) error { return nil }
