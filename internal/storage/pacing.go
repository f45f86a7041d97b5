package storage

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/background"
)

// pacedFS runs Pebble's flushes and compactions in slices. The replicas of a group hold the same rows and
// so compact at the same time, which at full speed takes a processor of each for seconds. The pauses also
// spread the writes that compete with the log's syncs.
type pacedFS struct {
	vfs.FS
	// Until isOpened is set, compactions are cancelled, and Pebble schedules them again. pebble.Open
	// waits for those that it has started, which takes seconds in a large store.
	isOpened atomic.Bool
	// computePause is asked at the start of each table. pause holds its last answer, for all tables.
	computePause func() time.Duration
	pause        atomic.Int64
	// waiterCount is the number of callers that wait for a flush, and so shorten the pauses.
	waiterCount atomic.Int32
	// cpu is charged, but never waited for: the debt of the store alone sets the pauses.
	cpu *background.CPUBucket
	// servesClients holds the argument of Engine.SetClientCheck.
	servesClients atomic.Pointer[func() bool]
}

// SetClientCheck makes the store's background work pause only while servesClients reports true.
func (e *Engine) SetClientCheck(servesClients func() bool) {
	e.pacer.servesClients.Store(&servesClients)
}

// ServesClients reports whether background work should pause.
func (e *Engine) ServesClients() bool {
	servesClients := e.pacer.servesClients.Load()
	return servesClients == nil || (*servesClients)()
}

// getTablePause returns the pause between the slices of a flush or compaction. It halves with each sublevel
// of level 0 above the target, from a ninth of a processor to no pause, so the work takes as much of a
// processor as keeps its debt from growing.
func getTablePause(sublevelCount int, hasQueuedMemTable bool) time.Duration {
	if hasQueuedMemTable || sublevelCount >= backlogSublevelCount {
		return 0
	}
	return background.MinPause << (backlogSublevelCount - 1 - max(sublevelCount, targetSublevelCount))
}

func (e *Engine) computeTablePause() time.Duration {
	if !e.ServesClients() {
		return 0
	}
	metrics := e.db.Metrics()
	return getTablePause(int(metrics.Levels[0].Sublevels), metrics.MemTable.Size > 2*e.pebbleOptions.MemTableSize)
}

// runAwaitingFlush runs wait, which may block until a flush ends.
func (p *pacedFS) runAwaitingFlush(wait func() error) error {
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	return wait()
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
	p.pause.Store(int64(p.computePause()))
	return &pacedFile{File: file, fileSystem: p}, nil
}

// Unwrap implements vfs.FS.
func (p *pacedFS) Unwrap() vfs.FS { return p.FS }

// maxSlicesPerPause bounds the pause after a slice that has mostly waited for the disk.
const maxSlicesPerPause = 8

type pacedFile struct {
	vfs.File
	fileSystem *pacedFS
	slicer     background.Slicer
}

func (f *pacedFile) Write(data []byte) (int, error) {
	// A compaction that drops most of its entries works for several slices between two writes.
	sliceCount := min(f.slicer.CountElapsedSlices(), maxSlicesPerPause)
	pause := time.Duration(sliceCount) * time.Duration(f.fileSystem.pause.Load())
	if f.fileSystem.waiterCount.Load() > 0 {
		pause = min(pause, background.MinPause)
	}
	if f.slicer.Yield(pause) {
		f.fileSystem.cpu.TryTakeTokens(background.SliceDuration)
	}
	return f.File.Write(data)
}

// SliceWrites makes Yield pause according to schedule. Like Yield, it belongs to the store's writer.
func (g *GroupStore) SliceWrites(schedule background.Schedule) {
	g.slicer, g.sliceSchedule = background.Slicer{}, schedule
}

// Yield is called often by a writer, at points where it holds no mutex that a request needs.
func (g *GroupStore) Yield() {
	hasPaused := g.slicer.Yield(g.sliceSchedule.GetPause())
	if hasPaused {
		g.engine.CPU.TryTakeTokens(background.SliceDuration)
	}
}
