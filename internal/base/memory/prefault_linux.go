package memory

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Prefault makes the kernel back region, which is page-aligned, with memory now, in huge pages if it has them.
// It changes no byte. A request that touched the pages first would wait for each, up to 8 ms per 2 MiB in a
// virtual machine. Both calls are hints that an older kernel refuses, so errors are ignored.
func Prefault(region []byte) {
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
	// The process can change none of its mappings during a call.
	const stepBytes = 2 << 20
	for step := range slices.Chunk(region, stepBytes) {
		_ = unix.Madvise(step, unix.MADV_POPULATE_WRITE)
	}
}
