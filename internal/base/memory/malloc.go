package memory

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

static void setMallocThresholds(int mappingBytes, int trimBytes) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, mappingBytes);
	mallopt(M_TRIM_THRESHOLD, trimBytes);
#endif
}
*/
import "C"

const (
	minMappedBlockBytes   = 1 << 20
	maxRetainedArenaBytes = 4 << 20
)

// ConfigureMalloc makes the C allocator return large blocks to the system when they are freed. The store allocates one
// for each read of a large row, and glibc would keep blocks of up to 32 MiB in the arena of every thread.
func ConfigureMalloc() { C.setMallocThresholds(minMappedBlockBytes, maxRetainedArenaBytes) }
