package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged record for the end of its manifest, and cannot notice a truncation. So each sync of a manifest
// is followed by a write of the file manifestChecksumName:
//
//	CRC-32C of the rest (4) | synced size (8) | CRC-32C of the synced bytes (4) | name of the manifest, padded with zeros
//
// After a crash that file may describe a shorter prefix. It is ignored if it is torn, or names another manifest.
const (
	manifestChecksumName       = "manifest-checksum"
	manifestChecksumBytes      = 64
	manifestChecksumNameOffset = 16
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// manifestChecksum describes the synced prefix of a manifest.
type manifestChecksum struct {
	name     string
	size     int64
	checksum uint32
}

func (c *manifestChecksum) encode() []byte {
	data := make([]byte, manifestChecksumBytes)
	binary.BigEndian.PutUint64(data[4:], uint64(c.size))
	binary.BigEndian.PutUint32(data[12:], c.checksum)
	copy(data[manifestChecksumNameOffset:], c.name)
	binary.BigEndian.PutUint32(data, crc32.Checksum(data[4:], checksumTable))
	return data
}

// loadManifestChecksum returns the zero value if the file is absent or torn.
func loadManifestChecksum(fileSystem vfs.FS, directory string) (manifestChecksum, error) {
	file, err := fileSystem.Open(fileSystem.PathJoin(directory, manifestChecksumName))
	if errors.Is(err, fs.ErrNotExist) {
		return manifestChecksum{}, nil
	} else if err != nil {
		return manifestChecksum{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, manifestChecksumBytes))
	if len(data) < manifestChecksumBytes || crc32.Checksum(data[4:], checksumTable) != binary.BigEndian.Uint32(data) {
		return manifestChecksum{}, err
	}
	return manifestChecksum{
		name: strings.TrimRight(string(data[manifestChecksumNameOffset:]), "\x00"),
		size: int64(binary.BigEndian.Uint64(data[4:])), checksum: binary.BigEndian.Uint32(data[12:]),
	}, nil
}

// verify returns ErrCorrupt unless the manifest at path begins with the bytes that had been synced.
func (c *manifestChecksum) verify(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := crc32.New(checksumTable)
	switch size, err := io.Copy(hash, io.LimitReader(file, c.size)); {
	case err != nil:
		return err
	case size < c.size:
		return fmt.Errorf("%w: %s has %d bytes, but %d had been synced", ErrCorrupt, path, size, c.size)
	case hash.Sum32() != c.checksum:
		return fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, path)
	}
	return nil
}

// manifestChecksumFS maintains the checksum file of each manifest that Pebble creates.
type manifestChecksumFS struct{ vfs.FS }

// Create implements vfs.FS.
func (m manifestChecksumFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	name, checksumPath := m.PathBase(path), m.PathJoin(m.PathDir(path), manifestChecksumName)
	if !strings.HasPrefix(name, "MANIFEST-") {
		return m.FS.Create(path, category)
	}
	// After a crash, Pebble can reuse the name of a manifest that had not become the current one.
	if err := m.RemoveAll(checksumPath); err != nil {
		return nil, err
	}
	file, err := m.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	// Pebble syncs the directory only after it has created the marker, which could then survive without its manifest.
	if err := SyncDirectory(m.FS, m.PathDir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &manifestFile{file, m.FS, checksumPath, manifestChecksum{name: name}}, nil
}

type manifestFile struct {
	vfs.File
	fileSystem   vfs.FS
	checksumPath string
	written      manifestChecksum
}

// Write implements vfs.File. Pebble writes nothing more after an error.
func (f *manifestFile) Write(data []byte) (int, error) {
	f.written.size += int64(len(data))
	f.written.checksum = crc32.Update(f.written.checksum, checksumTable, data)
	return f.File.Write(data)
}

// Sync implements vfs.File. It ignores a failure to write the checksum file, as on a full disk, which Pebble would
// turn into a panic although the manifest is durable.
func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	if file, err := f.fileSystem.OpenReadWrite(f.checksumPath, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.WriteAt(f.written.encode(), 0)
		_ = errors.Join(file.SyncData(), file.Close())
	}
	return nil
}
