package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/testutil"
)

// pageCacheFS models Linux after a failed sync: the written bytes stay readable, but no later sync
// stores them unless they are written again.
type pageCacheFS struct {
	vfs.FS
	failsSyncs bool
	// unstoredOffsets holds the offsets of those bytes in the file at unstoredPath.
	unstoredPath    string
	unstoredOffsets map[int64]bool
}

type pageCacheFile struct {
	vfs.File
	fs   *pageCacheFS
	path string
}

func (fs *pageCacheFS) OpenReadWrite(path string, kind vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(path, kind)
	return &pageCacheFile{file, fs, path}, err
}

func (f *pageCacheFile) WriteAt(data []byte, start int64) (int, error) {
	for offset := start; offset < start+int64(len(data)); offset++ {
		if f.fs.failsSyncs {
			f.fs.unstoredOffsets[offset] = true
		} else if f.path == f.fs.unstoredPath {
			delete(f.fs.unstoredOffsets, offset)
		}
	}
	return f.File.WriteAt(data, start)
}

func (f *pageCacheFile) SyncData() error {
	if f.fs.failsSyncs {
		return errorfs.ErrInjected
	}
	return f.File.SyncData()
}

// evictPages replaces the unstored bytes with the zeros that the disk holds.
func (fs *pageCacheFS) evictPages(t *testing.T) {
	file, err := fs.FS.OpenReadWrite(fs.unstoredPath, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	for offset := range fs.unstoredOffsets {
		_, err := file.WriteAt([]byte{0}, offset)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, file.Close())
}

func TestRecoveryStoresAFrameWhoseSyncFailed(t *testing.T) {
	fs := &pageCacheFS{FS: vfs.NewMem(), unstoredOffsets: map[int64]bool{}}
	log, _, err := openLog(fs)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Append([]byte("synced")))
	fs.failsSyncs, fs.unstoredPath = true, log.getPath(1, segmentSuffix)
	if err := log.Append([]byte("cached")); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("error = %v, expected the injected one", err)
	}
	fs.failsSyncs = false
	testutil.RequireNoError(t, log.Close())

	log, _, err = openLog(fs)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Append([]byte("acknowledged")))
	testutil.RequireNoError(t, log.Close())
	fs.evictPages(t)

	log, payloads, err := openLog(fs)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Close())
	if recovered := string(bytes.Join(payloads, []byte(" "))); recovered != "synced cached acknowledged" {
		t.Errorf("recovered %q, expected all three frames", recovered)
	}
}
