package txn

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sort"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// mergedFileCount files of one level are merged into one of the next.
const mergedFileCount = 8

// spilledWrites is the writeBuffer of a bulk transaction. Each time its recent entries outgrow their budget, they
// become a sorted file. A read merges the files that may have its keys.
type spilledWrites struct {
	engine *storage.Engine
	// recent has the entries from the position recentStart on.
	recent                      writeBuffer
	recentStart                 int
	recentBytes, maxRecentBytes int
	// spilledColumns has, for some keys of recent, the columns that their entries in files change. Without it each lookup of
	// a key that is written again and again would read all its entries.
	spilledColumns map[string]kvrow.ColumnSet
	// The levels of files never increase along the list.
	files []*spillFile
	// discarded has the positions below recentStart that were rolled back. It is sorted and disjoint.
	discarded []positionRange
	// covered has every written key. It answers most lookups, as large writes tend to be ordered.
	covered kvkey.Cover
	// hasGrowth is set once isGrowth has held for a write.
	hasGrowth bool
	// err is the first I/O error. It fails the transaction.
	err error
}

type positionRange struct{ first, end int }

// newSpilledWrites moves the entries of buffer to a file.
func newSpilledWrites(buffer *writeBuffer, engine *storage.Engine, maxRecentBytes int) *spilledWrites {
	s := &spilledWrites{engine: engine, recent: *buffer, maxRecentBytes: maxRecentBytes}
	for i := range buffer.entries {
		s.recordWrite(&buffer.entries[i].Write)
	}
	s.flushRecent()
	return s
}

func (s *spilledWrites) getPosition() int { return s.recentStart + len(s.recent.entries) }

func (s *spilledWrites) add(write protocol.Write) {
	added := bufferedWrite{Write: write}
	s.recent.add(added)
	s.recordWrite(&write)
	if s.recentBytes += added.getSize(); s.recentBytes > s.maxRecentBytes {
		s.flushRecent()
	}
}

func (s *spilledWrites) recordWrite(write *protocol.Write) {
	s.covered.Add(write.Key)
	s.hasGrowth = s.hasGrowth || isGrowth(write)
}

func (s *spilledWrites) flushRecent() {
	entries, spilled := s.recent.entries, new(spilledEntry)
	s.addFile(0, func(yield func(*spilledEntry) bool) {
		for latest := range kvkey.IterateSpan(&s.recent.latest, storage.AllKeys, false) {
			for index := latest; index >= 0; index = entries[index].previous {
				spilled.position, spilled.Write = s.recentStart+index, entries[index].Write
				if !yield(spilled) {
					return
				}
			}
		}
	})
	s.recentStart, s.recentBytes = s.getPosition(), 0
	clear(entries)
	s.spilledColumns = map[string]kvrow.ColumnSet{}
	s.recent = writeBuffer{entries: entries[:0]}
	for first := len(s.files) - mergedFileCount; first >= 0 && s.err == nil; first = len(s.files) - mergedFileCount {
		merged := slices.Clone(s.files[first:])
		if merged[0].level != merged[mergedFileCount-1].level {
			return
		}
		s.files = s.files[:first]
		s.addFile(merged[0].level+1, newFileMerger(s.openCursors(merged, storage.AllKeys, false), false).listEntries)
		s.err = errors.Join(s.err, closeFiles(merged))
	}
}

func (s *spilledWrites) addFile(level int, entries iter.Seq[*spilledEntry]) {
	if s.err != nil {
		return
	}
	file := &spillFile{level: level}
	if file.TemporaryFile, s.err = s.engine.CreateTemporaryFile(); s.err == nil {
		s.files = append(s.files, file)
		err := file.writeEntries(entries)
		s.err = errors.Join(s.err, err)
	}
}

func (s *spilledWrites) close() error { return closeFiles(s.files) }

func closeFiles(files []*spillFile) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// discard hides the entries from position on.
func (s *spilledWrites) discard(position int) {
	s.recentBytes -= s.recent.truncate(max(position-s.recentStart, 0))
	if position < s.recentStart {
		clear(s.spilledColumns)
		s.discarded = append(s.discarded[:s.countDiscardedBefore(position)], positionRange{position, s.recentStart})
	}
}

