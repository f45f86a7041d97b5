package txn

import (
	"context"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

const (
	// minProbedKeys is the size from which the keys of an insert are first checked as a span.
	minProbedKeys = 4096
	// maxProbePages bounds the group boundaries and deleted rows that such a check passes.
	maxProbePages = 8
)

// areMostlyOrdered reports whether no index has a part that both the first and the last quarter of keys cover.
func areMostlyOrdered(keys [][]byte) bool {
	var first kvkey.Cover
	for _, key := range keys[:len(keys)/4] {
		first.Add(key)
	}
	return !slices.ContainsFunc(kvkey.CoverKeys(keys[len(keys)*3/4:]), first.Overlaps)
}

// tryLockEmptySpans reports whether the spans that cover keys have no committed rows, and are locked. A load in key
// order then sends two keys per batch. It waits for no lock. Once it has failed, the statement reads each key.
func (t *transaction) tryLockEmptySpans(ctx context.Context, keys [][]byte, options kv.ReadOptions) (bool, error) {
	isLargeInsert := len(keys) >= minProbedKeys && options.IsForInsert && options.Lock == kv.LockWait && !options.ReservesKeys
	if !isLargeInsert || t.statement.insertsAmongRows {
		return false, nil
	}
	if t.statement.insertsAmongRows = true; !areMostlyOrdered(keys) {
		return false, nil
	}
	var scans []kv.Scan
	for _, span := range kvkey.CoverKeys(keys) {
		scans = append(scans, kv.Scan{Span: span, Limit: 1})
	}
	defer t.SetVisibleWrites(t.SetVisibleWrites(0))
	for range maxProbePages {
		err := t.Scan(ctx, scans, kv.ReadOptions{Lock: kv.LockNoWait, IsForInsert: true})
		switch {
		case pgerror.GetCode(err) == pgerrcode.LockNotAvailable:
			return false, nil
		case err != nil || slices.ContainsFunc(scans, func(scan kv.Scan) bool { return len(scan.Pairs) > 0 }):
			return false, err
		case !slices.ContainsFunc(scans, func(scan kv.Scan) bool { return !scan.Done }):
			t.statement.insertsAmongRows = false
			return true, nil
		}
	}
	return false, nil
}
