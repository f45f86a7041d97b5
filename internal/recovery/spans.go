package recovery

import (
	"cmp"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

// Part is a span of a lost group. Its CompleteThrough is zero if the source has only a part of the rows of a move.
type Part struct {
	topology.DirectoryEntry
	Source
	// IsUnexported is set if no commit has waited for the export of the group, so that its source may lack any of them.
	IsUnexported bool
}

// AwaitsUnappliedLog reports whether only the entries that a voter applies after the fence can show what p has. A restarted
// voter may not know that the last step of a move is committed.
func (p Part) AwaitsUnappliedLog() bool { return p.UnappliedVoter != 0 && p.CompleteThrough == 0 }

// assignParts sets Entries and Parts.
func (p *RegionPlan) assignParts(view *topology.Topology, sources sourceSet) {
	p.Entries, p.Parts = nil, nil
	for _, partition := range view.Partitions {
		p.Entries = append(p.Entries, sources.assignSpans(partition)...)
	}
	for _, entry := range p.Entries {
		whole := Part{entry, p.Sources[entry.Group], view.Groups[entry.Group].ExportState == topology.Unexported}
		// The directory names the target of a move only once its rows are exported (X2).
		if whole.Kind == EmptyGroup || !whole.IsUnexported && len(p.Refusals) == 0 {
			p.Parts = append(p.Parts, whole)
		} else {
			p.Parts = append(p.Parts, whole.splitByOwnership(sources[entry.Group])...)
		}
	}
}

func (p Part) splitByOwnership(source sourceState) (parts []Part) {
	unowned := replica.Ownership{{Span: p.Span}}
	addPart := func(span kvkey.Span, completeThrough hlc.Timestamp) {
		part := p
		part.CompleteThrough = completeThrough
		if _, part.Span, _ = p.Span.Cut(span); !part.Span.IsEmpty() {
			parts, unowned = append(parts, part), unowned.Remove(span)
		}
	}
	for _, owned := range source.Owned {
		addPart(owned.Span, p.CompleteThrough)
	}
	for _, released := range source.Released {
		addPart(released.Span, min(p.CompleteThrough, released.Since))
	}
	for _, rest := range unowned {
		p.Span, p.CompleteThrough = rest.Span, 0
		parts = append(parts, p)
	}
	return parts
}

// assignSpans returns the entries of the lost groups of partition. A move can be ahead of the directory, so a span goes
// to the source that acquired it last. Between its release and its acquisition a span has no owner. The directory then
// still names the source of the move, which purges the rows only after that has changed.
func (sources sourceSet) assignSpans(partition *topology.Partition) (assigned []topology.DirectoryEntry) {
	type claim struct {
		replica.OwnedSpan
		group clusterid.GroupID
	}
	var claims []claim
	for group, source := range sources {
		for _, owned := range source.Owned {
			claims = append(claims, claim{owned, group})
		}
	}
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.Since, b.Since) })
	for _, entry := range partition.Entries {
		if sources.isSurviving(entry.Group) {
			continue
		}
		parts := []topology.DirectoryEntry{entry}
		for _, claimed := range claims {
			parts = topology.AssignSpan(parts, claimed.Span, claimed.group)
		}
		assigned = append(assigned, parts...)
	}
	return assigned
}

// lacksMovedCommits reports whether another source has acquired a part of entry after the end of the source of its group.
func (sources sourceSet) lacksMovedCommits(entry topology.DirectoryEntry) bool {
	isAhead := func(owned replica.OwnedSpan) bool {
		return owned.Span.Overlaps(entry.Span) && owned.Since > sources[entry.Group].loggedThrough
	}
	for group, source := range sources {
		if group != entry.Group && !sources.isSurviving(entry.Group) && slices.ContainsFunc(source.Owned, isAhead) {
			return true
		}
	}
	return false
}
