// Package invariant asserts conditions that only a bug can break. The checks stay on in production: a node that
// stops is repaired by its peers, while one that continues from a corrupt state can give wrong answers.
//
// No client input and no lost, late or duplicated message may reach a failing assertion; those are errors.
//
// A violation of Assert, which is for state that requests share, ends the process without unwinding the stack. A panic could
// be recovered, and its deferred calls would release the mutex of the corrupt state and send the replies of an unfinished step.
// AssertLocal fails only its request (boundary.go).
package invariant

import (
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"
)

// exitCode is that of an unrecovered panic.
const exitCode = 2

// captureCount is the number of running calls of CaptureViolation.
var captureCount atomic.Int32

// violation is the value of the panic that replaces the exit during CaptureViolation.
type violation string

// Assert ends the process unless condition is true. description states the invariant.
func Assert(condition bool, description string) {
	if !condition {
		exitProcess(description)
	}
}

// Failf ends the process with a description that includes values. The caller tests the condition, so that the
// arguments are not boxed on the hot path.
func Failf(format string, arguments ...any) { exitProcess(fmt.Sprintf(format, arguments...)) }

// ExitOnPanic, when deferred, treats any panic as a violation. Defer it where code that changes shared state can run
// on a goroutine that recovers panics.
func ExitOnPanic() { AssertNoPanic(recover()) }

// AssertNoPanic is ExitOnPanic for a deferred function that has further work. recovered is its result of recover.
func AssertNoPanic(recovered any) {
	if recovered != nil {
		Failf("unexpected panic: %v", recovered)
	}
}

func exitProcess(description string) {
	if captureCount.Load() > 0 {
		panic(violation(description))
	}
	fmt.Fprintf(os.Stderr, "panic: invariant violated: %s\n\n%s", description, debug.Stack())
	os.Exit(exitCode)
}

// CaptureViolation is for tests. It returns the description of the violation that ended body, or an empty string.
func CaptureViolation(body func()) (description string) {
	captureCount.Add(1)
	defer func() {
		captureCount.Add(-1)
		switch recovered := recover().(type) {
		case nil:
		case violation:
			description = string(recovered)
		default:
			panic(recovered)
		}
	}()
	body()
	return ""
}
