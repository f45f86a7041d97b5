package memnet

import (
	"io"
	"net"
	"os"
	"sync"
	"time"

	"regionsql/internal/transport/link"
	"regionsql/internal/transport/socket"
)

// pipe is one direction of a connection. The network's mutex guards it.
type pipe struct {
	network *Network
	path    path
	queue   link.Queue
	// port is that of the dialing end, and so identifies the connection.
	port               int
	isBlackholed       bool
	readable, writable condition
	readErr, writeErr  error
	endArrival         time.Time // when the reader learns that the writer has closed; zero until then
}

// condition is a condition variable with a deadline for its waiters.
type condition struct {
	sync.Cond
	deadline time.Time
}

func (c *condition) isExpired() bool { return !c.deadline.IsZero() && !time.Now().Before(c.deadline) }

// waitUntil waits for a broadcast, the deadline, or wakeTime if that is not zero.
func (c *condition) waitUntil(wakeTime time.Time) {
	if wakeTime.IsZero() || !c.deadline.IsZero() && c.deadline.Before(wakeTime) {
		wakeTime = c.deadline
	}
	if !wakeTime.IsZero() {
		defer time.AfterFunc(time.Until(wakeTime), func() {
			c.L.Lock()
			defer c.L.Unlock()
			c.Broadcast()
		}).Stop()
	}
	c.Wait()
}

func (c *condition) setDeadline(deadline time.Time) error {
	c.L.Lock()
	defer c.L.Unlock()
	c.deadline = deadline
	c.Broadcast()
	return nil
}

func (n *Network) newPipeLocked(path path) *pipe {
	p := &pipe{network: n, path: path, port: n.nextPort}
	p.readable.L, p.writable.L = &n.mutex, &n.mutex
	n.pipes[p] = struct{}{}
	return p
}

func (p *pipe) isBlocked() bool { return p.isBlackholed || p.network.conditions[p.path].Blocked }

// breakLocked fails both ends of p with err.
func (p *pipe) breakLocked(err error) {
	p.writeErr = err
	p.closeReaderLocked(err)
}

func (p *pipe) closeReaderLocked(err error) {
	p.readErr, p.queue = err, link.Queue{}
	delete(p.network.pipes, p)
	p.readable.Broadcast()
	p.writable.Broadcast()
}

// connection implements socket.Conn.
type connection struct {
	input, output *pipe
	local, remote address
}

func (c *connection) Read(buffer []byte) (int, error) {
	p := c.input
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for {
		data, arrival := p.queue.Peek()
		if data == nil {
			arrival = p.endArrival
		}
		switch {
		case p.readErr != nil:
			return 0, p.readErr
		case p.readable.isExpired():
			return 0, os.ErrDeadlineExceeded
		case arrival.IsZero() || p.isBlocked():
			p.readable.waitUntil(time.Time{})
		case arrival.After(time.Now()):
			p.readable.waitUntil(arrival)
		case data == nil:
			return 0, io.EOF
		default:
			count := copy(buffer, data)
			p.queue.Discard(count)
			p.writable.Broadcast()
			return count, nil
		}
	}
}

func (c *connection) Write(data []byte) (int, error)    { return c.output.write(data, true) }
func (c *connection) TryWrite(data []byte) (int, error) { return c.output.write(data, false) }

func (c *connection) TakeSegmentCounts() socket.SegmentCounts {
	c.output.network.mutex.Lock()
	defer c.output.network.mutex.Unlock()
	return c.output.queue.TakeSegmentCounts()
}

func (p *pipe) write(data []byte, blocking bool) (written int, err error) {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.maybeBlackholeLocked(p)
	for {
		switch {
		case p.writeErr != nil:
			return written, p.writeErr
		case p.writable.isExpired():
			return written, os.ErrDeadlineExceeded
		case p.readErr != nil:
			return len(data), nil // As with TCP, the writer learns of the close by reading.
		}
		if p.queue.IsEmpty() {
			p.readable.Broadcast()
		}
		conditions := n.conditions[p.path]
		if conditions.Delay > 0 {
			conditions.Delay += n.uplinks[p.path.from].transmit(min(len(data)-written, p.queue.CountFreeBytes()))
		}
		written += p.queue.Push(data[written:], time.Now(), conditions, n.random)
		if written == len(data) || !blocking {
			return written, nil
		}
		p.writable.waitUntil(time.Time{})
	}
}

func (c *connection) Close() error {
	c.input.network.mutex.Lock()
	defer c.input.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	c.input.closeReaderLocked(net.ErrClosed)
	if p := c.output; p.writeErr == nil {
		p.writeErr = net.ErrClosed
		p.endArrival = time.Now().Add(p.network.conditions[p.path].Delay)
		p.readable.Broadcast()
		p.writable.Broadcast()
	}
}

// HasPeerClosed reports without reading whether the other end has closed, as POLLRDHUP does.
func (c *connection) HasPeerClosed() bool {
	p := c.input
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	return p.readErr != nil || !p.endArrival.IsZero() && !p.endArrival.After(time.Now()) && !p.isBlocked()
}

func (c *connection) LocalAddr() net.Addr  { return c.local }
func (c *connection) RemoteAddr() net.Addr { return c.remote }

func (c *connection) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.input.readable.setDeadline(deadline)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.output.writable.setDeadline(deadline)
}
