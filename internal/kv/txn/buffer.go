package txn

import (
	"bytes"
	"iter"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/tidwall/btree"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// bufferedWrite is the net effect on one key of a write and all earlier ones.
type bufferedWrite struct {
	protocol.Write
	// previous is the index of the key's preceding entry, or -1.
	previous int
	// logged names the attempt in which this entry's own delta is already prepared, at loggedAt.
	logged   protocol.Participant
	loggedAt hlc.Timestamp
	// loggedReadColumns are the columns of the row that the same attempt has read and share-locked.
	loggedReadColumns kvrow.ColumnSet
}

func (w *bufferedWrite) getSize() int { return len(w.Key) + len(w.Value) + entryOverheadBytes }

// apply returns what the transaction sees in place of stored. w may be nil.
func (w *bufferedWrite) apply(stored kvrow.Row) kvrow.Row {
	switch {
	case w != nil && w.Kind == protocol.Replace:
		return w.Value
	case w == nil || stored == nil:
		return stored
	}
	return kvrow.ApplyDelta(nil, stored, w.Value)
}

// writeBuffer is the log of a transaction's writes. Savepoints and statements are positions in it.
type writeBuffer struct {
	entries []bufferedWrite `prefetch:"follow"`
	// latest holds the index of each key's last entry.
	latest btree.Map[string, int]
	// spilled, once set, replaces the fields above.
	spilled *spilledWrites
}

// recycle empties the buffer, and keeps its memory if that is small.
func (b *writeBuffer) recycle() {
	if b.spilled != nil || cap(b.entries) > maxRetainedEntries {
		*b = writeBuffer{}
		return
	}
	if len(b.entries) > 0 {
		b.latest.Set("", -1) // An empty tree would free its node. This key has no entry, so nothing lists it.
		b.truncate(0)
	}
}

// getPosition returns the position after all writes so far.
func (b *writeBuffer) getPosition() int {
	if b.spilled != nil {
		return b.spilled.getPosition()
	}
	return len(b.entries)
}

// spill moves the buffer to disk, unless it is there.
func (b *writeBuffer) spill(engine *storage.Engine, memoryBudgetBytes int) {
	if b.spilled == nil {
		*b = writeBuffer{spilled: newSpilledWrites(b, engine, memoryBudgetBytes)}
	}
}

// find returns key's last entry before position, or nil. That is valid until the transaction's next read or write.
func (b *writeBuffer) find(key []byte, position int) *bufferedWrite {
	if b.spilled != nil {
		return b.spilled.find(key, position)
	}
	if position == 0 {
		return nil // This spares a query the cache misses of the tree.
	}
	index, found := b.latest.Get(kvkey.ViewKey(key))
	if !found {
		return nil
	}
	return b.findBefore(index, position)
}

func (b *writeBuffer) findBefore(index, position int) *bufferedWrite {
	for index >= position {
		index = b.entries[index].previous
	}
	if index < 0 {
		return nil
	}
	return &b.entries[index]
}

func (b *writeBuffer) add(added bufferedWrite) {
	if b.spilled != nil {
		b.spilled.add(added.Write)
		return
	}
	added.previous = -1
	previous, replaced := b.latest.Set(kvkey.ViewKey(added.Key), len(b.entries))
	if replaced {
		added.previous = previous
		added.Changed |= b.entries[previous].Changed
	}
	b.entries = append(memory.GrowByDoubling(b.entries, 1), added)
}

// truncate drops the entries from position on, and returns their size.
func (b *writeBuffer) truncate(position int) (byteCount int) {
	if b.spilled != nil {
		b.spilled.discard(position)
		return 0
	}
	for _, dropped := range slices.Backward(b.entries[position:]) {
		byteCount += dropped.getSize()
		if dropped.previous < 0 {
			b.latest.Delete(kvkey.ViewKey(dropped.Key))
		} else {
			b.latest.Set(kvkey.ViewKey(dropped.Key), dropped.previous)
		}
	}
	b.entries = slices.Delete(b.entries, position, len(b.entries))
	return byteCount
}

// listFinal iterates in key order over each key's last entry.
func (b *writeBuffer) listFinal(yield func(*bufferedWrite) bool) {
	b.listInSpan(storage.AllKeys, false, b.getPosition())(yield)
}

// listInSpan iterates in scan order over each key's last entry before position.
func (b *writeBuffer) listInSpan(span kvkey.Span, reverse bool, position int) iter.Seq[*bufferedWrite] {
	return func(yield func(*bufferedWrite) bool) {
		if b.spilled != nil {
			b.spilled.listInSpan(span, reverse, position)(yield)
		}
		for index := range kvkey.IterateSpan(&b.latest, span, reverse) {
			if visible := b.findBefore(index, position); visible != nil && !yield(visible) {
				return
			}
		}
	}
}

// overlay merges the writes before position into a page of cursor.
func (b *writeBuffer) overlay(page protocol.Page, cursor *protocol.Cursor, position int) protocol.Page {
	if position == 0 {
		return page // This spares a query the variables of mergePage, which escape to the heap.
	}
	return b.mergePage(page, cursor, position)
}

func (b *writeBuffer) mergePage(page protocol.Page, cursor *protocol.Cursor, position int) protocol.Page {
	covered, _ := cursor.Split(page.Boundary)
	stored := page.Pairs
	var merged []kv.Pair
	for written := range b.listInSpan(covered, cursor.Reverse, position) {
		for ; len(stored) > 0 && cursor.Precedes(stored[0].Key, written.Key); stored = stored[1:] {
			merged = append(merged, stored[0])
		}
		var row kvrow.Row
		if len(stored) > 0 && bytes.Equal(stored[0].Key, written.Key) {
			row, stored = stored[0].Row, stored[1:]
		}
		row = written.apply(row)
		if row != nil {
			merged = append(merged, kv.Pair{Key: written.Key, Row: row})
		}
		if len(merged) > cursor.Limit {
			break
		}
	}
	page.Pairs = stored
	if merged != nil {
		page.Pairs = append(merged, stored...)
	}
	if len(page.Pairs) > cursor.Limit {
		page.Pairs = page.Pairs[:cursor.Limit]
		page.Boundary = cursor.GetBoundaryAfter(page.Pairs[cursor.Limit-1].Key)
	}
	return page
}

// Put implements kv.Txn.
func (t *transaction) Put(key []byte, row kvrow.Row, changed kvrow.ColumnSet) error {
	switch {
	case kvkey.IsOperationRecord(key): // The write of its row is subject to the limits.
	case len(key) > kv.MaxKeyBytes:
		return pgerror.New(pgerrcode.ProgramLimitExceeded,
			"index key of %d bytes exceeds the maximum of %d", len(key), kv.MaxKeyBytes)
	case len(row) > kv.MaxRowBytes && (!t.options.AllowsOversizedRows || len(row) > kv.MaxRowBytes+kv.MaxRowGrowthBytes):
		return pgerror.New(pgerrcode.ProgramLimitExceeded,
			"row of %d bytes exceeds the maximum of %d", len(row), kv.MaxRowBytes)
	}
	if kvkey.GetPartition(key).Home == clusterid.GlobalHome {
		// The key may be locked only at the commit, but S16 must know now that the transaction is not local.
		if err := t.recordLockHome(clusterid.GlobalHome); err != nil {
			return err
		}
	}
	write := protocol.Write{Key: t.session.copyBytes(key), Changed: changed, Value: t.session.copyBytes(row)}
	return t.bufferWrite(bufferedWrite{Write: write})
}

// Delete implements kv.Txn.
func (t *transaction) Delete(key []byte) error { return t.Put(key, nil, kvrow.AllColumns) }

// HasWritten implements kv.Txn. After a failed read of the temporary file it reports true.
func (t *transaction) HasWritten(key []byte, columns kvrow.ColumnSet) bool {
	write := t.writes.find(key, t.writes.getPosition())
	return write != nil && write.Changed&columns != 0 || t.isBulk() && t.writes.spilled.err != nil
}

func (t *transaction) bufferWrite(added bufferedWrite) error {
	if t.failure != nil {
		return t.failure
	}
	if t.options.ReadOnly {
		return pgerror.New(pgerrcode.ReadOnlySQLTransaction, "cannot write in a read-only transaction")
	}
	if err := t.gateway.checkGrowth(&added.Write); err != nil {
		return err
	}
	if index := kvkey.GetIndexID(added.Key); added.Kind == protocol.Add && !slices.Contains(t.reads.deltaIndexes, index) {
		t.reads.deltaIndexes = append(t.reads.deltaIndexes, index)
	}
	t.writes.add(added)
	t.byteCount += added.getSize()
	// The budget bounds one transaction, and the node's memory limit all of them.
	if err := t.writeMeter.Add(added.getSize()); err != nil {
		return t.fail(err)
	}
	return t.enforceMemoryBudget()
}
