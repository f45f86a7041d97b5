package table

import (
	"context"
	"encoding/binary"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// GetSystemKey returns the key of the positive id in one of the indexes of kvkey.SchemaKeyspace.
func GetSystemKey(partition kvkey.Partition, index uint32, id int64) []byte {
	return binary.BigEndian.AppendUint64(kvkey.AppendIndexPrefix(nil, partition, kvkey.SchemaKeyspace, index), uint64(id))
}

// GetRow reads all columns of one key. An absent key yields nil.
func GetRow(ctx context.Context, txn kv.Txn, key []byte, lock kv.LockPolicy) (kvrow.Row, error) {
	rows := make([]kvrow.Row, 1)
	err := txn.Get(ctx, [][]byte{key}, kv.ReadOptions{Columns: kvrow.AllColumns, Lock: lock}, rows)
	return rows[0], err
}

// NewScans returns a scan of each of spans, with pages of at most limit rows if that is positive.
func NewScans(spans []kvkey.Span, limit int) []kv.Scan {
	scans := make([]kv.Scan, len(spans))
	for i, span := range spans {
		scans[i] = kv.Scan{Span: span, Limit: limit}
	}
	return scans
}

// Deleted rows count towards the limit of a page until they have left storage. So the limit of a scan grows by pageGrowthFactor
// after each empty page, up to maxGrownPageRows.
const (
	pageGrowthFactor = 8
	maxGrownPageRows = 16384
)

// VisitPairs runs scans side by side to their ends and calls visit for each pair. It overwrites scans, and may raise their limits.
func VisitPairs(
	ctx context.Context, txn kv.Txn, scans []kv.Scan, options kv.ReadOptions, visit func(kv.Pair) error,
) error {
	for len(scans) > 0 && ctx.Err() == nil {
		if err := txn.Scan(ctx, scans, options); err != nil {
			return err
		}
		for i := range scans {
			for _, pair := range scans[i].Pairs {
				if err := visit(pair); err != nil {
					return err
				}
			}
			if scan := &scans[i]; len(scan.Pairs) == 0 && scan.Limit < maxGrownPageRows {
				scan.Limit = min(pageGrowthFactor*scan.Limit, maxGrownPageRows)
			}
		}
		scans = slices.DeleteFunc(scans, func(scan kv.Scan) bool { return scan.Done })
	}
	return context.Cause(ctx)
}

// FindHomes looks for keys of x, which has SpansHomes: first in the home that each names, then in the others. It
// changes the home of each key to where it exists, or to clusterid.GlobalHome if it exists nowhere.
func (x *Index) FindHomes(ctx context.Context, txn kv.Txn, keys [][]byte, options kv.ReadOptions) error {
	rows := make([]kvrow.Row, len(keys))
	if err := txn.Get(ctx, keys, options, rows); err != nil {
		return err
	}
	var missing [][]byte
	for i, row := range rows {
		if row == nil {
			missing = append(missing, keys[i])
		}
	}
	return SearchOtherHomes(ctx, txn, x.Layout.Homes, missing, options)
}

// SearchOtherHomes is FindHomes for keys that are absent from the homes that they name.
func SearchOtherHomes(
	ctx context.Context, txn kv.Txn, homes []clusterid.RegionID, keys [][]byte, options kv.ReadOptions,
) error {
	found := make([]clusterid.RegionID, len(keys))
	err := kv.SearchHomes(options, func(options kv.ReadOptions, isSelected func(clusterid.RegionID) bool) error {
		var candidates [][]byte
		var keyIndexes []int
		for i, key := range keys {
			for _, home := range homes {
				if found[i] == clusterid.GlobalHome && home != kvkey.GetPartition(key).Home && isSelected(home) {
					candidate := slices.Clone(key)
					kvkey.SetHome(candidate, home)
					candidates, keyIndexes = append(candidates, candidate), append(keyIndexes, i)
				}
			}
		}
		if len(candidates) == 0 {
			return nil
		}
		rows := make([]kvrow.Row, len(candidates))
		if err := txn.Get(ctx, candidates, options, rows); err != nil {
			return err
		}
		for i, row := range rows {
			if row != nil {
				found[keyIndexes[i]] = kvkey.GetPartition(candidates[i]).Home
			}
		}
		return nil
	})
	for i, key := range keys {
		kvkey.SetHome(key, found[i])
	}
	return err
}
