package memory

import "golang.org/x/sys/unix"

// Both calls are hints that an older kernel refuses, so their errors are ignored.

func (r addressRange) adviseHugePages() {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start, r.end-r.start, unix.MADV_HUGEPAGE)
}

func (r addressRange) populate() {
	// The process can change none of its mappings during a call.
	for start := r.start; start < r.end; start += hugePageBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, min(hugePageBytes, r.end-start), unix.MADV_POPULATE_WRITE)
	}
}
