package wal

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = "wal"
	spareSuffix   = "spare"
	maxSpareCount = 8
	// zeroFillChunkSize bounds the dirty data that a concurrent sync of the log can wait behind.
	zeroFillChunkSize = 1 << 20
)

func (l *Log) getPath(number uint64, suffix string) string {
	return l.options.FS.PathJoin(l.options.Directory, fmt.Sprintf("%016x.%s", number, suffix))
}

func (l *Log) openDirectory() error {
	fs := l.options.FS
	if err := fs.MkdirAll(l.options.Directory, 0o700); err != nil {
		return err
	}
	parent, err := fs.OpenDir(fs.PathDir(l.options.Directory))
	if err != nil {
		return err
	}
	if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
		return err
	}
	l.directory, err = fs.OpenDir(l.options.Directory)
	return err
}

func (l *Log) listFiles() error {
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		digits, suffix, _ := strings.Cut(name, ".")
		switch number, err := strconv.ParseUint(digits, 16, 64); {
		case err == nil && suffix == segmentSuffix:
			l.segments = append(l.segments, number)
		case err == nil && suffix == spareSuffix:
			l.spares, l.nextSpareNumber = append(l.spares, number), number+1
		}
	}
	if l.isReadOnly {
		return nil
	}
	return l.directory.Sync() // a killed process may have left an unsynced rename
}

func (l *Log) readSegment(path string) (data []byte, err error) {
	file, err := l.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data = make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

// rewriteFrame makes the frame at offset durable. A sync alone does not: after a failed sync, Linux
// keeps the unwritten pages in its cache and marks them clean.
func (l *Log) rewriteFrame(path string, offset int, frame []byte) (err error) {
	file, err := l.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.WriteAt(frame, int64(offset)); err != nil {
		return err
	}
	return file.SyncData()
}

// maybeShrinkSegment replaces a segment that is at most half used by a copy of its first usedSize bytes. Each Open
// starts a segment, so a series of restarts would otherwise fill the disk. A vfs.File cannot be truncated.
func (l *Log) maybeShrinkSegment(path string, usedSize int) error {
	fs := l.options.FS
	info, err := fs.Stat(path)
	if err != nil || int64(usedSize) > info.Size()/2 {
		return err
	}
	data, err := l.readSegment(path)
	if err != nil {
		return err
	}
	copyPath := fs.PathJoin(l.options.Directory, "shrunk")
	file, err := fs.Create(copyPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data[:usedSize])
	if err := errors.Join(err, file.Sync(), file.Close()); errors.Is(err, syscall.ENOSPC) {
		return fs.Remove(copyPath) // The spare may still let the log open.
	} else if err != nil {
		return err
	}
	return errors.Join(fs.Rename(copyPath, path), l.directory.Sync())
}

// startSegment makes a spare, or else an empty file, the segment that starts at nextSequence. The
// file gets its name only once its header is durable.
func (l *Log) startSegment() error {
	fs := l.options.FS
	path := fs.PathJoin(l.options.Directory, "next")
	l.mu.Lock()
	if l.isGrowing = len(l.spares) == 0; !l.isGrowing {
		path, l.spares = l.getPath(l.spares[0], spareSuffix), l.spares[1:]
	}
	l.mu.Unlock()

	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	previous := l.file
	l.openSegment = l.nextSequence
	l.file, l.salt, l.offset = file, rand.Uint32(), segmentHeaderSize
	if previous != nil {
		if err := previous.Close(); err != nil {
			return err
		}
	}
	if _, err := file.WriteAt(segmentHeader{l.nextSequence, l.salt}.encode(), 0); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	segmentPath := l.getPath(l.nextSequence, segmentSuffix)
	if err := errors.Join(fs.Rename(path, segmentPath), l.directory.Sync()); err != nil {
		return err
	}
	if l.direct != nil {
		l.direct.openSegment(segmentPath, file.Fd())
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = slices.Compact(append(l.segments, l.nextSequence)) // the rename replaces a segment without frames
	return nil
}

// PrepareSpare zero-fills a file for the next segment unless one is ready. Overwriting allocated
// blocks changes no metadata, so fdatasync need not commit the file system's journal.
func (l *Log) PrepareSpare() error {
	if l.getSpareCount() > 0 {
		return nil
	}
	file, err := l.options.FS.Create(l.getPath(l.nextSpareNumber, spareSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(fillWithZeros(file, l.options.SegmentSize), file.Close()); err != nil {
		return err
	}
	l.addSpare()
	return nil
}

func fillWithZeros(file vfs.File, size int64) error {
	// A file filled one page at a time costs less CPU per later sync (journal/design/write-ahead-log.md).
	zeros := make([]byte, 4096)
	for written := int64(0); written < size; {
		clear(zeros) // a vfs.File may modify the buffer
		count, err := file.Write(zeros)
		written += int64(count)
		if err == nil && (written%zeroFillChunkSize == 0 || written >= size) {
			err = file.SyncData()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) getSpareCount() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.spares)
}

func (l *Log) addSpare() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spares = append(l.spares, l.nextSpareNumber)
	l.nextSpareNumber++
}

// CanTruncate reports whether some segment holds only frames below sequence.
func (l *Log) CanTruncate(sequence uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.segments) > 1 && l.segments[1] <= sequence
}

// MeasureFrom returns the number and the nominal size of the segments that Truncate(sequence) would keep.
func (l *Log) MeasureFrom(sequence uint64) (segmentCount, size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	nextIndex, _ := slices.BinarySearch(l.segments, sequence+1)
	segmentCount = len(l.segments) - max(nextIndex-1, 0)
	return segmentCount, segmentCount * int(l.options.SegmentSize)
}

// Truncate recycles or deletes the segments that hold only frames below sequence. It syncs the
// directory after each, so that a crash leaves no gap.
func (l *Log) Truncate(sequence uint64) error {
	for l.CanTruncate(sequence) {
		l.mu.Lock()
		path := l.getPath(l.segments[0], segmentSuffix)
		l.segments = l.segments[1:]
		l.mu.Unlock()
		if err := l.retireSegment(path); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) retireSegment(path string) error {
	fs := l.options.FS
	info, err := fs.Stat(path)
	if err != nil {
		return err
	}
	if info.Size() != l.options.SegmentSize || l.getSpareCount() >= maxSpareCount {
		return errors.Join(fs.Remove(path), l.directory.Sync())
	}
	if err := errors.Join(fs.Rename(path, l.getPath(l.nextSpareNumber, spareSuffix)), l.directory.Sync()); err != nil {
		return err
	}
	l.addSpare()
	return nil
}
