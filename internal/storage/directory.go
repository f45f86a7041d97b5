package storage

import (
	"encoding/binary"
	"slices"
	"sort"
)

const maxBlockEntries = 64

// pageDirectory orders the disjoint pages of one index by their start. It has two levels of arrays
// without pointers: a lookup costs about two cache misses, against six in a general B-tree.
type pageDirectory struct {
	pool *pagePool
	// No block is empty, and firstEntries[i] repeats blocks[i][0].
	firstEntries []directoryEntry
	blocks       [][]directoryEntry
}

type directoryEntry struct {
	abbreviatedStart uint64
	page             pageID
}

func abbreviateKey(key []byte) uint64 {
	var leading [8]byte
	copy(leading[:], key)
	return binary.BigEndian.Uint64(leading[:])
}

// locate returns the block in which target falls, and the number of its pages that start at or
// below target. That is zero only below the first page. The directory must not be empty.
func (d *pageDirectory) locate(target position) (block, count int) {
	abbreviated := abbreviateKey(target.key)
	startsAbove := func(entry directoryEntry) bool {
		return entry.abbreviatedStart > abbreviated ||
			entry.abbreviatedStart == abbreviated && !target.isAtOrAbove(d.pool.getPage(entry.page).getStart())
	}
	block = sort.Search(len(d.blocks)-1, func(i int) bool { return startsAbove(d.firstEntries[i+1]) })
	entries := d.blocks[block]
	for count < len(entries) && entries[count].abbreviatedStart < abbreviated {
		count++
	}
	if rest := entries[count:]; len(rest) > 0 && rest[0].abbreviatedStart == abbreviated {
		count += sort.Search(len(rest), func(i int) bool { return startsAbove(rest[i]) })
	}
	return block, count
}

// findFloor returns the last page that starts at or below target, or nil.
func (d *pageDirectory) findFloor(target position) *page {
	if len(d.blocks) > 0 {
		if block, count := d.locate(target); count > 0 {
			return d.pool.getPage(d.blocks[block][count-1].page)
		}
	}
	return nil
}

// findCovering returns the page that contains target, or nil.
func (d *pageDirectory) findCovering(target position) *page {
	if floor := d.findFloor(target); floor != nil && !target.isAtOrAbove(floor.getEnd()) {
		return floor
	}
	return nil
}

// findNext returns the first page that starts above target, or nil.
func (d *pageDirectory) findNext(target position) *page {
	if len(d.blocks) == 0 {
		return nil
	}
	switch block, count := d.locate(target); {
	case count < len(d.blocks[block]):
		return d.pool.getPage(d.blocks[block][count].page)
	case block+1 < len(d.blocks):
		return d.pool.getPage(d.firstEntries[block+1].page)
	}
	return nil
}

// insert adds a page that overlaps no other.
func (d *pageDirectory) insert(id pageID) {
	start := d.pool.getPage(id).getStart()
	added := directoryEntry{abbreviateKey(start), id}
	if len(d.blocks) == 0 {
		d.firstEntries, d.blocks = []directoryEntry{added}, [][]directoryEntry{{added}}
		return
	}
	block, count := d.locate(position{key: start})
	entries := slices.Insert(d.blocks[block], count, added)
	if len(entries) == maxBlockEntries {
		upper := slices.Clone(entries[maxBlockEntries/2:])
		entries = entries[:maxBlockEntries/2]
		d.firstEntries, d.blocks = slices.Insert(d.firstEntries, block+1, upper[0]), slices.Insert(d.blocks, block+1, upper)
	}
	d.firstEntries[block], d.blocks[block] = entries[0], entries
}

// remove takes out a page that is present.
func (d *pageDirectory) remove(removed *page) pageID {
	block, count := d.locate(position{key: removed.getStart()})
	id := d.blocks[block][count-1].page
	if entries := slices.Delete(d.blocks[block], count-1, count); len(entries) > 0 {
		d.firstEntries[block], d.blocks[block] = entries[0], entries
	} else {
		d.firstEntries, d.blocks = slices.Delete(d.firstEntries, block, block+1), slices.Delete(d.blocks, block, block+1)
	}
	return id
}
