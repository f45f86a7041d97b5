package notify

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

func TestPanicOfAFollowerFailsItsListeners(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		// The hub has no transport, so each poll panics.
		hub := NewHub(Config{
			Clock: hlc.NewClock(0), Logger: slog.New(slog.DiscardHandler), ListPeers: func() []clusterid.NodeID { return []clusterid.NodeID{2} },
		})
		defer hub.Close()
		failures := make(chan error, 1)
		hub.NewListener(0, func(err error) { failures <- err }).Listen("jobs")
		if err := <-failures; pgerror.GetCode(err) != pgerrcode.InternalError {
			t.Errorf("the listener failed with %v, expected XX000", err)
		}
	})
}
