package server

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// uncommittedReservationTimeout ends the reservation of a transaction whose commit has not arrived.
const uncommittedReservationTimeout = 10 * time.Second

// diskReservations is the space that bulk transactions will take when this node rewrites their rows.
type diskReservations struct {
	mutex sync.Mutex
	byTxn map[protocol.TxnID]*diskReservation
	// inferredBytes stands for the reservations that this node has missed, or has lost in a restart.
	inferredBytes atomic.Uint64
}

type diskReservation struct {
	initialBytes, remainingBytes uint64
	// chunkCount is zero until the transaction has committed.
	chunkCount int
	expiresAt  time.Time
}

func (r *diskReservations) sumBytes() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sumBytesLocked()
}

func (r *diskReservations) sumBytesLocked() (byteCount uint64) {
	for _, reservation := range r.byTxn {
		byteCount += reservation.remainingBytes
	}
	return byteCount + r.inferredBytes.Load()
}

// tryReserve adds request, unless all reservations would then exceed limitBytes.
func (r *diskReservations) tryReserve(request protocol.DiskReservationRequest, limitBytes int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.byTxn, request.Txn)
	if int64(r.sumBytesLocked()+request.ByteCount) > limitBytes {
		return false
	}
	if r.byTxn == nil {
		r.byTxn = map[protocol.TxnID]*diskReservation{}
	}
	r.byTxn[request.Txn] = &diskReservation{
		initialBytes: request.ByteCount, remainingBytes: request.ByteCount,
		expiresAt: time.Now().Add(uncommittedReservationTimeout),
	}
	return true
}

// inferMissing reserves the size of their chunks for the committed transactions without a reservation.
func (r *diskReservations) inferMissing(h *host.Host) {
	r.mutex.Lock()
	byTxn := maps.Clone(r.byTxn)
	r.mutex.Unlock()
	r.inferredBytes.Store(h.EstimateUnrewrittenBytes(func(txn protocol.TxnID) bool { return byTxn[txn] == nil }))
}

// releaseRewritten shrinks each reservation by the fraction of its chunks that h has rewritten.
func (r *diskReservations) releaseRewritten(h *host.Host) {
	if r.sumBytes() == 0 {
		return
	}
	remainingCounts := h.CountUnrewrittenChunks()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for txn, reservation := range r.byTxn {
		if remainingCount := remainingCounts[txn]; remainingCount > 0 {
			reservation.chunkCount = max(reservation.chunkCount, remainingCount)
			reservation.remainingBytes = reservation.initialBytes * uint64(remainingCount) /
				uint64(reservation.chunkCount)
		} else if reservation.chunkCount > 0 || time.Now().After(reservation.expiresAt) {
			delete(r.byTxn, txn)
		}
	}
}

func (n *instance) serveDiskReservation(call transport.Request, isOwnGateway bool) {
	var request protocol.DiskReservationRequest
	var refusal []byte
	freeBytes, reservedBytes := n.measureReserve()
	if codec.Decode(call.Payload, &request) == nil && reservedBytes > 0 {
		if isOwnGateway {
			freeBytes += request.ByteCount // The commit deletes the temporary file, which has the same rows.
		}
		if !n.diskReservations.tryReserve(request, int64(freeBytes)-int64(reservedBytes)) {
			refusal = []byte{1}
		}
	}
	call.Reply(refusal)
}
