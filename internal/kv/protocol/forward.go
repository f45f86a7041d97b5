package protocol

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/transport"
)

// ForwardRequest carries a statement to the gateway on the leader of Group. The result is the only
// element of Response.Rows.
type ForwardRequest struct {
	Group     clusterid.GroupID
	Statement []byte
	// SentAt and the sender form the kv.ForwardID.
	SentAt hlc.Timestamp
	// LastGlobalWrite is the timestamp of the sender's latest commit of global rows. Statement may carry sequence values
	// that it has reserved, so a receiver that has not synced it answers NotReady (X4).
	LastGlobalWrite hlc.Timestamp
}

// Route implements Request.
func (r *ForwardRequest) Route() (clusterid.GroupID, transport.Method) { return r.Group, MethodForward }

// Code implements codec.Message.
func (r *ForwardRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.Int(c, &r.SentAt)
	codec.Bytes(c, &r.Statement)
	codec.Int(c, &r.LastGlobalWrite)
}

// ReceiptRequest asks what became of a forwarded write (S28). Committed has the commit timestamp, and the result of the
// kv.Receipt as the only element of Response.Rows. After Aborted the write never commits.
type ReceiptRequest struct {
	Group clusterid.GroupID
	ID    kv.ForwardID
}

// Route implements Request.
func (r *ReceiptRequest) Route() (clusterid.GroupID, transport.Method) {
	return r.Group, MethodFindReceipt
}

// Code implements codec.Message.
func (r *ReceiptRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	r.ID.Code(c)
}
