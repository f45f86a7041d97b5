package transport

import (
	"fmt"
	"sync"
	"sync/atomic"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/clusterid"
)

const (
	// maxQueueBytes is the amount of unwritten data beyond which a connection takes no more frames.
	maxQueueBytes = 64 << 20
	// maxCallsInFlight bounds the unanswered calls of one connection.
	maxCallsInFlight = 1 << 18
	// maxRetainedBufferBytes bounds the write buffers that an idle connection keeps.
	maxRetainedBufferBytes = 256 << 10
	// maxInlineWrites bounds the writes that one sender makes on behalf of others.
	maxInlineWrites = 3
	// maxDeferredBytes is the amount of data that is written at once even if it could wait.
	maxDeferredBytes = 32 << 10
)

// connection is the sending half of one stream, and the calls that await replies on it.
//
// Senders append frames to pending, which is flushed at the end of the sender's turn on its event loop, or
// else at once. Whoever flushes and finds no writer active becomes the writer, and
// writes without blocking; frames that arrive meanwhile share its next write. A goroutine takes
// over only when the socket is full or the sender has done maxInlineWrites.
type connection struct {
	transport   *Transport
	remote      clusterid.NodeID            // zero if anonymous
	peer        *peer                       // nil unless this node dialed a member
	slot        *atomic.Pointer[connection] // where peer holds this connection until it closes
	class       Class
	established atomic.Bool
	traffic     *trafficCounters
	done        chan struct{} // closed when the reader has delivered its last frame
	// deferredFlush is flushDeferred, bound once to save an allocation per write.
	deferredFlush func()
	// receivedCallID is the id of the latest request. It belongs to the reader.
	receivedCallID uint64
	reads          activityCounter
	hasWritten     atomic.Bool // since the last check
	// needsKeepalive is set if, since the last check, an accepted connection has had a frame that gets no receipt.
	needsKeepalive   atomic.Bool
	isInPartialFrame atomic.Bool // the reader waits for the rest of a payload
	isActive         atomic.Bool // it is in Transport.active, or is about to be visited
	// Calls through oldCallID were sent at least two keepalive intervals ago.
	oldCallID atomic.Uint64
	keepaliveState
	replyBacklog replyBacklog

	mutex           sync.Mutex
	stream          *stream             // nil until the handshake is complete
	streamMemory    prefetch.WorkingSet // the layers of stream, which a write passes one after another
	err             error               // non-nil once closed
	pending         []byte
	spare           []byte // the previous write's buffer
	writing         bool
	isFlushDeferred bool // flushDeferred will be called
	corked          bool // a batch of replies is under way, and its sender flushes after it
	calls           map[uint64]pendingCall
	lastCallID      uint64
	writtenCallID   uint64 // later calls were never passed to the stream
}

type pendingCall struct {
	done completion
	// lastClockCheck is the latest check that began before the call.
	lastClockCheck ClockCheck
}

func (t *Transport) newConnection(remote clusterid.NodeID) *connection {
	c := &connection{transport: t, remote: remote, traffic: t.getTrafficCounters(remote),
		done: make(chan struct{}), calls: make(map[uint64]pendingCall)}
	c.deferredFlush = c.flushDeferred
	return c
}

func (c *connection) isInLocalRegion() bool {
	t := c.transport
	return t.config.GetRegion(c.remote) == t.config.GetRegion(t.identity.Load().node)
}

func (c *connection) isClosed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err != nil
}

func (c *connection) countCalls() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls)
}

// attach supplies the established stream and writes the frames that waited for it.
func (c *connection) attach(s *stream) {
	c.mutex.Lock()
	c.stream = s
	c.streamMemory.Collect(s)
	c.established.Store(true)
	if c.err != nil {
		s.close()
	}
	c.flushAndUnlock()
}

func (c *connection) sendMessage(method Method, payload []byte) {
	c.mutex.Lock()
	if c.appendFrameLocked(header{kind: kindMessage, method: method, callID: c.takeReceipt(method)}, payload) != nil {
		c.mutex.Unlock()
		return
	}
	c.scheduleFlushAndUnlock()
}

// scheduleFlushAndUnlock lets the pending frames wait for others to share their write, if that is possible.
func (c *connection) scheduleFlushAndUnlock() {
	mayWait := len(c.pending) > 0 && len(c.pending) < maxDeferredBytes
	if mayWait && !c.isFlushDeferred {
		c.isFlushDeferred = c.tryDeferFlush()
	}
	if mayWait && c.isFlushDeferred {
		c.mutex.Unlock()
		return
	}
	c.flushAndUnlock()
}

func (c *connection) tryDeferFlush() bool {
	if c.class.isPaced() {
		return c.transport.pacer.deferToNextTick(c.deferredFlush) || eventloop.DeferToEndOfTurn(c.deferredFlush)
	}
	// The periodic frames of all layers share a turn. On a saturated node a heartbeat must not add to the queueing
	// delay that it measures.
	isPeriodic := c.class == Control && c.peer != nil
	return isPeriodic && c.transport.config.Scheduler.HasIdleTime() && eventloop.DeferToEndOfTurn(c.deferredFlush)
}

