package transport

import (
	"net"
	"sync"

	"regionsql/internal/clusterversion"
	"regionsql/internal/transport/socket"
)

// stream is a byte stream, encrypted or not, whose writes do not block after the handshake.
// A write error closes the socket, and the reader then reports the failure.
type stream struct {
	net.Conn `prefetch:"follow"` // socket, or a TLS connection on top of it
	socket   *backlogSocket      `prefetch:"follow"`
	// cluster and peerVersions are those of the handshake.
	cluster      string
	peerVersions clusterversion.Range
}

func newStream(connection net.Conn) *stream {
	s := &backlogSocket{Conn: socket.Wrap(connection)}
	return &stream{Conn: s, socket: s}
}

// write reports whether part of data was left for drainBacklog.
func (s *stream) write(data []byte) (backlogged bool) {
	if _, err := s.Write(data); err != nil {
		s.close()
	}
	s.socket.mutex.Lock()
	defer s.socket.mutex.Unlock()
	return s.socket.backlogged
}

// drainBacklog blocks until the socket has accepted everything written so far.
func (s *stream) drainBacklog() {
	for backlog := s.socket.takeBacklog(); len(backlog) > 0; backlog = s.socket.takeBacklog() {
		if _, err := s.socket.Conn.Write(backlog); err != nil {
			s.close()
		}
	}
}

// close omits the TLS closing alert: frames carry their length, so truncation is detected anyway.
func (s *stream) close() { _ = s.socket.Close() }

// backlogSocket keeps what the socket does not accept at once. It lies below TLS, which cannot
// resume a partial write.
type backlogSocket struct {
	socket.Conn `prefetch:"follow"`
	nonBlocking bool // set after the handshake, before the stream is shared

	mutex      sync.Mutex
	backlog    []byte
	backlogged bool // earlier bytes are in backlog or are being drained
}

func (s *backlogSocket) Write(data []byte) (int, error) {
	if !s.nonBlocking {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	written := 0
	if !s.backlogged {
		var err error
		written, err = s.TryWrite(data)
		if err != nil || written == len(data) {
			return written, err
		}
	}
	s.backlog, s.backlogged = append(s.backlog, data[written:]...), true
	return len(data), nil
}

func (s *backlogSocket) takeBacklog() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog := s.backlog
	s.backlog, s.backlogged = nil, len(backlog) > 0
	return backlog
}
