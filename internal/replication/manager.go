package replication

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication/witness"
	"regionsql/internal/topology"
	"regionsql/internal/transport/sideload"
)

// ErrStopped is returned after Close or a storage error.
var ErrStopped = errors.New("replication: manager has stopped")

// Manager runs the replicas of one node.
type Manager struct {
	config    Config
	startTime time.Time // origin of the monotonic times in this package
	grid      tickGrid
	// ctx is cancelled, with mu held, when the manager stops.
	ctx          context.Context
	cancel       context.CancelFunc
	tasks        sync.WaitGroup
	closeLog     func() error
	wakeProposer *eventloop.Signal
	sideloader   *sideload.Endpoint
	witnessStore *witness.Store
	pacer        batchPacer
	// reconcileToken is held while replicas are started or destroyed. It is a channel, not a mutex,
	// because its holder waits for I/O.
	reconcileToken chan struct{}

	mu                sync.Mutex    // guards the fields below and the protocol state of every group
	now               time.Duration // monotonic time at which mu was taken
	topology          *topology.Topology
	groups            map[clusterid.GroupID]*Group
	witnesses         map[clusterid.GroupID]*groupWitness
	peers             map[clusterid.NodeID]*peer
	isDraining        bool
	dropsReadReplicas bool
	// These are updated at each tick (eligibility.go).
	isPartitionedFromRegion bool
	isDiskStalled           bool
	diskDegradedUntil       time.Duration
	storeBacklog            storeBacklog

	diskIdentity
	writer   logWriter
	ceilings timestampCeilings
	// isTopologyConfirmed is set by ConfirmTopology.
	isTopologyConfirmed bool
	// unstartedLogs holds the Raft state of the groups that have not been started, or are fenced.
	unstartedLogs map[clusterid.GroupID]*raftLog
	// lostMemberDeadlines holds, by group, the time until which a leader counts on a former identity of this node.
	lostMemberDeadlines map[clusterid.GroupID]time.Duration
	// storedGroups holds the groups that have data in the engine and have not been started.
	storedGroups map[clusterid.GroupID]bool
	// unflushedSize counts the bytes committed since the engine was last flushed.
	unflushedSize int
	snapshots     snapshotTransfers

	// Output of the current event.
	changedGroups  []*Group
	filledOutboxes []*outbox
	outgoing       envelope
	sendBuffer     []byte
}

// Open recovers the write-ahead log. Replicas start with the first call to SetTopology.
func Open(config Config) (*Manager, error) {
	m := &Manager{
		config:         config,
		startTime:      time.Now(),
		wakeProposer:   eventloop.NewSignal(),
		reconcileToken: make(chan struct{}, 1),
		topology:       &topology.Topology{},
		storeBacklog:   storeBacklog{maxSize: maxStoreBacklogSize},
		groups:         map[clusterid.GroupID]*Group{},
		witnesses:      map[clusterid.GroupID]*groupWitness{},
		snapshots:      snapshotTransfers{exports: map[uint64]chan chunkRequest{}},

		lostMemberDeadlines: map[clusterid.GroupID]time.Duration{},
	}
	m.grid = tickGrid(ctxtime.GetSharedTickPhase(m.startTime, heartbeatInterval))
	if err := m.loadStoredGroups(); err != nil {
		return nil, fmt.Errorf("list the stored groups: %w", err)
	}
	if err := m.replayLog(); err != nil {
		return nil, fmt.Errorf("open the write-ahead log in %s: %w", config.Directory, err)
	}
	if err := m.openWitnessStore(); err != nil {
		err = fmt.Errorf("open the witnessed logs in %s: %w", config.WitnessDirectory, err)
		return nil, errors.Join(err, m.writer.log.Close())
	}
	m.compareWitnessMarker()
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.closeLog = sync.OnceValue(func() error { return errors.Join(m.writer.log.Close(), m.witnessStore.Close()) })
	var err error
	if m.sideloader, err = sideload.NewEndpoint(m.ctx, sideload.Config{
		Transport: config.Transport, PieceMethod: protocol.MethodPiece,
		CondensedMethod: protocol.MethodCondensedEnvelope, Deliver: m.handleEnvelope,
	}); err != nil {
		return nil, errors.Join(err, m.closeLog())
	}
	for _, run := range []func(){m.runWriter, m.runWitnessWriter, m.runProposer, m.runTicker} {
		m.tasks.Go(func() { config.Scheduler.RunTask(run) })
	}
	m.tasks.Go(m.runMaintenance)
	config.Transport.Handle(protocol.MethodEnvelope, m.handleEnvelope)
	config.Transport.Handle(protocol.MethodGetMemberID, m.handleGetMemberID)
	config.Transport.Handle(protocol.MethodConfirmRedundancy, m.handleRedundancyRequest)
	config.Transport.Handle(protocol.MethodReadChunk, m.handleChunkRequest)
	config.Transport.Handle(protocol.MethodFetchEntries, m.handleFetchRequest)
	return m, nil
}

