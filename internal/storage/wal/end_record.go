package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/eventloop"
)

// The end record is a separate file that holds sequence(8) checksum(4) of a frame that had been synced. Without it,
// damage to the last frames is indistinguishable from a torn write.
const (
	endRecordName = "end"
	endRecordSize = 12
)

func (l *Log) getEndRecordPath() string {
	return l.options.FS.PathJoin(l.options.Directory, endRecordName)
}

// RecordEnd makes a later Open or Read fail with ErrCorrupt unless it finds every frame appended so far.
// It costs one sync, and is called like Append.
func (l *Log) RecordEnd() error {
	if l.failure == nil {
		l.failure = l.writeEndRecord()
	}
	return l.failure
}

func (l *Log) writeEndRecord() error {
	eventloop.Detach()
	if l.endFile == nil {
		file, err := l.options.FS.OpenReadWrite(l.getEndRecordPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.endFile = file
		if err := l.directory.Sync(); err != nil {
			return err
		}
	}
	data := byteOrder.AppendUint64(make([]byte, 0, endRecordSize), l.GetLastSequence())
	if _, err := l.endFile.WriteAt(byteOrder.AppendUint32(data, crc32.Checksum(data, checksumTable)), 0); err != nil {
		return err
	}
	return l.endFile.SyncData()
}

// checkEndRecord ignores a record that is absent or torn: its frame was durable before it was written.
func (l *Log) checkEndRecord() error {
	data, err := l.readSegment(l.getEndRecordPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(data) < endRecordSize || crc32.Checksum(data[:8], checksumTable) != byteOrder.Uint32(data[8:]) {
		return nil
	}
	if sequence := byteOrder.Uint64(data); sequence > l.GetLastSequence() {
		return fmt.Errorf("%w: it ends at frame %d, but frame %d had been synced (to start without the commits "+
			"in the missing frames, delete %s)", ErrCorrupt, l.GetLastSequence(), sequence, l.getEndRecordPath())
	}
	return nil
}
