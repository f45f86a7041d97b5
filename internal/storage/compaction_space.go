package storage

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/kvkey"
)

// A compaction frees its input only after it has written all its output. So tables are small enough for compactions
// to fit into the disk's reserve, and one that would still fill the disk is cancelled.
const (
	// A compaction reads about a dozen tables, and up to three run at once.
	tablesPerReserve = 32
	// Compactions leave this fraction of the reserve to the log and to flushes.
	compactionReserveDivisor = 4
	// spaceCheckIntervalBytes also lets a compaction that only deletes run on a fuller disk.
	spaceCheckIntervalBytes = 1 << 20
	// tableRetryDelay follows a cancelled compaction or a failure of the store. Pebble itself retries at once.
	tableRetryDelay = 500 * time.Millisecond

	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
)

// limitTableSizes must follow options.EnsureDefaults.
func (e *Engine) limitTableSizes(options *pebble.Options) {
	if _, reservedBytes := e.options.MeasureDisk(); reservedBytes > 0 {
		for level, size := range options.TargetFileSizes {
			options.TargetFileSizes[level] = min(size, max(int64(reservedBytes/tablesPerReserve), minMemTableBytes))
		}
	}
}

// spaceLimitedFS cancels the compactions that do not fit, and delays Pebble's retries.
type spaceLimitedFS struct {
	vfs.FS
	engine       *Engine
	hasCancelled atomic.Bool
}

// Create implements vfs.FS.
func (s *spaceLimitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	isCompaction := category == compactionCategory
	if isCompaction && s.hasCancelled.Swap(false) || (isCompaction || category == flushCategory) && s.engine.hasFailed() {
		time.Sleep(tableRetryDelay)
	}
	file, err := s.FS.Create(name, category)
	if err != nil || !isCompaction {
		return file, err
	}
	return &compactionFile{File: file, fileSystem: s}, nil
}

// Unwrap implements vfs.FS.
func (s *spaceLimitedFS) Unwrap() vfs.FS { return s.FS }

type compactionFile struct {
	vfs.File
	fileSystem     *spaceLimitedFS
	uncheckedBytes int
}

func (f *compactionFile) Write(data []byte) (int, error) {
	if f.uncheckedBytes += len(data); f.uncheckedBytes >= spaceCheckIntervalBytes {
		freeBytes, reservedBytes := f.fileSystem.engine.options.MeasureDisk()
		if freeBytes < reservedBytes/compactionReserveDivisor {
			f.fileSystem.hasCancelled.Store(true)
			return 0, pebble.ErrCancelledCompaction
		}
		f.uncheckedBytes = 0
	}
	return f.File.Write(data)
}

// MaybeReclaimSpan follows the commit of a DeleteSpan, which frees no disk space while it is in a memtable. It starts a
// flush if the span takes more than a memtable.
func (g *GroupStore) MaybeReclaimSpan(span kvkey.Span) error {
	byteCount, err := g.EstimateBytes(span)
	if err == nil && byteCount > g.engine.pebbleOptions.MemTableSize {
		_, err = g.engine.StartFlush()
	}
	return err
}