// Close stops every replica. No state machine is called after it returns.
func (m *Manager) Close() error {
	m.stop()
	m.reconcileToken <- struct{}{}
	defer func() { <-m.reconcileToken }()
	m.tasks.Wait()
	return m.closeLog()
}

// stop ends all leaderships and reports whether the manager was running.
func (m *Manager) stop() bool {
	if !m.lockIfRunning() {
		return false
	}
	defer m.mu.Unlock()
	for _, g := range m.groups {
		g.stop()
	}
	m.cancel()
	m.wakeProposer.Notify()
	m.writer.wake.Notify()
	m.witnessStore.Stop()
	return true
}

// fail stops the manager: a node that cannot write must not keep its leases.
func (m *Manager) fail(err error) {
	if m.stop() {
		m.config.Logger.Error("replication stopped after a storage error", "error", err)
		m.config.OnStorageError(err)
	}
}

func (m *Manager) readMonotonicClock() time.Duration { return time.Since(m.startTime) }

func (m *Manager) lock() {
	m.mu.Lock()
	m.now = m.readMonotonicClock()
}

// lockIfRunning begins an event, unless the manager has stopped.
func (m *Manager) lockIfRunning() bool {
	m.lock()
	if m.ctx.Err() != nil {
		m.mu.Unlock()
		return false
	}
	return true
}

// dispatchAndUnlock ends an event: it collects the output of the changed groups, sends one envelope
// per peer and stream, starts one log write, and then runs the state machines that have work.
func (m *Manager) dispatchAndUnlock(mode applyMode) {
	inline := make([]*Group, 0, 8)
	for _, g := range m.changedGroups {
		g.advance()
		g.isChanged = false
		if g.scheduleMachine(mode) {
			inline = append(inline, g)
		}
	}
	m.changedGroups = m.changedGroups[:0]
	for _, box := range m.filledOutboxes {
		m.flushOutbox(box)
	}
	m.filledOutboxes = m.filledOutboxes[:0]
	m.writer.startWrite()
	for _, g := range inline {
		g.applyInline()
	}
	m.mu.Unlock()
}

// runTicker drives every timeout. It never waits for a disk or a state machine.
func (m *Manager) runTicker() {
	var previous time.Duration
	m.repeat(tickInterval, func() {
		if !m.lockIfRunning() {
			return
		}
		current := tick{previous: previous, now: m.now, grid: m.grid}
		previous = m.now
		m.writer.postponedSize = 0
		m.detectDiskStall(current)
		m.detectRegionPartition()
		m.maybeRaiseCeiling()
		for _, g := range m.groups {
			g.handleTick(current)
		}
		for _, w := range m.witnesses {
			w.handleTick(current)
		}
		if current.crosses(idleCloseInterval) {
			m.witnessStore.ScheduleDeferredReports()
		}
		m.exchangeDiskChecks(current)
		m.dispatchAndUnlock(applyInBackground)
	})
}

// repeat calls run once per interval until the manager stops.
func (m *Manager) repeat(interval time.Duration, run func()) {
	for {
		now := m.readMonotonicClock()
		if ctxtime.Sleep(m.ctx, m.grid.getNextTick(now, interval)-now) != nil {
			return
		}
		run()
	}
}

// tickGrid aligns periodic work, so that all groups and the node's other layers share wake-ups and packets.
// Its value is the phase of the manager's start in the ticks of ctxtime.WaitForSharedTick.
type tickGrid time.Duration

// getNextTick returns the first tick of interval after now.
func (g tickGrid) getNextTick(now, interval time.Duration) time.Duration {
	return now + interval - (now+time.Duration(g))%interval
}

// tick is the period between two runs of the ticker.
type tick struct {
	previous, now time.Duration
	grid          tickGrid
}

// crosses reports whether a multiple of interval falls in the period.
func (t tick) crosses(interval time.Duration) bool {
	return t.grid.getNextTick(t.previous, interval) <= t.now
}

func (t tick) isLate() bool { return t.now-t.previous > tickInterval+maxTickDelay }

func (m *Manager) getRegion(id clusterid.NodeID) clusterid.RegionID {
	if node := m.topology.Nodes[id]; node != nil {
		return node.Region
	}
	return 0
}

func (m *Manager) isInLocalRegion(id clusterid.NodeID) bool {
	return m.getRegion(id) == m.getRegion(m.config.Node)
}
