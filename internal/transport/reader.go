package transport

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/hlc"
)

const readBufferBytes = 32 << 10

// readFrames delivers incoming frames until the connection fails or the transport closes.
func (c *connection) readFrames() {
	defer close(c.done)
	defer context.AfterFunc(c.transport.ctx, c.stream.close)()
	if c.remote != 0 {
		c.transport.openConnections.Store(c, nil)
		defer c.transport.openConnections.Delete(c)
		c.closeIfForeign() // SetIdentity or RequireVersion may have run since the handshake.
	}
	c.reads.connection, c.reads.reader = c, c.stream
	c.transport.config.Scheduler.RunTask(c.deliverFrames)
}

// closeIfForeign closes a connection to a member of the cluster that this node has left (S21), or to one whose
// binary lacks the required version (S40).
func (c *connection) closeIfForeign() {
	if c.stream.cluster != c.transport.identity.Load().cluster {
		c.close(errOtherCluster)
	} else if err := c.transport.checkPeerVersions(c.remote, c.stream.peerVersions); err != nil {
		c.close(err)
	}
}

func (c *connection) deliverFrames() {
	reader := bufio.NewReaderSize(&c.reads, readBufferBytes)
	var workingSet prefetch.WorkingSet
	buffer, _ := reader.Peek(0)
	workingSet.Collect(c, c.stream, reader, buffer)
	eventloop.SetWorkingSet(&workingSet)
	corked := false
	for {
		h, payload, err := c.readFrame(reader)
		if err != nil {
			c.close(err)
			return
		}
		c.traffic.receivedBytes.Add(uint64(headerBytes + len(payload)))
		c.recordFrame(h)
		hasNext := hasBufferedFrame(reader)
		if hasNext && !corked && h.kind == kindRequest {
			corked = true
			c.setCorked(true)
		}
		c.deliverFrame(h, payload)
		if corked && !hasNext {
			corked = false
			c.setCorked(false)
		}
	}
}

func (c *connection) readFrame(reader *bufio.Reader) (header, []byte, error) {
	data, err := reader.Peek(headerBytes)
	if err != nil {
		return header{}, nil, err
	}
	h := parseHeader(data)
	if h.kind < kindMessage || h.kind > kindRejection || h.payloadBytes > MaxPayloadBytes {
		return h, nil, fmt.Errorf("malformed frame of kind %d with %d bytes", h.kind, h.payloadBytes)
	}
	if frameBytes := headerBytes + int(h.payloadBytes); frameBytes <= reader.Buffered() {
		data, _ = reader.Peek(frameBytes)
		payload := data[headerBytes:]
		if !c.transport.IsBorrowed(h.method, payload) {
			payload = bytes.Clone(payload) // Unlike make, it does not zero the memory first.
		}
		_, err = reader.Discard(frameBytes)
		return h, payload, err
	}
	_, _ = reader.Discard(headerBytes) // These bytes are buffered.
	payload := make([]byte, h.payloadBytes)
	c.isInPartialFrame.Store(true)
	defer c.isInPartialFrame.Store(false)
	if h.kind == kindReply && h.payloadBytes >= minBacklogReplyBytes {
		_, err = io.ReadFull(&backlogReader{reader, c, h.timestamp}, payload)
	} else {
		_, err = io.ReadFull(reader, payload)
	}
	return h, payload, err
}

func hasBufferedFrame(reader *bufio.Reader) bool {
	if reader.Buffered() < headerBytes {
		return false
	}
	data, _ := reader.Peek(headerBytes)
	return int(parseHeader(data).payloadBytes) <= reader.Buffered()-headerBytes
}

func (c *connection) deliverFrame(h header, payload []byte) {
	if h.kind == kindRequest {
		// Call ids increase along a connection, so a repeated frame never runs its handler again.
		if h.callID <= c.receivedCallID {
			return
		}
		c.receivedCallID = h.callID
	}
	err := c.applyTimestamp(h.timestamp)
	if h.kind == kindReply || h.kind == kindRejection {
		c.completeCall(h, payload, err)
		return
	}
	request := Request{From: c.remote, Payload: payload}
	if h.kind == kindRequest {
		request.connection, request.callID, request.method = c, h.callID, h.method
	}
	if err == nil {
		err = c.transport.dispatch(h.method, request)
	}
	if err != nil {
		request.reject(err)
	}
}

func (c *connection) completeCall(h header, payload []byte, timestampErr error) {
	// After a one-way failure, replies to old calls keep arriving as their commits and lock waits end. Those
	// of a nearby peer still count, because its short timeout must hold under overload.
	if c.peer != nil && (h.callID > c.oldCallID.Load() || h.method == methodHeartbeat || !c.peer.isDistant()) {
		setFlag(&c.peer.replied)
		if h.method != methodHeartbeat {
			setFlag(&c.peer.answeredCall)
		}
	}
	call := c.takeCall(h.callID)
	switch done := call.done; {
	case done == nil:
	case h.kind == kindRejection:
		done(nil, markNotSent(fmt.Errorf("node %d rejected it: %s", c.remote, payload)))
	case timestampErr != nil:
		done(nil, fmt.Errorf("reply from node %d: %w", c.remote, timestampErr))
	default:
		// The reply to a heartbeat has no timestamp. That of a distant peer is too old to show a short suspension.
		checker := &c.transport.clockChecker
		if uint64(call.lastClockCheck) > checker.lastConfirmed.Load() && h.timestamp != 0 && c.peer != nil && c.peer.isNeighbour() {
			checker.confirmThrough(call.lastClockCheck)
		}
		done(payload, nil)
	}
}

// applyTimestamp advances the HLC to the timestamp of a frame, or returns why the frame must be
// rejected (S2). A bad clock can push a healthy peer's HLC up to 2E ahead of this node's clock, so
// such a frame is delayed until it is acceptable: rejecting it would cut off the healthy peer.
func (c *connection) applyTimestamp(timestamp hlc.Timestamp) error {
	t := c.transport
	clock := t.config.Clock
	if c.remote == 0 || clock.Update(timestamp) == nil {
		return nil
	}
	if excess := timestamp.Sub(clock.Physical()) - clock.ConfiguredMaxOffset(); excess <= clock.ConfiguredMaxOffset() {
		_ = ctxtime.Sleep(t.ctx, excess) // After an early return, Update rejects the timestamp.
	}
	t.usePeer(c.remote).offsetSuspect.Store(true)
	return clock.Update(timestamp)
}
