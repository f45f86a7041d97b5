//go:build !linux

package localcluster

import "syscall"

// tieToParent does nothing: only Linux has a parent-death signal.
func tieToParent(*syscall.SysProcAttr) {}

func isSuspended(int) bool { return false }
