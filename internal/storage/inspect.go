package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
)

// ReadCheckpointIndexes verifies the store as Open does, and returns the log index of each group's checkpoint. It
// changes no data.
func ReadCheckpointIndexes(fileSystem vfs.FS, directory string) (map[clusterid.GroupID]uint64, error) {
	indexes := map[clusterid.GroupID]uint64{}
	return indexes, inspectStore(fileSystem, directory, func(e *Engine) error {
		groups, err := e.ListGroups()
		for _, group := range groups {
			value, closer, readErr := e.db.Get(appendKey(nil, group, kindCheckpoint, nil))
			if readErr == nil {
				_, header, decodeErr := decodeRow(value, nil)
				indexes[group], readErr = uint64(header), errors.Join(decodeErr, closer.Close())
			}
			if !errors.Is(readErr, pebble.ErrNotFound) {
				err = errors.Join(err, readErr)
			}
		}
		return err
	})
}

// inspectStore verifies the store in directory, if there is one, and passes it to inspect for reading. It must precede
// a writable pebble.Open, which deletes the tables that a damaged manifest lacks.
func inspectStore(fileSystem vfs.FS, directory string, inspect func(*Engine) error) error {
	exists, err := verifyManifest(fileSystem, directory)
	if err != nil || !exists {
		return markCorruption(err)
	}
	e, err := openDatabase(Options{FS: fileSystem, Directory: directory}, true)
	if err != nil {
		return markCorruption(err)
	}
	if err = e.verifySequenceNumbers(); err == nil {
		err = inspect(e)
	}
	return errors.Join(err, e.db.Close())
}

// markCorruption adds ErrCorrupt to the errors with which Pebble reports a missing file, a missing marker of its format,
// and a table of the wrong size. The last has no type.
func markCorruption(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pebble.ErrDBNotPristine) ||
		err != nil && strings.Contains(err.Error(), "object size mismatch") {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// verifyManifest reports whether directory has a store.
func verifyManifest(fileSystem vfs.FS, directory string) (exists bool, _ error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return false, err
	}
	if !description.Exists {
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
			return false, fmt.Errorf("%w: %q has tables, but no file marker.manifest.*", ErrCorrupt, directory)
		}
		return false, nil
	}
	expected, err := loadManifestChecksum(fileSystem, directory)
	if err == nil && expected.name == fileSystem.PathBase(description.ManifestFilename) {
		err = expected.verify(fileSystem, description.ManifestFilename)
	}
	return true, err
}

// verifySequenceNumbers protects a store without a manifestChecksum. Every prefix of a manifest is an earlier state, as
// after a crash, except for its first record alone: that lists tables but no sequence number, so their rows would
// override later writes.
func (e *Engine) verifySequenceNumbers() error {
	snapshot := e.db.NewSnapshot()
	defer snapshot.Close()
	nextSequence := e.db.Metrics().Snapshots.EarliestSeqNum
	levels, err := e.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextSequence {
			return fmt.Errorf("%w: table %s in %q has sequence number %d, but the manifest ends before %d",
				ErrCorrupt, table.FileNum, e.options.Directory, table.LargestSeqNum, nextSequence)
		}
	}
	return err
}
