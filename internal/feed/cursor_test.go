package feed

import (
	"log/slog"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/host"
)

func TestPanicOfACursorFailsItsStreamAtItsPosition(t *testing.T) {
	invariant.AllowPanics(t)
	// The host has no router, so the cursor panics when it reads the topology.
	stream := &Stream{
		host: &host.Host{Config: host.Config{Logger: slog.New(slog.DiscardHandler)}}, position: changelog.Position{Timestamp: 7},
		cursors: map[clusterid.GroupID]*cursor{}, advanced: make(chan struct{}, 1),
	}
	started := stream.getOrStartCursor(clusterid.GlobalGroup)
	defer started.cancel()
	<-stream.advanced
	stream.goroutines.Wait()
	if position, err := started.getFetched(); position.Compare(stream.position) != 0 || pgerror.GetCode(err) != pgerrcode.InternalError {
		t.Errorf("the cursor has the position %v and the error %v, expected %v and XX000", position, err, stream.position)
	}
}
