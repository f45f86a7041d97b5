// Package server assembles one node: its listeners, its membership in a cluster, the storage,
// replication, transaction and SQL layers, and the HTTP endpoints.
package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/placement"
	"regionsql/internal/recovery"
	"regionsql/internal/storage"
)

const readinessPollInterval = 20 * time.Millisecond

const closeTimeout = 10 * time.Second

// ErrDecommissioned is the reason for which a node that has left its cluster stops.
var ErrDecommissioned = errors.New("this node has been decommissioned")

var errClosed = errors.New("the server is closed")

// Server is a running node.
type Server struct {
	config  Config
	cancel  context.CancelCauseFunc
	current atomic.Pointer[instance]
	err     error // Set before done is closed.
	done    chan struct{}
	// closeTimeouts has a capacity of one.
	closeTimeouts chan error
}

// Start returns once the node is listening. It serves clients after it has joined a cluster.
func Start(config Config) (*Server, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	lock, err := config.lockDataDirectory()
	if err != nil {
		return nil, err
	}
	listeners, err := config.listen()
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	// From here on the addresses name the ports that were chosen for port 0.
	config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, replacePort(config.ListenAddress, listeners.peer))
	config.ListenAddress = listeners.peer.Addr().String()
	config.SQLAddress, config.HTTPAddress = listeners.sql.Addr().String(), listeners.http.Addr().String()

	ctx, cancel := context.WithCancelCause(context.Background())
	s := &Server{config: config, cancel: cancel, done: make(chan struct{}), closeTimeouts: make(chan error, 1)}
	s.current.Store(startInstance(ctx, &s.config, listeners))
	go s.supervise(ctx, lock)
	return s, nil
}

// supervise waits for the instance to end, and replaces one whose store is corrupt (S12).
func (s *Server) supervise(ctx context.Context, lock io.Closer) {
	defer close(s.done)
	defer lock.Close()
	for {
		n := s.current.Load()
		<-n.ctx.Done()
		timer := time.AfterFunc(closeTimeout, func() {
			select {
			case s.closeTimeouts <- context.Cause(n.ctx):
			default:
			}
		})
		s.err = n.waitAndClose()
		timer.Stop()
		if !storage.IsCorruption(s.err) {
			return
		}
		if err := s.restartWithEmptyStore(ctx); err != nil {
			s.err = errors.Join(s.err, err)
			return
		}
		s.config.Logger.Error("the store is corrupt; rebuilding it from other nodes", "error", s.err)
	}
}

func (s *Server) restartWithEmptyStore(ctx context.Context) error {
	if err := s.config.quarantineStore(); err != nil {
		return err
	}
	listeners, err := s.config.listen()
	if err == nil {
		s.current.Store(startInstance(ctx, &s.config, listeners))
	}
	return err
}

// Address returns the address that other nodes dial.
func (s *Server) Address() string { return s.config.AdvertiseAddress }

// SQLAddress returns the address of the PostgreSQL protocol listener.
func (s *Server) SQLAddress() string { return s.config.SQLAddress }

// HTTPAddress returns the address of the HTTP listener.
func (s *Server) HTTPAddress() string { return s.config.HTTPAddress }

// Placement returns the node's placement controller, or nil until the node has joined a cluster.
func (s *Server) Placement() *placement.Controller {
	if layers := s.current.Load().running.Load(); layers != nil {
		return layers.placement
	}
	return nil
}

// Jobs returns the node's registry of jobs. The node must have started.
func (s *Server) Jobs() *jobs.Registry { return s.current.Load().running.Load().jobs }

// Store returns the node's gateway. Call it after WaitUntilReady.
func (s *Server) Store() kv.Store { return s.Placement().Store }

// GetRecoveryService lets tests run single steps of a recovery. Placement must have returned a controller.
func (s *Server) GetRecoveryService() *recovery.Service {
	return s.current.Load().running.Load().recovery
}

// WaitUntilReady blocks until the node serves clients, the server stops or ctx ends.
func (s *Server) WaitUntilReady(ctx context.Context) error {
	for {
		err := s.current.Load().checkReady(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(readinessPollInterval):
		case <-s.done:
			return s.err
		case <-ctx.Done():
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// Drain hands the node's leaderships to other nodes and closes client connections as they become
// idle. It returns when that is done or ctx ends. Only a restart undoes it.
func (s *Server) Drain(ctx context.Context) { s.current.Load().drain(ctx) }

// Done is closed once the server has stopped.
func (s *Server) Done() <-chan struct{} { return s.done }

// GetCloseTimeouts delivers the reason for which the node stopped, if it has not closed closeTimeout later. The
// process must then exit: a write that waits for a flush cannot be cancelled, and that flush may never succeed.
func (s *Server) GetCloseTimeouts() <-chan error { return s.closeTimeouts }

// Close stops the node without notice to its peers or clients, as a crash does. If the node had
// already stopped by itself, Close returns the reason.
func (s *Server) Close() error {
	s.cancel(errClosed)
	<-s.done
	if errors.Is(s.err, errClosed) {
		return nil
	}
	return s.err
}
