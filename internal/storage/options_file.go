package storage

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's OPTIONS files are the only ones without a checksum, and it takes a damaged one for a mismatch of options.
// So it never sees one. It still checks the names of the comparer and the merger, which each table records.

func isOptionsFile(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }

// removeOptionsFiles precedes a writable pebble.Open, which writes a new one.
func removeOptionsFiles(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if isOptionsFile(name) {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
		}
	}
	return err
}

// optionsHidingFS is for a read-only pebble.Open, which must change no file.
type optionsHidingFS struct{ vfs.FS }

// List implements vfs.FS.
func (h optionsHidingFS) List(directory string) ([]string, error) {
	names, err := h.FS.List(directory)
	return slices.DeleteFunc(names, isOptionsFile), err
}
