package protocol

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/transport"
)

// ForwardRequest carries a statement to the gateway on the leader of Group. The result is the only
// element of Response.Rows.
type ForwardRequest struct {
	Group     kv.GroupID
	Statement []byte
	// LastGlobalWrite is the timestamp of the sender's latest commit of global rows. Statement may carry sequence values
	// that it has reserved, so a receiver that has not synced it answers NotReady (X4).
	LastGlobalWrite hlc.Timestamp
}

// Route implements Request.
func (r *ForwardRequest) Route() (kv.GroupID, transport.Method) { return r.Group, MethodForward }

// Code implements codec.Message. Only the sender needs Group.
func (r *ForwardRequest) Code(c *codec.Codec) {
	codec.Bytes(c, &r.Statement)
	codec.Int(c, &r.LastGlobalWrite)
}
