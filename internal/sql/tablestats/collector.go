package tablestats

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	// pollInterval is the time between two searches for tables to sample, and so the least age of a replaced sample.
	pollInterval = 10 * time.Second
	// Background sampling pauses for pauseFactor times as long as it has worked, so it uses 2% of one processor.
	pauseFactor = 50
	// maxRequestScans bounds the time for which one background request occupies a replica.
	maxRequestScans = 32
	// maxPause bounds that pause after a request that has mostly waited.
	maxPause = time.Second
	// A sample of a table that statements use lasts lifetimeFactor times as long as it took, with its pauses.
	lifetimeFactor = 20
	// stableLifetimeFactor replaces that once a sample has found little change.
	stableLifetimeFactor = 200
	// Each sample without a use doubles that, up to maxBackoff times. Other nodes may still change the table.
	maxBackoff = 32
	// maxStaleness lets the nearest replica serve a background sample without waiting.
	maxStaleness = 10 * time.Second
	// unavailableTimeout is the wait for the rows of a region, after which a sample omits them.
	unavailableTimeout = 500 * time.Millisecond
)

// Entry holds the latest statistics of one table. It is safe for concurrent use.
type Entry struct {
	statistics atomic.Pointer[Table]
	isUsed     atomic.Bool
	// schemaVersion is a version of the catalog that has the table.
	schemaVersion int64
	// The remaining fields belong to the background task.
	sampledAt time.Time
	lifetime  time.Duration
	backoff   int
}

// GetStatistics returns nil before the first sample. The result changes only when the table has changed much.
func (e *Entry) GetStatistics() *Table { return e.statistics.Load() }

// MarkUsed records that a statement reads or writes the table.
func (e *Entry) MarkUsed() {
	if !e.isUsed.Load() { // A store would move the cache line between processors for each statement.
		e.isUsed.Store(true)
	}
}

func (e *Entry) isExpired() bool {
	if e.isUsed.Load() {
		return time.Since(e.sampledAt) >= e.lifetime
	}
	return time.Since(e.sampledAt) >= time.Duration(e.backoff)*max(e.lifetime, pollInterval)
}

// Collector keeps the statistics of one node. It is safe for concurrent use.
type Collector struct {
	store  kv.Store
	logger *slog.Logger

	mutex   sync.Mutex
	entries map[schema.OID]*Entry
}

// NewCollector returns a collector without statistics.
func NewCollector(store kv.Store, logger *slog.Logger) *Collector {
	return &Collector{store: store, logger: logger, entries: map[schema.OID]*Entry{}}
}

// GetEntry returns the entry of the table oid of catalog.
func (c *Collector) GetEntry(catalog *schema.Catalog, oid schema.OID) *Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[oid] == nil {
		c.entries[oid] = &Entry{schemaVersion: catalog.Version, backoff: maxBackoff}
	}
	return c.entries[oid]
}

// Run samples, until ctx ends, the tables whose statistics are missing or have expired.
func (c *Collector) Run(ctx context.Context,
	readCatalog func(context.Context, kv.StatementOptions) (*schema.Catalog, error)) {
	for ctxtime.WaitForTick(ctx, pollInterval) == nil {
		catalog, err := readCatalog(ctx, kv.StatementOptions{MaxStaleness: maxStaleness})
		if err != nil {
			continue // The health report names the cause.
		}
		c.removeDroppedTables(catalog)
		for _, relation := range catalog.ListBaseTables() {
			c.refreshIfExpired(ctx, catalog, relation)
		}
	}
}

func (c *Collector) removeDroppedTables(catalog *schema.Catalog) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.entries, func(oid schema.OID, entry *Entry) bool {
		return catalog.GetTable(oid) == nil && entry.schemaVersion < catalog.Version
	})
}

func (c *Collector) refreshIfExpired(ctx context.Context, catalog *schema.Catalog, relation *schema.Table) {
	entry := c.GetEntry(catalog, relation.OID)
	if !entry.isExpired() || ctx.Err() != nil {
		return
	}
	entry.backoff = min(2*entry.backoff, maxBackoff)
	if entry.isUsed.Load() {
		entry.isUsed.Store(false)
		entry.backoff = 2 // A write may commit after this sample.
	}
	previous, startTime := entry.GetStatistics(), time.Now()
	sampled := c.sampleTable(catalog, relation, paceScans(ctx, c.newScanFunc(ctx, maxStaleness)))
	entry.sampledAt = time.Now()
	duration := entry.sampledAt.Sub(startTime)
	if sampled != nil && previous != nil && sampled.isSimilarTo(previous) {
		entry.lifetime = stableLifetimeFactor * duration
		return
	}
	entry.lifetime = lifetimeFactor * duration
	if sampled != nil {
		entry.statistics.CompareAndSwap(previous, sampled) // The result of a concurrent Refresh is newer.
	}
}

// Refresh samples the committed rows of relation now, without pauses.
func (c *Collector) Refresh(ctx context.Context, catalog *schema.Catalog, relation *schema.Table) {
	sampled := c.sampleTable(catalog, relation, c.newScanFunc(ctx, 0))
	if sampled != nil {
		c.GetEntry(catalog, relation.OID).statistics.Store(sampled)
	}
}

// sampleTable reads the homes that have an available replica in this region. It returns nil if that fails.
func (c *Collector) sampleTable(catalog *schema.Catalog, relation *schema.Table, scan ScanFunc) (sampled *Table) {
	defer invariant.RecoverPanic(c.logger, "the sampling of a table", new(error))
	layout := table.NewLayout(relation, catalog.GetRegions(c.store.InitialRegions()))
	homes := slices.DeleteFunc(slices.Clone(layout.Homes), func(home clusterid.RegionID) bool {
		return layout.IsRemote(home, c.store.LocalRegion()) ||
			scan([]kv.Scan{{Span: layout.Primary().GetHomeSpan(home), Limit: 1}}) != nil
	})
	if len(homes) == 0 {
		return nil
	}
	err := pgerror.Catch(func() { sampled = pgerror.Must(analyzeTable(layout, homes, scan)) })
	if err != nil && !errors.Is(err, context.Canceled) {
		c.logger.Debug("sampling a table failed", "table", relation.Name, "error", err)
	}
	return sampled
}

// newScanFunc runs each request in a transaction of its own, so that no replica keeps a snapshot for a sample.
func (c *Collector) newScanFunc(ctx context.Context, staleness time.Duration) ScanFunc {
	session := c.store.NewSession()
	return func(scans []kv.Scan) error {
		requested := slices.Clone(scans)
		return kv.RunTransaction(ctx, session, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
			copy(scans, requested)
			txn.BeginStatement(kv.StatementOptions{MaxStaleness: staleness, UnavailableTimeout: unavailableTimeout})
			return txn.Scan(ctx, scans, kv.ReadOptions{
				Columns: kvrow.AllColumns, IsUntracked: true, ReportsPartition: true,
			})
		})
	}
}

// paceScans divides requests, and pauses in proportion to the time of each and of the caller's work since.
func paceScans(ctx context.Context, scan ScanFunc) ScanFunc {
	resumedAt := time.Now()
	return func(scans []kv.Scan) error {
		for batch := range slices.Chunk(scans, maxRequestScans) {
			if err := ctxtime.Sleep(ctx, min(pauseFactor*time.Since(resumedAt), maxPause)); err != nil {
				return err
			}
			resumedAt = time.Now()
			if err := scan(batch); err != nil {
				return err
			}
		}
		return nil
	}
}
