package recovery

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/topology"
)

// maxReadRowCount bounds the rows of one stepReadRows.
const maxReadRowCount = 4096

// RowLoader adds the rows that the copies lack. The rows of the copies follow, and replace those with the same keys.
type RowLoader func(context.Context, *Importer) error

// Importer writes to the groups that replace the lost ones. It is not safe for concurrent use.
type Importer struct {
	service *Service
	plan    *RegionPlan
	moves   map[kv.GroupID]topology.Move
	point   recoveryPoint
	// replacedAt holds the arguments of ReplaceIndex.
	replacedAt map[string]hlc.Timestamp
}

// ImportRows writes those of pairs that belong to a Part that is not complete through timestamp.
func (i *Importer) ImportRows(ctx context.Context, pairs []kv.Pair, timestamp hlc.Timestamp) error {
	return i.runForEachPart(ctx, func(ctx context.Context, part Part, planned topology.Move) error {
		if part.CompleteThrough >= timestamp {
			return nil
		}
		return i.service.importRows(ctx, planned, pairs)
	})
}

// ReplaceIndex states that ImportRows receives all entries that the index with prefix had at timestamp. Those of older
// copies are then omitted.
func (i *Importer) ReplaceIndex(prefix []byte, timestamp hlc.Timestamp) {
	i.replacedAt[string(prefix)] = timestamp
}

func (i *Importer) findReplacedIndexes(part Part) map[string]bool {
	prefixes := map[string]bool{}
	for prefix, timestamp := range i.replacedAt {
		if part.RowTimestamp != 0 && part.RowTimestamp < timestamp {
			prefixes[prefix] = true
		}
	}
	return prefixes
}

// runForEachPart runs only different groups in parallel, since a target takes its steps in order.
func (i *Importer) runForEachPart(ctx context.Context, run func(context.Context, Part, topology.Move) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for group, planned := range i.moves {
		tasks.Go(func() (err error) {
			for _, part := range i.plan.Parts {
				if part.Group == group && err == nil {
					planned.Span = part.Span
					err = run(ctx, part, planned)
				}
			}
			return err
		})
	}
	return tasks.Wait()
}

// CopyVisitor receives the entries of an index that a rewrite has replaced.
type CopyVisitor struct {
	// Timestamp is that of the rewrite.
	Timestamp hlc.Timestamp
	// VisitPage receives entries, and the Part.RowTimestamp of their copy.
	VisitPage func(pairs []kv.Pair, completeThrough hlc.Timestamp) error
	// OnIncomplete is called if another region has the index only through an earlier timestamp, which may be zero.
	OnIncomplete func(region kv.RegionID, completeThrough hlc.Timestamp)
}

func isPartitionDropped(view *topology.Topology, partition kv.Partition) bool {
	servesPartition := func(group *topology.Group) bool { return group.Partition == partition }
	return partition.Home != kv.GlobalHome && !slices.ContainsFunc(view.ListGroups(), servesPartition)
}

// GetRebuiltCompleteThrough returns the lowest Part.CompleteThrough of the copies from which a recovery has rebuilt the
// partition of prefix after timestamp, or hlc.MaxTimestamp if none has.
func (i *Importer) GetRebuiltCompleteThrough(
	ctx context.Context, prefix []byte, timestamp hlc.Timestamp,
) (hlc.Timestamp, error) {
	view, partition, completeThrough := i.service.Registry.Get(), kv.GetPartition(prefix), hlc.MaxTimestamp
	for _, group := range view.Groups {
		if group.Partition == partition && len(group.Voters) == 0 && view.IsFenced(group.ID) {
			retiredAt, err := i.service.Host.GetGlobalWriteTimestamp(ctx, group.GetKey())
			if err != nil {
				return 0, err
			}
			if retiredAt > timestamp {
				completeThrough = min(completeThrough, view.GetFence(group.ID).Time)
			}
		}
	}
	return completeThrough, nil
}

// ListCompleteSpans returns the spans of the index with prefix that a group with a quorum serves, or whose copy is
// complete through timestamp.
func (i *Importer) ListCompleteSpans(prefix []byte, timestamp hlc.Timestamp) (spans []kv.Span) {
	partition, parts := kv.GetPartition(prefix), i.plan.Parts
	if isPartitionDropped(i.service.Registry.Get(), partition) {
		return nil
	}
	if partition.Home != i.plan.region {
		parts = i.plan.remoteParts
	}
	complete := replica.Ownership{{Span: kv.PrefixSpan(prefix)}}
	for _, part := range parts {
		if span, overlaps := kv.GetIndexSpan(prefix, part.Span); overlaps && part.CompleteThrough < timestamp {
			complete = complete.Remove(span)
		}
	}
	for _, owned := range complete {
		spans = append(spans, owned.Span)
	}
	return spans
}

