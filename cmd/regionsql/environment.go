package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
)

// groupAndOtherPermissions are the permission bits of everyone but a file's owner.
const groupAndOtherPermissions = 0o077

// ignoreDisconnectionSignals keeps a node running when its terminal closes or the reader of its log
// exits. A service manager takes an exit by either signal for a clean one, and would not restart it.
func ignoreDisconnectionSignals() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }

// restrictDataDirectory hides rows and password verifiers from the machine's other users.
func restrictDataDirectory(directory string) error {
	syscall.Umask(groupAndOtherPermissions)
	err := restrictPath(directory)
	if errors.Is(err, fs.ErrPermission) {
		// The directory has another owner, as the root of a mounted volume often does.
		err = restrictEntries(directory)
	}
	if err != nil {
		return fmt.Errorf("make the data directory %q private: %w", directory, err)
	}
	return nil
}

// restrictEntries restricts the entries of directory that belong to this user.
func restrictEntries(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		err := restrictPath(filepath.Join(directory, entry.Name()))
		if err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// restrictPath removes groupAndOtherPermissions from path, if it exists.
func restrictPath(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return os.Chmod(path, info.Mode()&^groupAndOtherPermissions)
}
