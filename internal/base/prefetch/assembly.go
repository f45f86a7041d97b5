//go:build amd64 || arm64

package prefetch

func forRead(address, byteCount uintptr)

// ForWrite prefetches byteCount bytes from address on, and takes their cache lines from other processors.
func ForWrite(address, byteCount uintptr)
