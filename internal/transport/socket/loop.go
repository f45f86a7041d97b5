package socket

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"regionsql/internal/base/eventloop"
)

// loopConn is a TCP connection that an event loop polls. Tasks and goroutines may both use it.
type loopConn struct {
	file                        *os.File
	raw                         syscall.RawConn
	watch                       *eventloop.Watch `prefetch:"follow"`
	localAddress, remoteAddress net.Addr
	// descriptor is that of file, whose own methods cost three more cache misses. It stays open while closeMutex is
	// held for reading and isClosed is clear.
	descriptor uintptr
	closeMutex sync.RWMutex
	isClosed   atomic.Bool
	// The deadlines are nil if there is none.
	readDeadline, writeDeadline atomic.Pointer[time.Time]

	transfers
	// isDrained is set while a read would find no input, unless watch has been notified. read.mutex guards it.
	isDrained bool
}

// MoveToLoop returns a replacement of connection that scheduler polls instead of the Go runtime. It returns
// connection itself if that is not TCP or scheduler is nil. After an error the connection is closed.
func MoveToLoop(connection net.Conn, scheduler *eventloop.Scheduler, priority eventloop.Priority) (net.Conn, error) {
	original, isTCP := connection.(*net.TCPConn)
	if !isTCP || scheduler == nil {
		return connection, nil
	}
	// Closing the original is the only way to remove the socket from the runtime's poller.
	defer original.Close()
	c := &loopConn{localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr()}
	if err := c.takeOver(original, scheduler, priority); err != nil {
		_ = c.file.Close() // It may be nil.
		return nil, fmt.Errorf("move the connection with %v to an event loop: %w", c.remoteAddress, err)
	}
	return c, nil
}

func (c *loopConn) takeOver(original *net.TCPConn, scheduler *eventloop.Scheduler, priority eventloop.Priority) error {
	descriptor, err := duplicateDescriptor(original)
	if err != nil {
		return err
	}
	// os.NewFile leaves a descriptor out of the runtime's poller if it is blocking at that time.
	blockingErr := unix.SetNonblock(descriptor, false)
	c.file = os.NewFile(uintptr(descriptor), "tcp")
	if err := errors.Join(blockingErr, unix.SetNonblock(descriptor, true)); err != nil {
		return err
	}
	if c.raw, err = c.file.SyscallConn(); err != nil {
		return err
	}
	c.descriptor = uintptr(descriptor)
	c.watch, err = scheduler.WatchDescriptor(descriptor, priority)
	return err
}

func duplicateDescriptor(connection syscall.Conn) (duplicate int, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return duplicate, errors.Join(controlErr, err)
}

// Read takes a read that did not fill data as proof that the socket is empty, so it rarely meets EAGAIN.
func (c *loopConn) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	read := &c.read
	read.mutex.Lock()
	defer read.mutex.Unlock()
	read.data = data[:min(len(data), maxTransferBytes)]
	defer func() { read.data = nil }()
	if !c.isDrained {
		eventloop.DetachIfSlow() // A fast sender would never let the reader park.
	}
	for {
		timeout, err := c.getTimeout(&c.readDeadline)
		if err != nil {
			return 0, err
		}
		if c.isDrained {
			c.isDrained = !c.watch.Readable.Wait(timeout)
			continue
		}
		if err := c.useDescriptor(c.readDescriptor); err != nil {
			return 0, err
		}
		switch {
		case read.errno == syscall.EAGAIN:
			c.isDrained = true
		case read.errno != 0:
			return 0, os.NewSyscallError("read", read.errno)
		case read.count == 0:
			return 0, io.EOF
		default:
			c.isDrained = read.count < len(read.data) && !c.watch.HasException()
			return read.count, nil
		}
	}
}

func (c *loopConn) Write(data []byte) (int, error) {
	c.write.mutex.Lock()
	defer c.write.mutex.Unlock()
	for written := 0; ; {
		timeout, err := c.getTimeout(&c.writeDeadline)
		if err != nil {
			return written, err
		}
		count, err := c.tryWriteLocked(data[written:])
		written += count
		if err != nil || written == len(data) {
			return written, err
		}
		c.watch.Writable.Wait(timeout)
	}
}

func (c *loopConn) TryWrite(data []byte) (int, error) {
	c.write.mutex.Lock()
	defer c.write.mutex.Unlock()
	if _, err := c.getTimeout(&c.writeDeadline); err != nil {
		return 0, err
	}
	return c.tryWriteLocked(data)
}

func (c *loopConn) tryWriteLocked(data []byte) (int, error) {
	c.beginWrite(data, false)
	return c.finishWrite(c.useDescriptor(c.writeDescriptor))
}

// useDescriptor calls transfer once, unless the connection is closed. transfer must not block.
func (c *loopConn) useDescriptor(transfer func(descriptor uintptr) (isDone bool)) error {
	c.closeMutex.RLock()
	defer c.closeMutex.RUnlock()
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	transfer(c.descriptor)
	return nil
}

// getTimeout returns the time until deadline, or the error that ends a read or a write.
func (c *loopConn) getTimeout(deadline *atomic.Pointer[time.Time]) (time.Duration, error) {
	if c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	expiry := deadline.Load()
	if expiry == nil {
		return eventloop.NoTimeout, nil
	}
	if remaining := time.Until(*expiry); remaining > 0 {
		return remaining, nil
	}
	return 0, os.ErrDeadlineExceeded
}

func (c *loopConn) TakeSegmentCounts() SegmentCounts { return c.takeSegmentCounts(c.raw) }

func (c *loopConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *loopConn) SetReadDeadline(deadline time.Time) error {
	storeDeadline(&c.readDeadline, deadline)
	c.watch.Readable.Notify()
	return nil
}

func (c *loopConn) SetWriteDeadline(deadline time.Time) error {
	storeDeadline(&c.writeDeadline, deadline)
	c.watch.Writable.Notify()
	return nil
}

func storeDeadline(target *atomic.Pointer[time.Time], deadline time.Time) {
	if deadline.IsZero() {
		target.Store(nil)
	} else {
		target.Store(&deadline)
	}
}

func (c *loopConn) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	c.watch.Close()
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	return c.file.Close()
}

func (c *loopConn) LocalAddr() net.Addr  { return c.localAddress }
func (c *loopConn) RemoteAddr() net.Addr { return c.remoteAddress }

// SyscallConn implements syscall.Conn. Only the result's Control method may be used.
func (c *loopConn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }
