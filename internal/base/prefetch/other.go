//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func prefetchBytes(unsafe.Pointer, uintptr) {}

// ForWrite does nothing on this platform.
func ForWrite(_, _ uintptr) {}
