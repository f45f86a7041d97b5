package changelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// The log lies under index prefixes that no partition uses, like the chunks of bulk transactions:
//
//	blockPrefix | timestamp and key of the last change  ->  bytes in all earlier blocks (8) | changes
//	stateKey                                            ->  state
//
// A store with a state has every demanded change above RetainedAfter, through Captured or its flush timestamp,
// whichever is later. So an idle group writes nothing.
const internalHome clusterid.RegionID = 0xFF

var (
	blockPrefix = kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: internalHome}, 1, 0)
	blockSpan   = kvkey.PrefixSpan(blockPrefix)
	stateKey    = kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: internalHome}, 1, 1)
)

const (
	targetBlockBytes = 64 << 10
	blockHeaderBytes = 8
	// trimInterval spaces the range deletions, each of which slows Pebble's iterators until it is compacted.
	trimInterval = 10 * time.Second
)

type state struct {
	RetainedAfter hlc.Timestamp
	Captured      Position
	// LastChange is the timestamp of the last block, and ByteCount the size of all blocks so far.
	LastChange hlc.Timestamp
	ByteCount  uint64
}

func (s *state) Code(c *codec.Codec) {
	codec.Int(c, &s.RetainedAfter)
	s.Captured.Code(c)
	codec.Int(c, &s.LastChange)
	codec.Uint(c, &s.ByteCount)
}

// Source is the versions of a group. mvcc.Table implements it.
type Source interface {
	GetFlushed() hlc.Timestamp
	// CaptureChanges appends to changes some of those after a position, and returns the position after them.
	CaptureChanges(changes *Buffer, after Position, through hlc.Timestamp, getMode func(key []byte) Mode) (Position, error)
}

// Log is the change log of one replica. Its readers need no lock. Load, Unload and Update are writers of the store.
type Log struct {
	store *storage.GroupStore
	// changes and block belong to Update.
	changes Buffer
	block   []byte

	// mutex guards the following fields, which only the writer changes.
	mutex sync.Mutex
	state
	// isActive is set while the store has a state. Otherwise only RetainedAfter is set.
	isActive bool
	// confirmed is Demand.Confirmed of the last Update.
	confirmed hlc.Timestamp
	// generation increases before blocks disappear by other means than a rise of RetainedAfter.
	generation uint64
	// lacksSpace is set if the last Update captured nothing because of Step.HasDiskSpace.
	lacksSpace bool

	// isDiscardRequested is set from RequestDiscard until the next Update.
	isDiscardRequested atomic.Bool
}

// NewLog returns the unloaded log in store.
func NewLog(store *storage.GroupStore) *Log { return &Log{store: store} }

// Load reads the stored state. flushed is storage.State.FlushedThrough.
func (l *Log) Load(flushed hlc.Timestamp) error {
	row, _, err := l.store.BypassCache().Get(stateKey)
	if err != nil || row == nil {
		return err
	}
	var loaded state
	if err := codec.Decode(row, &loaded); err != nil {
		return fmt.Errorf("%w: the state of a change log: %v", storage.ErrCorrupt, err)
	}
	if loaded.Captured.GetResolved() < flushed {
		loaded.Captured = Position{Timestamp: flushed}
	}
	l.publish(loaded, true)
	return nil
}

// Unload makes the log refuse reads.
func (l *Log) Unload() { l.publish(state{}, false) }

func (l *Log) publish(next state, isActive bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isActive && !isActive {
		l.generation++
		l.lacksSpace = false
	}
	l.state, l.isActive = next, isActive
}

// Step is the input of one Update.
type Step struct {
	Demand
	// DemandKnownThrough is the timestamp through which Demand reflects the global log.
	DemandKnownThrough hlc.Timestamp
	// Through is at most DemandKnownThrough. No version can arrive at or below it.
	Through          hlc.Timestamp
	SecondaryIndexes IndexSet
	// MaxBytes ends the step early, within a timestamp only if DividesCommits is set. A binary without
	// clusterversion.Version6 cannot resume at every such position.
	MaxBytes       int
	DividesCommits bool
	// HasDiskSpace, unless nil, must allow a step that reaches MaxBytes.
	HasDiskSpace func() bool
}

