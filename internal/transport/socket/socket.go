// Package socket adds non-blocking writes to network connections, and makes their system calls
// cheaper.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// maxTransferBytes bounds the time that a thread spends in one system call.
const maxTransferBytes = 256 << 10

// Conn is a connection that can also write without blocking.
type Conn interface {
	net.Conn
	// TryWrite writes as much of data as the connection accepts at once, possibly nothing.
	TryWrite(data []byte) (int, error)
	// TakeSegmentCounts returns the counts since its previous call, or zeros if the system has none. Its calls
	// must not overlap.
	TakeSegmentCounts() SegmentCounts
}

// SegmentCounts counts the TCP segments with data that a connection has sent. Sent includes Retransmitted.
type SegmentCounts struct{ Sent, Retransmitted uint32 }

// Wrap returns connection as a Conn. TryWrite accepts nothing on a connection that is neither TCP
// nor already a Conn.
func Wrap(connection net.Conn) Conn {
	switch typed := connection.(type) {
	case Conn:
		return typed
	case *net.TCPConn:
		if raw, err := typed.SyscallConn(); err == nil {
			c := &tcpConn{Conn: connection, raw: raw}
			c.read.callback, c.write.callback = c.readDescriptor, c.writeDescriptor
			return c
		}
	}
	return blockingConn{connection}
}

type blockingConn struct{ net.Conn }

func (blockingConn) TryWrite([]byte) (int, error)     { return 0, nil }
func (blockingConn) TakeSegmentCounts() SegmentCounts { return SegmentCounts{} }

// operation holds the arguments and results of a callback, so that a call allocates no closure.
type operation struct {
	mutex    sync.Mutex
	callback func(descriptor uintptr) (done bool)
	data     []byte
	count    int
	errno    syscall.Errno
	blocking bool
}

// transfers holds the read and the write that a connection can have in progress.
type transfers struct {
	read, write operation
	// takenCounts are the socket's totals at the last takeSegmentCounts.
	takenCounts SegmentCounts
}

func (c *transfers) takeSegmentCounts(raw syscall.RawConn) SegmentCounts {
	totals, isKnown := readSegmentCounts(raw)
	if !isKnown {
		return SegmentCounts{}
	}
	previous := c.takenCounts
	c.takenCounts = totals
	return SegmentCounts{totals.Sent - previous.Sent, totals.Retransmitted - previous.Retransmitted}
}

// tcpConn is a TCP connection that the Go runtime polls.
type tcpConn struct {
	net.Conn
	raw syscall.RawConn
	transfers
}

func (c *tcpConn) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	read := &c.read
	read.mutex.Lock()
	defer read.mutex.Unlock()
	read.data = data
	err := c.raw.Read(read.callback)
	read.data = nil
	switch {
	case err != nil:
		return 0, err
	case read.errno != 0:
		return 0, os.NewSyscallError("read", read.errno)
	case read.count == 0:
		return 0, io.EOF
	}
	return read.count, nil
}

func (c *transfers) readDescriptor(descriptor uintptr) bool {
	for {
		c.read.count, c.read.errno = readSocket(descriptor, c.read.data)
		if c.read.errno != syscall.EINTR {
			return c.read.errno != syscall.EAGAIN
		}
	}
}

func (c *tcpConn) Write(data []byte) (int, error)    { return c.writeData(data, true) }
func (c *tcpConn) TryWrite(data []byte) (int, error) { return c.writeData(data, false) }

func (c *tcpConn) TakeSegmentCounts() SegmentCounts { return c.takeSegmentCounts(c.raw) }

func (c *tcpConn) writeData(data []byte, blocking bool) (int, error) {
	c.write.mutex.Lock()
	defer c.write.mutex.Unlock()
	c.beginWrite(data, blocking)
	return c.finishWrite(c.raw.Write(c.write.callback))
}

// beginWrite sets the arguments of writeDescriptor.
func (c *transfers) beginWrite(data []byte, blocking bool) {
	write := &c.write
	write.data, write.count, write.errno, write.blocking = data, 0, 0, blocking
}

// finishWrite returns the results of writeDescriptor, or err if that could not be called.
func (c *transfers) finishWrite(err error) (int, error) {
	write := &c.write
	write.data = nil
	if err == nil && write.errno != 0 {
		err = os.NewSyscallError("write", write.errno)
	}
	return write.count, err
}

func (c *transfers) writeDescriptor(descriptor uintptr) bool {
	write := &c.write
	for write.count < len(write.data) {
		switch count, errno := writeSocket(descriptor, write.data[write.count:]); errno {
		case 0:
			write.count += count
		case syscall.EINTR:
		case syscall.EAGAIN:
			return !write.blocking
		default:
			write.errno = errno
			return true
		}
	}
	return true
}
