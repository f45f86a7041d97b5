package memory

import (
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetTotalBytes returns the memory of the machine, or the limit of the process's cgroup if that is lower.
func GetTotalBytes() int64 {
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) != nil {
		return assumedTotalBytes
	}
	total := int64(info.Totalram) * int64(info.Unit)
	if limit, err := memlimit.FromCgroup(); err == nil && limit < uint64(total) {
		return int64(limit)
	}
	return total
}
