package storage

import (
	"bytes"
	"sync/atomic"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/keylist"
	"regionsql/internal/base/latch"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

type indexPrefix [kvkey.IndexPrefixLength]byte

// cachedIndex is the part of the page cache that holds one index of one group. Keys omit the prefix.
//
// Invariant: unless a write of the group is in progress, each page equals Pebble's rows in its span.
// A writer commits to Pebble and then updates the pages. A load adds pages only if no write
// overlapped its read of Pebble (GroupStore.writeSequence).
type cachedIndex struct {
	// mutex guards directory, its pages and loadingGaps.
	mutex        latch.Latch
	hits, misses atomic.Int64
	directory    pageDirectory
	store        *GroupStore
	prefix       indexPrefix
	// loadingGaps has the disjoint spans to which running loads may add pages.
	loadingGaps []kvkey.Span
	// isLarge is set if the index is larger on disk than the cache.
	isLarge   atomic.Bool
	loadCount atomic.Int64
}

// get returns a copy of the value of key, which is nil if the key is absent.
func (c *cachedIndex) get(key []byte, memory *arena.Arena[byte]) (value []byte, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	covering := c.findForReadLocked(keylist.Position{Key: key})
	if covering == nil {
		return nil, false
	}
	return covering.copyValue(key, memory)
}

// findForReadLocked returns the page that contains target, or asks the loader for it and returns nil.
func (c *cachedIndex) findForReadLocked(target keylist.Position) *page {
	covering := c.directory.findCovering(target)
	if covering == nil {
		c.misses.Add(1)
		c.maybeStartLoad(target)
		return nil
	}
	c.hits.Add(1)
	covering.markReferenced()
	return covering
}

// pageScan is a scan in progress. rest is the span that remains, with full keys.
type pageScan struct {
	rest       kvkey.Span
	reverse    bool
	isFinished bool
	// key and bound are buffers, for the visited key and for the end of rest that moves.
	key, bound []byte
}

// scanPage visits the rows of the next page of s, and reports whether the cache may have more.
func (c *cachedIndex) scanPage(s *pageScan, visit func([]byte, kvrow.Row, hlc.Timestamp) bool) bool {
	start, end := s.rest.Start[len(c.prefix):], s.rest.End[len(c.prefix):]
	target := keylist.Position{Key: start}
	if s.reverse {
		target = keylist.Position{Key: end, IsBefore: true}
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	covering := c.findForReadLocked(target)
	if covering == nil {
		return false
	}
	row, lastRow, step, bound := covering.countRowsBelow(start), covering.countRowsBelow(end)-1, 1, covering.getEnd()
	if s.reverse {
		row, lastRow, step, bound = lastRow, row, -1, covering.getStart()
	}
	for s.key = append(s.key[:0], c.prefix[:]...); row != lastRow+step; row += step {
		s.key = covering.appendKey(s.key[:len(c.prefix)], row)
		_, value := covering.getRow(row)
		if len(value) == 0 { // Pebble continues from this row.
			if s.reverse {
				s.key = append(s.key, 0)
			}
			s.advanceTo(s.key)
			return false
		}
		if stored, timestamp := splitValue(value); !visit(s.key, stored, timestamp) {
			s.isFinished = true
			return false
		}
	}
	s.advanceTo(append(s.key[:len(c.prefix)], bound...))
	return !s.isFinished
}

func (s *pageScan) advanceTo(bound []byte) {
	s.bound = append(s.bound[:0], bound...)
	if s.reverse {
		s.rest.End = s.bound
	} else {
		s.rest.Start = s.bound
	}
	s.isFinished = s.rest.IsEmpty()
}

// write applies a committed value, delta or deletion (an empty value) to the page of key, if any.
func (c *cachedIndex) write(key, value []byte, isDelta bool, buffer *[]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	covering := c.directory.findCovering(keylist.Position{Key: key})
	if covering == nil {
		return
	}
	row, found := covering.search(key)
	if found {
		_, cached := covering.getRow(row)
		if isDelta && len(cached) == 0 {
			return
		} else if isDelta {
			*buffer = mergeValues(*buffer, cached, value)
			value = *buffer
		}
		if len(value) == len(cached) && len(value) > 0 {
			copy(cached, value)
			return
		}
		covering.remove(row)
	}
	switch {
	case len(value) == 0:
		if found && covering.countRows() == 0 {
			c.mergeIfEmptyLocked(covering, c.directory.findCovering(keylist.Position{Key: covering.getEnd()}))
			c.mergeIfEmptyLocked(c.directory.findCovering(keylist.Position{Key: covering.getStart(), IsBefore: true}),
				covering)
		}
	case len(key) > maxCachedKeyBytes:
		c.removeLocked(covering)
	default:
		c.insertRowLocked(covering, row, key, value)
	}
}

func (c *cachedIndex) insertRowLocked(covering *page, row int, key, value []byte) {
	for !covering.insert(row, key, value) {
		keptCount := covering.countRows() / 2
		if row == covering.countRows() {
			keptCount = row - 1 // Ascending inserts then leave full pages.
		}
		c.splitLocked(covering, keptCount)
		covering = c.directory.findCovering(keylist.Position{Key: key})
		if covering == nil {
			return
		}
		row, _ = covering.search(key)
	}
}

// splitLocked moves the rows from keptCount on to a free page. Without one they leave the cache, so
// writes never evict what is read.
func (c *cachedIndex) splitLocked(full *page, keptCount int) {
	pool := c.directory.pool
	if id, ok := pool.allocate(); ok && full.copyRows(pool.getPage(id), keptCount, full.countRows()) {
		c.addLocked(id)
	} else if ok {
		pool.release(id)
	}
	full.truncate(keptCount)
}

// mergeIfEmptyLocked joins adjacent pages, or a scan from the head of a queue would pass ever more of them.
func (c *cachedIndex) mergeIfEmptyLocked(lower, upper *page) {
	if lower != nil && upper != nil && lower.countRows()+upper.countRows() == 0 {
		start, end := bytes.Clone(lower.getStart()), bytes.Clone(upper.getEnd())
		c.removeLocked(upper)
		lower.reset(start, end)
	}
}

func (c *cachedIndex) addLocked(id pageID) {
	c.directory.Insert(id)
	c.directory.pool.owners[id].Store(c)
}

func (c *cachedIndex) removeLocked(removed *page) {
	c.directory.pool.release(c.directory.Remove(removed.getStart()))
}

// evict frees a page, unless it has left the index since the caller looked up its owner.
func (c *cachedIndex) evict(id pageID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isOwned := c.directory.pool.owners[id].Load() == c
	if isOwned {
		c.removeLocked(c.directory.pool.getPage(id))
	}
	return isOwned
}

// clear frees every page.
func (c *cachedIndex) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.directory.ScanBlocks(cacheableKeys.Start, cacheableKeys.End, false, func(block []pageID) bool {
		for _, id := range block {
			c.directory.pool.release(id)
		}
		return true
	})
	c.directory = newPageDirectory(c.directory.pool)
}

// clearSpan frees the pages that overlap span, from the last one on. Reads of other pages continue in between.
func (c *cachedIndex) clearSpan(span kvkey.Span) {
	for isRemoved := true; isRemoved; {
		c.mutex.Lock()
		last := c.directory.findFloor(keylist.Position{Key: span.End, IsBefore: true})
		if isRemoved = last != nil && bytes.Compare(last.getEnd(), span.Start) > 0; isRemoved {
			c.removeLocked(last)
		}
		c.mutex.Unlock()
	}
}
