package testutil

import (
	"runtime"
	"testing"
)

// UseOneProcessor sets GOMAXPROCS to 1 until t ends, so that a sync.Pool returns the element that was last put.
// t must not be parallel.
func UseOneProcessor(t *testing.T) {
	previous := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previous) })
}
