package sessionlock

import (
	"log/slog"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
)

func TestPanicOfAGrantFailsOnlyItsStatement(t *testing.T) {
	invariant.AllowPanics(t)
	// The manager has no store, so each of its transactions panics.
	holder := NewManager(t.Context(), Config{Logger: slog.New(slog.DiscardHandler)}).NewHolder(nil, 1, 1)
	if err := holder.store.commitGrants(t.Context(), Options{}, nil); pgerror.GetCode(err) != pgerrcode.InternalError {
		t.Errorf("the grant returned %v, expected XX000", err)
	}
}

func TestPanicOfARequestToAPeerIsItsError(t *testing.T) {
	invariant.AllowPanics(t)
	// The encoding of a nil request panics.
	manager := NewManager(t.Context(), Config{Logger: slog.New(slog.DiscardHandler)})
	if err := manager.callNode(t.Context(), 2, 0, nil, nil); pgerror.GetCode(err) != pgerrcode.InternalError {
		t.Errorf("the request returned %v, expected XX000", err)
	}
}
