// Package wal is a write-ahead log of checksummed frames in recycled, zero-filled segment files.
//
// A frame is atomic and costs one write and one sync, so the caller commits in groups by
// putting all the records that are waiting into one frame.
package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/eventloop"
)

const (
	// DefaultSegmentSize is the size of a segment file unless Options sets another.
	DefaultSegmentSize = 16 << 20
	// MaxPayloadSize is the largest payload of one frame.
	MaxPayloadSize = 1 << 30

	maxRetainedBufferSize = 1 << 20
)

// ErrCorrupt reports that frames which had been synced are damaged or missing.
var ErrCorrupt = errors.New("wal: log is corrupt")

var errNotSubmitted = errors.New("wal: the kernel refused a direct write")

// Options locates a log.
type Options struct {
	FS          vfs.FS
	Directory   string
	SegmentSize int64
	// Scheduler, if set, lets a task that appends park during the sync.
	Scheduler *eventloop.Scheduler
}

// Log is an open write-ahead log. One goroutine may call Append and GetLastSequence while another
// calls CanTruncate, MeasureFrom, Truncate and PrepareSpare.
type Log struct {
	options    Options
	directory  vfs.File // nil if isReadOnly is set
	isReadOnly bool

	// Owned by the goroutine that appends.
	file         vfs.File
	endFile      vfs.File      // nil until the first RecordEnd
	direct       *directWriter // nil if syncs block a thread
	openSegment  uint64        // first sequence of file
	salt         uint32
	offset       int64
	isGrowing    bool // file was no spare, so each frame extends it
	nextSequence uint64
	lastPosition Position
	buffer       []byte
	failure      error // after a failed write or sync, the contents of the file are unknown

	nextSpareNumber uint64 // owned by the goroutine that truncates

	mu       sync.Mutex
	segments []uint64 // first sequence of each segment, ascending; the last is being written
	spares   []uint64 // numbers of the files that are ready to become segments
}

// ReplayFunc receives a stored frame. It may retain payload.
type ReplayFunc func(position Position, payload []byte) error

// Open passes each stored payload to replay, in order, and returns the log ready for appending. It
// creates the log if it does not exist.
func Open(options Options, replay ReplayFunc) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, DefaultSegmentSize)
	l := &Log{options: options, nextSequence: 1}
	if err := l.openDirectory(); err != nil {
		return nil, err
	}
	if options.Scheduler != nil {
		l.direct, _ = newDirectWriter(options.Scheduler) // A sandbox may forbid asynchronous I/O.
	}
	if err := l.replaySegments(replay); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Read is Open without any change to the files. It returns the number of the last frame, or zero.
func Read(options Options, replay ReplayFunc) (lastSequence uint64, err error) {
	if _, err := options.FS.Stat(options.Directory); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	l := &Log{options: options, nextSequence: 1, isReadOnly: true}
	err = l.replaySegments(replay)
	return l.GetLastSequence(), err
}

func (l *Log) replaySegments(replay ReplayFunc) error {
	if err := l.listFiles(); err != nil {
		return err
	}
	if len(l.segments) > 0 {
		l.nextSequence = l.segments[0]
	}
	usedSizes := make([]int, len(l.segments))
	for i, firstSequence := range l.segments {
		var err error
		if usedSizes[i], err = l.replaySegment(l.getPath(firstSequence, segmentSuffix), replay); err != nil {
			return err
		}
	}
	if err := l.checkEndRecord(); err != nil || l.isReadOnly {
		return err
	}
	for i, firstSequence := range l.segments {
		if err := l.maybeShrinkSegment(l.getPath(firstSequence, segmentSuffix), usedSizes[i]); err != nil {
			return err
		}
	}
	if err := l.PrepareSpare(); err != nil {
		return err
	}
	// A new segment has a new salt, so no part of a torn frame can combine with a later write.
	return l.startSegment()
}

// replaySegment returns the size of the header and the valid frames.
func (l *Log) replaySegment(path string, replay ReplayFunc) (usedSize int, err error) {
	data, err := l.readSegment(path)
	if err != nil {
		return 0, err
	}
	lastFrameOffset, endOffset := segmentHeaderSize, segmentHeaderSize
	position := Position{Sequence: l.nextSequence - 1, Segment: l.nextSequence}
	l.nextSequence, err = decodeSegment(data, l.nextSequence, func(payload []byte) error {
		lastFrameOffset = endOffset
		endOffset += getFrameSize(len(payload))
		position = Position{position.Sequence + 1, position.Segment, uint32(lastFrameOffset), uint32(len(payload))}
		return replay(position, bytes.Clone(payload))
	})
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	if l.isReadOnly {
		return endOffset, nil
	}
	// A frame is written only after its predecessor is synced, so only the last may be missing from the disk.
	return endOffset, l.rewriteFrame(path, lastFrameOffset, data[lastFrameOffset:endOffset])
}

// Append writes payload as the next frame and returns once it is durable. After a write error,
// every later call fails.
func (l *Log) Append(payload []byte) error {
	if len(payload) > MaxPayloadSize {
		return fmt.Errorf("wal: payload of %d bytes exceeds the limit of %d", len(payload), MaxPayloadSize)
	}
	if l.failure == nil {
		l.failure = l.writeFrame(payload)
	}
	return l.failure
}

func (l *Log) writeFrame(payload []byte) error {
	if l.needsNewSegment(getFrameSize(len(payload))) {
		eventloop.Detach()
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	frame := encodeFrame(l.buffer, l.salt, l.nextSequence, payload)
	if cap(frame) <= maxRetainedBufferSize {
		l.buffer = frame
	}
	if err := l.storeFrame(frame); err != nil {
		return err
	}
	l.lastPosition = Position{l.nextSequence, l.openSegment, uint32(l.offset), uint32(len(payload))}
	l.offset += int64(len(frame))
	l.nextSequence++
	return nil
}

// needsNewSegment leaves a growing segment as soon as a spare is ready. Each of its frames blocks a thread until the file
// system has committed its journal, and after the burst that used up the spares it could take hours to fill.
func (l *Log) needsNewSegment(frameSize int) bool {
	isFull := l.offset+int64(frameSize) > l.options.SegmentSize
	return l.offset > segmentHeaderSize && (isFull || l.isGrowing && l.getSpareCount() > 0)
}

// storeFrame makes frame durable at l.offset.
func (l *Log) storeFrame(frame []byte) error {
	if l.direct != nil {
		// An empty write makes no system call, but has the faults that Options.FS injects.
		if _, err := l.file.WriteAt(nil, l.offset); err != nil {
			return err
		}
		if err := l.direct.writeFrame(frame, l.offset); err != errNotSubmitted {
			return err
		}
	}
	eventloop.Detach()
	if _, err := l.file.WriteAt(frame, l.offset); err != nil {
		return err
	}
	return l.file.SyncData()
}

// GetLastSequence returns the number of the last durable frame. Frames are numbered from 1.
func (l *Log) GetLastSequence() uint64 { return l.nextSequence - 1 }

// Close releases the log's files.
func (l *Log) Close() error {
	err := l.directory.Close()
	if l.direct != nil {
		err = errors.Join(err, l.direct.close())
	}
	for _, file := range []vfs.File{l.file, l.endFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
