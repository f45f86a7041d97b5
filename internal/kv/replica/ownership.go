package replica

import (
	"bytes"
	"slices"
	"sort"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
)

// ownedSpan is a span of routing keys that the group has held since a timestamp.
type ownedSpan struct {
	span  kv.Span
	since hlc.Timestamp
	// changesSince is at most since. Each change that the previous owner committed above it has a
	// version here, with the same columns and a timestamp between its own and since.
	changesSince hlc.Timestamp
}

func (s *ownedSpan) Code(c *codec.Codec) {
	s.span.Code(c)
	codec.Int(c, &s.since)
	codec.Int(c, &s.changesSince)
}

// ownership is sorted and disjoint. It is replaced, never changed in place, as checkpoints share it.
type ownership []ownedSpan

// find reports whether the group owns all of span, and the highest timestamps of its parts.
func (o ownership) find(span kv.Span) (owned ownedSpan, isOwned bool) {
	var startBuffer, endBuffer [64]byte
	start := kv.AppendRoutingKey(startBuffer[:0], span.Start)
	end := start
	if !span.IsPoint() {
		end = kv.AppendRoutingKey(endBuffer[:0], span.End)
	}
	index := sort.Search(len(o), func(i int) bool { return bytes.Compare(o[i].span.End, start) > 0 })
	for _, candidate := range o[index:] {
		if bytes.Compare(candidate.span.Start, start) > 0 {
			break
		}
		owned.since, owned.changesSince = max(owned.since, candidate.since), max(owned.changesSince, candidate.changesSince)
		if start = candidate.span.End; bytes.Compare(end, start) <= 0 {
			return owned, true
		}
	}
	return ownedSpan{}, false
}

// getChangesSince bounds the changes of span that a move brought without a version, such as deletions.
func (o ownership) getChangesSince(span kv.Span) hlc.Timestamp {
	owned, _ := o.find(span)
	return owned.changesSince
}

// remove returns o without the routing keys of span.
func (o ownership) remove(span kv.Span) (kept ownership) {
	for _, owned := range o {
		before, _, after := owned.span.Cut(span)
		for _, owned.span = range []kv.Span{before, after} {
			if !owned.span.IsEmpty() {
				kept = append(kept, owned)
			}
		}
	}
	return kept
}

// add returns o with added.
func (o ownership) add(added ownedSpan) ownership {
	extended := append(o.remove(added.span), added)
	slices.SortFunc(extended, func(a, b ownedSpan) int { return bytes.Compare(a.span.Start, b.span.Start) })
	return extended
}

// getInitialOwnership returns what a group owns before its first log entry.
func (r *Replica) getInitialOwnership() ownership {
	switch {
	case r.group.ID == kv.GlobalGroup:
		return ownership{{span: kv.Span{Start: kv.LeasedGlobal.RoutingSpan().Start, End: kv.UnleasedGlobal.RoutingSpan().End}}}
	case r.group.OwnsPartitionInitially:
		return ownership{{span: r.group.Partition.RoutingSpan()}}
	}
	return nil
}
