// Package eventlooptest provides event loops for tests that run outside virtual time.
package eventlooptest

import (
	"errors"
	"testing"

	"regionsql/internal/base/eventloop"
)

// NewScheduler returns a scheduler that is closed when the test ends. On a platform without event loops it
// returns nil, which runs the same tasks as goroutines.
func NewScheduler(t testing.TB, processorCount int) *eventloop.Scheduler {
	t.Helper()
	scheduler, err := eventloop.NewScheduler(processorCount)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := scheduler.Close(); err != nil {
			t.Error(err)
		}
	})
	return scheduler
}
