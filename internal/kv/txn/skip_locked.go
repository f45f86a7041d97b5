package txn

import (
	"context"
	"slices"

	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// lockFirstRows is Get with kv.ReadOptions.LockLimit. It never locks a surplus row, which other workers would skip.
func (t *transaction) lockFirstRows(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	limit, predicate := options.LockLimit, options.Predicate
	options.LockLimit, options.Predicate = 0, ""
	rows = rows[:len(keys)]
	clear(rows)
	for len(keys) > 0 && limit > 0 {
		var err error
		count := t.countSelectableKeys(keys, options)
		if count > limit {
			count, err = t.selectAtLeaders(ctx, keys[:count], options, limit, predicate, rows)
		} else {
			count = min(limit, len(keys))
			err = t.Get(ctx, keys[:count], options, rows)
		}
		if err != nil {
			return err
		}
		for _, row := range rows[:count] {
			if row != nil {
				limit--
			}
		}
		keys, rows = keys[count:], rows[count:]
	}
	return nil
}

// countSelectableKeys returns the length of the prefix of keys among which a leader can choose.
func (t *transaction) countSelectableKeys(keys [][]byte, options kv.ReadOptions) int {
	if t.isBulk() || !t.gateway.host.GetTopology().IsVersionActive(clusterversion.Version6) {
		return 0
	}
	keys, position := keys[:min(len(keys), maxItemsPerRequest)], t.getVisiblePosition(options)
	if index := slices.IndexFunc(keys, func(key []byte) bool { return t.writes.find(key, position) != nil }); index >= 0 {
		return index
	}
	return len(keys)
}

// selectAtLeaders locks at most limit of keys, and returns the number of keys that are now locked or skipped. One leader
// chooses them itself. Several only report their unlocked rows, of which a second read locks the first.
func (t *transaction) selectAtLeaders(
	ctx context.Context, keys [][]byte, options kv.ReadOptions, limit int, predicate kv.Predicate, rows []kvrow.Row,
) (count int, err error) {
	sources := make([]*readCall, len(keys))
	var unlockedIndexes []int
	err = t.read(ctx, options, func(batch *readBatch) {
		for i, key := range keys {
			group, _ := t.routeSpan(batch, kvkey.Span{Start: key}, false)
			sources[i] = batch.findCall(group, key)
			sources[i].read.Keys = append(sources[i].read.Keys, t.copyReadKey(key))
		}
		for _, c := range batch.calls {
			if c.read.Predicate, c.read.ProbesLocks = predicate, len(batch.calls) > 1; !c.read.ProbesLocks {
				c.read.LockLimit = limit
			}
		}
	}, func() {
		for i, source := range sources {
			if !source.read.ProbesLocks {
				rows[i] = t.consumeRow(source, options)
				continue
			}
			if source.Response.Rows[source.consumedCount] != nil {
				unlockedIndexes = append(unlockedIndexes, i)
			}
			source.consumedCount++
		}
	})
	if err != nil {
		t.locks.lastRow = lockedRow{}
		return 0, err
	}
	if count = len(keys); len(unlockedIndexes) > limit {
		count, unlockedIndexes = unlockedIndexes[limit], unlockedIndexes[:limit]
	} else if len(unlockedIndexes) == 0 {
		return count, nil
	}
	unlockedKeys, lockedRows := make([][]byte, len(unlockedIndexes)), make([]kvrow.Row, len(unlockedIndexes))
	for i, index := range unlockedIndexes {
		unlockedKeys[i] = keys[index]
	}
	err = t.Get(ctx, unlockedKeys, options, lockedRows)
	for i, index := range unlockedIndexes {
		rows[index] = lockedRows[i]
	}
	return count, err
}
