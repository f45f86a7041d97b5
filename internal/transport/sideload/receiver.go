package sideload

import (
	"bytes"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/transport"
)

type pieceID struct {
	sender clusterid.NodeID
	number uint64
}

type receivedPiece struct {
	data     []byte
	useCount int
}

// source is a receiver's state about one sender.
type source struct {
	// arrived is closed and replaced when a piece arrives.
	arrived chan struct{}
	// timedOutAt is the end of the last unsuccessful wait.
	timedOutAt time.Time
}

func (e *Endpoint) getSourceLocked(node clusterid.NodeID) *source {
	if e.sources[node] == nil {
		e.sources[node] = &source{arrived: make(chan struct{})}
	}
	return e.sources[node]
}

// handlePiece also acknowledges a malformed piece, which then counts as lost.
func (e *Endpoint) handlePiece(request transport.Request) {
	defer request.Reply(nil)
	var incoming piece
	if codec.Decode(request.Payload, &incoming) != nil {
		return
	}
	data, err := e.decoder.DecodeAll(incoming.compressed, nil)
	if err != nil {
		return
	}
	e.receiverMutex.Lock()
	defer e.receiverMutex.Unlock()
	e.pieces.put(pieceID{request.From, incoming.number}, &receivedPiece{data: data}, cap(data))
	sender := e.getSourceLocked(request.From)
	close(sender.arrived)
	sender.arrived = make(chan struct{})
}

// handleCondensed blocks its connection while pieces are in transit, which keeps the stream in order.
func (e *Endpoint) handleCondensed(request transport.Request) {
	var incoming condensedMessage
	if codec.Decode(request.Payload, &incoming) != nil {
		return
	}
	var parts [][]byte
	for _, next := range incoming.segments {
		parts = append(parts, next.literal)
		for number := next.pieces.first; number < next.pieces.end; number++ {
			data := e.awaitPiece(pieceID{request.From, number}, incoming.copyCount)
			if data == nil {
				return
			}
			parts = append(parts, data)
		}
	}
	request.Payload = bytes.Join(parts, nil)
	e.config.Deliver(request)
}

// awaitPiece returns the contents of a piece, or nil if it is lost.
func (e *Endpoint) awaitPiece(id pieceID, copyCount int) []byte {
	for deadline := time.Now().Add(transferTimeout); ; {
		data, arrived := e.takePiece(id, copyCount)
		if arrived == nil {
			return data
		}
		select {
		case <-arrived:
		case <-e.ctx.Done():
			return nil
		case <-time.After(min(inactivityTimeout, time.Until(deadline))):
			e.receiverMutex.Lock()
			e.getSourceLocked(id.sender).timedOutAt = time.Now()
			e.receiverMutex.Unlock()
		}
	}
}

// takePiece returns a piece's contents, or a channel on which to wait for it, or neither.
func (e *Endpoint) takePiece(id pieceID, copyCount int) (data []byte, arrived <-chan struct{}) {
	e.receiverMutex.Lock()
	defer e.receiverMutex.Unlock()
	if found := e.pieces.get(id); found != nil {
		found.useCount++
		if found.useCount >= copyCount {
			e.pieces.remove(id)
			e.usedPieces.put(id, true, 0)
		}
		return found.data, nil
	}
	if e.usedPieces.get(id) {
		return nil, nil // A late duplicate of a message must not block its connection.
	}
	// The messages that queued during a timeout have waited already.
	if sender := e.getSourceLocked(id.sender); time.Since(sender.timedOutAt) >= backlogDrainDuration {
		return nil, sender.arrived
	}
	return nil, nil
}