func (s *spilledWrites) isDiscarded(position int) bool {
	count := s.countDiscardedBefore(position + 1)
	return count > 0 && position < s.discarded[count-1].end
}

// countDiscardedBefore returns the number of discarded ranges that start below position.
func (s *spilledWrites) countDiscardedBefore(position int) int {
	return sort.Search(len(s.discarded), func(i int) bool { return s.discarded[i].first >= position })
}

// find returns the net effect of the entries of key before position, or nil.
func (s *spilledWrites) find(key []byte, position int) *bufferedWrite {
	point := kvkey.Span{Start: key}
	if !s.covered.Overlaps(point) {
		return nil
	}
	recent := s.recent.find(key, max(position-s.recentStart, 0))
	if changed, isKnown := s.spilledColumns[string(key)]; isKnown && recent != nil {
		combined := &bufferedWrite{Write: recent.Write, previous: -1}
		combined.Changed |= changed
		return combined
	}
	var net *spilledEntry
	for _, file := range s.files {
		if !file.mayOverlap(point) {
			continue
		}
		for cursor := file.openCursor(point, false, &s.err); cursor.entry != nil; cursor.advance() {
			net = s.addToNetEffect(net, cursor.entry, position)
		}
	}
	if recent != nil && net != nil {
		s.spilledColumns[string(key)] = net.Changed
	}
	return combineWrites(net, recent)
}

// addToNetEffect returns the net effect of net, which may be nil, and entry, unless that is invisible at position.
func (s *spilledWrites) addToNetEffect(net, entry *spilledEntry, position int) *spilledEntry {
	switch {
	case entry.position >= position || s.isDiscarded(entry.position):
		return net
	case net == nil:
		return entry
	case net.position > entry.position:
		net, entry = entry, net
	}
	combined := *entry
	combined.Changed |= net.Changed
	return &combined
}

// combineWrites returns the net effect of a key's entries in the files and of its recent ones. Either may be nil.
// The result has no previous entry.
func combineWrites(spilled *spilledEntry, recent *bufferedWrite) *bufferedWrite {
	switch {
	case recent == nil && spilled != nil:
		return &spilled.bufferedWrite
	case recent == nil || spilled == nil && recent.previous < 0:
		return recent
	}
	combined := &bufferedWrite{Write: recent.Write, previous: -1}
	if spilled != nil {
		combined.Changed |= spilled.Changed
	}
	return combined
}

// listInSpan iterates in scan order over the net effect of each key's entries before position.
func (s *spilledWrites) listInSpan(span kvkey.Span, reverse bool, position int) iter.Seq[*bufferedWrite] {
	return func(yield func(*bufferedWrite) bool) {
		if position == 0 || !s.covered.Overlaps(span) {
			return
		}
		order, files := protocol.Cursor{Reverse: reverse}, newFileMerger(s.openCursors(s.files, span, reverse), reverse)
		// yieldKey consumes the entries of key in the files.
		yieldKey := func(key []byte, recent *bufferedWrite) bool {
			var net *spilledEntry
			for ; files.entry != nil && bytes.Equal(files.entry.Key, key); files.advance() {
				net = s.addToNetEffect(net, files.entry, position)
			}
			combined := combineWrites(net, recent)
			return combined == nil || yield(combined)
		}
		for recent := range s.recent.listInSpan(span, reverse, max(position-s.recentStart, 0)) {
			for files.entry != nil && order.Precedes(files.entry.Key, recent.Key) {
				if !yieldKey(files.entry.Key, nil) {
					return
				}
			}
			if !yieldKey(recent.Key, recent) {
				return
			}
		}
		for files.entry != nil && yieldKey(files.entry.Key, nil) {
		}
	}
}

func (s *spilledWrites) openCursors(files []*spillFile, span kvkey.Span, reverse bool) (cursors []*spillCursor) {
	for _, file := range files {
		if file.mayOverlap(span) {
			cursors = append(cursors, new(file.openCursor(span, reverse, &s.err)))
		}
	}
	return cursors
}
