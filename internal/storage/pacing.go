package storage

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const pacingInterval = 500 * time.Microsecond

// pacedFS makes flushes and compactions alternate between working and sleeping for pacingInterval.
// Each would otherwise hold a processor for seconds, and the Go scheduler polls the network only every
// 10 ms while none is idle. The pauses also spread the writes that compete with the log's syncs.
type pacedFS struct {
	vfs.FS
	// Until isOpened is set, compactions are cancelled, and Pebble schedules them again. pebble.Open
	// waits for those that it has started, which takes seconds in a large store.
	isOpened atomic.Bool
	// hasBacklog is asked at the start of each table. While its last answer is true, no table is paced.
	hasBacklog  func() bool
	isSuspended atomic.Bool
}

// Create implements vfs.FS.
func (p *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	isTable := strings.HasSuffix(name, ".sst")
	if isTable && !p.isOpened.Load() {
		return nil, pebble.ErrCancelledCompaction
	}
	file, err := p.FS.Create(name, category)
	if err != nil || !isTable {
		return file, err
	}
	p.isSuspended.Store(p.hasBacklog())
	return &pacedFile{File: file, fileSystem: p, resumedAt: time.Now()}, nil
}

// Unwrap implements vfs.FS.
func (p *pacedFS) Unwrap() vfs.FS { return p.FS }

type pacedFile struct {
	vfs.File
	fileSystem *pacedFS
	resumedAt  time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if time.Since(f.resumedAt) >= pacingInterval && !f.fileSystem.isSuspended.Load() {
		time.Sleep(pacingInterval)
		f.resumedAt = time.Now()
	}
	return f.File.Write(data)
}
