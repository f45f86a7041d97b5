package backup

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/table"
)

// A restore divides each partition into stripes, and places each on other nodes before it writes there. The stripes grow
// with the data, which bounds the entries of the directory. The size of a stream is not known in advance.
const (
	minStripeBytes = 48 << 20
	maxStripeBytes = 2 << 30
	// A stripe is the known bytes of its partition divided by stripeDivisor.
	stripeDivisor = 16
)

func getStripeBytes(partitionBytes int) int {
	return min(max(partitionBytes/stripeDivisor, minStripeBytes), maxStripeBytes)
}

// placeStripes reports whether any partition has several stripes.
func (i *importer) placeStripes(ctx context.Context) (hasStripes bool) {
	type weightedKey struct {
		routingKey []byte
		byteCount  int
	}
	keys, totalBytes := map[kvkey.Partition][]weightedKey{}, map[kvkey.Partition]int{}
	keyspaces := table.DescribeKeyspaces(i.manifest.Catalog, i.manifest.Regions)
	for prefix, source := range i.sources {
		partition := kvkey.GetPartition([]byte(prefix))
		for _, file := range i.files.findFiles(kvkey.PrefixSpan(source.prefix)) {
			key := keyspaces.AlignKey(kvkey.AppendRoutingKey(nil, file.Start))
			copy(key, prefix[:kvkey.KeyspacePrefixLength])
			keys[partition] = append(keys[partition], weightedKey{key, int(file.ByteCount)})
			totalBytes[partition] += int(file.ByteCount)
		}
	}
	var partitions sync.WaitGroup
	defer partitions.Wait()
	for partition, keys := range keys {
		maxBytes := getStripeBytes(totalBytes[partition])
		if partition.Home == clusterid.GlobalHome || totalBytes[partition] <= maxBytes {
			continue
		}
		hasStripes = true
		slices.SortFunc(keys, func(a, b weightedKey) int { return bytes.Compare(a.routingKey, b.routingKey) })
		end := kvkey.PrefixSpan(keys[len(keys)-1].routingKey[:kvkey.KeyspacePrefixLength]).End
		partitions.Go(func() {
			for j, stripeBytes := 0, 0; j < len(keys) && ctx.Err() == nil; j++ {
				if stripeBytes >= maxBytes && !bytes.Equal(keys[j-1].routingKey, keys[j].routingKey) {
					i.service.Store.PlaceEmptySpan(ctx, kvkey.Span{Start: keys[j].routingKey, End: end})
					stripeBytes = 0
				}
				stripeBytes += keys[j].byteCount
			}
		})
	}
	return hasStripes
}

// partitionStripes counts the batches of the first index of each keyspace in one partition. Other indexes share its ranges.
type partitionStripes struct {
	earlierBytes, stripeBytes int
	firstIndexes              map[uint32]*table.Index
	maxKeyspace               uint32
}

// maybeStartStripe precedes the commit of next.
func (r *streamRestore) maybeStartStripe(ctx context.Context, next *batch, index *table.Index) {
	partition := r.convertPartition(kvkey.GetPartition(next.prefix))
	if partition.Home == clusterid.GlobalHome || len(next.entries) == 0 {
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
	if s.stripeBytes >= getStripeBytes(s.earlierBytes) {
		key := kvkey.AppendRoutingKey(nil, append(kvkey.AppendIndexPrefix(nil, partition, index.Keyspace, 0), next.entries[0].keySuffix...))
		key = table.DescribeKeyspaces(r.manifest.Catalog, r.manifest.Regions).AlignKey(key)
		span := kvkey.Span{Start: key, End: partition.RoutingSpan().End}
		if index.Keyspace < s.maxKeyspace {
			span.End = kvkey.PrefixSpan(key[:kvkey.KeyspacePrefixLength]).End
		}
		r.service.Store.PlaceEmptySpan(ctx, span)
		s.earlierBytes, s.stripeBytes = s.earlierBytes+s.stripeBytes, 0
	}
	for _, entry := range next.entries {
		s.stripeBytes += kvkey.IndexPrefixLength + len(entry.keySuffix) + len(entry.row) + entryOverheadBytes
	}
}
