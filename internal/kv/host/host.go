// Package host runs the state machines of one node's replicas (packages regional and global). It owns
// everything that they leave out: mutexes, the clock, RPC handlers, timers, goroutines and writes to storage.
//
// A request arrives in dispatch.go, and serve.go runs it as one step of its group's machine, between
// beginStep and finishStep (replica.go). Replication collects the proposed commands with TakeProposals and
// delivers them to every replica with Apply. NewHost lists the background work.
package host

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/base/background"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/memory"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/global"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// tickInterval paces replica.Machine.Tick and deadlock detection.
const tickInterval = 20 * time.Millisecond

// Config is what a Host needs from its node.
type Config struct {
	Node        clusterid.NodeID
	Region      clusterid.RegionID
	Clock       *hlc.Clock
	Transport   *transport.Transport
	Engine      *storage.Engine
	Logger      *slog.Logger
	GetTopology func() *topology.Topology
	// DeriveKey serves protocol.ReadRequest.Join.
	DeriveKey         kv.KeyDeriver
	EvaluatePredicate kv.PredicateEvaluator
	// MergeTopology receives the records of the global replica, after one was applied or restored.
	// OnStorageError reports data that cannot be read or written. Neither may block.
	MergeTopology  func(...topology.Record)
	OnStorageError func(error)
	// HasSpaceForRewrites, unless nil, pauses the rewriting of bulk transactions, and large captures of changes, while
	// it returns false. A Replay then fails.
	HasSpaceForRewrites func() bool
	// HasSpaceForStandbys, unless nil, pauses the standbys while it returns false.
	HasSpaceForStandbys func() bool
	// StandbyMemoryBytes, unless zero, replaces defaultStandbyMemoryBytes.
	StandbyMemoryBytes int
	// MemoryLimitBytes, unless zero, replaces GOMEMLIMIT in the node's budgets.
	MemoryLimitBytes int64
}

// Registry describes the transactions whose gateway is this node.
type Registry interface {
	// ListSnapshots returns the sorted, distinct timestamps that transactions with a snapshot below
	// olderThan may still read at.
	ListSnapshots(olderThan hlc.Timestamp) []hlc.Timestamp
	// FilterEnded returns those of transactions that are not running.
	FilterEnded(transactions []protocol.TxnID) []protocol.TxnID
}