// Update captures and trims changes. It returns the timestamp beyond which source must not flush (S33).
func (l *Log) Update(source Source, step Step) (flushLimit hlc.Timestamp, err error) {
	flushed, discards := source.GetFlushed(), l.isDiscardRequested.Swap(false)
	switch {
	case step.DemandKnownThrough < flushed:
		return flushed, nil // The stored changes may be those of a feed that the node does not know yet.
	case step.Confirmed == 0:
		return step.DemandKnownThrough, l.deactivate(step.DemandKnownThrough)
	}
	batch, next := l.store.NewBatch(), l.state
	if start := max(flushed, step.Confirmed); !l.isActive {
		next = state{RetainedAfter: start, Captured: Position{Timestamp: start}}
	} else if discards {
		next.trimThrough(max(step.Confirmed, step.Through), batch)
	} else if next.Captured.GetResolved() < step.Confirmed || step.Confirmed.Sub(next.RetainedAfter) >= trimInterval {
		next.trimThrough(step.Confirmed, batch)
	}
	if err := l.commit(batch, next, step.Confirmed); err != nil {
		return 0, err
	}
	err = l.capture(source, step)
	return l.Captured.GetResolved(), err
}

func (l *Log) capture(source Source, step Step) (err error) {
	batch, next, lacksSpace := l.store.NewBatch(), l.state, false
	getMode := func(key []byte) Mode { return step.GetMode(key, step.SecondaryIndexes) }
	for next.Captured.GetResolved() < step.Through && !lacksSpace &&
		(batch.CountBytes() < step.MaxBytes || next.Captured.NextKey != nil && !step.DividesCommits) {
		batch.MaybeSpill(step.MaxBytes)
		l.changes.reset()
		if next.Captured, err = source.CaptureChanges(&l.changes, next.Captured, step.Through, getMode); err != nil {
			return errors.Join(err, batch.Discard())
		}
		l.appendBlocks(&next, batch)
		lacksSpace = batch.CountBytes() >= step.MaxBytes && step.HasDiskSpace != nil && !step.HasDiskSpace()
	}
	l.changes.reset()
	if cap(l.block) > maxReusedBufferBytes {
		l.block = nil
	}
	l.mutex.Lock()
	l.lacksSpace = lacksSpace
	l.mutex.Unlock()
	if lacksSpace {
		return batch.Discard()
	}
	return l.commit(batch, next, step.Confirmed)
}

// commit makes next the state of an active log. batch has the matching changes of its blocks.
func (l *Log) commit(batch *storage.Batch, next state, confirmed hlc.Timestamp) error {
	l.mutex.Lock()
	needsWrite := !l.isActive || next.RetainedAfter != l.RetainedAfter || next.ByteCount != l.ByteCount
	l.RetainedAfter, l.confirmed = next.RetainedAfter, confirmed // A reader checks it after its scan.
	l.mutex.Unlock()
	if needsWrite {
		batch.Put(stateKey, 0, codec.Append(nil, &next))
		if err := batch.Commit(); err != nil {
			return err
		}
	}
	l.publish(next, true)
	return nil
}

// RequestDiscard makes the next Update drop all changes so far, confirmed or not. Their readers get ErrTrimmed.
func (l *Log) RequestDiscard() { l.isDiscardRequested.Store(true) }

// GetUnconfirmedStart returns the timestamp above which feeds need the changes. hasChanges is false if there are none to discard.
func (l *Log) GetUnconfirmedStart() (confirmed hlc.Timestamp, hasChanges bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.confirmed, l.isActive && (l.lacksSpace || l.LastChange > max(l.confirmed, l.RetainedAfter))
}

// LacksSpace reports whether the log, and with it the flush, waits for disk space or for the end of its feeds.
func (l *Log) LacksSpace() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lacksSpace
}

func (s *state) trimThrough(confirmed hlc.Timestamp, batch *storage.Batch) {
	if s.LastChange > s.RetainedAfter {
		batch.DeleteSpan(kvkey.Span{Start: blockSpan.Start, End: getBlockKey(confirmed+1, nil)})
	}
	s.RetainedAfter = max(s.RetainedAfter, confirmed)
	if s.Captured.GetResolved() < confirmed {
		s.Captured = Position{Timestamp: confirmed}
	}
}

func (l *Log) deactivate(knownThrough hlc.Timestamp) error {
	wasActive := l.isActive
	l.publish(state{RetainedAfter: knownThrough}, false)
	if !wasActive {
		return nil
	}
	l.changes, l.block = Buffer{}, nil
	batch := l.store.NewBatch()
	batch.DeleteSpan(blockSpan)
	batch.Delete(stateKey)
	return batch.Commit()
}

