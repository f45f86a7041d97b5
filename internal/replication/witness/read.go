package witness

import (
	"errors"
	"fmt"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/storage/wal"
)

// ErrNotRetained reports an entry that is released, in a gap, or not yet synced.
var ErrNotRetained = errors.New("the witness does not have the entry")

// Read returns consecutive synced entries of group from firstIndex: at least one, and about maxBytes unless their
// range ends first. An entry without data is nil. The timestamp, unless zero, is closed at the last entry.
func (s *Store) Read(group clusterid.GroupID, firstIndex uint64, maxBytes int) ([][]byte, hlc.Timestamp, error) {
	batches := s.listBatches(group, firstIndex, maxBytes)
	for len(batches) > 0 {
		entries, closed, err := s.readEntries(batches, firstIndex)
		if err == nil {
			return entries, closed, nil
		}
		// Compact may have moved or released the batches meanwhile.
		previous := batches
		if batches = s.listBatches(group, firstIndex, maxBytes); slices.Equal(previous, batches[:min(len(previous), len(batches))]) {
			return nil, 0, fmt.Errorf("read entry %d of group %d: %w", firstIndex, group, err)
		}
	}
	return nil, 0, fmt.Errorf("%w: index %d of group %d", ErrNotRetained, firstIndex, group)
}

func (s *Store) listBatches(group clusterid.GroupID, firstIndex uint64, maxBytes int) (batches []batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	log := s.logs[group]
	if log == nil {
		return nil
	}
	rangeIndex := slices.IndexFunc(log.synced.ranges, func(r Range) bool {
		return r.FirstIndex <= firstIndex && firstIndex <= r.LastIndex
	})
	if rangeIndex < 0 {
		return nil
	}
	position, _ := log.findBatch(firstIndex)
	for _, next := range log.batches[position:] {
		batches = append(batches, next)
		if maxBytes -= int(next.size); maxBytes <= 0 || next.lastIndex == log.synced.ranges[rangeIndex].LastIndex {
			break
		}
	}
	return batches
}

func (s *Store) readEntries(batches []batch, firstIndex uint64) (entries [][]byte, closed hlc.Timestamp, _ error) {
	reader := s.file.NewReader()
	defer reader.Close()
	for _, next := range batches {
		record, err := readBatch(reader, next)
		if err != nil {
			return nil, 0, err
		}
		nextIndex := firstIndex + uint64(len(entries))
		if nextIndex <= record.previousIndex {
			return nil, 0, fmt.Errorf("%w: entry %d is missing", wal.ErrCorrupt, nextIndex)
		}
		entries, closed = append(entries, record.entries[nextIndex-record.previousIndex-1:]...), record.closed
	}
	return entries, closed, nil
}

func readBatch(reader *wal.Reader, location batch) (record entriesRecord, _ error) {
	payload, err := reader.ReadFrame(location.frame)
	if err == nil {
		err = codec.Decode(payload[location.offset:][:location.size], &record)
	}
	return record, err
}
