// Package pgwire serves the PostgreSQL frontend/backend protocol, version 3.0.
//
// Each connection has one goroutine, which reads a message, runs it on the connection's
// sql.Session and buffers the response until the client asks for it. A statement therefore costs
// no goroutine hand-off, and a response that is still buffered can be retracted for a retry.
package pgwire

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/admission"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql"
	"regionsql/internal/transport/socket"
)

const (
	// DefaultMaxConnections applies if Config.MaxConnections is zero.
	DefaultMaxConnections = 16000
	// DefaultMaxHandshakes applies if Config.MaxHandshakes is zero.
	DefaultMaxHandshakes = 1024
	// handshakeTimeout bounds the time from accept to the end of authentication.
	handshakeTimeout = 30 * time.Second
	// Logins are paced while over maxUnpacedHandshakes are under way, and refused after maxLoginWait.
	maxUnpacedHandshakes = 16
	maxLoginWait         = handshakeTimeout - 5*time.Second
	acceptRetryDelay     = 50 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	Engine *sql.Engine
	// Scheduler, if set, polls the sockets and runs the sessions.
	Scheduler *eventloop.Scheduler
	// TLS, if not nil, is required of every client.
	TLS *tls.Config
	// TrustRolesWithoutPassword lets a role that has no password log in. Others always need theirs.
	TrustRolesWithoutPassword bool
	// MockSecret derives the salts that are shown for unknown roles. It must be the same on every node and
	// after a restart, as real salts are. The default is random.
	MockSecret string
	// MaxConnections bounds the authenticated connections.
	MaxConnections int
	// MaxHandshakes bounds the sockets beyond MaxConnections, which are logging in or cancelling.
	MaxHandshakes int
	// ClientTimeout is the silence of a client's TCP stack after which its session ends. The default is 30 s.
	ClientTimeout time.Duration
	Logger        *slog.Logger
}

// Server accepts client connections.
type Server struct {
	config   Config
	ctx      context.Context
	cancel   context.CancelFunc
	monitor  sync.WaitGroup
	handlers sync.WaitGroup
	// openSessions counts what sessionCount does, for Drain.
	openSessions sync.WaitGroup
	loginPacer   admission.LoginPacer

	mutex sync.Mutex
	// sessions maps each open socket to its session, which is nil during the handshake.
	sessions     map[net.Conn]*sql.Session
	sessionCount int
	listeners    []net.Listener
	// isDraining refuses new sessions, and isClosed new sockets too.
	isDraining, isClosed bool
}

// NewServer returns a server that must be closed.
func NewServer(config Config) *Server {
	config.MaxConnections = min(cmp.Or(config.MaxConnections, DefaultMaxConnections), sql.MaxSessions)
	config.MaxHandshakes = cmp.Or(config.MaxHandshakes, DefaultMaxHandshakes)
	config.ClientTimeout = cmp.Or(config.ClientTimeout, defaultClientTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MockSecret = cmp.Or(config.MockSecret, rand.Text())
	s := &Server{config: config, sessions: map[net.Conn]*sql.Session{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.loginPacer.RunPass = func() { admission.MeasureQueueDelay(config.Scheduler) }
	s.monitor.Go(s.watchDisconnects)
	return s
}

// Serve accepts connections from listener until that is closed, which Drain and Close do.
func (s *Server) Serve(listener net.Listener) {
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	if s.isClosed {
		listener.Close()
	}
	s.mutex.Unlock()
	for s.ctx.Err() == nil {
		socket, err := s.acceptSocket(listener)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.config.Logger.Warn("cannot accept a SQL connection", "error", err)
			time.Sleep(acceptRetryDelay)
		} else if !s.startHandler(socket) {
			socket.Close()
		}
	}
}

func (s *Server) acceptSocket(listener net.Listener) (net.Conn, error) {
	accepted, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	enableKeepAlive(accepted, s.config.ClientTimeout)
	return socket.MoveToLoop(accepted, s.config.Scheduler, eventloop.Low)
}

func (s *Server) startHandler(socket net.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || len(s.sessions) >= s.config.MaxConnections+s.config.MaxHandshakes {
		return false
	}
	s.sessions[socket] = nil
	s.handlers.Go(func() {
		defer socket.Close()
		defer s.removeSocket(socket)
		newConnection(s, socket).serve()
	})
	return true
}

// admitLogin precedes the costly part of a handshake.
func (s *Server) admitLogin(socket net.Conn) error {
	s.mutex.Lock()
	handshakeCount := len(s.sessions) - s.sessionCount
	s.mutex.Unlock()
	if handshakeCount <= maxUnpacedHandshakes {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, maxLoginWait)
	defer cancel()
	return s.loginPacer.Wait(ctx, func() bool { return hasPeerClosed(socket) })
}

func newDrainingError() *pgerror.Error {
	return pgerror.New(pgerrcode.CannotConnectNow, "the database system is shutting down")
}

func (s *Server) checkNotDraining() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining {
		return newDrainingError()
	}
	return nil
}

func (s *Server) addSession(socket net.Conn, session *sql.Session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining {
		return newDrainingError()
	}
	if s.sessionCount >= s.config.MaxConnections {
		return pgerror.New(pgerrcode.TooManyConnections, "too many clients: this node allows %d connections",
			s.config.MaxConnections)
	}
	s.sessions[socket] = session
	s.sessionCount++
	s.openSessions.Add(1)
	return nil
}

func (s *Server) removeSocket(socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[socket] != nil {
		s.sessionCount--
		s.openSessions.Done()
	}
	delete(s.sessions, socket)
}

// refuseSessions returns the open sessions, which are the last.
func (s *Server) refuseSessions() []*sql.Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDraining = true
	return slices.DeleteFunc(slices.Collect(maps.Values(s.sessions)), func(session *sql.Session) bool { return session == nil })
}

// stopAccepting follows refuseSessions. It closes the listeners and the sockets without a session.
func (s *Server) stopAccepting() {
	s.mutex.Lock()
	s.isClosed = true
	listeners, sessions := s.listeners, maps.Clone(s.sessions)
	s.listeners = nil
	s.mutex.Unlock()
	for _, listener := range listeners {
		listener.Close()
	}
	for socket, session := range sessions {
		if session == nil {
			socket.Close()
		}
	}
}

func newShutdownError() *pgerror.Error {
	return pgerror.New(pgerrcode.AdminShutdown, "terminating connection because the node is shutting down")
}

// Drain refuses new sessions with 57P03, and closes each open one with 57P01 once it is outside a transaction. Until
// all are closed it serves cancel requests, and then it returns. When ctx ends it closes the rest as Close does.
func (s *Server) Drain(ctx context.Context) {
	for _, session := range s.refuseSessions() {
		session.TerminateWhenIdle(newShutdownError())
	}
	defer context.AfterFunc(ctx, s.terminateSessions)()
	s.openSessions.Wait()
	s.stopAccepting()
	s.handlers.Wait()
}

func (s *Server) terminateSessions() {
	s.cancel()
	sessions := s.refuseSessions()
	s.stopAccepting()
	for _, session := range sessions {
		session.Terminate(newShutdownError())
	}
}

// Close rolls back all open transactions, closes all connections and waits for their goroutines.
func (s *Server) Close() {
	s.terminateSessions()
	s.handlers.Wait()
	s.monitor.Wait()
}
