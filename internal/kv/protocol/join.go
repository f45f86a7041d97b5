package protocol

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
)

// JoinedRows is the successful response to the read of Keys that a ReadRequest.Join asks for. That read
// follows the scan, and has its timestamps.
type JoinedRows struct {
	Keys [][]byte
	// The rest are the fields of that Response.
	Rows                       []kvrow.Row
	LastChange, SkippedPrepare hlc.Timestamp
}

// Code implements codec.Message.
func (j *JoinedRows) Code(c *codec.Codec) {
	codec.Slice(c, &j.Keys, codec.Bytes)
	codec.Slice(c, &j.Rows, codec.Bytes)
	codec.Int(c, &j.LastChange)
	codec.Int(c, &j.SkippedPrepare)
}

// Clear empties j, and keeps the capacity of its lists.
func (j *JoinedRows) Clear() {
	clear(j.Keys)
	clear(j.Rows)
	*j = JoinedRows{Keys: j.Keys[:0], Rows: j.Rows[:0]}
}
