package topology

import (
	"bytes"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

// Equal reports whether m and other are the same move.
func (m Move) Equal(other Move) bool { return m.ID == other.ID && m.Source == other.Source }

// IsMoving reports whether group is the source or the target of a move.
func (p *Partition) IsMoving(group clusterid.GroupID) bool {
	return slices.ContainsFunc(p.Moves, func(move Move) bool { return move.Source == group || move.Target == group })
}

// FindMove returns a move that overlaps span, which lies in one partition, or nil.
func (t *Topology) FindMove(span kvkey.Span) *Move {
	if partition := t.Partitions[kvkey.GetPartition(span.Start)]; partition != nil {
		index := slices.IndexFunc(partition.Moves, func(move Move) bool { return move.Span.Overlaps(span) })
		if index >= 0 {
			return &partition.Moves[index]
		}
	}
	return nil
}

// AssignSpan returns a copy of the entries of one partition in which group holds span.
func AssignSpan(entries []DirectoryEntry, span kvkey.Span, group clusterid.GroupID) (assigned []DirectoryEntry) {
	appendPart := func(part kvkey.Span, group clusterid.GroupID) {
		switch last := len(assigned) - 1; {
		case part.IsEmpty():
		case last >= 0 && assigned[last].Group == group:
			assigned[last].Span.End = part.End
		default:
			assigned = append(assigned, DirectoryEntry{part, group})
		}
	}
	for _, entry := range entries {
		before, inside, after := entry.Span.Cut(span)
		appendPart(before, entry.Group)
		appendPart(inside, group)
		appendPart(after, entry.Group)
	}
	return assigned
}

// AddHandOver returns t with a Directory that shows move as complete ahead of its partition's record.
func (t *Topology) AddHandOver(move Move) *Topology {
	next := *t
	next.buildDirectory(append(slices.Clip(t.handedOver), move))
	return &next
}

func (t *Topology) buildDirectory(handedOver []Move) {
	t.Directory, t.handedOver = nil, nil
	for _, partition := range t.Partitions {
		entries := partition.Entries
		for _, move := range partition.Moves {
			if slices.ContainsFunc(handedOver, move.Equal) {
				entries, t.handedOver = AssignSpan(entries, move.Span, move.Target), append(t.handedOver, move)
			}
		}
		t.Directory = append(t.Directory, entries...)
	}
	slices.SortFunc(t.Directory, func(a, b DirectoryEntry) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
}
