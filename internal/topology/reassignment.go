package topology

import (
	"slices"
	"sort"
	"time"
)

// maxReassignments bounds the moves across which a snapshot finds the former owners of its rows.
const maxReassignments = 4096

// reassignment is the former entry of a span whose group has changed.
type reassignment struct {
	DirectoryEntry
	seenAt time.Time
}

// CountReassignmentsBefore returns the ReassignmentCount at limit, or the earliest one that RevertDirectory accepts.
func (t *Topology) CountReassignmentsBefore(limit time.Time) int {
	index := sort.Search(len(t.reassignments), func(i int) bool { return !t.reassignments[i].seenAt.Before(limit) })
	return t.ReassignmentCount - len(t.reassignments) + index
}

// RecordReassignments returns t, the successor of previous, with a record of the spans whose group has changed.
func (t *Topology) RecordReassignments(previous *Topology, now time.Time) *Topology {
	next := *t
	next.ReassignmentCount, next.reassignments = previous.ReassignmentCount, slices.Clip(previous.reassignments)
	for _, former := range previous.Directory {
		for rest := former.Span; !rest.IsEmpty(); {
			current := t.FindEntry(rest.Start)
			if current == nil {
				break
			}
			if _, former.Span, rest = rest.Cut(current.Span); current.Group != former.Group {
				next.ReassignmentCount++
				next.reassignments = append(next.reassignments[len(next.reassignments)/maxReassignments:], reassignment{former, now})
			}
		}
	}
	return &next
}

// RevertDirectory returns t with the Directory that it had at an earlier ReassignmentCount, except for groups that
// no longer serve. It returns nil if nothing has changed since.
func (t *Topology) RevertDirectory(reassignmentCount int) *Topology {
	revertedCount := min(t.ReassignmentCount-reassignmentCount, len(t.reassignments))
	if revertedCount <= 0 {
		return nil
	}
	past := *t
	for _, former := range slices.Backward(t.reassignments[len(t.reassignments)-revertedCount:]) {
		if group := t.Groups[former.Group]; group != nil && len(group.Voters) > 0 && !t.IsFenced(group.ID) {
			past.Directory = AssignSpan(past.Directory, former.Span, former.Group)
		}
	}
	return &past
}
