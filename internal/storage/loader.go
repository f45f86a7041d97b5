package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/base/keylist"
	"regionsql/internal/kvkey"
)

const (
	// While the pool has room, a miss loads readAheadPages around its key, or one page of a large index.
	// After that one miss in admissionInterval loads one page, so rows that are rarely read rarely evict any.
	readAheadPages    = 16
	admissionInterval = 16
	// sizeEstimateInterval is the number of loads between two estimates of an index's size.
	sizeEstimateInterval = 256

	maxConcurrentLoads = 8
	// A load is charged loadCost, and stepCost for each version or tombstone that it passes. That is about
	// twice its CPU time. Its elapsed time is no measure: that is longest when a cold cache overloads the node.
	loadCost = 200 * time.Microsecond
	stepCost = 500 * time.Nanosecond
)

// maybeStartLoad reacts to a miss. Loads run in the background, so that no read waits for rows that it does not need.
func (c *cachedIndex) maybeStartLoad(target keylist.Position) {
	engine := c.store.engine
	if len(target.Key) > maxCachedKeyBytes || engine.pool.isFull() && rand.IntN(admissionInterval) != 0 {
		return
	}
	if !engine.loadSlots.TryAcquire(1) {
		return
	}
	if !engine.CPU.TryTakeTokens(loadCost) {
		engine.loadSlots.Release(1)
		return
	}
	copied := keylist.Position{Key: bytes.Clone(target.Key), IsBefore: target.IsBefore}
	go func() {
		defer engine.loadSlots.Release(1)
		stepCount := c.load(copied)
		engine.CPU.TakeTokens(time.Duration(stepCount) * stepCost)
	}()
}

func (p *pagePool) isFull() bool { return p.countFree() < readAheadPages }

// load caches the rows around target, and returns the number of Pebble's entries that it passed. A
// failure is left for a read of the same rows to report.
func (c *cachedIndex) load(target keylist.Position) (stepCount int) {
	engine, writeSequence := c.store.engine, c.store.writeSequence.Load()
	if writeSequence%2 != 0 || !engine.openLock.TryRLock() {
		return 0
	}
	defer engine.openLock.RUnlock()
	gap, isClaimed := c.claimGap(target)
	if !isClaimed {
		return 0
	}
	defer c.releaseGap(gap)
	engine.pool.prefaultAhead()
	builder := c.newPageBuilder()
	iterator, err := c.store.newRowIterator(kvkey.Span{
		Start: slices.Concat(c.prefix[:], gap.Start), End: slices.Concat(c.prefix[:], gap.End),
	})
	if err != nil {
		return 0
	}
	builder.readRows(iterator, appendKey(nil, c.store.group, kindRow, c.prefix[:]), gap, target)
	stats := iterator.Stats()
	if iterator.Close() != nil || !c.addPages(builder.pages, writeSequence) {
		engine.pool.release(builder.pages...)
	}
	return stats.ForwardStepCount[pebble.InternalIterCall] + stats.ReverseStepCount[pebble.InternalIterCall]
}

// newPageBuilder decides the size of a load, and makes room for its first page.
func (c *cachedIndex) newPageBuilder() pageBuilder {
	pool := c.store.engine.pool
	if c.loadCount.Add(1)%sizeEstimateInterval == 1 {
		diskBytes, err := c.store.EstimateBytes(kvkey.PrefixSpan(c.prefix[:]))
		c.isLarge.Store(err != nil || diskBytes > uint64(len(pool.memory)))
	}
	if !c.isLarge.Load() && !pool.isFull() {
		return pageBuilder{pool: pool, maxPageCount: readAheadPages}
	}
	if pool.countFree() == 0 {
		pool.evict()
	}
	return pageBuilder{pool: pool, maxPageCount: 1}
}

// claimGap reserves the span between the pages on either side of target, unless target is cached or
// another load has part of that span.
func (c *cachedIndex) claimGap(target keylist.Position) (gap kvkey.Span, isClaimed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	gap = c.directory.findGap(target)
	if !target.IsAtOrAbove(gap.Start) || target.IsAtOrAbove(gap.End) ||
		slices.ContainsFunc(c.loadingGaps, gap.Overlaps) {
		return kvkey.Span{}, false
	}
	gap = kvkey.Span{Start: bytes.Clone(gap.Start), End: bytes.Clone(gap.End)}
	c.loadingGaps = append(c.loadingGaps, gap)
	return gap, true
}

func (c *cachedIndex) releaseGap(gap kvkey.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loadingGaps = slices.DeleteFunc(c.loadingGaps, gap.Overlaps)
}

// addPages adds pages unless a write has begun since writeSequence was read. One that begins later finds them.
func (c *cachedIndex) addPages(pages []pageID, writeSequence uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.store.writeSequence.Load() != writeSequence {
		return false
	}
	for _, id := range pages {
		c.addLocked(id)
	}
	return true
}
