package table

import (
	"context"
	"encoding/binary"
	"slices"

	"regionsql/internal/kv"
)

// GetSystemKey returns the key of the positive id in one of the indexes of kv.SchemaKeyspace.
func GetSystemKey(partition kv.Partition, index uint32, id int64) []byte {
	return binary.BigEndian.AppendUint64(kv.AppendIndexPrefix(nil, partition, kv.SchemaKeyspace, index), uint64(id))
}

// GetRow reads all columns of one key. An absent key yields nil.
func GetRow(ctx context.Context, txn kv.Txn, key []byte, lock kv.LockPolicy) (kv.Row, error) {
	rows := make([]kv.Row, 1)
	err := txn.Get(ctx, [][]byte{key}, kv.ReadOptions{Columns: kv.AllColumns, Lock: lock}, rows)
	return rows[0], err
}

// NewScans returns a scan of each of spans, with pages of at most limit rows if that is positive.
func NewScans(spans []kv.Span, limit int) []kv.Scan {
	scans := make([]kv.Scan, len(spans))
	for i, span := range spans {
		scans[i] = kv.Scan{Span: span, Limit: limit}
	}
	return scans
}

// VisitPairs runs scans side by side to their ends and calls visit for each pair. It overwrites scans.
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
		}
		scans = slices.DeleteFunc(scans, func(scan kv.Scan) bool { return scan.Done })
	}
	return context.Cause(ctx)
}

// FindHomes looks for keys of x, which has SpansHomes: first in the home that each names, then in the others. It
// changes the home of each key to where it exists, or to kv.GlobalHome if it exists nowhere.
func (x *Index) FindHomes(ctx context.Context, txn kv.Txn, keys [][]byte, options kv.ReadOptions) error {
	rows := make([]kv.Row, len(keys))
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
	ctx context.Context, txn kv.Txn, homes []kv.RegionID, keys [][]byte, options kv.ReadOptions,
) error {
	found := make([]kv.RegionID, len(keys))
	err := kv.SearchHomes(options, func(options kv.ReadOptions, isSelected func(kv.RegionID) bool) error {
		var candidates [][]byte
		var keyIndexes []int
		for i, key := range keys {
			for _, home := range homes {
				if found[i] == kv.GlobalHome && home != kv.GetPartition(key).Home && isSelected(home) {
					candidate := slices.Clone(key)
					kv.SetHome(candidate, home)
					candidates, keyIndexes = append(candidates, candidate), append(keyIndexes, i)
				}
			}
		}
		if len(candidates) == 0 {
			return nil
		}
		rows := make([]kv.Row, len(candidates))
		if err := txn.Get(ctx, candidates, options, rows); err != nil {
			return err
		}
		for i, row := range rows {
			if row != nil {
				found[keyIndexes[i]] = kv.GetPartition(candidates[i]).Home
			}
		}
		return nil
	})
	for i, key := range keys {
		kv.SetHome(key, found[i])
	}
	return err
}
