package storage

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"regionsql/internal/base/memory"
)

// pageID is an index into pagePool.pages.
type pageID uint32

// pagePool is the memory of the page cache. It lies outside the Go heap, so it is neither scanned
// nor counted towards the collector's goal.
type pagePool struct {
	memory []byte
	pages  []page
	// owners has the index whose directory lists each page. An element changes under that index's latch.
	owners    []atomic.Pointer[cachedIndex]
	clockHand atomic.Uint64

	mutex sync.Mutex
	// The free pages are those in released, and those from usedCount on.
	released  []pageID
	usedCount int
	// prefaultedBytes is the length of the part of memory that prefaultAhead has covered.
	prefaultedBytes int
}

func newPagePool(sizeBytes int) (*pagePool, error) {
	pageCount := sizeBytes / pageBytes
	memory, err := unix.Mmap(-1, 0, pageCount*int(unsafe.Sizeof(page{})), unix.PROT_READ|unix.PROT_WRITE,
		unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("allocate a page cache of %d bytes: %w", sizeBytes, err)
	}
	return &pagePool{
		memory: memory,
		pages:  unsafe.Slice((*page)(unsafe.Pointer(unsafe.SliceData(memory))), pageCount),
		owners: make([]atomic.Pointer[cachedIndex], pageCount),
	}, nil
}

func (p *pagePool) close() error { return unix.Munmap(p.memory) }

func (p *pagePool) getPage(id pageID) *page { return &p.pages[id] }

func (p *pagePool) countFree() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.released) + len(p.pages) - p.usedCount
}

// prefaultAhead keeps the pages that are allocated next in memory, so that no split faults under its latch.
func (p *pagePool) prefaultAhead() {
	const stepBytes = 4 << 20
	p.mutex.Lock()
	start, usedBytes := p.prefaultedBytes, p.usedCount*int(unsafe.Sizeof(page{}))
	// A nearly empty cache takes no memory.
	if usedBytes >= stepBytes && usedBytes+stepBytes > start {
		p.prefaultedBytes = min(start+stepBytes, len(p.memory))
	}
	region := p.memory[start:p.prefaultedBytes]
	p.mutex.Unlock()
	if len(region) > 0 {
		memory.Prefault(region)
	}
}

// allocate returns a free page, if there is one.
func (p *pagePool) allocate() (id pageID, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.released) - 1; last >= 0 {
		id, p.released = p.released[last], p.released[:last]
		return id, true
	}
	if p.usedCount == len(p.pages) {
		return 0, false
	}
	p.usedCount++
	return pageID(p.usedCount - 1), true
}

// release frees pages that no directory lists.
func (p *pagePool) release(ids ...pageID) {
	for _, id := range ids {
		p.owners[id].Store(nil)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.released = append(p.released, ids...)
}

// evict frees a page that has not been read since the clock hand last passed it. The caller holds no latch.
func (p *pagePool) evict() {
	for range 2 * len(p.pages) {
		id := pageID(p.clockHand.Add(1) % uint64(len(p.pages)))
		if owner := p.owners[id].Load(); owner != nil && !p.getPage(id).isReferenced.Swap(false) && owner.evict(id) {
			return
		}
	}
}
