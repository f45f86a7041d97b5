package replica

import (
	"log/slog"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
)

// newPanickingState returns a state whose versions have no store.
func newPanickingState() *State {
	state := new(State)
	state.Logger, state.Versions = slog.New(slog.DiscardHandler), new(mvcc.Table)
	state.Versions.Reset(0)
	return state
}

func TestPanicInAFetchFailsItsReadOnce(t *testing.T) {
	invariant.AllowPanics(t)
	read := newPanickingState().NewRead(&protocol.ReadRequest{Keys: [][]byte{[]byte("k")}}, nil)
	initialCount := invariant.CountRecoveredPanics()
	for range 2 {
		if err := read.fetchUnlessCurrent(); pgerror.GetCode(err) != pgerrcode.InternalError {
			t.Errorf("the fetch returned %v, expected XX000", err)
		}
	}
	if count := invariant.CountRecoveredPanics() - initialCount; count != 1 {
		t.Errorf("got %d counted panics, expected one", count)
	}
}

func TestPanicInACheckOfEarlierReadsConfirmsNone(t *testing.T) {
	invariant.AllowPanics(t)
	if status, _ := newPanickingState().verifyChecks(&protocol.ReadRequest{Checks: make([]protocol.Read, 1)}, 1); status != protocol.InternalError {
		t.Errorf("got status %d, expected InternalError", status)
	}
}
