//go:build !amd64 && !arm64

package prefetch

func forRead(_, _ uintptr) {}

// ForWrite does nothing on this platform.
func ForWrite(_, _ uintptr) {}