func getBlockKey(timestamp hlc.Timestamp, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(slices.Clip(blockPrefix), uint64(timestamp)), key...)
}

func (l *Log) appendBlocks(next *state, batch *storage.Batch) {
	entries := l.changes.sortEntries()
	for len(entries) > 0 {
		var last Change
		l.block = binary.BigEndian.AppendUint64(l.block[:0], next.ByteCount)
		lastOffset := 0
		for ; len(entries) > 0 && len(l.block) < targetBlockBytes; entries = entries[1:] {
			lastOffset = len(l.block)
			l.block = append(l.block, l.changes.data[entries[0].start:entries[0].end]...)
		}
		_, _ = last.Decode(l.block[lastOffset:]) // This process encoded it.
		batch.Put(getBlockKey(last.Timestamp, last.Key), last.Timestamp, l.block)
		next.LastChange, next.ByteCount = last.Timestamp, next.ByteCount+uint64(len(l.block))
	}
}

func (l *Log) getState() (current state, isActive bool, generation uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state, l.isActive, l.generation
}

// RetainsChanges reports whether a feed may have yet to confirm a change, given that none is above newest.
func (l *Log) RetainsChanges(newest hlc.Timestamp) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isActive {
		return l.RetainedAfter < newest
	}
	// Other replicas have the changes that this one has discarded.
	return max(l.LastChange, l.RetainedAfter) > l.confirmed || l.Captured.GetResolved() < newest
}

// CountBytesAfter returns the size of the blocks that have a change above timestamp.
func (l *Log) CountBytesAfter(timestamp hlc.Timestamp) (byteCount uint64, err error) {
	current, _, _ := l.getState()
	if current.LastChange <= timestamp {
		return 0, nil
	}
	err = l.scanBlocks(Position{Timestamp: timestamp}, func(block []byte) bool {
		byteCount = current.ByteCount - min(binary.BigEndian.Uint64(block), current.ByteCount)
		return false
	})
	return byteCount, err
}

// scanBlocks visits the blocks that have a change after a position.
func (l *Log) scanBlocks(after Position, visit func(block []byte) bool) error {
	span := kvkey.Span{Start: getBlockKey(after.GetResolved()+1, after.NextKey), End: blockSpan.End}
	return l.store.BypassCache().Scan(span, false, func(_ []byte, block kvrow.Row, _ hlc.Timestamp) bool { return visit(block) })
}

// ErrTrimmed reports that a log lacks the changes after a position.
var ErrTrimmed = errors.New("the change log no longer has the requested changes")

// maxScanFactor bounds the bytes that a Read filters, as a multiple of those that it may return.
const maxScanFactor = 8

// Read returns the encoded changes after a position that match filter, until they exceed maxBytes, and the position
// after them. That is after itself if the log has nothing later yet.
func (l *Log) Read(after Position, filter *Filter, maxBytes int) (changes []byte, next Position, err error) {
	current, isActive, generation := l.getState()
	next = Position{Timestamp: current.Captured.GetResolved()}
	if after.GetResolved() < current.RetainedAfter {
		return nil, after, ErrTrimmed
	} else if !isActive || next.Compare(after) <= 0 {
		return nil, after, nil
	} else if current.LastChange <= after.GetResolved() {
		return nil, next, nil
	}
	var decodeErr error
	scannedBytes, end := 0, next
	err = l.scanBlocks(after, func(block []byte) bool {
		var change Change
		for data := block[blockHeaderBytes:]; len(data) > 0; {
			var rest []byte
			if rest, decodeErr = change.Decode(data); decodeErr != nil || end.Precedes(&change) {
				return false
			}
			if after.Precedes(&change) && filter.Matches(change.Key) {
				changes = append(changes, data[:len(data)-len(rest)]...)
			}
			data = rest
		}
		if scannedBytes += len(block); len(changes) < maxBytes && scannedBytes < maxScanFactor*maxBytes {
			return true
		}
		next = Position{change.Timestamp, append(bytes.Clone(change.Key), 0)}
		return false
	})
	if later, _, laterGeneration := l.getState(); laterGeneration != generation || later.RetainedAfter > after.GetResolved() {
		return nil, after, nil // The scan may have missed blocks.
	}
	if decodeErr != nil {
		err = fmt.Errorf("%w: a block of a change log: %v", storage.ErrCorrupt, decodeErr)
	}
	return changes, next, err
}
