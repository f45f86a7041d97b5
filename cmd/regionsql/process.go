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
		times.MachineIdle, times.AllowedCount = readIdleTime(proc)
	}
	return times
}

// readIdleTime covers only the processors on which the process may run. Nodes that share saturated processors
// are then equally busy, and do not move leaderships among them. On failure it returns 0, which means unknown.
func readIdleTime(proc procfs.FS) (idleTime time.Duration, allowedCount int) {
	self, err := proc.Self()
	if err != nil {
		return 0, 0
	}
	status, _ := self.NewStatus()
	stat, _ := proc.Stat()
	for _, index := range status.CpusAllowedList {
		processor := stat.CPU[int64(index)]
		idleTime += time.Duration((processor.Idle + processor.Iowait) * float64(time.Second))
	}
	return idleTime, len(status.CpusAllowedList)
}
