package backup

import (
	"context"

	"regionsql/internal/kv"
	"regionsql/internal/sql/table"
)

// A restore does not know the size of its input. It divides each partition into stripes as it goes, and places each on
// other nodes before it writes there. The stripes grow with the data, which bounds the entries of the directory.
const (
	minStripeBytes = 48 << 20
	maxStripeBytes = 2 << 30
	// A stripe is the earlier bytes of its partition divided by stripeDivisor.
	stripeDivisor = 16
)

// partitionStripes counts the batches of the first index of each keyspace in one partition. Other indexes share its ranges.
type partitionStripes struct {
	earlierBytes, stripeBytes int
	firstIndexes              map[uint32]*table.Index
	maxKeyspace               uint32
}

// maybeStartStripe precedes the commit of next.
func (r *restore) maybeStartStripe(ctx context.Context, next *batch, index *table.Index) {
	partition := r.convertPartition(kv.GetPartition(next.prefix))
	if partition.Home == kv.GlobalHome || len(next.entries) == 0 {
		return
	}
	if r.stripes[partition] == nil {
		r.stripes[partition] = &partitionStripes{firstIndexes: map[uint32]*table.Index{}}
	}
	s := r.stripes[partition]
	if first := s.firstIndexes[index.Keyspace]; first != nil && first.StorageID != index.StorageID {
		return
	}
	s.firstIndexes[index.Keyspace], s.maxKeyspace = index, max(s.maxKeyspace, index.Keyspace)
	if s.stripeBytes >= min(max(s.earlierBytes/stripeDivisor, minStripeBytes), maxStripeBytes) {
		key := kv.AppendRoutingKey(nil, append(kv.AppendIndexPrefix(nil, partition, index.Keyspace, 0), next.entries[0].keySuffix...))
		key = table.DescribeKeyspaces(r.manifest.Catalog, r.manifest.Regions).AlignKey(key)
		span := kv.Span{Start: key, End: partition.RoutingSpan().End}
		if index.Keyspace < s.maxKeyspace {
			span.End = kv.PrefixSpan(key[:kv.KeyspacePrefixLength]).End
		}
		r.store.PlaceEmptySpan(ctx, span)
		s.earlierBytes, s.stripeBytes = s.earlierBytes+s.stripeBytes, 0
	}
	for _, entry := range next.entries {
		s.stripeBytes += kv.IndexPrefixLength + len(entry.keySuffix) + len(entry.row) + entryOverheadBytes
	}
}
