package replica

import (
	"fmt"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/storage"
)

// Checkpoint is the replicated state at a log index, except the rows. It is stored once the rows
// are flushed past every version of the entries up to that index, so that storage and the later
// entries together recover the replica.
//
// The stored format is the same for all groups: the owned spans, the fields of a regional group, and
// those of the global group. The fields of the other kind are each zero or empty.
type Checkpoint struct {
	Index uint64
	// Newest is the timestamp that the flush must reach first.
	Newest hlc.Timestamp
	Body   CheckpointBody
	owned  Ownership
}

// CheckpointBody is the part of a checkpoint that follows the owned spans.
type CheckpointBody interface {
	codec.Message
	// DropResolved removes the outcomes and records that no participant needs.
	DropResolved(resolved Watermarks)
}

// The number of fields that each kind of group has in a CheckpointBody.
const (
	RegionalFieldCount = 5
	GlobalFieldCount   = 6
)

// CodeEmptyFields codes fieldCount fields that are zero or empty, which have the same encoding.
func CodeEmptyFields(c *codec.Codec, fieldCount int) {
	for range fieldCount {
		var value uint8
		codec.Uint(c, &value)
		if value != 0 {
			c.Fail()
		}
	}
}

// Code implements codec.Message.
func (p *Checkpoint) Code(c *codec.Codec) {
	codec.Messages(c, (*[]OwnedSpan)(&p.owned))
	p.Body.Code(c)
}

// NewCheckpoint is the shared part of Machine.CaptureCheckpoint.
func (s *State) NewCheckpoint(body CheckpointBody) *Checkpoint {
	return &Checkpoint{Index: s.AppliedIndex, Newest: s.Versions.Newest(), Body: body, owned: s.Owned}
}

// LoadCheckpoint is the shared part of Machine.Load. It decodes into body, which stays as it is if the
// group has no checkpoint yet.
func (s *State) LoadCheckpoint(stored storage.State, body CheckpointBody) error {
	loaded := &Checkpoint{Body: body, owned: getInitialOwnership(s.Group)}
	if stored.Index != 0 {
		if err := codec.Decode(stored.Checkpoint, loaded); err != nil {
			return fmt.Errorf("checkpoint %d of group %d: %w", stored.Index, s.Group.ID, err)
		}
	}
	s.Versions.Reset(stored.FlushedThrough)
	if err := s.Versions.LoadOverlays(); err != nil {
		return fmt.Errorf("bulk transactions of group %d: %w", s.Group.ID, err)
	}
	s.IsLoaded = true
	s.AppliedIndex = stored.Index
	s.Owned, s.pastOwnerships = loaded.owned, nil
	return nil
}

// Unload implements Machine.
func (s *State) Unload() {
	s.IsLoaded = false
	s.Versions.Reset(0)
}
