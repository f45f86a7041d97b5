package txn

import (
	"github.com/klauspost/compress/s2"

	"regionsql/internal/kv/protocol"
)

const (
	// storedBlockBytes is the unit in which the store compresses rows.
	storedBlockBytes = 4 << 10
	// compressedMarginDivisor gives the margin for the store's timestamps, indexes and own algorithm.
	compressedMarginDivisor = 2
)

// storedSizeEstimator estimates the disk space that rows take once they are compressed.
type storedSizeEstimator struct {
	byteCount         uint64
	block, compressed []byte
}

func (e *storedSizeEstimator) addRow(write *protocol.Write) {
	e.block = append(append(e.block, write.Key...), write.Value...)
	if len(e.block) >= storedBlockBytes {
		e.compressed = s2.EncodeSnappy(e.compressed[:cap(e.compressed)], e.block)
		e.byteCount += uint64(min(len(e.block), len(e.compressed)+len(e.compressed)/compressedMarginDivisor))
		e.block = e.block[:0]
	}
}

func (e *storedSizeEstimator) sumBytes() uint64 { return e.byteCount + uint64(len(e.block)) }
