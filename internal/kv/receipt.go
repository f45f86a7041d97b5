package kv

import (
	"errors"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// MaxReceiptResultBytes bounds Receipt.Result. A larger one is not logged.
const MaxReceiptResultBytes = 1 << 10

// ErrReceiptRefused fails a commit with a Receipt that its group no longer accepts. Nothing has committed.
var ErrReceiptRefused = errors.New("kv: the forwarded statement must be sent again")

// ForwardID identifies one attempt to forward a write, by its gateway and a reading of that node's clock.
type ForwardID struct {
	Gateway clusterid.NodeID
	SentAt  hlc.Timestamp
}

// Code implements codec.Message.
func (id *ForwardID) Code(c *codec.Codec) {
	codec.Uint(c, &id.Gateway)
	codec.Int(c, &id.SentAt)
}

// ForwardOrigin names a forwarded request, and the group in which its gateway would look for the Receipt.
type ForwardOrigin struct {
	Group clusterid.GroupID
	ID    ForwardID
}

// Receipt is logged with the commit of forwarded writes, so that a gateway that has lost the reply can look the
// outcome up (S28).
type Receipt struct {
	// Group logs the receipt.
	Group    clusterid.GroupID
	Requests []ForwardID
	// Result is the reply to each of Requests. It is empty if that is not known before the commit.
	Result []byte
}

// Code implements codec.Message.
func (r *Receipt) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.Messages(c, &r.Requests)
	codec.Bytes(c, &r.Result)
}
