package transport

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
)

// completion receives the outcome of a call.
type completion = func(reply []byte, err error)

// Request is a message or a call delivered to a handler.
type Request struct {
	From    clusterid.NodeID
	Payload []byte

	connection *connection // set for a call from another node
	callID     uint64
	method     Method
	complete   completion // set for a call from this node
}

// Reply answers a call. Call it once, from any goroutine. It does nothing for a one-way message.
func (r Request) Reply(payload []byte) {
	switch {
	case r.connection != nil:
		r.connection.sendReply(header{kind: kindReply, method: r.method, callID: r.callID}, payload)
	case r.complete != nil:
		r.complete(bytes.Clone(payload), nil)
	}
}

// reject tells the caller, if any, that no handler has run.
func (r Request) reject(cause error) {
	if r.connection != nil {
		r.connection.sendReply(header{kind: kindRejection, method: r.method, callID: r.callID}, []byte(cause.Error()))
	}
}

// SetCorked(true) lets the replies on r's connection wait for SetCorked(false), and share one write.
func (r Request) SetCorked(corked bool) {
	if r.connection != nil {
		r.connection.setCorked(corked)
	}
}

// SharesConnection reports whether SetCorked has the same effect on r and other.
func (r Request) SharesConnection(other Request) bool { return r.connection == other.connection }

// TryReply is Reply for a large payload. It sends nothing and returns false if the connection's
// queue is half full, which leaves the rest to the replies that cannot be repeated.
func (r Request) TryReply(payload []byte) bool {
	c := r.connection
	if c == nil {
		r.Reply(payload)
		return true
	}
	c.mutex.Lock()
	defer c.flushAndUnlock()
	return len(c.pending) <= maxQueueBytes/2 &&
		c.appendFrameLocked(header{kind: kindReply, method: r.method, callID: r.callID}, payload) == nil
}

// Send sends a one-way message, best effort, without blocking. Its handler must tolerate a late duplicate.
func (t *Transport) Send(to clusterid.NodeID, class Class, method Method, payload []byte) {
	if t.isSelf(to) {
		t.sendToSelf(method, payload)
		return
	}
	p := t.usePeer(to)
	if current := p.getRoute(); current != nil {
		p.sendRelayedMessage(current.relay, class, method, payload)
	} else {
		p.sendDirectMessage(class, method, payload)
	}
}

func (p *peer) sendDirectMessage(class Class, method Method, payload []byte) {
	if !p.unreachable.Load() {
		p.pickConnection(class).sendMessage(method, payload)
	}
}

// Start begins a call without blocking. done runs exactly once, possibly before Start returns,
// and must not block. A call to this node runs its handler on the calling goroutine.
func (t *Transport) Start(
	to clusterid.NodeID, class Class, method Method, payload []byte, done func(reply []byte, err error),
) {
	t.startCall(to, class, method, payload, done)
}

// startCall returns the connection and the id under which the call is registered, if it is.
func (t *Transport) startCall(
	to clusterid.NodeID, class Class, method Method, payload []byte, done completion,
) (*connection, uint64) {
	if t.isSelf(to) {
		if err := t.dispatch(method, Request{From: to, Payload: bytes.Clone(payload), complete: done}); err != nil {
			done(nil, markNotSent(err))
		}
		return nil, 0
	}
	p := t.usePeer(to)
	if current := p.getRoute(); current != nil {
		return p.startRelayedCall(current.relay, class, method, payload, done)
	}
	return p.startDirectCall(class, method, payload, done)
}

func (p *peer) startDirectCall(class Class, method Method, payload []byte, done completion) (*connection, uint64) {
	if p.unreachable.Load() {
		done(nil, p.unreachableError)
		return nil, 0
	}
	c := p.pickConnection(class)
	return c, c.sendRequest(method, payload, done)
}

// Call makes a call and waits for its reply, for the peer to become unreachable, or for ctx to end.
func (t *Transport) Call(
	ctx context.Context, to clusterid.NodeID, class Class, method Method, payload []byte,
) ([]byte, error) {
	w := t.waiters.Get().(*waiter)
	c, callID := t.startCall(to, class, method, payload, w.complete)
	return t.waitForReply(ctx, w, c, callID)
}

// CallAddress calls a HandleAnonymous method of whichever node listens at address, on a
// connection of its own. Neither side needs an identity, and no timestamps are exchanged.
func (t *Transport) CallAddress(ctx context.Context, address string, method Method, payload []byte) ([]byte, error) {
	stream, _, err := t.dial(ctx, address, hello{})
	if err != nil {
		return nil, markNotSent(err)
	}
	c := t.newConnection(0)
	defer c.close(errClosed)
	c.attach(stream)
	if !t.spawn(c.readFrames) {
		return nil, markNotSent(errClosed)
	}
	w := newWaiter()
	return t.waitForReply(ctx, w, c, c.sendRequest(method, payload, w.complete))
}

// waiter receives the outcome of a call. It is reused only after that outcome was taken.
type waiter struct {
	complete completion
	// isComplete publishes reply and err. completed is notified after it, possibly during the next call.
	isComplete atomic.Bool
	completed  *eventloop.Signal
	reply      []byte
	err        error
}

func newWaiter() *waiter {
	w := &waiter{completed: eventloop.NewSignal()}
	w.complete = func(reply []byte, err error) {
		w.reply, w.err = reply, err
		w.isComplete.Store(true)
		w.completed.Notify()
	}
	return w
}

// waitForReply prefers an outcome that is already known to the end of ctx.
func (t *Transport) waitForReply(ctx context.Context, w *waiter, c *connection, callID uint64) ([]byte, error) {
	for !w.isComplete.Load() {
		if err := ctx.Err(); err != nil {
			if c != nil {
				c.takeCall(callID)
			}
			return nil, err
		}
		w.completed.WaitOrCancel(ctx, nil, eventloop.NoTimeout)
	}
	reply, err := w.reply, w.err
	w.reply, w.err = nil, nil
	w.isComplete.Store(false)
	t.waiters.Put(w)
	return reply, err
}

// dispatch runs the handler of method.
func (t *Transport) dispatch(method Method, request Request) error {
	h := t.handlers[method].Load()
	if h == nil || request.From == 0 && !h.allowAnonymous {
		return fmt.Errorf("no handler for method %d", method)
	}
	h.handle(request)
	return nil
}

// loopbackQueue holds the one-way messages that a node sent to itself. They are delivered in order
// on another goroutine, because the sender may hold a lock that the handler takes.
type loopbackQueue struct {
	mutex      sync.Mutex
	messages   []loopbackMessage
	byteCount  int
	delivering bool
}

type loopbackMessage struct {
	method  Method
	payload []byte
}

func (t *Transport) sendToSelf(method Method, payload []byte) {
	queue := &t.loopback
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.byteCount > maxQueueBytes {
		return
	}
	queue.messages = append(queue.messages, loopbackMessage{method, bytes.Clone(payload)})
	queue.byteCount += headerBytes + len(payload)
	if !queue.delivering {
		queue.delivering = t.spawn(t.deliverToSelf)
	}
}

func (t *Transport) deliverToSelf() {
	queue := &t.loopback
	for t.ctx.Err() == nil {
		queue.mutex.Lock()
		messages := queue.messages
		queue.messages, queue.byteCount, queue.delivering = nil, 0, len(messages) > 0
		queue.mutex.Unlock()
		if len(messages) == 0 {
			return
		}
		for _, message := range messages {
			// A one-way message without a handler is dropped, as it is between nodes.
			_ = t.dispatch(message.method, Request{From: t.identity.Load().node, Payload: message.payload})
		}
	}
}
