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
	return &TemporaryFile{file, e.options.FS, path}, nil
}

// Close deletes the file.
func (f *TemporaryFile) Close() error {
	return errors.Join(f.File.Close(), f.fileSystem.Remove(f.path))
}
