package shipping

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
)

// Header is what a source knows of its group.
type Header struct {
	Closed     ClosedTimestamp
	Leader     clusterid.NodeID
	LeaderTerm uint64
	// CommittedIndex is the last index that the source knows to be committed. It may not have that entry yet.
	CommittedIndex uint64
	// CommittedTerm is the term of the last entry that the source knows to be committed, or zero.
	CommittedTerm uint64
}

// EntryBatch carries committed entries, possibly none, from a source to a subscriber.
type EntryBatch struct {
	Header
	PreviousIndex uint64
	Entries       [][]byte
	// EarlierClosed, unless zero, has an index of at most GetLastIndex(). It is sent while that of Closed is higher.
	EarlierClosed ClosedTimestamp
	// IsForWitness repeats Subscription.IsForWitness.
	IsForWitness bool
	// BaseIndex is the last entry that the source has dropped.
	BaseIndex uint64
	// BacklogBytes is the size of the data in (PreviousIndex, CommittedIndex], or zero if the source lacks some of it.
	BacklogBytes uint64
	// IsDeferred tells a witness that no commit waits for its sync. It is coded in the kind of the message.
	IsDeferred bool `version:"6"`
}

// Code implements codec.Message.
func (s *EntryBatch) Code(c *codec.Codec) {
	codec.Uint(c, &s.PreviousIndex)
	codec.Slice(c, &s.Entries, codec.Bytes)
	s.Closed.Code(c)
	s.EarlierClosed.Code(c)
	codec.Uint(c, &s.Leader)
	codec.Uint(c, &s.LeaderTerm)
	codec.Uint(c, &s.CommittedIndex)
	codec.Uint(c, &s.CommittedTerm)
	codec.Bool(c, &s.IsForWitness)
	codec.Uint(c, &s.BaseIndex)
	codec.Uint(c, &s.BacklogBytes)
}

// IsTrimmed reports that the source no longer has the entry after PreviousIndex.
func (s *EntryBatch) IsTrimmed() bool { return s.PreviousIndex < s.BaseIndex }

// GetLastIndex returns PreviousIndex if there are no entries.
func (s *EntryBatch) GetLastIndex() uint64 { return s.PreviousIndex + uint64(len(s.Entries)) }

// GetEntriesAfter returns the entries that continue a log which ends at index.
func (s *EntryBatch) GetEntriesAfter(index uint64) [][]byte {
	if index < s.PreviousIndex || index >= s.GetLastIndex() {
		return nil
	}
	return s.Entries[index-s.PreviousIndex:]
}

// GetDataSize returns the bytes of all entries.
func (s *EntryBatch) GetDataSize() (size int) {
	for _, data := range s.Entries {
		size += len(data)
	}
	return size
}

// Action says what a Subscription does to its cursor.
type Action uint8

// The actions.
const (
	ActionRenew  Action = iota
	ActionRewind        // ship from LastIndex, whatever was shipped before
	ActionCancel
)

// Subscription starts, renews or cancels shipping, and acknowledges the entries through LastIndex.
type Subscription struct {
	Action     Action
	LastIndex  uint64
	HasReaders bool
	// IsForWitness distinguishes the cursor of a node's witness from that of its replica.
	IsForWitness bool
}

// Code implements codec.Message.
func (s *Subscription) Code(c *codec.Codec) {
	codec.Uint(c, &s.Action)
	codec.Uint(c, &s.LastIndex)
	codec.Bool(c, &s.HasReaders)
	codec.Bool(c, &s.IsForWitness)
}
