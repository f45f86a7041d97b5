package storage

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// monitoredFS knows how long its oldest unfinished write has taken. Pebble's own disk health check looks
// only every 2 s, and does not report the end of a stall.
type monitoredFS struct {
	vfs.FS
	// startTimes holds a *time.Time for each unfinished operation, as keys.
	startTimes sync.Map
	// writeStall is the key of Pebble's last write stall. Its commit mutex lets only one writer stall at a time.
	writeStall *time.Time
	reads      readMonitor
}

// MeasureStall returns how long the oldest unfinished write or sync of the store has taken, or zero. That includes
// a write that Pebble blocks until a flush or a compaction ends.
func (e *Engine) MeasureStall() (longest time.Duration) {
	for startTime := range e.monitor.startTimes.Range {
		longest = max(longest, time.Since(*startTime.(*time.Time)))
	}
	return longest
}

func (m *monitoredFS) beginOperation() *time.Time {
	startTime := time.Now()
	m.startTimes.Store(&startTime, nil)
	return &startTime
}

func (m *monitoredFS) endOperation(startTime *time.Time) { m.startTimes.Delete(startTime) }

func (m *monitoredFS) beginWriteStall(pebble.WriteStallBeginInfo) { m.writeStall = m.beginOperation() }

func (m *monitoredFS) endWriteStall() { m.endOperation(m.writeStall) }

func (m *monitoredFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, m}, nil
}

func (m *monitoredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer m.endOperation(m.beginOperation())
	return m.wrapFile(m.FS.Create(name, category))
}

func (m *monitoredFS) OpenDir(name string) (vfs.File, error) { return m.wrapFile(m.FS.OpenDir(name)) }

func (m *monitoredFS) Link(oldName, newName string) error {
	defer m.endOperation(m.beginOperation())
	return m.FS.Link(oldName, newName)
}

func (m *monitoredFS) Unwrap() vfs.FS { return m.FS }

type monitoredFile struct {
	vfs.File
	monitor *monitoredFS
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.monitor.endOperation(f.monitor.beginOperation())
	return f.File.Write(data)
}

func (f *monitoredFile) Sync() error {
	defer f.monitor.endOperation(f.monitor.beginOperation())
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() error {
	defer f.monitor.endOperation(f.monitor.beginOperation())
	return f.File.SyncData()
}

func (f *monitoredFile) SyncTo(length int64) (isFullSync bool, err error) {
	defer f.monitor.endOperation(f.monitor.beginOperation())
	return f.File.SyncTo(length)
}
