package openloop

import (
	"os"
	"runtime"
	"time"
)

const (
	minProcessorCount = 2
	// statementsPerProcessor, per second, keeps the processors about half busy. At three quarters, starts are 9 ms late.
	statementsPerProcessor = 15_000
	// reservedHeapBytes is never touched, and so not resident. It makes the collector, which delays
	// operations by milliseconds, run once per that many allocated bytes.
	reservedHeapBytes = 256 << 20
	// timeSlice is the shortest that Linux allows.
	timeSlice = 100 * time.Microsecond
)

// TuneRuntime prepares a process that only drives load for statementRate round trips a second, and
// returns a function that undoes it. It lowers GOMAXPROCS, unless the environment sets it: with idle
// processors Go's scheduler wakes a thread for most replies, which doubles the driver's CPU time
// (journal/measurements/load-generator.md).
func TuneRuntime(statementRate float64) (restore func()) {
	reserved := make([]byte, reservedHeapBytes)
	runtime.GC()
	previousCount := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(previousCount, minProcessorCount+int(statementRate/statementsPerProcessor)))
	}
	setTimeSlice(timeSlice)
	return func() {
		setTimeSlice(0)
		runtime.GOMAXPROCS(previousCount)
		runtime.KeepAlive(reserved)
	}
}
