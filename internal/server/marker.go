package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"regionsql/internal/hlc"
	"regionsql/internal/replication"
)

const (
	// sharedMemoryDirectory survives a process but not a reboot, and is part of no disk snapshot.
	sharedMemoryDirectory = "/dev/shm"
	tmpfsMagic            = 0x01021994
	// A marker file holds a LogMarker, a WitnessMarker or a ClockMarker, followed by the path of its data directory.
	markerBytes = int(unsafe.Sizeof(replication.LogMarker{}))
)

// OpenLogMarker maps the marker of dataDirectory from shared memory, for the life of the process.
func OpenLogMarker(dataDirectory string) (*replication.LogMarker, error) {
	mapping, err := mapMarker(dataDirectory, "")
	return (*replication.LogMarker)(mapping), err
}

// OpenWitnessMarker is OpenLogMarker for the marker of the witnessed logs.
func OpenWitnessMarker(dataDirectory string) (*replication.WitnessMarker, error) {
	mapping, err := mapMarker(dataDirectory, ".witness")
	return (*replication.WitnessMarker)(mapping), err
}

// OpenClockMarker is OpenLogMarker for the marker of the clock.
func OpenClockMarker(dataDirectory string) (*hlc.ClockMarker, error) {
	mapping, err := mapMarker(dataDirectory, ".clock")
	return (*hlc.ClockMarker)(mapping), err
}

// RemoveMarkers deletes the markers of dataDirectory, as a reboot does. Its node must not be running.
func RemoveMarkers(dataDirectory string) error {
	dataDirectory, err := filepath.Abs(dataDirectory)
	if err != nil {
		return err
	}
	directory, err := createMarkerDirectory()
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(getMarkerPath(directory, dataDirectory, "*"))
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

func getMarkerPath(directory, dataDirectory, suffix string) string {
	return filepath.Join(directory, fmt.Sprintf("%x%s", sha256.Sum256([]byte(dataDirectory)), suffix))
}

// mapMarker returns markerBytes of the file that dataDirectory and suffix identify.
func mapMarker(dataDirectory, suffix string) (unsafe.Pointer, error) {
	dataDirectory, err := filepath.Abs(dataDirectory)
	if err != nil {
		return nil, err
	}
	// Otherwise another node that starts now would take the marker for an orphan.
	if err := createDirectory(vfs.Default, dataDirectory); err != nil {
		return nil, err
	}
	directory, err := createMarkerDirectory()
	if err != nil {
		return nil, err
	}
	removeOrphanedMarkers(directory)
	file, err := os.OpenFile(getMarkerPath(directory, dataDirectory, suffix), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte(dataDirectory), int64(markerBytes)); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, markerBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	return unsafe.Pointer(&mapping[0]), nil
}

// createMarkerDirectory returns a directory in memory that only this user can change.
func createMarkerDirectory() (string, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(sharedMemoryDirectory, &fileSystem); err != nil || fileSystem.Type != tmpfsMagic {
		return "", fmt.Errorf("%s is not a tmpfs", sharedMemoryDirectory)
	}
	directory := filepath.Join(sharedMemoryDirectory, fmt.Sprint("regionsql-", os.Geteuid()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	var status unix.Stat_t
	if err := unix.Lstat(directory, &status); err != nil || int(status.Uid) != os.Geteuid() ||
		status.Mode != unix.S_IFDIR|0o700 {
		return "", fmt.Errorf("%s is not a directory of this user with mode 0700", directory)
	}
	return directory, nil
}

// removeOrphanedMarkers is best effort: a marker takes one page of memory, and losing one is safe.
func removeOrphanedMarkers(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if data, _ := os.ReadFile(path); len(data) > markerBytes {
			if _, err := os.Stat(string(data[markerBytes:])); os.IsNotExist(err) {
				_ = os.Remove(path)
			}
		}
	}
}
