package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const copySuffix = ".copy"

// diskChange changes the data directory of a killed node, and describes what it did.
type diskChange func(fileSystem vfs.FS, directory string) (description string, err error)

func (r *runner) alterDisk(id int, change diskChange) {
	restart := r.killNodes(id)
	description, err := change(r.Cluster.GetDisk(id))
	r.record(err, "node %d: %s", id, description)
	r.sleepBetween(time.Millisecond, 3*time.Second)
	restart()
}

func (r *runner) rollBackDisk() {
	id := r.pickNode()
	r.alterDisk(id, copyDisk)
	r.waitForRecovery()
	r.sleepBetween(100*time.Millisecond, maxFaultDuration)
	r.alterDisk(id, restoreDisk)
}

func wipeDisk(fileSystem vfs.FS, directory string) (string, error) {
	return "wipe the data directory", fileSystem.RemoveAll(directory)
}

func copyDisk(fileSystem vfs.FS, directory string) (string, error) {
	return "copy the data directory", replaceDirectory(fileSystem, directory, directory+copySuffix)
}

func restoreDisk(fileSystem vfs.FS, directory string) (string, error) {
	err := replaceDirectory(fileSystem, directory+copySuffix, directory)
	return "restore the older copy of the data directory", errors.Join(err, fileSystem.RemoveAll(directory+copySuffix))
}

func replaceDirectory(fileSystem vfs.FS, source, destination string) error {
	if err := fileSystem.RemoveAll(destination); err != nil {
		return err
	}
	_, err := vfs.Clone(fileSystem, fileSystem, source, destination, vfs.CloneSync)
	return err
}

// flipByte inverts one byte of a random file, before any preallocated zeros at its end.
func (r *runner) flipByte(fileSystem vfs.FS, directory string) (string, error) {
	fileIndex, byteIndex := r.random.Int(), r.random.Int()
	paths, err := listNonEmptyFiles(fileSystem, directory)
	if err != nil || len(paths) == 0 {
		return "found no file to corrupt", err
	}
	path := paths[fileIndex%len(paths)]
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "open " + path, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return "read " + path, err
	}
	offset := byteIndex % max(len(bytes.TrimRight(data, "\x00")), 1)
	_, err = file.WriteAt([]byte{^data[offset]}, int64(offset))
	return fmt.Sprintf("flip byte %d of %s", offset, path), errors.Join(err, file.Sync())
}

func listNonEmptyFiles(fileSystem vfs.FS, path string) (paths []string, err error) {
	switch info, err := fileSystem.Stat(path); {
	case err != nil || !info.IsDir() && info.Size() == 0:
		return nil, err
	case !info.IsDir():
		return []string{path}, nil
	}
	names, err := fileSystem.List(path)
	slices.Sort(names)
	for _, name := range names {
		children, childErr := listNonEmptyFiles(fileSystem, fileSystem.PathJoin(path, name))
		paths, err = append(paths, children...), errors.Join(err, childErr)
	}
	return paths, err
}
