package shaper

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"regionsql/internal/transport/link"
	"regionsql/internal/transport/socket"
)

const (
	// preambleMarker and a 16-bit node id open a connection from another simulated node. No
	// handshake of the transport or of TLS begins with this byte.
	preambleMarker = 0xFF
	// fullSocketRetryDelay is the wait before writing again to a socket whose buffer was full.
	fullSocketRetryDelay = 2 * time.Millisecond
	maxWriteBytes        = 256 << 10
)

// connection implements socket.Conn. Write deadlines apply only when the data reaches the socket.
type connection struct {
	socket.Conn
	shaper          *Shaper
	resetCount      int
	isBlackholed    atomic.Bool
	expectsPreamble bool      // belongs to the reader
	arrival         time.Time // guarded by the shaper's mutex

	mutex     sync.Mutex
	writable  sync.Cond
	remote    int
	random    *rand.Rand
	queue     link.Queue
	arrived   []byte // left the queue, but not yet accepted by the socket
	scheduled bool   // the shaper will call deliver
	closed    bool
	err       error
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.expectsPreamble && len(buffer) > 0 {
		c.expectsPreamble = false
		if count, err := c.Conn.Read(buffer[:1]); err != nil || buffer[0] != preambleMarker {
			return count, err
		}
		var node [2]byte
		if _, err := io.ReadFull(c.Conn, node[:]); err != nil {
			return 0, err
		}
		c.mutex.Lock()
		c.remote = int(binary.LittleEndian.Uint16(node[:]))
		c.mutex.Unlock()
	}
	for {
		count, err := c.Conn.Read(buffer)
		if err != nil || !c.isBlackholed.Load() {
			return count, err
		}
	}
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for written := 0; ; c.writable.Wait() {
		count, err := c.writeLocked(data[written:])
		if written += count; err != nil || written == len(data) {
			return written, err
		}
	}
}

func (c *connection) TryWrite(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeLocked(data)
}

// TakeSegmentCounts reports the simulated losses, and omits the data that was written straight through.
func (c *connection) TakeSegmentCounts() socket.SegmentCounts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.TakeSegmentCounts()
}

func (c *connection) writeLocked(data []byte) (written int, err error) {
	if c.err == nil && c.resetCount != c.shaper.routes.Load().ResetCount {
		c.failLocked(syscall.ECONNRESET)
	}
	if c.err != nil || len(data) == 0 {
		return 0, c.err
	}
	if c.remote != 0 && c.shaper.isBlackholeDue.Load() && !c.isBlackholed.Load() {
		c.isBlackholed.Store(c.shaper.isBlackholeDue.Swap(false))
	}
	if c.isBlackholed.Load() {
		return len(data), nil
	}
	conditions := c.shaper.getConditions(c.remote)
	if conditions == (link.Conditions{}) && !c.scheduled {
		if written, err = c.Conn.TryWrite(data); err != nil || written == len(data) {
			return written, err
		}
	}
	written += c.queue.Push(data[written:], time.Now(), conditions, c.random)
	_, arrival := c.queue.Peek()
	c.scheduleLocked(arrival)
	return written, nil
}

func (c *connection) scheduleLocked(arrival time.Time) {
	if !c.scheduled {
		c.scheduled = true
		c.shaper.scheduleDelivery(c, arrival)
	}
}

// deliver writes the data that has arrived by now to the socket, in one system call.
func (c *connection) deliver(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduled = false
	if c.shaper.getConditions(c.remote).Blocked {
		c.scheduleLocked(now)
		return
	}
	data, arrival := c.queue.Peek()
	for ; data != nil && !arrival.After(now) && len(c.arrived) < maxWriteBytes; data, arrival = c.queue.Peek() {
		c.arrived = append(c.arrived, data...)
		c.queue.Discard(len(data))
	}
	c.writable.Broadcast()
	written, err := c.Conn.TryWrite(c.arrived)
	c.arrived = append(c.arrived[:0], c.arrived[written:]...)
	switch {
	case err != nil:
		c.failLocked(err)
	case len(c.arrived) > 0:
		c.scheduleLocked(now.Add(fullSocketRetryDelay))
	case data != nil:
		c.scheduleLocked(arrival)
	case c.closed:
		_ = c.Conn.Close()
	}
}

func (c *connection) failLocked(err error) {
	c.err, c.queue, c.arrived = err, link.Queue{}, nil
	c.writable.Broadcast()
	_ = c.Conn.Close()
}

// Close ends reads and writes at once. The socket closes after the data in flight, because the
// peer must not learn of the close sooner, or across a partition.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed, c.err = true, net.ErrClosed
	c.writable.Broadcast()
	conditions := c.shaper.getConditions(c.remote)
	if conditions == (link.Conditions{}) && !c.scheduled {
		return c.Conn.Close()
	}
	c.scheduleLocked(time.Now().Add(conditions.Delay))
	return c.SetReadDeadline(time.Unix(1, 0))
}
