package sql

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/sqlpb"
	"regionsql/internal/transport"
	"regionsql/internal/transport/memnet"
	"regionsql/internal/transport/transporttest"
)

// newPanickingEngine returns an engine without a store, whose background work panics.
func newPanickingEngine(ctx context.Context) *Engine {
	return &Engine{config: Config{Logger: slog.New(slog.DiscardHandler)}, ctx: ctx}
}

func TestPanicOfAnalyzeForAPeerStillReplies(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		endpoint, initialCount := transporttest.Start(t, memnet.New(1), 1, hlc.NewClock(0)), invariant.CountRecoveredPanics()
		endpoint.Handle(protocol.MethodAnalyze, newPanickingEngine(t.Context()).serveAnalyze)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := endpoint.Call(ctx, 1, transport.Foreground, protocol.MethodAnalyze, codec.MarshalProtobuf(&sqlpb.AnalyzeRequest{Table: 1}))
		if count := invariant.CountRecoveredPanics() - initialCount; err != nil || count != 1 {
			t.Errorf("got the error %v and %d counted panics, expected a reply and one", err, count)
		}
	})
}

func TestRemovalOfTemporaryTablesContinuesAfterAPanic(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		e, initialCount := newPanickingEngine(t.Context()), invariant.CountRecoveredPanics()
		e.temporaryNamespaces.releases = make(chan struct{}, 1)
		go e.dropReleasedNamespaces()
		for _, name := range []string{"first", "second"} {
			e.temporaryNamespaces.releaseName(name, true)
			synctest.Wait()
		}
		if count := invariant.CountRecoveredPanics() - initialCount; count != 2 {
			t.Errorf("got %d counted panics, expected one for each of two sessions", count)
		}
	})
}
