package main

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"regionsql/internal/placement"
)

// processorCount is the number of processors that the machine or the operator gave the process.
var processorCount = runtime.GOMAXPROCS(0)

// addLogProcessor keeps all processors serving while the log is synced: a goroutine in a system call
// holds its scheduler until the runtime notices.
func addLogProcessor() { runtime.GOMAXPROCS(processorCount + 1) }

// readProcessorTimes returns the cumulative CPU time of the process and idle time of the machine.
func readProcessorTimes() placement.ProcessorTimes {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	times := placement.ProcessorTimes{Process: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat() // On failure the idle time is 0, which means unknown.
		times.MachineIdle = time.Duration((stat.CPUTotal.Idle + stat.CPUTotal.Iowait) * float64(time.Second))
	}
	return times
}
