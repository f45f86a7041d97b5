package socket

import (
	"sync"
	"sync/atomic"

	"regionsql/internal/base/eventloop"
)

// maxDeferredBytes bounds the buffer of a BatchedConn.
const maxDeferredBytes = 4 << 10

// BatchedConn defers a task's short Write to the end of its event loop's turn. The kernel then sends for all
// connections with its code in the processor's caches, and wakes each receiving thread once
// (journal/design/tail-latency.md). The error of a deferred write is returned by the following calls.
type BatchedConn struct {
	Conn `prefetch:"follow"`
	// deferredCall is startDeferredWrite, bound once to save an allocation per write.
	deferredCall func()
	// isDeferred is set while mutex is held on behalf of data. Whoever clears it writes data and releases mutex.
	isDeferred atomic.Bool

	mutex sync.Mutex
	data  []byte
	err   error
}

// NewBatchedConn wraps connection. Call FinishWrites before Close or TryWrite.
func NewBatchedConn(connection Conn) *BatchedConn {
	c := &BatchedConn{Conn: connection}
	c.deferredCall = c.startDeferredWrite
	return c
}

// Write implements net.Conn.
func (c *BatchedConn) Write(data []byte) (int, error) {
	if err := c.FinishWrites(); err != nil {
		return 0, err
	}
	if len(data) > maxDeferredBytes || !eventloop.IsInTurn() {
		return c.Conn.Write(data)
	}
	c.mutex.Lock()
	c.data = append(c.data[:0], data...)
	c.isDeferred.Store(true)
	isScheduled := eventloop.DeferToEndOfTurn(c.deferredCall)
	if !isScheduled {
		c.startDeferredWrite()
	}
	return len(data), nil
}

// FinishWrites returns once the socket has taken all data. It must not be concurrent with Write.
func (c *BatchedConn) FinishWrites() error {
	c.startDeferredWrite()
	if !c.mutex.TryLock() {
		eventloop.Detach()
		c.mutex.Lock()
	}
	defer c.mutex.Unlock()
	return c.err
}

// startDeferredWrite never blocks: a goroutine writes what a full socket has refused.
func (c *BatchedConn) startDeferredWrite() {
	wasDeferred := c.isDeferred.Swap(false)
	if !wasDeferred {
		return
	}
	var writtenBytes int
	writtenBytes, c.err = c.TryWrite(c.data)
	remainder := c.data[writtenBytes:]
	if c.err != nil || len(remainder) == 0 {
		c.mutex.Unlock()
		return
	}
	go func() {
		defer c.mutex.Unlock()
		_, c.err = c.Conn.Write(remainder)
	}()
}
