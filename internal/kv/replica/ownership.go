package replica

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

// OwnedSpan is a span of routing keys that the group has held since a timestamp.
type OwnedSpan struct {
	Span  kvkey.Span
	Since hlc.Timestamp
	// ChangesSince is at most Since. Each change that the previous owner committed above it has a
	// version here, with the same columns and a timestamp between its own and Since, but possibly a later value.
	ChangesSince hlc.Timestamp
	// CompleteSince, unless zero, is below Since and above every change of the previous owner. The group has had all
	// rows from then on. It is not stored.
	CompleteSince hlc.Timestamp
}

func (s *OwnedSpan) Code(c *codec.Codec) {
	s.Span.Code(c)
	codec.Int(c, &s.Since)
	codec.Int(c, &s.ChangesSince)
}

// Ownership is sorted and disjoint. It is replaced, never changed in place, as checkpoints share it.
type Ownership []OwnedSpan

// Find reports whether the group owns all of span, and the highest timestamps of its parts.
func (o Ownership) Find(span kvkey.Span) (owned OwnedSpan, isOwned bool) {
	var startBuffer, endBuffer [64]byte
	start := kvkey.AppendRoutingKey(startBuffer[:0], span.Start)
	end := start
	if !span.IsPoint() {
		end = kvkey.AppendRoutingKey(endBuffer[:0], span.End)
	}
	index := sort.Search(len(o), func(i int) bool { return bytes.Compare(o[i].Span.End, start) > 0 })
	for _, candidate := range o[index:] {
		if bytes.Compare(candidate.Span.Start, start) > 0 {
			break
		}
		owned.Since = max(owned.Since, candidate.Since)
		owned.ChangesSince = max(owned.ChangesSince, candidate.ChangesSince)
		owned.CompleteSince = max(owned.CompleteSince, cmp.Or(candidate.CompleteSince, candidate.Since))
		start = candidate.Span.End
		if bytes.Compare(end, start) <= 0 {
			return owned, true
		}
	}
	return OwnedSpan{}, false
}

// GetChangesSince bounds the changes of span that a move brought without a version, such as deletions.
func (o Ownership) GetChangesSince(span kvkey.Span) hlc.Timestamp {
	owned, _ := o.Find(span)
	return owned.ChangesSince
}

// Remove returns o without the routing keys of span.
func (o Ownership) Remove(span kvkey.Span) (kept Ownership) {
	for _, owned := range o {
		before, _, after := owned.Span.Cut(span)
		for _, owned.Span = range []kvkey.Span{before, after} {
			if !owned.Span.IsEmpty() {
				kept = append(kept, owned)
			}
		}
	}
	return kept
}

// Add returns o with added.
func (o Ownership) Add(added OwnedSpan) Ownership {
	extended := append(o.Remove(added.Span), added)
	slices.SortFunc(extended, func(a, b OwnedSpan) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	return extended
}

// maxPastOwnerships bounds the releases across which a replica serves older snapshots.
const maxPastOwnerships = 1024

// pastOwnership is what a group owned just before a release.
type pastOwnership struct {
	owned      Ownership
	releasedAt hlc.Timestamp
}

// ReleaseSpan ends the ownership of span at timestamp.
func (s *State) ReleaseSpan(span kvkey.Span, timestamp hlc.Timestamp) {
	s.pastOwnerships = append(s.pastOwnerships[len(s.pastOwnerships)/maxPastOwnerships:], pastOwnership{s.Owned, timestamp})
	s.Owned = s.Owned.Remove(span)
}

// HasReleasedSince reports whether a snapshot at timestamp may need a span that the group has released.
func (s *State) HasReleasedSince(timestamp hlc.Timestamp) bool {
	return len(s.pastOwnerships) > 0 && s.pastOwnerships[len(s.pastOwnerships)-1].releasedAt >= timestamp
}

// wasOwned reports whether the group owned span from first through last, and has released a span since.
func (s *State) wasOwned(span kvkey.Span, first, last hlc.Timestamp) bool {
	index := sort.Search(len(s.pastOwnerships), func(i int) bool { return s.pastOwnerships[i].releasedAt >= last })
	if index == len(s.pastOwnerships) {
		return false
	}
	owned, isOwned := s.pastOwnerships[index].owned.Find(span)
	return isOwned && owned.CompleteSince <= first
}

// getInitialOwnership returns what a group owns before its first log entry.
func getInitialOwnership(group *topology.Group) Ownership {
	switch {
	case group.ID == clusterid.GlobalGroup:
		span := kvkey.Span{Start: kvkey.LeasedGlobal.RoutingSpan().Start, End: kvkey.UnleasedGlobal.RoutingSpan().End}
		return Ownership{{Span: span}}
	case group.OwnsPartitionInitially:
		return Ownership{{Span: group.Partition.RoutingSpan()}}
	}
	return nil
}
