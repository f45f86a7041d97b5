package memory

import (
	"os"
	"strconv"
	"strings"
	"syscall"
)

// GetTotalBytes returns the memory of the machine, or the limit of the container if that is lower.
func GetTotalBytes() int64 {
	var info syscall.Sysinfo_t
	if syscall.Sysinfo(&info) != nil {
		return assumedTotalBytes
	}
	total := int64(info.Totalram) * int64(info.Unit)
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max") // Absent, or "max", without a limit.
	if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
		return min(total, limit)
	}
	return total
}
