package witness

import (
	"cmp"
	"fmt"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/storage/wal"
)

// A frame is a sequence of records, each preceded by its kind. It ends with a stateRecord for each group that it
// changes. The last stateRecord of a group says which of its entries are valid.
const (
	kindEntries byte = iota
	kindState
)

type entriesRecord struct {
	group         clusterid.GroupID
	previousIndex uint64
	entries       [][]byte
	// closed is Range.Closed as of the last of entries.
	closed hlc.Timestamp
}

func (r *entriesRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.group)
	codec.Uint(c, &r.previousIndex)
	codec.Slice(c, &r.entries, codec.Bytes)
	codec.Int(c, &r.closed)
}

func (r *entriesRecord) getLastIndex() uint64 { return r.previousIndex + uint64(len(r.entries)) }

// stateRecord without ranges deletes the group's earlier records.
type stateRecord struct {
	group         clusterid.GroupID
	leaderTerm    uint64
	committedTerm uint64
	ranges        []Range
}

func (r *stateRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.group)
	codec.Uint(c, &r.leaderTerm)
	codec.Uint(c, &r.committedTerm)
	codec.Messages(c, &r.ranges)
}

// Code implements codec.Message.
func (r *Range) Code(c *codec.Codec) {
	codec.Uint(c, &r.FirstIndex)
	codec.Uint(c, &r.LastIndex)
	codec.Int(c, &r.Closed)
	codec.Bool(c, &r.IsContiguous)
}

// storeReplay rebuilds the index of a Store from its frames.
type storeReplay struct {
	*Store
	// previousIndexes has the entriesRecord.previousIndex of each batch.
	previousIndexes map[batchEnd]uint64
}

type batchEnd struct {
	group     clusterid.GroupID
	lastIndex uint64
}

// replayFrame leaves the batches in the order of the frames, which finishReplay corrects.
func (s storeReplay) replayFrame(position wal.Position, frame []byte) (err error) {
	for rest := frame; len(rest) > 0; {
		kind, encoded := rest[0], rest[1:]
		switch kind {
		case kindEntries:
			var record entriesRecord
			rest, err = codec.DecodePrefix(encoded, &record)
			log := s.getOrCreateLog(record.group)
			s.previousIndexes[batchEnd{record.group, record.getLastIndex()}] = record.previousIndex
			log.batches = append(log.batches, batch{
				record.getLastIndex(), position, uint32(len(frame) - len(encoded)), uint32(len(encoded) - len(rest)),
			})
		case kindState:
			var record stateRecord
			rest, err = codec.DecodePrefix(encoded, &record)
			log := s.getOrCreateLog(record.group)
			if log.synced, log.stateSequence = record, position.Sequence; len(record.ranges) == 0 {
				delete(s.logs, record.group)
			}
		default:
			return fmt.Errorf("%w: unknown record kind %d", wal.ErrCorrupt, kind)
		}
		if err != nil {
			return fmt.Errorf("%w: record of kind %d: %w", wal.ErrCorrupt, kind, err)
		}
	}
	return nil
}

func (s storeReplay) finishReplay() error {
	for group, log := range s.logs {
		if len(log.synced.ranges) == 0 {
			return fmt.Errorf("%w: group %d has entries but no state record", wal.ErrCorrupt, group)
		}
		replayed := log.batches
		slices.SortStableFunc(replayed, func(a, b batch) int { return cmp.Compare(a.lastIndex, b.lastIndex) })
		log.batches, log.accepted = nil, log.synced.clone()
		for _, next := range replayed {
			log.putBatch(next)
		}
		log.dropReleasedBatches()
		if err := s.verifyRanges(log); err != nil {
			return err
		}
	}
	return nil
}

// verifyRanges detects the loss of the oldest files, which the write-ahead log cannot tell from a truncation.
func (s storeReplay) verifyRanges(log *groupLog) error {
	group := log.synced.group
	for _, retained := range log.synced.ranges {
		for index := retained.FirstIndex; index <= retained.LastIndex; {
			position, _ := log.findBatch(index)
			if position == len(log.batches) || s.previousIndexes[batchEnd{group, log.batches[position].lastIndex}] >= index {
				return fmt.Errorf("%w: no file has entry %d of group %d", wal.ErrCorrupt, index, group)
			}
			index = log.batches[position].lastIndex + 1
		}
	}
	return nil
}

func (r *stateRecord) clone() stateRecord {
	return stateRecord{r.group, r.leaderTerm, r.committedTerm, slices.Clone(r.ranges)}
}
