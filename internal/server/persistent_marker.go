package server

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A marker file is sequence (8 bytes) | process (4) | CRC-32 (4). Format versions up to 4 omit the checksum.
const markerBodyBytes = 12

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

// LoadSequence implements replication.PersistentMarkers. A damaged marker may have exposed an older disk, so it
// contradicts every log.
func (f MarkerFiles) LoadSequence(disk uint32) (process uint32, sequence uint64) {
	path, err := f.getPath(disk)
	if err != nil {
		return 0, 0 // SaveSequence reports the error.
	}
	switch data, _ := os.ReadFile(path); {
	case len(data) == 0: // A crash during the first save can leave an empty file.
		return 0, 0
	case len(data) == markerBodyBytes, len(data) == markerBodyBytes+crc32.Size && hasValidChecksum(data):
		return binary.BigEndian.Uint32(data[8:]), binary.BigEndian.Uint64(data)
	}
	return 0, math.MaxUint64
}

// SaveSequence implements replication.PersistentMarkers. It overwrites a part of one sector in place.
func (f MarkerFiles) SaveSequence(disk, process uint32, sequence uint64) error {
	path, err := f.getPath(disk)
	if err != nil {
		return err
	}
	_, statErr := os.Stat(path)
	if err := createDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	body := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, sequence), process)
	_, err = file.Write(appendChecksum(body))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil || statErr == nil {
		return err
	}
	return syncDirectory(vfs.Default, filepath.Dir(path))
}
