//go:build !linux

package memory

// Prefault does nothing: only Linux can populate pages that are in use.
func Prefault([]byte) {}
