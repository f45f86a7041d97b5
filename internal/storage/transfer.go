package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
)

const (
	targetChunkBytes      = 256 << 10
	targetImportFileBytes = 64 << 20
)

// chunkEntry is a Pebble key without its group prefix, and its value. A chunk is the format
// version followed by entries in key order.
type chunkEntry struct{ key, value []byte }

func (e *chunkEntry) Code(c *codec.Codec) {
	codec.Bytes(c, &e.key)
	codec.Bytes(c, &e.value)
}

// Export streams a consistent copy of a group's rows and state.
type Export struct {
	// Index is the checkpoint index of the copy.
	Index uint64
	// FlushedThrough is State.FlushedThrough of the copy.
	FlushedThrough hlc.Timestamp
	iterator       *pebble.Iterator
}

// Export starts a copy of the current state.
func (g *GroupStore) Export() (*Export, error) {
	snapshot := g.NewSnapshot()
	defer snapshot.Close() // The iterator keeps its files and memtables alive.
	state, err := snapshot.LoadState()
	if err != nil {
		return nil, err
	}
	iterator, err := snapshot.source.NewIter(&pebble.IterOptions{
		LowerBound: appendGroupPrefix(nil, g.group), UpperBound: appendGroupPrefix(nil, g.group+1),
	})
	if err != nil {
		return nil, err
	}
	iterator.First()
	return &Export{Index: state.Index, FlushedThrough: state.FlushedThrough, iterator: iterator}, nil
}

// Next returns the next chunk, which the caller owns, or io.EOF.
func (e *Export) Next() (chunk []byte, err error) {
	if !e.iterator.Valid() && e.iterator.Error() == nil {
		return nil, io.EOF
	}
	chunk = append(make([]byte, 0, targetChunkBytes+targetChunkBytes/16), formatVersion)
	var entry chunkEntry
	for ; e.iterator.Valid() && len(chunk) < targetChunkBytes; e.iterator.Next() {
		entry.key = e.iterator.Key()[groupPrefixLength:]
		if entry.value, err = getCheckedValue(e.iterator); err != nil {
			return nil, err
		}
		chunk = codec.Append(chunk, &entry)
	}
	return chunk, e.iterator.Error()
}

// Close releases the copy.
func (e *Export) Close() {
	_ = e.iterator.Close() // It repeats the error that Next has returned.
}

// Import collects the chunks of an Export in sorted tables, which Commit links into the database.
// The tables' spans tile the group's span, and each table deletes the older data in its span.
type Import struct {
	store *GroupStore
	paths []string
	// writer writes the last of paths, whose span starts at fileStart.
	writer    *sstable.Writer
	fileStart []byte
	// finishedBytes is the size of the closed files, and countedBytes this import's part of Engine.importBytes.
	finishedBytes, countedBytes int64
}

// CountImportBytes returns the disk space that aborting all imports would free.
func (e *Engine) CountImportBytes() uint64 { return uint64(e.importBytes.Load()) }

func (i *Import) setCountedBytes(byteCount int64) {
	i.store.engine.importBytes.Add(byteCount - i.countedBytes)
	i.countedBytes = byteCount
}

// NewImport starts an import. The group is unchanged until Commit.
func (g *GroupStore) NewImport() (*Import, error) {
	i := &Import{store: g}
	return i, i.startFile(appendGroupPrefix(nil, g.group))
}

func (i *Import) startFile(start []byte) error {
	writer, path, err := i.store.engine.createTable()
	if err == nil {
		i.writer, i.paths, i.fileStart = writer, append(i.paths, path), start
	}
	return err
}

// createTable starts a file for ingestion.
func (e *Engine) createTable() (writer *sstable.Writer, path string, err error) {
	path = e.allocateTemporaryPath(".sst")
	file, err := e.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, "", err
	}
	options := e.pebbleOptions.MakeWriterOptions(len(e.pebbleOptions.Levels)-1, e.db.TableFormat())
	// The table is ingested above older rows. Pebble's readers skip the deletions of one written for the last level.
	options.WritingToLowestLevel = false
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), path, nil
}

func (i *Import) finishFile(end []byte) error {
	writer := i.writer
	i.writer = nil
	i.finishedBytes += int64(writer.Raw().EstimatedSize())
	return errors.Join(writer.DeleteRange(i.fileStart, end), writer.Close())
}

// Write adds the next chunk. After an error only Abort may be called.
func (i *Import) Write(chunk []byte) (err error) {
	if len(chunk) == 0 || chunk[0] != formatVersion {
		return fmt.Errorf("storage: the snapshot chunk does not have format version %d", formatVersion)
	}
	var entry chunkEntry
	key := appendGroupPrefix(nil, i.store.group)
	for chunk = chunk[1:]; len(chunk) > 0 && err == nil; {
		chunk, err = codec.DecodePrefix(chunk, &entry)
		if err != nil || len(entry.key) == 0 || checkValue(entry.value) != nil {
			return codec.ErrMalformed
		}
		key = append(key[:groupPrefixLength], entry.key...)
		err = i.writeEntry(key, entry.value)
	}
	if err == nil {
		i.setCountedBytes(i.finishedBytes + int64(i.writer.Raw().EstimatedSize()))
	}
	return err
}

func (i *Import) writeEntry(key, value []byte) error {
	if i.writer.Raw().EstimatedSize() >= targetImportFileBytes {
		if err := i.finishFile(key); err != nil {
			return err
		}
		if err := i.startFile(bytes.Clone(key)); err != nil {
			return err
		}
	}
	return i.writer.Set(key, value)
}

// Commit atomically and durably replaces the group's rows and state with the chunks written. It frees the old
// files at once, which an idle store would never compact. Only an open snapshot of the group prevents that.
func (i *Import) Commit() error {
	defer i.Abort()
	if err := i.finishFile(appendGroupPrefix(nil, i.store.group+1)); err != nil {
		return err
	}
	i.store.snapshotToken <- struct{}{}
	defer func() { <-i.store.snapshotToken }()
	return i.store.runWrite(func() error {
		defer i.store.clearCache(allIndexes)
		if i.store.snapshotCount.Load() > 0 {
			return i.store.engine.db.Ingest(context.Background(), i.paths)
		}
		_, err := i.store.engine.db.IngestAndExcise(context.Background(), i.paths, nil, nil, i.store.getKeyRange())
		return err
	})
}

// Abort discards the import. It does nothing after Commit. Errors are ignored, because Open
// removes the files that remain.
func (i *Import) Abort() {
	if i.writer != nil {
		_ = i.writer.Close()
	}
	for _, path := range i.paths {
		_ = i.store.engine.options.FS.Remove(path)
	}
	i.writer, i.paths = nil, nil
	i.setCountedBytes(0)
}
