package replica

import (
	"bytes"
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/topology"
)

// OwnedSpan is a span of routing keys that the group has held since a timestamp.
type OwnedSpan struct {
	Span  kv.Span
	Since hlc.Timestamp
	// ChangesSince is at most Since. Each change that the previous owner committed above it has a
	// version here, with the same columns and a timestamp between its own and Since.
	ChangesSince hlc.Timestamp
}

func (s *OwnedSpan) Code(c *codec.Codec) {
	s.Span.Code(c)
	codec.Int(c, &s.Since)
	codec.Int(c, &s.ChangesSince)
}

// Ownership is sorted and disjoint. It is replaced, never changed in place, as checkpoints share it.
type Ownership []OwnedSpan

// Find reports whether the group owns all of span, and the highest timestamps of its parts.
func (o Ownership) Find(span kv.Span) (owned OwnedSpan, isOwned bool) {
	var startBuffer, endBuffer [64]byte
	start := kv.AppendRoutingKey(startBuffer[:0], span.Start)
	end := start
	if !span.IsPoint() {
		end = kv.AppendRoutingKey(endBuffer[:0], span.End)
	}
	index := sort.Search(len(o), func(i int) bool { return bytes.Compare(o[i].Span.End, start) > 0 })
	for _, candidate := range o[index:] {
		if bytes.Compare(candidate.Span.Start, start) > 0 {
			break
		}
		owned.Since = max(owned.Since, candidate.Since)
		owned.ChangesSince = max(owned.ChangesSince, candidate.ChangesSince)
		start = candidate.Span.End
		if bytes.Compare(end, start) <= 0 {
			return owned, true
		}
	}
	return OwnedSpan{}, false
}

// GetChangesSince bounds the changes of span that a move brought without a version, such as deletions.
func (o Ownership) GetChangesSince(span kv.Span) hlc.Timestamp {
	owned, _ := o.Find(span)
	return owned.ChangesSince
}

// Remove returns o without the routing keys of span.
func (o Ownership) Remove(span kv.Span) (kept Ownership) {
	for _, owned := range o {
		before, _, after := owned.Span.Cut(span)
		for _, owned.Span = range []kv.Span{before, after} {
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

// getInitialOwnership returns what a group owns before its first log entry.
func getInitialOwnership(group *topology.Group) Ownership {
	switch {
	case group.ID == kv.GlobalGroup:
		span := kv.Span{Start: kv.LeasedGlobal.RoutingSpan().Start, End: kv.UnleasedGlobal.RoutingSpan().End}
		return Ownership{{Span: span}}
	case group.OwnsPartitionInitially:
		return Ownership{{Span: group.Partition.RoutingSpan()}}
	}
	return nil
}
