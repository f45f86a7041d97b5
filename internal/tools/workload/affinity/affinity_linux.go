package affinity

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListCores returns the cores that a process may run on.
func ListCores(processID int) ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(processID, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// PinProcesses restricts every thread of the processes to cores. Later threads and children inherit that.
func PinProcesses(cores []int, processIDs ...int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	// The second pass covers threads that were created during the first.
	for range 2 {
		for _, id := range processIDs {
			threads, _ := procfs.AllThreads(id) // A process that has exited has none.
			for _, thread := range threads {
				if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
					return fmt.Errorf("pinning process %d to cores %v: %w", id, cores, err)
				}
			}
		}
	}
	return nil
}
