package server

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MarkerFiles implements replication.PersistentMarkers with one file for each disk identity, in this user's state directory.
type MarkerFiles struct{}

func (MarkerFiles) getPath(disk uint32) (string, error) {
	directory := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(directory) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		directory = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(directory, "regionsql", fmt.Sprintf("disk-%08x", disk)), nil
}

// LoadSequence implements replication.PersistentMarkers.
func (f MarkerFiles) LoadSequence(disk uint32) (process uint32, sequence uint64) {
	path, err := f.getPath(disk)
	if err != nil {
		return 0, 0 // SaveSequence reports the error.
	}
	if data, _ := os.ReadFile(path); len(data) == 12 {
		return binary.BigEndian.Uint32(data[8:]), binary.BigEndian.Uint64(data)
	}
	return 0, 0
}

// SaveSequence implements replication.PersistentMarkers. It overwrites a part of one sector, which is atomic.
func (f MarkerFiles) SaveSequence(disk, process uint32, sequence uint64) error {
	path, err := f.getPath(disk)
	if err != nil {
		return err
	}
	_, statErr := os.Stat(path)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, sequence), process))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil || statErr == nil {
		return err
	}
	return syncDirectory(vfs.Default, filepath.Dir(path))
}