func (c *connection) flushDeferred() {
	c.mutex.Lock()
	c.isFlushDeferred = false
	c.flushAndUnlock()
}

// sendRequest returns the id of the call, or 0 if it has already failed.
func (c *connection) sendRequest(method Method, payload []byte, done completion) uint64 {
	c.mutex.Lock()
	callID := c.lastCallID + 1
	err := errQueueFull
	if len(c.calls) < maxCallsInFlight {
		err = c.appendFrameLocked(header{kind: kindRequest, method: method, callID: callID}, payload)
	}
	if err != nil {
		c.mutex.Unlock()
		done(nil, markNotSent(err))
		return 0
	}
	c.lastCallID = callID
	c.calls[callID] = pendingCall{done, ClockCheck(c.transport.clockChecker.lastBegun.Load())}
	c.scheduleFlushAndUnlock()
	return callID
}

func (c *connection) sendReply(h header, payload []byte) {
	c.mutex.Lock()
	if err := c.appendFrameLocked(h, payload); err != nil {
		c.mutex.Unlock()
		c.close(err) // The caller would otherwise wait for the dropped reply forever.
		return
	}
	if c.corked && len(c.pending) < maxDeferredBytes {
		c.mutex.Unlock()
		return
	}
	c.scheduleFlushAndUnlock()
}

func (c *connection) appendFrameLocked(h header, payload []byte) error {
	switch {
	case c.err != nil:
		return c.err
	case len(payload) > MaxPayloadBytes:
		return errTooLarge
	case len(c.pending) > maxQueueBytes:
		return errQueueFull
	}
	// Heartbeats must pass between clocks that disagree, since they are how a node finds out.
	if h.method != methodHeartbeat {
		h.timestamp = c.transport.config.Clock.Latest()
	}
	if len(c.pending) == 0 {
		c.streamMemory.Prefetch()
	}
	h.payloadBytes = uint32(len(payload))
	c.pending = append(appendHeader(c.pending, h), payload...)
	return nil
}

// takeCall unregisters a call and returns it, or the zero value if it has ended.
func (c *connection) takeCall(callID uint64) pendingCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls[callID]
	delete(c.calls, callID)
	return call
}

func (c *connection) setCorked(corked bool) {
	c.mutex.Lock()
	c.corked = corked
	if corked {
		c.mutex.Unlock()
		return
	}
	// These replies are a batch already, so they do not wait for the end of the turn.
	c.flushAndUnlock()
}

// flushAndUnlock makes sure that the pending frames get written. It never blocks.
func (c *connection) flushAndUnlock() {
	if !c.writing && c.stream != nil {
		c.writing = true
		backlogged := false
		for i := 0; i < maxInlineWrites && len(c.pending) > 0 && !backlogged; i++ {
			backlogged = c.writePendingLocked()
		}
		c.writing = (backlogged || len(c.pending) > 0) && c.transport.spawn(c.writeInBackground)
	}
	c.mutex.Unlock()
}

// writePendingLocked passes the pending frames to the stream, with the mutex released meanwhile.
func (c *connection) writePendingLocked() (backlogged bool) {
	buffer := c.pending
	c.pending, c.spare = c.spare, nil
	c.writtenCallID = c.lastCallID
	c.mutex.Unlock()
	c.traffic.sentBytes.Add(uint64(len(buffer)))
	c.traffic.writeCount.Add(1)
	setFlag(&c.hasWritten)
	c.markActive()
	backlogged = c.stream.write(buffer)
	c.mutex.Lock()
	if cap(buffer) <= maxRetainedBufferBytes {
		c.spare = buffer[:0]
	}
	return backlogged
}

func (c *connection) writeInBackground() {
	for {
		c.stream.drainBacklog()
		c.mutex.Lock()
		if len(c.pending) == 0 {
			c.writing = false
			c.mutex.Unlock()
			return
		}
		c.writePendingLocked()
		c.mutex.Unlock()
	}
}

// close closes the stream and fails the calls in flight with cause.
func (c *connection) close(cause error) {
	if c.slot != nil {
		c.slot.CompareAndSwap(c, nil)
	}
	c.mutex.Lock()
	if c.err != nil {
		c.mutex.Unlock()
		return
	}
	// The cause is not wrapped: a dial's timeout must not pass for the caller's own deadline.
	c.err = fmt.Errorf("connection to node %d: %v", c.remote, cause)
	err, s, calls, writtenCallID := c.err, c.stream, c.calls, c.writtenCallID
	c.calls, c.pending = nil, nil
	c.mutex.Unlock()
	if s != nil {
		s.close()
	}
	for callID, call := range calls {
		if callID > writtenCallID {
			call.done(nil, markNotSent(err))
		} else {
			call.done(nil, err)
		}
	}
}
