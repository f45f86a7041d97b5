package storage

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/clusterid"
)

// ReadCheckpointIndexes returns the log index of each group's checkpoint. Unlike Open it changes no data: Pebble
// takes a damaged record for the end of its manifest, and then deletes the tables that later records name.
func ReadCheckpointIndexes(fileSystem vfs.FS, directory string) (map[clusterid.GroupID]uint64, error) {
	if _, err := fileSystem.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	e, err := openDatabase(Options{FS: fileSystem, Directory: directory}, true)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	groups, err := e.ListGroups()
	indexes := map[clusterid.GroupID]uint64{}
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
	return indexes, errors.Join(err, e.db.Close())
}
