package objectstore

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// directory is an absolute path. Only the owner of the process can read what it writes.
type directory string

func (d directory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directory) FormatURL(name string) string { return "file://" + d.getPath(name) }

func (d directory) convertError(action, name string, err error) error {
	if err == nil {
		return nil
	}
	code := pgerrcode.IOError
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		if err = errno; errno == syscall.ENOSPC {
			code = pgerrcode.DiskFull
		}
	}
	return pgerror.New(code, "could not %s %s: %v", action, d.FormatURL(name), err)
}

func (d directory) Put(_ context.Context, name string, data []byte) error {
	path := d.getPath(name)
	parent := filepath.Dir(path)
	err := createDirectory(parent)
	if err == nil {
		err = renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(parent))
	}
	if err == nil {
		err = syncDirectory(parent)
	}
	return d.convertError("write", name, err)
}

// PutIfEqual takes no lock, which a paused process would keep. Each writer creates its temporary file, deletes those of
// all others, and only then compares. So of two concurrent writers, one either cannot rename its file or sees the other's.
func (d directory) PutIfEqual(ctx context.Context, name string, expected, data []byte) error {
	path := d.getPath(name)
	parent := filepath.Dir(path)
	if expected == nil {
		if err := createDirectory(parent); err != nil {
			return d.convertError("write", name, err)
		}
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(parent), renameio.WithPermissions(0o600))
	if err != nil {
		return d.convertError("write", name, err)
	}
	defer file.Cleanup()
	if _, err = file.Write(data); err == nil {
		err = removeOtherTemporaryFiles(path, file.Name())
	}
	if err != nil {
		return d.convertError("write", name, err)
	}
	actual, err := d.Get(ctx, name)
	if err := checkEqual(d, name, expected, actual, err); err != nil {
		return err
	}
	if err = file.CloseAtomicallyReplace(); errors.Is(err, fs.ErrNotExist) {
		return newConflictError(d, name)
	} else if err == nil {
		err = syncDirectory(parent)
	}
	return d.convertError("write", name, err)
}

// removeOtherTemporaryFiles deletes the files that renameio has created for path, except keptPath.
func removeOtherTemporaryFiles(path, keptPath string) error {
	parent := filepath.Dir(path)
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		if other := filepath.Join(parent, entry.Name()); other != keptPath && strings.HasPrefix(entry.Name(), "."+filepath.Base(path)) {
			if err := os.Remove(other); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return err
}

// createDirectory is a durable os.MkdirAll.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d directory) Get(_ context.Context, name string) ([]byte, error) {
	// The flag keeps a named pipe from blocking the call.
	file, err := os.OpenFile(d.getPath(name), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newNotFoundError(d, name)
	} else if err != nil {
		return nil, d.convertError("read", name, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, d.convertError("read", name, err)
	} else if info.Size() > MaxObjectBytes {
		return nil, newSizeError(d, name)
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, d.convertError("read", name, err)
}

func (d directory) CheckExists(_ context.Context, name string) error {
	_, err := os.Stat(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return newNotFoundError(d, name)
	}
	return d.convertError("read", name, err)
}

func (d directory) List(_ context.Context, below string) (names []string, err error) {
	err = fs.WalkDir(os.DirFS(string(d)), strings.TrimSuffix(below, "/"), func(name string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err == nil && !entry.IsDir() && entry.Name()[0] != '.' { // Put's temporary files start with a dot.
			names = append(names, name)
		}
		return err
	})
	slices.Sort(names)
	return names, d.convertError("list", below, err)
}

func (d directory) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return d.convertError("delete", name, err)
	}
	// This stops at the first directory that is not empty.
	for parent := filepath.Dir(name); parent != "." && os.Remove(d.getPath(parent)) == nil; {
		parent = filepath.Dir(parent)
	}
	return nil
}