// Host holds the replicas of one node.
type Host struct {
	Config
	Router *router.Router
	// replicas is copied on write, under replicasMutex.
	replicas      atomic.Pointer[map[clusterid.GroupID]*Replica]
	replicasMutex sync.Mutex
	// global is never nil: while the node has no global replica it is one that is not loaded.
	global   atomic.Pointer[Replica]
	registry atomic.Pointer[Registry]

	// globalDecided is the timestamp through which the regional replicas know all global commits.
	globalDecided horizon
	holder        *global.Holder
	collector     collector
	// exports follows the global replica, after the topology.
	exports     atomic.Pointer[frontier.State]
	witnesses   localWitnesses
	watcher     frontierWatcher
	subscribers subscriberSet
	// exportLag belongs to observeExportLag, which sets isExportLagging.
	exportLag       frontier.LagMonitor
	isExportLagging atomic.Bool
	// wan paces the bulk writes of this node's leaders, and preloadingByteCount is the size of those that wait.
	wan                 *background.WANBucket
	preloadingByteCount atomic.Int64
	bulkPacer           *bulkPacer
	// watermarksSentAt is when maybeSendReport last included the watermarks.
	watermarksSentAt time.Time

	versionBudget, lockBudget *memory.Budget

	scans runningScans

	deadlocks [scopeCount]deadlockScope
	// secondaryIndexes is the argument of SetSecondaryIndexes.
	secondaryIndexes atomic.Pointer[changelog.IndexSet]

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewHost registers the transport handlers and starts the background work.
func NewHost(config Config) *Host {
	startedAt := max(config.Clock.Now(), config.Clock.Physical())
	h := &Host{Config: config, holder: global.NewHolder(config.Node, startedAt), wan: background.NewWANBucket()}
	h.bulkPacer = newBulkPacer(h.Transport.NoteBacklog)
	h.OnStorageError = func(err error) {
		// A read that waited may be retried after the node has closed its engine.
		if !errors.Is(err, storage.ErrClosed) {
			config.OnStorageError(err)
		}
	}
	h.versionBudget = memory.NewBudget(config.MemoryLimitBytes, versionBudgetPercent, minGroupVersionBytes)
	h.lockBudget = memory.NewBudget(config.MemoryLimitBytes, lockBudgetPercent, minOwnerLockBytes)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.globalDecided.scheduler = h.Transport.GetScheduler()
	h.exports.Store(new(frontier.State))
	h.witnesses.progress = frontier.Progress{}
	h.watcher.progress, h.watcher.regions = frontier.Progress{}, map[clusterid.RegionID]*watchedFrontier{}
	h.subscribers.expiries = map[subscriber]time.Time{}
	h.replicas.Store(&map[clusterid.GroupID]*Replica{})
	h.global.Store(h.newReplica(&topology.Group{ID: clusterid.GlobalGroup}))
	h.Router = router.New(router.Config{
		Node: h.Node, Region: h.Region, Clock: h.Clock, Transport: h.Transport, GetTopology: h.GetTopology,
		ServeLocally: h.serve, FinishLocally: h.finish, GetLeaderHint: h.getLeaderHint,
		GetGlobalClosed: func() hlc.Timestamp { return h.getGlobal().closed.Get() },
	})
	h.registerHandlers()
	h.goroutines.Go(h.runFlushes)
	h.runInBackground(rewriteInterval, h.rewriteRuns)
	h.runPeriodically(tickInterval, h.tickReplicas)
	h.runPeriodically(tickInterval, h.reportLockWaits)
	h.runPeriodically(protocol.ReportInterval, func() {
		h.sendAcknowledgement(false)
		h.dropExpiredAcknowledgements()
		h.maybeSendReport()
		h.maybeSendVersionLimits()
		for _, r := range h.getReplicas() {
			r.resolveTransactions()
		}
	})
	return h
}

// tickReplicas does not wait for a busy replica, since the ticks of the others release their locks.
func (h *Host) tickReplicas() {
	for _, r := range h.getReplicas() {
		switch {
		case r.isTickDeferred.Load():
		case r.IsBusy():
			r.isTickDeferred.Store(true)
			h.goroutines.Go(func() {
				defer r.isTickDeferred.Store(false)
				r.runTick()
			})
		default:
			r.runTick()
		}
	}
}

func (r *Replica) runTick() {
	now := r.beginStep()
	defer r.finishStep()
	r.machine.Tick(now)
	r.sampleLockWaitsLocked()
	r.updateFollowerLimitLocked()
}

// runPeriodically is for short work, and runInBackground for work that waits for storage.
func (h *Host) runPeriodically(interval time.Duration, work func()) {
	h.goroutines.Go(func() { ctxtime.RunEachTick(h.ctx, h.Transport.GetScheduler(), interval, work) })
}

func (h *Host) runInBackground(interval time.Duration, work func()) {
	h.goroutines.Go(func() { ctxtime.RunEachTick(h.ctx, nil, interval, work) })
}

// Close stops the background work and removes all replicas. Replication must have stopped.
func (h *Host) Close() {
	h.cancel()
	h.goroutines.Wait()
	h.Router.Close()
	for group := range h.getReplicas() {
		h.RemoveReplica(group)
	}
	h.globalDecided.reset()
}

// SetRegistry connects the host to this node's gateway.
func (h *Host) SetRegistry(registry Registry) { h.registry.Store(&registry) }

// AddReplica creates this node's replica of group. It serves nothing before its first Restore.
func (h *Host) AddReplica(group *topology.Group) *Replica {
	r := h.newReplica(group)
	h.updateReplicas(func(replicas map[clusterid.GroupID]*Replica) { replicas[group.ID] = r })
	if group.ID == clusterid.GlobalGroup {
		h.global.Store(r)
	}
	return r
}

// RemoveReplica drops a replica whose replication has stopped. It leaves the stored rows alone.
func (h *Host) RemoveReplica(group clusterid.GroupID) {
	if r := h.findReplica(group); r != nil {
		h.updateReplicas(func(replicas map[clusterid.GroupID]*Replica) { delete(replicas, group) })
		r.StopLeading()
		r.flushMutex.Lock()
		defer r.flushMutex.Unlock()
		r.unload()
	}
}

func (h *Host) updateReplicas(update func(map[clusterid.GroupID]*Replica)) {
	h.replicasMutex.Lock()
	defer h.replicasMutex.Unlock()
	replicas := maps.Clone(h.getReplicas())
	update(replicas)
	h.replicas.Store(&replicas)
}

func (h *Host) getReplicas() map[clusterid.GroupID]*Replica  { return *h.replicas.Load() }
func (h *Host) findReplica(group clusterid.GroupID) *Replica { return h.getReplicas()[group] }
func (h *Host) getGlobal() *Replica                          { return h.global.Load() }

// findRegional is findReplica, but returns nil for the global group.
func (h *Host) findRegional(group clusterid.GroupID) *Replica {
	if group == clusterid.GlobalGroup {
		return nil
	}
	return h.findReplica(group)
}

func (h *Host) getLeaderHint(group clusterid.GroupID) clusterid.NodeID {
	if r := h.findReplica(group); r != nil {
		return r.getLeaderHint()
	}
	return 0
}
