package wal

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Position locates a durable frame. It is valid until Truncate removes the frame's segment.
type Position struct {
	Sequence uint64
	// Segment is the first sequence of the frame's segment.
	Segment     uint64
	offset      uint32
	payloadSize uint32
}

// GetLastPosition returns the position of the frame of the last Append. It is called like Append.
func (l *Log) GetLastPosition() Position { return l.lastPosition }

// Reader reads frames by position. It may be used while other goroutines append and truncate.
type Reader struct {
	log    *Log
	file   vfs.File // nil unless header is that of an open segment
	header segmentHeader
}

// NewReader returns a reader that the caller must close.
func (l *Log) NewReader() *Reader { return &Reader{log: l} }

// ReadFrame returns the payload at position. It fails if the frame has been truncated.
func (r *Reader) ReadFrame(position Position) ([]byte, error) {
	if r.file == nil || r.header.firstSequence != position.Segment {
		if err := r.openSegment(position.Segment); err != nil {
			r.Close()
			return nil, err
		}
	}
	frame := make([]byte, getFrameSize(int(position.payloadSize)))
	if _, err := r.file.ReadAt(frame, int64(position.offset)); err != nil {
		return nil, err
	}
	payload, ok := decodeFrame(frame, r.header.salt, position.Sequence, position.Sequence)
	if !ok {
		return nil, fmt.Errorf("%w: frame %d is invalid", ErrCorrupt, position.Sequence)
	}
	return payload, nil
}

func (r *Reader) openSegment(firstSequence uint64) error {
	r.Close()
	file, err := r.log.options.FS.Open(r.log.getPath(firstSequence, segmentSuffix))
	if err != nil {
		return err
	}
	r.file = file
	data := make([]byte, segmentHeaderSize)
	if _, err := file.ReadAt(data, 0); err != nil {
		return err
	}
	r.header, err = decodeSegmentHeader(data)
	return err
}

// Close releases the open segment.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // The file was only read.
		r.file = nil
	}
}
