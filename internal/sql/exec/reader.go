package exec

import (
	"bytes"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

const (
	// maxRequestSpans bounds the spans or keys of one storage request.
	maxRequestSpans = 4096
	// The spans of a request share maxRequestRows, but each may return minPageRows.
	maxRequestRows = 8192
	minPageRows    = 32
)

func sharePageRows(scans []kv.Scan) {
	for i := range scans {
		scans[i].Limit = min(scans[i].Limit, max(minPageRows, maxRequestRows/len(scans)))
	}
}

// indexReader reads the spans of a TableRead for a batch of outer rows, with as few storage
// requests as possible, and yields the entries group by group. A group is one span in all homes.
type indexReader struct {
	spanBuilder
	read *TableRead
	// scans also represents point reads, each as a finished scan of at most one pair.
	scans []kv.Scan
	pages []page
	// groupBounds holds the index in scans at which each group starts, followed by len(scans).
	groupBounds []int
	// The first page of each group below fetchedGroups has been requested.
	group, fetchedGroups int
	// rowGoal is the number of entries that the consumer still expects to read from one group.
	rowGoal int
	// spanLimit and primaryRowLimit bound the keys of a request once rows have been too large (wide_rows.go).
	spanLimit, primaryRowLimit int
	predicates                 readPredicates
	// tokens is nil unless the index is inverted.
	tokens *tokenReader

	cache     rowCache
	keys      [][]byte
	rows      []kvrow.Row
	positions []int
	keyBytes  []byte
}

// page is the reader's state for the Pairs of one scan.
type page struct {
	position, byteCount int
	// isExcluded is set if the HomeRule has found that the scan's home has no such entries.
	isExcluded bool
	// primaryRows is parallel to a prefix of Pairs if the read needs the primary index as well.
	primaryRows []kvrow.Row
}

func (r *indexReader) reset(rowGoal int) {
	r.spanBuilder.reset()
	if r.predicates.execution != r.s.root.execution {
		r.predicates = readPredicates{}
	}
	r.scans, r.groupBounds = r.scans[:0], append(r.groupBounds[:0], 0)
	r.group, r.fetchedGroups, r.rowGoal, r.spanLimit = 0, 0, rowGoal, maxRequestSpans
}

// addGroups adds the spans of the current outer row, and returns the number of groups so far.
func (r *indexReader) addGroups() (groupCount int, err error) {
	if err := r.build(); err != nil {
		return 0, err
	}
	if r.tokens != nil && len(r.spans) > 0 {
		r.spans = r.tokens.listGroupSpans()
	}
	index := len(r.scans)
	r.scans = resizeSlice(r.scans, index+len(r.spans)*len(r.homes))
	r.pages = resizeSlice(r.pages, len(r.scans))
	for _, span := range r.spans {
		for _, home := range r.homes {
			r.scans[index] = kv.Scan{
				Span: r.locate(span, home), Reverse: r.access.IsReverse, Pairs: r.scans[index].Pairs[:0],
				Done: r.access.IsPoint,
			}
			r.pages[index].byteCount, r.pages[index].isExcluded = 0, false
			index++
		}
		r.groupBounds = append(r.groupBounds, index)
	}
	return len(r.groupBounds) - 1, nil
}

// next decodes the next entry of the groups below groupLimit.
func (r *indexReader) next(groupLimit int) (bool, error) {
	if r.predicates.execution != 0 && r.predicates.settingsVersion != r.s.root.SettingsVersion {
		r.followSettings()
	}
	for r.group < groupLimit {
		index, err := r.selectScan()
		if err != nil {
			return false, err
		}
		if index < 0 {
			r.skipTo(r.group + 1)
			continue
		}
		page, row := &r.pages[index], r.s.Slots[r.read.FirstSlot:]
		if r.read.primaryDecoder != nil && page.position == len(page.primaryRows) {
			if err := r.getNextPrimaryRows(page, r.scans[index].Pairs); err != nil {
				return false, err
			}
		}
		pair := &r.scans[index].Pairs[page.position]
		page.position++
		if r.read.primaryDecoder != nil {
			primaryRow := page.primaryRows[page.position-1]
			if primaryRow == nil {
				continue // SKIP LOCKED
			}
			if err := r.read.primaryDecoder.Decode(pair.Key, primaryRow, row); err != nil {
				return false, err
			}
		}
		if r.read.Lock != kv.NoLock && r.read.RowGoal != nil {
			r.rowGoal--
		}
		return yieldRow(r.read.decoder.Decode(pair.Key, pair.Row, row))
	}
	return false, nil
}

// skipTo abandons the groups below group, and frees their pages unless they are small.
func (r *indexReader) skipTo(group int) {
	if r.account.byteCount > maxPooledBytes {
		for i := r.groupBounds[r.group]; i < r.groupBounds[group]; i++ {
			r.account.shrink(r.s, r.pages[i].byteCount)
			r.pages[i].byteCount = 0
			clear(r.scans[i].Pairs)
			clear(r.pages[i].primaryRows)
		}
	}
	r.group = group
}

// selectScan returns the scan that holds the next entry of the current group, or -1.
func (r *indexReader) selectScan() (int, error) {
	start, end := r.groupBounds[r.group], r.groupBounds[r.group+1]
	if r.group >= r.fetchedGroups {
		if err := r.fetchFirstPages(); err != nil {
			return -1, err
		}
	}
	if r.access.IsOrdered && end-start > 1 {
		return r.selectFirstInOrder(start, end)
	}
	for {
		isDone := true
		for i := start; i < end; i++ {
			if r.pages[i].position < len(r.scans[i].Pairs) {
				return i, nil
			}
			isDone = isDone && r.scans[i].Done
		}
		if isDone {
			return -1, nil
		}
		if err := r.fetchNextPages(start, end); err != nil {
			return -1, err
		}
	}
}

func (r *indexReader) selectFirstInOrder(start, end int) (int, error) {
	first, firstKey := -1, []byte(nil)
	for i := start; i < end; i++ {
		scan, page := &r.scans[i], &r.pages[i]
		for page.position == len(scan.Pairs) && !scan.Done {
			if err := r.fetchNextPages(i, i+1); err != nil {
				return -1, err
			}
		}
		if page.position < len(scan.Pairs) {
			key := scan.Pairs[page.position].Key
			if first < 0 || r.precedes(key, firstKey) != r.access.IsReverse {
				first, firstKey = i, key
			}
		}
	}
	return first, nil
}

// precedes compares the keys of two homes.
func (r *indexReader) precedes(a, b []byte) bool {
	if r.access.IsRegionFirst {
		return r.s.Regions[kvkey.GetPartition(a).Home-1] < r.s.Regions[kvkey.GetPartition(b).Home-1]
	}
	return bytes.Compare(a[kvkey.IndexPrefixLength:], b[kvkey.IndexPrefixLength:]) < 0
}

// fetchNextPages continues scans[start:end]. Pages grow unless that would lock surplus rows.
func (r *indexReader) fetchNextPages(start, end int) error {
	if r.read.Lock == kv.NoLock {
		r.rowGoal = min(r.rowGoal, maxRequestRows) * batchGrowth
	}
	if r.s.getReport(r.read).stopScan(r) {
		return nil
	}
	return r.fetch([]int{start, end})
}

// getLockPolicy leaves the lock to LockRows while a ReadView is active, because a locking read returns the rows
// of commits after the view's snapshot.
func (r *indexReader) getLockPolicy() kv.LockPolicy {
	if r.read.DefersLockInView && r.s.ReadView != nil {
		return kv.NoLock
	}
	return r.read.Lock
}

// locksFirstRows reports whether the reader waits for the locks of a limited number of rows that it finds in a secondary index.
func (r *indexReader) locksFirstRows() bool {
	return r.getLockPolicy() == kv.LockWait && r.read.RowGoal != nil && r.read.primaryDecoder != nil && !r.access.IsPoint
}

// fetch replaces the pages of the groups between bounds.
func (r *indexReader) fetch(bounds []int) (err error) {
	start, end := bounds[0], bounds[len(bounds)-1]
	scans, pages := r.scans[start:end], r.pages[start:end]
	isRead := func(i int) bool { return !scans[i].Done || r.access.IsPoint && !pages[i].isExcluded }
	getKey := func(i int) ([]byte, bool) { return scans[i].Span.Start, isRead(i) }
	if err := r.s.announceRead(len(scans), getKey); err != nil {
		return err
	}
	options := kv.ReadOptions{Columns: r.read.decoder.Columns, IsUntracked: r.read.IsUntracked, Memory: r.s.RowMemory}
	if r.read.HasResidual {
		r.encodePredicates()
		options.Predicate = r.predicates.entries
	}
	if r.read.primaryDecoder == nil {
		options.Lock, options.AllowsHolds = r.getLockPolicy(), r.access.IsPoint
	} else if r.read.Lock == kv.NoLock {
		options.Join = &r.read.join
	}
	if r.access.IsPoint && len(bounds) > 2 {
		options.MaxBytes = r.s.getMaxRequestBytes()
	}
	switch {
	case !r.access.IsPoint:
		for i := range scans {
			scans[i].Limit = max(1, r.rowGoal)
			if r.read.primaryDecoder != nil {
				scans[i].Limit = min(scans[i].Limit, maxBatchRows)
			}
			if r.locksFirstRows() {
				scans[i].Limit = widenQueueBatch(r.s, scans[i].Limit)
			}
		}
		sharePageRows(scans)
		if r.tokens.isMerging() {
			err = r.mergeTokens(start, scans, options)
		} else {
			err = r.s.Txn.Scan(r.s.Ctx, scans, options)
		}
	case r.access.IsLocalFirst() && !r.usesHomeRule():
		err = r.getLocalFirst(scans, options)
	default:
		err = r.getPoints(scans, options, isRead)
	}
	if err == nil && r.read.primaryDecoder != nil {
		err = r.getPrimaryRows(scans, pages)
	}
	if err != nil {
		return err
	}
	return r.startPages(scans, pages)
}

// startPages rewinds pages and charges them to the memory budget in place of their predecessors.
func (r *indexReader) startPages(scans []kv.Scan, pages []page) error {
	const pairOverhead = 48
	growth := 0
	for i := range scans {
		byteCount := countRowBytes(pages[i].primaryRows)
		for _, pair := range scans[i].Pairs {
			byteCount += pairOverhead + len(pair.Key) + len(pair.Row)
		}
		growth += byteCount - pages[i].byteCount
		pages[i].position, pages[i].byteCount = 0, byteCount
	}
	return r.account.grow(r.s, growth)
}

// getPoints reads the keys of the scans that isSelected accepts.
func (r *indexReader) getPoints(scans []kv.Scan, options kv.ReadOptions, isSelected func(index int) bool) error {
	r.keys, r.positions = r.keys[:0], r.positions[:0]
	for i := range scans {
		if isSelected(i) {
			r.keys, r.positions = append(r.keys, scans[i].Span.Start), append(r.positions, i)
		}
	}
	if err := r.getKeys(options); err != nil {
		return err
	}
	for i, row := range r.rows {
		scan, key := &scans[r.positions[i]], r.keys[i]
		scan.Pairs = scan.Pairs[:0]
		if row == nil {
			continue
		}
		if r.read.aliasesKeys {
			key = r.s.RowMemory.Clone(key)
		}
		scan.Pairs = append(scan.Pairs, kv.Pair{Key: key, Row: row})
	}
	return nil
}

// getKeys reads r.keys into r.rows.
func (r *indexReader) getKeys(options kv.ReadOptions) error {
	r.rows = resizeSlice(r.rows, len(r.keys))
	if len(r.keys) == 0 {
		return nil
	}
	if r.read.Lock == kv.NoLock && r.access.IsPoint && r.cache.shouldServe(r.s, len(r.keys)) {
		return r.cache.getRows(r.s, r.keys, options, r.rows)
	}
	return r.s.Txn.Get(r.s.Ctx, r.keys, options, r.rows)
}

// readPrimaryRows reads the table rows of the entries in scans into r.rows.
func (r *indexReader) readPrimaryRows(scans []kv.Scan) error {
	primary, row := r.access.Index.Layout.Primary(), r.s.Slots[r.read.FirstSlot:]
	r.keys, r.keyBytes = r.keys[:0], r.keyBytes[:0]
	for i := range scans {
		for _, pair := range scans[i].Pairs {
			if err := r.read.primaryKeyDecoder.Decode(pair.Key, pair.Row, row); err != nil {
				return err
			}
			start := len(r.keyBytes)
			r.keyBytes = primary.AppendKey(r.keyBytes, kvkey.GetPartition(pair.Key).Home, row)
			r.keys = append(r.keys, slices.Clip(r.keyBytes[start:]))
		}
	}
	if len(r.keys) >= minFilteredLookupKeys {
		r.encodePredicates()
	}
	options := kv.ReadOptions{
		Columns: r.read.primaryDecoder.Columns, Lock: r.getLockPolicy(), IsUntracked: r.read.IsUntracked,
		Memory: r.s.RowMemory, Predicate: r.predicates.primaryRows, LocksFirstRows: r.locksFirstRows(),
	}
	if len(r.keys) > 1 {
		options.MaxBytes = r.s.getMaxRequestBytes()
	}
	return r.getKeys(options)
}