// VisitCopies passes the entries that the copies of the lost groups of any region have of the index with prefix to
// visitor. It returns the spans of the index that other groups serve.
func (i *Importer) VisitCopies(ctx context.Context, prefix []byte, visitor CopyVisitor) (otherSpans []kv.Span, _ error) {
	view, partition := i.service.Registry.Get(), kv.GetPartition(prefix)
	if isPartitionDropped(view, partition) {
		visitor.OnIncomplete(partition.Home, 0)
		return nil, nil
	}
	parts, point, isRemote := i.plan.Parts, i.point, partition.Home != i.plan.region
	if isRemote {
		parts, point = i.plan.remoteParts, recoveryPoint{Timestamp: hlc.MaxTimestamp}
	}
	others := replica.Ownership{{Span: kv.PrefixSpan(prefix)}}
	for _, part := range parts {
		span, overlaps := kv.GetIndexSpan(prefix, part.Span)
		if !overlaps {
			continue
		}
		others = others.Remove(span)
		if isRemote && part.CompleteThrough < visitor.Timestamp {
			// The old rows are collected after this recovery, also on a node that returns with newer ones.
			nodes := slices.Concat(view.Groups[part.Group].Voters, view.Groups[part.Group].ReadReplicas)
			if err := i.plan.requireReachable(view, part.Group, part.Source, nodes); err != nil {
				return nil, err
			}
			visitor.OnIncomplete(partition.Home, part.CompleteThrough)
		}
		for source := i.plan.nodes.findNode(part.Node); source != nil && !span.IsEmpty(); {
			result, err := i.service.callNode(ctx, source,
				request{Step: stepReadRows, Group: part.Group, Span: span, Transfer: transfer{Point: point}})
			if err == nil {
				err = visitor.VisitPage(result.Pairs, part.RowTimestamp)
			}
			if err != nil {
				return nil, err
			}
			span = result.UnreadSpan
		}
	}
	for _, other := range others {
		otherSpans = append(otherSpans, other.Span)
	}
	return otherSpans, nil
}

// VisitOlderCopies passes the entries in span, of one index of the region, to visitPage. It reads only the copies whose
// rows ImportRows replaces at timestamp.
func (i *Importer) VisitOlderCopies(ctx context.Context, span kv.Span, timestamp hlc.Timestamp, visitPage func([]kv.Pair)) error {
	for _, part := range i.plan.Parts {
		owned, overlaps := kv.GetIndexSpan(span.Start[:kv.IndexPrefixLength], part.Span)
		if !overlaps || part.CompleteThrough >= timestamp {
			continue
		}
		_, unread, _ := owned.Cut(span)
		for source := i.plan.nodes.findNode(part.Node); source != nil && !unread.IsEmpty(); {
			result, err := i.service.callNode(ctx, source,
				request{Step: stepReadRows, Group: part.Group, Span: unread, Transfer: transfer{Point: i.point}})
			if err != nil {
				return err
			}
			visitPage(result.Pairs)
			unread = result.UnreadSpan
		}
	}
	return nil
}

// readRows runs on the source. It returns the first rows that span, of one index, has at point.
func readRows(fenced *host.FencedReplica, span kv.Span, point recoveryPoint) (_ []kv.Pair, unread kv.Span, _ error) {
	fenced.Timestamp = point.Timestamp
	cursor := protocol.Cursor{Span: span, Limit: maxReadRowCount}
	page, _, err := fenced.ReadNewest(nil, cursor)
	if err != nil {
		return nil, unread, err
	}
	read, unread := cursor.Split(page.Boundary)
	replayed, err := fenced.ReplayAttempts(point.Replayed)
	for _, pair := range replayed {
		page.Pairs = slices.DeleteFunc(page.Pairs, func(old kv.Pair) bool { return slices.Equal(old.Key, pair.Key) })
		if read.Contains(pair.Key) && pair.Row != nil {
			page.Pairs = append(page.Pairs, pair)
		}
	}
	return page.Pairs, unread, err
}
