//go:build !linux

package postgres

import "syscall"

// tieToParent does nothing: only Linux has a parent-death signal.
func tieToParent(*syscall.SysProcAttr) {}
