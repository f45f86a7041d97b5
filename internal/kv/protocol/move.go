package protocol

import (
	"cmp"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/transport"
)

// MoveStep is what a MoveRequest does to its span.
type MoveStep uint8

const (
	// MoveImport writes rows of the span, which the group does not own.
	MoveImport MoveStep = iota
	// MovePurge deletes the rows of the span, which the group does not own.
	MovePurge
	// MoveRelease and MoveAcquire end and begin the group's ownership of the span.
	MoveRelease
	MoveAcquire
	// MoveIngest is a MoveImport that may share its position with others, whose keys are disjoint. It is applied
	// again if it is repeated before a later step.
	MoveIngest
)

// MovePosition orders the steps of all moves of a partition. A group ignores a step that does not
// follow the last one it applied, so a delayed or repeated request changes nothing.
type MovePosition struct {
	// Move is topology.Move.ID.
	Move uint64
	// Time is the clock of the source's leader under its lease, or hlc.MaxTimestamp for MoveAcquire.
	Time hlc.Timestamp
}

// Compare orders positions.
func (p MovePosition) Compare(other MovePosition) int {
	return cmp.Or(cmp.Compare(p.Move, other.Move), cmp.Compare(p.Time, other.Time))
}

// Code implements codec.Message.
func (p *MovePosition) Code(c *codec.Codec) {
	codec.Uint(c, &p.Move)
	codec.Int(c, &p.Time)
}

// MoveRequest is one step of moving a span of routing keys between groups. The response is Expired
// if the group has applied a later step.
type MoveRequest struct {
	Group    clusterid.GroupID
	Step     MoveStep
	Position MovePosition
	Span     kvkey.Span
	Writes   []Write
	// ChangesSince, for MoveAcquire, is the timestamp above which every change has been imported.
	ChangesSince hlc.Timestamp
}

// Route implements Request.
func (r *MoveRequest) Route() (clusterid.GroupID, transport.Method) { return r.Group, MethodMove }

// Code implements codec.Message.
func (r *MoveRequest) Code(c *codec.Codec) {
	codec.Uint(c, &r.Group)
	codec.Uint(c, &r.Step)
	r.Position.Code(c)
	r.Span.Code(c)
	codec.Messages(c, &r.Writes)
	codec.Bytes(c, new([]byte)) // Formats before 5 have the first key of a purge here.
	codec.Int(c, &r.ChangesSince)
}
