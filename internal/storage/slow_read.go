package storage

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/eventloop"
)

const (
	// A read from the operating system's cache takes less than maxCachedReadDuration, and one from a disk more.
	maxCachedReadDuration = 50 * time.Microsecond
	// readDurationWeight is the number of reads that readMonitor averages. Each counts for at most
	// maxCountedReadDuration, so that one preempted thread does not look like a disk.
	readDurationWeight     = 32
	maxCountedReadDuration = 10 * maxCachedReadDuration
)

// readMonitor takes reads off the event loops while they reach the disk. A loop has too few workers to keep a
// disk busy, and its other tasks should not wait for one.
type readMonitor struct{ meanDuration atomic.Int64 }

type monitoredReader struct {
	vfs.File
	monitor *readMonitor
}

func (m *monitoredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &monitoredReader{file, &m.reads}, nil
}

// ReadAt may lose the sample of a concurrent read.
func (r *monitoredReader) ReadAt(buffer []byte, offset int64) (int, error) {
	mean := time.Duration(r.monitor.meanDuration.Load())
	if mean > maxCachedReadDuration {
		eventloop.Detach()
	}
	startedAt := time.Now()
	count, err := r.File.ReadAt(buffer, offset)
	mean += (min(time.Since(startedAt), maxCountedReadDuration) - mean) / readDurationWeight
	r.monitor.meanDuration.Store(int64(mean))
	return count, err
}
