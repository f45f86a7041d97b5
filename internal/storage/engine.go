// Package storage keeps the flushed state of a node's groups in one Pebble database.
//
// Pebble holds one version of each row and runs without its own write-ahead log. A crash loses a
// suffix of the committed batches, which the owner recovers by replaying its replicated log from
// the checkpoint that survived.
//
// Reads go to a page cache first (cache.go), whose pages each hold all rows of a span of keys.
package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"regionsql/internal/base/background"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
)

const (
	// MinCacheBytes is the smallest and the default value of Options.CacheBytes.
	MinCacheBytes = 8 << 20

	minMemTableBytes = 1 << 20
	maxMemTableBytes = 64 << 20
	importDirectory  = "import"

	// A compaction of level 0 rewrites the whole next level, so it waits for this many flushes. The page
	// cache keeps most reads from paying for them. From backlogSublevelCount on, compactions are not paced.
	targetSublevelCount  = 6
	backlogSublevelCount = 10
)

// Options configure an Engine. The zero value is a small engine in memory.
type Options struct {
	FS        vfs.FS
	Directory string
	// CacheBytes is shared by the page cache, the block cache and the memtables.
	CacheBytes int64
	Logger     *slog.Logger
	// OnError is called once, at the first corruption or failed background write. It must not block.
	OnError func(error)
	// MeasureDisk, unless nil, returns the free space of the disk and the size of its reserve, or zeros.
	MeasureDisk func() (freeBytes, reservedBytes uint64)
}

// ErrClosed is the error of a read that starts during or after Engine.Close.
var ErrClosed = errors.New("storage: the engine is closed")

// Engine is safe for concurrent use. Only the methods of Reader may overlap or follow Close.
type Engine struct {
	// CPU is the node's bucket for background work.
	CPU *background.CPUBucket

	options       Options
	pebbleOptions *pebble.Options
	db            *pebble.DB
	pool          *pagePool
	loadSlots     *semaphore.Weighted
	pacer         pacedFS
	monitor       monitoredFS
	// openLock is shared by each read of Pebble, and taken permanently by Close.
	openLock sync.RWMutex
	// lastSequence numbers temporary files.
	lastSequence atomic.Uint32
	// importBytes is the size of the files of all unfinished imports.
	importBytes atomic.Int64
	// ingestionTimes maps a clusterid.GroupID to the time.Time of its last Batch.Ingest.
	ingestionTimes sync.Map

	failOnce sync.Once
	failure  error // Set before failed is closed.
	failed   chan struct{}

	mutex  sync.Mutex
	groups map[clusterid.GroupID]*GroupStore
}

// Open opens or creates the database in options.Directory. If the manifest is damaged, or a file is missing or has the
// wrong size, it changes nothing and returns an error for which IsCorruption holds. Reads verify the blocks of tables.
func Open(options Options) (*Engine, error) {
	if options.FS == nil {
		options.FS = vfs.NewMem()
	}
	if err := inspectStore(options.FS, options.Directory, func(*Engine) error { return nil }); err != nil {
		return nil, err
	}
	e, err := openDatabase(options, false)
	if err != nil {
		return nil, err
	}
	if err := e.initialize(); err != nil {
		return nil, errors.Join(err, e.db.Close())
	}
	return e, nil
}

// openDatabase returns an engine that is not initialized.
func openDatabase(options Options, isReadOnly bool) (*Engine, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.MeasureDisk == nil {
		options.MeasureDisk = func() (freeBytes, reservedBytes uint64) { return 0, 0 }
	}
	if isReadOnly {
		options.FS = optionsHidingFS{options.FS}
	} else {
		// Temporary files are never resumed after a crash, and opening may need their space.
		err := options.FS.RemoveAll(options.FS.PathJoin(options.Directory, importDirectory))
		if err := errors.Join(err, removeOptionsFiles(options.FS, options.Directory)); err != nil {
			return nil, err
		}
	}
	options.CacheBytes = max(options.CacheBytes, MinCacheBytes)
	e := &Engine{options: options, failed: make(chan struct{}), groups: map[clusterid.GroupID]*GroupStore{}}
	e.monitor.FS = manifestChecksumFS{options.FS}
	e.CPU, e.loadSlots = background.NewCPUBucket(), semaphore.NewWeighted(maxConcurrentLoads)
	e.pacer = pacedFS{FS: &spaceLimitedFS{FS: &e.monitor, engine: e}, computePause: e.computeTablePause, cpu: e.CPU}
	e.pebbleOptions = e.buildPebbleOptions(&e.pacer)
	e.pebbleOptions.ReadOnly = isReadOnly
	var err error
	e.db, err = pebble.Open(options.Directory, e.pebbleOptions)
	e.pacer.isOpened.Store(err == nil)
	if err != nil {
		return nil, fmt.Errorf("open the store in %q: %w", options.Directory, err)
	}
	return e, nil
}

