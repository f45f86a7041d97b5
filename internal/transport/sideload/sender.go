package sideload

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/transport"
)

const (
	// A tag is Endpoint.tagPrefix and the number of the payload's first piece.
	tagBytes = 16
	// MaxTagDistance is the most bytes that may lie between a tag and its payload.
	MaxTagDistance = 16 << 10
	// searchPrefixBytes of a payload are enough to find its start.
	searchPrefixBytes = 32
)

// preload is a payload whose pieces have been sent.
type preload struct {
	payload []byte
	pieces  pieceRange
	// holders have acknowledged every piece, and have not been sent a reference yet.
	holders []clusterid.NodeID
}

// Preload sends payload, which it retains, to nodes. It returns once each of them has it, has failed or
// has timed out. Condense replaces the payload in a message in which the returned tag precedes it.
func (e *Endpoint) Preload(nodes []clusterid.NodeID, payload []byte) (tag []byte) {
	sent := &preload{payload: payload, pieces: e.allocatePieces(payload)}
	encoded, byteCount := e.encodePieces(sent.pieces, payload)
	weight := int64(min(byteCount, maxUnacknowledgedBytes))
	if e.window.Acquire(e.ctx, weight) != nil {
		return nil
	}
	defer e.window.Release(weight)

	type acknowledgement struct {
		node clusterid.NodeID
		err  error
	}
	acknowledgements := make(chan acknowledgement, len(nodes)*len(encoded))
	for _, data := range encoded {
		for _, node := range nodes {
			e.config.Transport.Start(node, transport.Bulk, e.config.PieceMethod, data, func(_ []byte, err error) {
				acknowledgements <- acknowledgement{node, err}
			})
		}
	}
	ctx, cancel := context.WithTimeout(e.ctx, transferTimeout)
	defer cancel()
	storedCounts := map[clusterid.NodeID]int{}
	for range cap(acknowledgements) {
		select {
		case <-ctx.Done():
		case received := <-acknowledgements:
			if received.err == nil {
				storedCounts[received.node]++
			}
		}
	}
	sent.holders = slices.DeleteFunc(slices.Clone(nodes), func(node clusterid.NodeID) bool {
		return storedCounts[node] < len(encoded)
	})

	e.senderMutex.Lock()
	defer e.senderMutex.Unlock()
	e.preloads.put(sent.pieces.first, sent, len(payload))
	return binary.BigEndian.AppendUint64(bytes.Clone(e.tagPrefix), sent.pieces.first)
}

func (e *Endpoint) allocatePieces(data []byte) pieceRange {
	count := uint64(len(data)+maxPieceBytes-1) / maxPieceBytes
	end := e.lastPieceNumber.Add(count) + 1
	return pieceRange{end - count, end}
}

func (e *Endpoint) encodePieces(pieces pieceRange, data []byte) (encoded [][]byte, byteCount int) {
	next := piece{number: pieces.first}
	for part := range slices.Chunk(data, maxPieceBytes) {
		next.compressed = e.encoder.EncodeAll(part, next.compressed[:0])
		encoded, byteCount = append(encoded, codec.Append(nil, &next)), byteCount+len(next.compressed)
		next.number++
	}
	return encoded, byteCount
}

// Condense returns what to send to node, copyCount times and with Config.CondensedMethod, instead of
// message. It returns nil if the message should be sent as it is. It does not block or retain message.
func (e *Endpoint) Condense(node clusterid.NodeID, message []byte, copyCount int) []byte {
	var segments []segment
	for rest := message; len(rest) > 0; {
		var next segment
		next, rest = e.cutAtPreload(node, rest)
		if len(next.literal) >= maxPieceBytes {
			segments = append(segments, segment{pieces: e.sendInBackground(node, bytes.Clone(next.literal))})
			next.literal = nil
		} else if len(next.literal) == len(message) {
			return nil
		}
		segments = append(segments, next)
	}
	return codec.Append(nil, &condensedMessage{copyCount, segments})
}

// cutAtPreload divides data after the first payload that node holds. Each is replaced only once, so
// a message that is sent again, perhaps because the node lost the pieces, is complete.
func (e *Endpoint) cutAtPreload(node clusterid.NodeID, data []byte) (first segment, rest []byte) {
	e.senderMutex.Lock()
	defer e.senderMutex.Unlock()
	for rest = data; !e.preloads.isEmpty(); {
		index := bytes.Index(rest, e.tagPrefix)
		if index < 0 || index+tagBytes > len(rest) {
			break
		}
		sent := e.preloads.get(binary.BigEndian.Uint64(rest[index+len(e.tagPrefix):]))
		rest = rest[index+tagBytes:]
		if sent == nil || !slices.Contains(sent.holders, node) {
			continue
		}
		sent.holders = slices.DeleteFunc(sent.holders, func(holder clusterid.NodeID) bool { return holder == node })
		if len(sent.holders) == 0 {
			e.preloads.remove(sent.pieces.first)
		}
		if start := findPayload(rest, sent.payload); start >= 0 {
			return segment{data[:len(data)-len(rest)+start], sent.pieces}, rest[start+len(sent.payload):]
		}
	}
	return segment{literal: data}, nil
}

// findPayload returns the offset of payload near the start of data, or -1. Only identical bytes are
// ever replaced, so no tag, misplaced or forged, can change a message.
func findPayload(data, payload []byte) int {
	start := bytes.Index(data[:min(len(data), MaxTagDistance+searchPrefixBytes)],
		payload[:min(len(payload), searchPrefixBytes)])
	if start < 0 || !bytes.HasPrefix(data[start:], payload) {
		return -1
	}
	return start
}

func (e *Endpoint) sendInBackground(node clusterid.NodeID, data []byte) pieceRange {
	pieces := e.allocatePieces(data)
	go func() {
		encoded, _ := e.encodePieces(pieces, data)
		for _, data := range encoded {
			// The transport balances its stripes by their outstanding calls.
			e.config.Transport.Start(node, transport.Bulk, e.config.PieceMethod, data, func([]byte, error) {})
		}
	}()
	return pieces
}
