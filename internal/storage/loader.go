package storage

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"regionsql/internal/ctxtime"
	"regionsql/internal/keylist"
	"regionsql/internal/kv"
)

const (
	maxQueuedLoads = 8
	// While the pool has room, every miss loads readAheadPages around its key. After that one miss
	// in admissionInterval loads one page, so rows that are rarely read rarely evict any.
	readAheadPages    = 16
	admissionInterval = 16
	// maxLoadBytes bounds a load of values that are too large to cache.
	maxLoadBytes = 256 << 10
	// After a load that a write invalidated, the loader pauses this many times as long. A span of
	// tombstones that takes longer to read than the interval between writes cannot then occupy a processor.
	failedLoadPauseFactor = 10
)

// pageLoader fills the page cache in the background, so that no read waits for rows that it does not need.
type pageLoader struct {
	pool       *pagePool
	requests   chan loadRequest
	isPoolFull atomic.Bool
	cancel     context.CancelFunc
	goroutine  sync.WaitGroup
}

type loadRequest struct {
	index  *cachedIndex
	target keylist.Position
}

func startPageLoader(pool *pagePool) *pageLoader {
	ctx, cancel := context.WithCancel(context.Background())
	l := &pageLoader{pool: pool, requests: make(chan loadRequest, maxQueuedLoads), cancel: cancel}
	l.goroutine.Go(func() { l.serveRequests(ctx) })
	return l
}

// serveRequests sleeps as long as it works, for the reason given at pacedFS.
func (l *pageLoader) serveRequests(ctx context.Context) {
	var pause time.Duration
	for {
		select {
		case request := <-l.requests:
			if startedAt := time.Now(); l.load(request.index, request.target) {
				pause += time.Since(startedAt)
			} else {
				pause += failedLoadPauseFactor * time.Since(startedAt)
			}
		case <-ctx.Done():
			return
		}
		if pause >= pacingInterval && ctxtime.Sleep(ctx, pause) == nil {
			pause = 0
		}
	}
}

func (l *pageLoader) stop() {
	l.cancel()
	l.goroutine.Wait()
}

// requestLoad reports a miss. It does not block.
func (l *pageLoader) requestLoad(index *cachedIndex, target keylist.Position) {
	if len(target.Key) > maxCachedKeyBytes || l.isPoolFull.Load() && rand.IntN(admissionInterval) != 0 {
		return
	}
	select {
	case l.requests <- loadRequest{index, keylist.Position{Key: bytes.Clone(target.Key), IsBefore: target.IsBefore}}:
	default:
	}
}

// load caches the rows around target. It returns false if it read Pebble in vain.
func (l *pageLoader) load(index *cachedIndex, target keylist.Position) bool {
	writeSequence := index.store.writeSequence.Load()
	gap, isMissing := index.findGap(target)
	if !isMissing || writeSequence%2 != 0 {
		return true
	}
	builder := pageBuilder{pool: l.pool, maxPageCount: readAheadPages}
	freeCount := l.pool.countFree()
	if l.isPoolFull.Store(freeCount < readAheadPages); freeCount < readAheadPages {
		builder.maxPageCount = 1
	}
	if freeCount == 0 {
		l.pool.evict()
	}
	iterator, err := index.store.newRowIterator(kv.Span{Start: slices.Concat(index.prefix[:], gap.Start), End: slices.Concat(index.prefix[:], gap.End)})
	if err != nil {
		return false
	}
	iterator.SeekLT(append(appendKey(nil, index.store.group, kindRow, index.prefix[:]), target.Key...))
	builder.readRows(iterator, gap, target)
	// A failure is left for a read of the same rows to report.
	if iterator.Close() != nil || !index.addPages(builder.pages, writeSequence) {
		l.pool.release(builder.pages...)
		return false
	}
	return len(builder.pages) > 0
}

// findGap returns the span between the pages on either side of target, and whether it contains target.
func (c *cachedIndex) findGap(target keylist.Position) (gap kv.Span, containsTarget bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	gap = c.directory.findGap(target)
	return kv.Span{Start: bytes.Clone(gap.Start), End: bytes.Clone(gap.End)}, target.IsAtOrAbove(gap.Start) && !target.IsAtOrAbove(gap.End)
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

// pageBuilder fills adjacent pages that no directory lists yet.
type pageBuilder struct {
	pool         *pagePool
	maxPageCount int
	pages        []pageID
	last         *page
}

// readRows builds pages for the part of gap around target. iterator is at the last row below target.
func (b *pageBuilder) readRows(iterator *pebble.Iterator, gap kv.Span, target keylist.Position) {
	if gap.Start = rewindIterator(iterator, gap.Start, target.Key, b.maxPageCount*pageBytes/3); gap.IsEmpty() || !b.addPage() {
		return
	}
	b.last.reset(gap.Start, gap.End)
	for byteCount := 0; iterator.Next(); {
		value, err := getCheckedValue(iterator)
		if byteCount += len(value); err != nil || byteCount > maxLoadBytes || !b.addRow(iterator.Key()[indexedRowPrefixLength:], value) {
			b.endAtLastRow()
			return
		}
	}
}

// rewindIterator moves back over at most byteCount bytes of rows from key, and returns a bound
// between the iterator's row and the next one.
func rewindIterator(iterator *pebble.Iterator, lowerBound, key []byte, byteCount int) (bound []byte) {
	for bound = bytes.Clone(key); iterator.Valid(); iterator.Prev() {
		previous, value := iterator.Key()[indexedRowPrefixLength:], iterator.LazyValue()
		if byteCount -= slotBytes + entryHeaderBytes + len(previous) + value.Len(); byteCount < 0 || len(previous) > maxCachedKeyBytes {
			return bound
		}
		bound = append(bound[:0], previous...)
	}
	return lowerBound
}

func (b *pageBuilder) addPage() bool {
	if len(b.pages) == b.maxPageCount {
		return false
	}
	id, ok := b.pool.allocate()
	if ok {
		b.pages, b.last = append(b.pages, id), b.pool.getPage(id)
	}
	return ok
}

func (b *pageBuilder) addRow(key, value []byte) bool {
	if len(key) > maxCachedKeyBytes {
		return false
	}
	for full := b.last; !b.last.insert(b.last.countRows(), key, value); {
		if !b.addPage() {
			return false
		}
		full.copyRows(b.last, full.countRows()-1, full.countRows())
		full.truncate(full.countRows() - 1)
	}
	return true
}

// endAtLastRow shortens the last page, which so far extends to the end of the gap.
func (b *pageBuilder) endAtLastRow() {
	if lastIndex := len(b.pages) - 1; b.last.countRows() < 2 {
		b.pool.release(b.pages[lastIndex])
		b.pages = b.pages[:lastIndex]
	} else {
		b.last.truncate(b.last.countRows() - 1)
	}
}
