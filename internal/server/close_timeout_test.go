package server

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/transport"
)

func TestFailedNodeThatCannotCloseReportsItsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{done: make(chan struct{}), closeTimeouts: make(chan error, 1)}
		s.config.Logger = slog.New(slog.DiscardHandler)
		s.config.applyDefaults()
		n := &instance{
			Config: &s.config, httpServer: new(http.Server), sqlListener: new(net.TCPListener),
			transport: transport.New(transport.Config{Clock: s.config.Clock, Logger: s.config.Logger}),
		}
		n.ctx, n.stop = context.WithCancelCause(t.Context())
		s.current.Store(n)
		flushed := make(chan struct{})
		n.startInfallibleTask(func(context.Context) { <-flushed }) // a write in a write stall
		go s.supervise(t.Context(), io.NopCloser(nil))

		time.Sleep(2 * closeTimeout) // The timeout must not start before the failure.
		n.stop(syscall.ENOSPC)
		select {
		case err := <-s.GetCloseTimeouts():
			if !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("the reported failure is %v, expected ENOSPC", err)
			}
		case <-time.After(2 * closeTimeout):
			t.Errorf("no failure was reported within %v", 2*closeTimeout)
		}
		close(flushed)
		<-s.Done()
	})
}
