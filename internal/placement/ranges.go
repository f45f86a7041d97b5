package placement

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/topology"
)

// A range starts at the start of each keyspace, at each directory entry, and at each boundary. A
// boundary is an ordinary row in the index boundaryIndex of its keyspace, whose routing key is the
// start of its range. So it moves with the range, and costs no memory, traffic or CPU at rest.
const (
	boundaryIndex = math.MaxUint32
	// keepUntilColumn holds the timestamp before which the boundary is not merged away.
	keepUntilColumn kvrow.ColumnID = 1
)

// Range is a span of routing keys within one keyspace and one group.
type Range struct {
	Span  kvkey.Span
	Group clusterid.GroupID
	// hasBoundary is set if a row marks the start of the range; keepUntil is then that row's.
	hasBoundary bool
	keepUntil   hlc.Timestamp
}

// IsManual reports whether SplitRange started the range.
func (r Range) IsManual() bool { return r.keepUntil == hlc.MaxTimestamp }

func makeBoundaryKey(routingKey []byte) []byte {
	key := binary.BigEndian.AppendUint32(bytes.Clone(routingKey[:kvkey.KeyspacePrefixLength]), boundaryIndex)
	return append(key, routingKey[kvkey.KeyspacePrefixLength:]...)
}

// SplitRange starts a range at routingKey that is never merged with the one before it.
func (c *Controller) SplitRange(ctx context.Context, routingKey []byte) error {
	return c.addBoundaries(ctx, [][]byte{routingKey}, hlc.MaxTimestamp)
}

func (c *Controller) addBoundaries(ctx context.Context, routingKeys [][]byte, keepUntil hlc.Timestamp) error {
	return c.updateBoundaries(ctx, routingKeys, keepUntil, func(txn kv.Txn, key []byte) error {
		return txn.Put(key, kvrow.NewRow(nil).AppendInt(keepUntilColumn, int64(keepUntil)), kvrow.AllColumns)
	})
}

func (c *Controller) removeBoundaries(ctx context.Context, routingKeys [][]byte, expiredAt hlc.Timestamp) error {
	return c.updateBoundaries(ctx, routingKeys, expiredAt, kv.Txn.Delete)
}

// updateBoundaries calls write for each boundary that is absent or not to be kept beyond limit.
func (c *Controller) updateBoundaries(
	ctx context.Context, routingKeys [][]byte, limit hlc.Timestamp, write func(kv.Txn, []byte) error,
) error {
	if len(routingKeys) == 0 {
		return nil
	}
	keys, rows := make([][]byte, len(routingKeys)), make([]kvrow.Row, len(routingKeys))
	for i, routingKey := range routingKeys {
		keys[i] = makeBoundaryKey(routingKey)
	}
	return kv.RunTransaction(ctx, c.Store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		err := txn.Get(ctx, keys, kv.ReadOptions{Lock: kv.LockWait}, rows)
		for i := 0; i < len(keys) && err == nil; i++ {
			if decodeKeepUntil(rows[i]) <= limit {
				err = write(txn, keys[i])
			}
		}
		return err
	})
}

func decodeKeepUntil(row kvrow.Row) hlc.Timestamp {
	keepUntil, _ := row.GetInt(keepUntilColumn)
	return hlc.Timestamp(keepUntil)
}

// ListRanges returns the ranges of the keyspace whose routing keys start with prefix, in order.
func (c *Controller) ListRanges(ctx context.Context, prefix []byte) ([]Range, error) {
	var boundaries []kv.Pair
	err := kv.RunTransaction(ctx, c.Store.NewSession(), kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		boundaries = nil
		for scans := []kv.Scan{{Span: kvkey.PrefixSpan(makeBoundaryKey(prefix))}}; !scans[0].Done && err == nil; {
			err = txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns})
			boundaries = append(boundaries, scans[0].Pairs...)
		}
		return err
	})
	return divideSpan(c.Registry.Get(), kvkey.PrefixSpan(prefix), boundaries), err
}

// divideSpan returns the ranges of span, which lies in one keyspace and contains the sorted boundaries.
func divideSpan(view *topology.Topology, span kvkey.Span, boundaries []kv.Pair) (ranges []Range) {
	for start := span.Start; bytes.Compare(start, span.End) < 0; start = ranges[len(ranges)-1].Span.End {
		entry := view.FindEntry(start)
		if kvkey.GetPartition(start).Home == clusterid.GlobalHome {
			entry = &topology.DirectoryEntry{Span: span, Group: clusterid.GlobalGroup}
		} else if entry == nil {
			return nil
		}
		next := Range{Span: kvkey.Span{Start: start}, Group: entry.Group}
		if len(boundaries) > 0 && bytes.Equal(kvkey.AppendRoutingKey(nil, boundaries[0].Key), start) {
			next.hasBoundary, next.keepUntil, boundaries = true, decodeKeepUntil(boundaries[0].Row), boundaries[1:]
		}
		ends := [][]byte{span.End, entry.Span.End}
		if len(boundaries) > 0 {
			ends = append(ends, kvkey.AppendRoutingKey(nil, boundaries[0].Key))
		}
		next.Span.End = slices.MinFunc(ends, bytes.Compare)
		ranges = append(ranges, next)
	}
	return ranges
}
