package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporaryFile can be read and written. It does not survive a restart.
type TemporaryFile struct {
	vfs.File
	fileSystem vfs.FS
	path       string
}

// CreateTemporaryFile returns an empty file.
func (e *Engine) CreateTemporaryFile() (*TemporaryFile, error) {
	path := e.options.FS.PathJoin(e.options.Directory, importDirectory, fmt.Sprintf("%d.tmp", e.lastSequence.Add(1)))
	file, err := e.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	return &TemporaryFile{file, e.options.FS, path}, err
}

// Close deletes the file.
func (f *TemporaryFile) Close() error {
	return errors.Join(f.File.Close(), f.fileSystem.Remove(f.path))
}
