package report

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Usage accumulates the resource usage of a changing set of processes between
// its first and last sample. The zero value is ready to use.
type Usage struct {
	// CPUTime is user plus system time.
	CPUTime time.Duration
	// MaxResidentBytes is the largest resident set of any one process.
	MaxResidentBytes int

	cpuSeconds map[int]float64 // by process id, at the previous sample
}

// Sample reads the counters of the given processes, and ignores those that have
// exited. A process that was absent from earlier samples counts from its start.
func (u *Usage) Sample(processIDs []int) {
	isFirstSample := u.cpuSeconds == nil
	if isFirstSample {
		u.cpuSeconds = map[int]float64{}
	}
	for _, id := range processIDs {
		process, err := procfs.NewProc(id)
		if err != nil {
			continue
		}
		stat, err := process.Stat()
		if err != nil {
			continue
		}
		if !isFirstSample {
			u.CPUTime += time.Duration((stat.CPUTime() - u.cpuSeconds[id]) * float64(time.Second))
		}
		u.cpuSeconds[id] = stat.CPUTime()
		u.MaxResidentBytes = max(u.MaxResidentBytes, stat.ResidentMemory())
	}
}

// AppendChildProcessIDs returns parentIDs followed by the ids of their child processes.
func AppendChildProcessIDs(parentIDs []int) []int {
	ids := slices.Clone(parentIDs)
	processes, _ := procfs.AllProcs() // Without /proc there is no usage to report.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && slices.Contains(parentIDs, stat.PPID) {
			ids = append(ids, process.PID)
		}
	}
	return ids
}
