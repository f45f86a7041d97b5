package invariant

import (
	"log/slog"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// A boundary recovers the panics of work that changes no replicated state, such as a read, a plan or a background task.
// Stopping the node would repair nothing there, and the same work would then stop the node that takes it over.

// LogSuffix ends the message with which a boundary logs a panic.
const LogSuffix = " panicked"

var (
	recoveredCount atomic.Uint64
	// allowanceCount is the number of running tests that have called AllowPanics.
	allowanceCount atomic.Int32
)

// AssertLocal is Assert for state that belongs to one request. It panics, which fails the request at its boundary.
func AssertLocal(condition bool, description string) {
	if !condition {
		panic("invariant violated: " + description)
	}
}

// ConvertPanic returns the error for recovered, a result of recover other than nil. Unless that is a pgerror.Raise, it logs
// and counts a bug in task, and returns XX000. A test's process ends instead.
func ConvertPanic(logger *slog.Logger, task string, recovered any, attributes ...any) error {
	if err := pgerror.GetRaised(recovered); err != nil {
		return err
	}
	if testing.Testing() && allowanceCount.Load() == 0 {
		AssertNoPanic(recovered)
	}
	recoveredCount.Add(1)
	logger.Error(task+LogSuffix, append(attributes, "panic", recovered, "stack", string(debug.Stack()))...)
	return pgerror.New(pgerrcode.InternalError, "internal error: %v", recovered)
}

// RecoverPanic, when deferred, is a boundary that stores the result of ConvertPanic in err.
func RecoverPanic(logger *slog.Logger, task string, err *error) {
	if recovered := recover(); recovered != nil {
		*err = ConvertPanic(logger, task, recovered)
	}
}

// RunRecovering calls work within a boundary.
func RunRecovering(logger *slog.Logger, task string, work func() error) (err error) {
	defer RecoverPanic(logger, task, &err)
	return work()
}

// CountRecoveredPanics returns the number of bugs that the process's boundaries have logged.
func CountRecoveredPanics() uint64 { return recoveredCount.Load() }

// AllowPanics makes boundaries behave as in production until t ends.
func AllowPanics(t testing.TB) {
	allowanceCount.Add(1)
	t.Cleanup(func() { allowanceCount.Add(-1) })
}
