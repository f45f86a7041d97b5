package storage

import (
	"regionsql/internal/base/keylist"
	"regionsql/internal/kvkey"
)

// cacheableKeys contains the span of every page.
var cacheableKeys = kvkey.PrefixSpan(nil)

// pageDirectory orders the disjoint pages of one index by their start.
type pageDirectory struct {
	pool *pagePool
	keylist.List[pageID]
}

func newPageDirectory(pool *pagePool) pageDirectory {
	return pageDirectory{pool, keylist.New(func(id pageID) []byte { return pool.getPage(id).getStart() })}
}

// findFloor returns the last page that starts at or below target, or nil. It prefetches the page's slots.
func (d *pageDirectory) findFloor(target keylist.Position) *page {
	id, found := d.FindFloor(target)
	if !found {
		return nil
	}
	floor := d.pool.getPage(id)
	floor.prefetchSlots()
	return floor
}

// findCovering returns the page that contains target, or nil.
func (d *pageDirectory) findCovering(target keylist.Position) *page {
	if floor := d.findFloor(target); floor != nil && !target.IsAtOrAbove(floor.getEnd()) {
		return floor
	}
	return nil
}

// findGap returns the span from the end of target's floor to the start of the next page. It aliases them.
func (d *pageDirectory) findGap(target keylist.Position) kvkey.Span {
	gap := cacheableKeys
	if floor := d.findFloor(target); floor != nil {
		gap.Start = floor.getEnd()
	}
	d.ScanBlocks(gap.Start, gap.End, false, func(later []pageID) bool {
		gap.End = d.pool.getPage(later[0]).getStart()
		return false
	})
	return gap
}
