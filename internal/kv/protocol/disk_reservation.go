package protocol

import "regionsql/internal/base/codec"

// DiskReservationRequest asks a node to keep ByteCount of its disk for the rows of a bulk transaction that is about
// to commit. Any reply but an empty one is a refusal.
type DiskReservationRequest struct {
	Txn       TxnID
	ByteCount uint64
}

// Code implements codec.Message.
func (r *DiskReservationRequest) Code(c *codec.Codec) {
	r.Txn.Code(c)
	codec.Uint(c, &r.ByteCount)
}
