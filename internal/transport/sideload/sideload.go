// Package sideload keeps large data off an ordered connection between regions, where it would delay
// every message behind it: on a lossy path one TCP connection carries only a few Mbit/s.
//
// The data travels in compressed pieces on the striped bulk connections, and the ordered message
// only names those. The receiver restores the exact message before it delivers it, or drops it if a
// piece is lost. So its user sees an ordered, lossy stream, as without this package.
//
//	Preload(payload)  pieces -> acknowledgements      before any message contains the payload
//	Condense(message) references to preloaded pieces; other large parts become pieces now,
//	                  and the stream waits for those
//
// journal/design/bulk-transactions.md has the alternatives.
package sideload

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/transport"
)

const (
	// maxPieceBytes is the size of a piece before compression. Shorter parts of a message stay in it.
	maxPieceBytes = 64 << 10
	// codecConcurrency is the number of pieces that a node compresses, or decompresses, at once.
	codecConcurrency = 2
	// maxUnacknowledgedBytes bounds the compressed size of the running preloads.
	maxUnacknowledgedBytes = 8 << 20

	// A receiver keeps pieces for longer than their sender refers to them.
	senderRetention   = 20 * time.Second
	maxSenderBytes    = 128 << 20
	receiverRetention = 2 * senderRetention
	maxReceiverBytes  = 2 * maxSenderBytes
	// maxUsedPieceBytes bounds the memory for the numbers of the pieces that have been delivered.
	maxUsedPieceBytes = 8 << 20

	// transferTimeout bounds the wait for an acknowledgement or a piece. A receiver gives up after
	// inactivityTimeout if no other piece arrives either.
	transferTimeout   = 10 * time.Second
	inactivityTimeout = 2 * time.Second
	// backlogDrainDuration is how long after a timeout a receiver waits for no piece of that sender.
	backlogDrainDuration = 100 * time.Millisecond
)

// Config holds the dependencies of an Endpoint.
type Config struct {
	Transport *transport.Transport
	// PieceMethod carries pieces, and CondensedMethod the results of Condense.
	PieceMethod, CondensedMethod transport.Method
	// Deliver receives each restored message, on the reader of its connection.
	Deliver func(transport.Request)
}

// Endpoint is one node's sender and receiver. It is safe for concurrent use.
type Endpoint struct {
	config  Config
	ctx     context.Context
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	// tagPrefix and the first piece number are random, so neither repeats after a restart.
	tagPrefix       []byte
	lastPieceNumber atomic.Uint64
	window          *semaphore.Weighted

	senderMutex sync.Mutex
	preloads    *expiringMap[uint64, *preload]

	receiverMutex sync.Mutex
	pieces        *expiringMap[pieceID, *receivedPiece]
	usedPieces    *expiringMap[pieceID, bool]
	sources       map[clusterid.NodeID]*source
}

// NewEndpoint registers the transport handlers. No wait outlasts ctx.
func NewEndpoint(ctx context.Context, config Config) (e *Endpoint, err error) {
	e = &Endpoint{
		config: config, ctx: ctx, tagPrefix: binary.BigEndian.AppendUint64(nil, rand.Uint64()),
		window: semaphore.NewWeighted(maxUnacknowledgedBytes), sources: map[clusterid.NodeID]*source{},
	}
	e.lastPieceNumber.Store(rand.Uint64N(1 << 62))
	e.preloads = newExpiringMap[uint64, *preload](&e.senderMutex, senderRetention, maxSenderBytes)
	e.pieces = newExpiringMap[pieceID, *receivedPiece](&e.receiverMutex, receiverRetention, maxReceiverBytes)
	e.usedPieces = newExpiringMap[pieceID, bool](&e.receiverMutex, receiverRetention, maxUsedPieceBytes)
	if e.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(codecConcurrency), zstd.WithWindowSize(maxPieceBytes)); err != nil {
		return nil, err
	}
	if e.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(codecConcurrency),
		zstd.WithDecoderMaxMemory(maxPieceBytes)); err != nil {
		return nil, err
	}
	config.Transport.Handle(config.PieceMethod, e.handlePiece)
	config.Transport.Handle(config.CondensedMethod, e.handleCondensed)
	return e, nil
}

type piece struct {
	number     uint64
	compressed []byte
}

func (p *piece) Code(c *codec.Codec) {
	codec.Uint(c, &p.number)
	codec.Bytes(c, &p.compressed)
}

// pieceRange names the pieces from first up to end.
type pieceRange struct{ first, end uint64 }

// segment is a part of a message: literal, followed by the contents of pieces.
type segment struct {
	literal []byte
	pieces  pieceRange
}

func (s *segment) Code(c *codec.Codec) {
	codec.Bytes(c, &s.literal)
	codec.Uint(c, &s.pieces.first)
	codec.Uint(c, &s.pieces.end)
}

type condensedMessage struct {
	// copyCount is the number of times that the message is sent. The last copy releases the pieces.
	copyCount int
	segments  []segment
}

func (m *condensedMessage) Code(c *codec.Codec) {
	codec.Int(c, &m.copyCount)
	codec.Messages(c, &m.segments)
}
