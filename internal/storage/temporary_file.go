package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checksumBlockBytes is the part of a TemporaryFile that one checksum covers.
const checksumBlockBytes = 4 << 10

// ErrDamagedTemporaryFile reports that a TemporaryFile lacks bytes that were written to it. The store is not affected.
var ErrDamagedTemporaryFile = errors.New("a temporary file is damaged")

var readBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// TemporaryFile is an append-only file whose reads are verified against checksums in memory. It does not survive a
// restart. Reads may overlap each other, but no write.
type TemporaryFile struct {
	file       vfs.File
	fileSystem vfs.FS
	path       string
	size       int64
	// checksums has an element for each block. The last block can be partial.
	checksums []uint32
}

// allocateTemporaryPath returns an unused path, which the next Open removes.
func (e *Engine) allocateTemporaryPath(extension string) string {
	return e.options.FS.PathJoin(e.options.Directory, importDirectory,
		fmt.Sprintf("%d%s", e.lastSequence.Add(1), extension))
}

// CreateTemporaryFile returns an empty file.
func (e *Engine) CreateTemporaryFile() (*TemporaryFile, error) {
	path := e.allocateTemporaryPath(".tmp")
	file, err := e.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &TemporaryFile{file: file, fileSystem: e.options.FS, path: path}, nil
}

// Write appends data, which it may modify. After an error, reads of data and of later writes fail.
func (f *TemporaryFile) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		usedBytes := int(f.size % checksumBlockBytes)
		if usedBytes == 0 {
			f.checksums = append(f.checksums, 0)
		}
		last, length := &f.checksums[len(f.checksums)-1], min(len(rest), checksumBlockBytes-usedBytes)
		*last = crc32.Update(*last, checksumTable, rest[:length])
		f.size, rest = f.size+int64(length), rest[length:]
	}
	return f.file.Write(data)
}

// ReadAt implements io.ReaderAt. It returns io.EOF only at the end of what was written, and not for a truncated file.
func (f *TemporaryFile) ReadAt(output []byte, offset int64) (int, error) {
	if offset >= f.size {
		return 0, io.EOF
	}
	firstBlock := offset / checksumBlockBytes
	start := firstBlock * checksumBlockBytes
	end := min((offset+int64(len(output))+checksumBlockBytes-1)/checksumBlockBytes*checksumBlockBytes, f.size)
	buffer := readBufferPool.Get().(*[]byte)
	defer readBufferPool.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(end-start))[:end-start]
	if err := f.readBlocks(*buffer, firstBlock); err != nil {
		return 0, err
	}
	length := copy(output, (*buffer)[offset-start:])
	if length < len(output) {
		return length, io.EOF
	}
	return length, nil
}

// readBlocks fills output with verified blocks from blockIndex on.
func (f *TemporaryFile) readBlocks(output []byte, blockIndex int64) error {
	if length, err := f.file.ReadAt(output, blockIndex*checksumBlockBytes); length < len(output) {
		if err == nil || errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %s has fewer than the %d bytes that were written", ErrDamagedTemporaryFile, f.path, f.size)
		}
		return err
	}
	for block := range slices.Chunk(output, checksumBlockBytes) {
		if crc32.Checksum(block, checksumTable) != f.checksums[blockIndex] {
			return fmt.Errorf("%w: the block at offset %d of %s fails its checksum",
				ErrDamagedTemporaryFile, blockIndex*checksumBlockBytes, f.path)
		}
		blockIndex++
	}
	return nil
}

// Close deletes the file.
func (f *TemporaryFile) Close() error {
	return errors.Join(f.file.Close(), f.fileSystem.Remove(f.path))
}
