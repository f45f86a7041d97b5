package pgwire

import (
	"maps"
	"net"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql"
)

const (
	defaultClientTimeout = 30 * time.Second
	// hangUpCheckInterval is how often the clients of long statements are checked for a hang-up.
	hangUpCheckInterval = time.Second
	// probesPerTimeout divides Config.ClientTimeout into the intervals at which a silent client is checked.
	probesPerTimeout = 6
)

var errClientLost = pgerror.New(pgerrcode.ConnectionFailure, "connection to client lost")

// enableKeepAlive makes the kernel close an idle socket whose peer has not answered for timeout.
func enableKeepAlive(socket net.Conn, timeout time.Duration) {
	tcpSocket, ok := socket.(*net.TCPConn)
	if !ok {
		return
	}
	interval := timeout / probesPerTimeout
	config := net.KeepAliveConfig{Enable: true, Idle: 2 * interval, Interval: interval, Count: probesPerTimeout - 2}
	_ = tcpSocket.SetKeepAliveConfig(config) // It fails only on a closed socket.
	clearUserTimeout(socket)
}

// watchDisconnects ends the sessions of lost clients that would otherwise keep their locks: a session in a
// long statement is not reading, and one with unacknowledged output gets no error from its read.
func (s *Server) watchDisconnects() {
	hangUpChecks := time.NewTicker(hangUpCheckInterval)
	defer hangUpChecks.Stop()
	silenceChecks := time.NewTicker(s.config.ClientTimeout / probesPerTimeout)
	defer silenceChecks.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case now := <-hangUpChecks.C:
			s.terminateLostClients(func(socket net.Conn, session *sql.Session) bool {
				return session.IsActiveSince(now.Add(-hangUpCheckInterval)) && hasPeerClosed(socket)
			})
		case <-silenceChecks.C:
			s.terminateLostClients(func(socket net.Conn, _ *sql.Session) bool {
				return isPeerUnresponsive(socket, s.config.ClientTimeout)
			})
		}
	}
}

func hasPeerClosed(socket net.Conn) bool {
	if inMemory, ok := socket.(interface{ HasPeerClosed() bool }); ok {
		return inMemory.HasPeerClosed()
	}
	return hasHungUp(socket)
}

func (s *Server) terminateLostClients(isLost func(net.Conn, *sql.Session) bool) {
	s.mutex.Lock()
	sessions := maps.Clone(s.sessions)
	s.mutex.Unlock()
	for socket, session := range sessions {
		if session != nil && isLost(socket, session) {
			session.Terminate(errClientLost)
		}
	}
}