func (e *Engine) buildPebbleOptions(fileSystem vfs.FS) *pebble.Options {
	memTableBytes := min(max(e.options.CacheBytes/32, minMemTableBytes), maxMemTableBytes)
	maxCompactionCount := min(3, 1+runtime.GOMAXPROCS(0)/4)
	options := &pebble.Options{
		FS:                          fileSystem,
		FormatMajorVersion:          pebbleFormat,
		DisableWAL:                  true,
		Merger:                      deltaMerger,
		CacheSize:                   e.options.CacheBytes - e.getPageCacheBytes(),
		MemTableSize:                uint64(memTableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2 * targetSublevelCount, // Pebble counts each sublevel twice.
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               memTableBytes,
		MaxOpenFiles:                4096,
		CompactionConcurrencyRange:  func() (int, int) { return 1, maxCompactionCount },
		Logger:                      pebbleLogger{e.options.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: e.fail,
			WriteStallBegin: e.monitor.beginWriteStall,
			WriteStallEnd:   e.monitor.endWriteStall,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { e.fail(errors.Join(ErrCorrupt, info.Details)) },
		},
	}
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].FilterPolicy = boundedFilterPolicy{bloomBitsPerKey}
	options.Levels[0].IndexBlockSize = 64 << 10
	// Level 0 is rewritten within seconds, so compressing it would only cost CPU.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[1].Compression = func() *sstable.CompressionProfile { return sstable.FastestCompression }
	// A flushable ingestion is made durable by the write-ahead log, which is off.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// At the default of 0.1, a table of short-lived rows pushes every file that it shares to the last
	// level, which doubles the bytes that compactions write (journal/design/compaction.md).
	options.Experimental.TombstoneDenseCompactionThreshold = 0.5
	options.Experimental.SpanPolicyFunc = e.findTableBoundary
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.FileCacheShards = min(8, runtime.GOMAXPROCS(0))
	options.EnsureDefaults()
	e.limitTableSizes(options)
	return options
}

func (e *Engine) getPageCacheBytes() int64 { return e.options.CacheBytes / 4 * 3 }

func (e *Engine) initialize() (err error) {
	if err := e.checkFormatVersion(); err != nil {
		return err
	}
	if err := e.options.FS.MkdirAll(e.options.FS.PathJoin(e.options.Directory, importDirectory), 0o700); err != nil {
		return err
	}
	e.pool, err = newPagePool(int(e.getPageCacheBytes()))
	return err
}

func (e *Engine) checkFormatVersion() error {
	value, closer, err := e.db.Get(formatVersionKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return e.db.Set(formatVersionKey, []byte{formatVersion}, pebble.NoSync)
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if len(value) != 1 || value[0] != formatVersion {
		return fmt.Errorf("the store in %q has format version %v; this release reads version %d",
			e.options.Directory, value, formatVersion)
	}
	return nil
}

func (e *Engine) fail(err error) {
	if errors.Is(err, pebble.ErrCancelledCompaction) {
		return
	}
	e.failOnce.Do(func() {
		e.options.Logger.Error("the store failed", "error", err)
		e.failure = err
		close(e.failed)
		if e.options.OnError != nil {
			e.options.OnError(err)
		}
	})
}

func (e *Engine) hasFailed() bool {
	select {
	case <-e.failed:
		return true
	default:
		return false
	}
}

// Group returns the store of one group, which is empty until a batch or an import is committed.
func (e *Engine) Group(id clusterid.GroupID) *GroupStore {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	group := e.groups[id]
	if group == nil {
		group = &GroupStore{view: view{engine: e, group: id, source: e.db}, snapshotToken: make(chan struct{}, 1)}
		e.groups[id] = group
	}
	return group
}

// ListGroups returns the groups that have stored state, in increasing order.
func (e *Engine) ListGroups() ([]clusterid.GroupID, error) {
	iterator, err := e.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	var groups []clusterid.GroupID
	for id := clusterid.GroupID(0); iterator.SeekGE(appendGroupPrefix(nil, id+1)); {
		id = decodeGroup(iterator.Key())
		groups = append(groups, id)
	}
	return groups, iterator.Close()
}

// Flush makes every committed batch durable.
func (e *Engine) Flush() error { return e.pacer.runAwaitingFlush(e.flushMemTable) }

// StartFlush is Flush in the background, at the pace of compactions. flushed is closed once it has succeeded.
// Like any write, the call blocks during a write stall.
func (e *Engine) StartFlush() (flushed <-chan struct{}, err error) { return e.db.AsyncFlush() }

func (e *Engine) flushMemTable() error {
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-e.failed:
		return e.failure
	}
}

// Stats are the engine's gauges and cumulative counters.
type Stats struct {
	DiskBytes, CompactionDebtBytes   uint64
	ReadAmplification                int
	PageCacheHits, PageCacheMisses   int64
	BlockCacheHits, BlockCacheMisses int64
}

// Stats returns the current figures.
func (e *Engine) Stats() Stats {
	metrics := e.db.Metrics()
	stats := Stats{
		DiskBytes:           metrics.DiskSpaceUsage(),
		CompactionDebtBytes: metrics.Compact.EstimatedDebt,
		ReadAmplification:   metrics.ReadAmp(),
		BlockCacheHits:      metrics.BlockCache.Hits,
		BlockCacheMisses:    metrics.BlockCache.Misses,
	}
	for _, index := range e.listIndexes() {
		stats.PageCacheHits += index.hits.Load()
		stats.PageCacheMisses += index.misses.Load()
	}
	return stats
}

func (e *Engine) listIndexes() (indexes []*cachedIndex) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, group := range e.groups {
		indexes = slices.AppendSeq(indexes, group.listIndexes)
	}
	return indexes
}

// Close releases the engine. Batches since the last flush are lost, as in a crash.
func (e *Engine) Close() error {
	e.openLock.Lock()
	for _, index := range e.listIndexes() {
		index.clear()
	}
	return errors.Join(e.db.Close(), e.pool.close())
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when its state on disk is undetermined.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	invariant.Failf("storage: "+format, arguments...)
}
