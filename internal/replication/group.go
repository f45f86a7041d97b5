package replication

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// Group is this node's replica of one group. Its exported methods, except Preload, take no lock.
type Group struct {
	manager *Manager
	id      clusterid.GroupID
	store   *storage.GroupStore
	logger  *slog.Logger
	ctx     context.Context // cancelled when the replica stops
	cancel  context.CancelFunc
	// storeUsers counts the state machine calls and snapshot transfers in progress.
	storeUsers sync.WaitGroup

	isWoken            atomic.Bool
	wasRead            atomic.Bool
	awaitsVoters       atomic.Bool
	exportAwaitedUntil atomic.Int64 // monotonic time
	leaseExpiry        atomic.Int64 // monotonic time; zero unless the state machine leads
	leaseCeiling       atomic.Int64 // the highest timestamp that the lease covers
	leaderHint         atomic.Uint32
	publishedClosed    atomic.Int64 // the timestamp of closed
	followerLease      atomic.Pointer[protocol.FollowerLease]
	followerReadCount  atomic.Int32 // since the last heartbeat, up to about minLeaseReadCount
	lead               atomic.Int64
	idleLeadExtension  atomic.Int64 // non-zero during a TakeProposals that the next follows after idleCloseInterval

	// The fields below are guarded by Manager.mu.
	placement  *topology.Group
	isChanged  bool
	isStopped  bool
	isFenced   bool
	leaderTerm uint64 // term of leaderHint
	// votersChangedAt is when placement.Voters last changed.
	votersChangedAt time.Duration
	// mustRejoin is set on a voter that this node started with, or lost with its disk, until it is complete.
	// A voter that placement adds later takes nothing from the group.
	mustRejoin bool

	// feed.GetBase() <= durableIndex <= appliedIndex <= feed.GetLastIndex()
	entryCache    shipping.EntryCache
	durableIndex  uint64
	closed        shipping.ClosedTimestamp // the newest whose index is in the entry cache
	pendingClosed shipping.ClosedQueue
	// shippedCommittedIndex is the highest committedIndex of an entry batch, which a relay passes on while it catches up.
	shippedCommittedIndex uint64
	// committedTerm is the highest term of an entry that this process knows to be committed.
	committedTerm uint64
	// advancedAt is when the entry cache or closed last advanced.
	advancedAt time.Duration
	// flushedWriteSequence is that of store at the last flush of the engine.
	flushedWriteSequence uint64

	member *member // nil on a read replica
	executor
	shippingState
	snapshotFetch
	globalLogSync
	leadEstimator leadEstimator
	// unneededSince is when the replica was first found neither listed nor a member, or zero.
	unneededSince hlc.Timestamp
}

// Wake requests a call to StateMachine.TakeProposals.
func (g *Group) Wake() {
	g.manager.noteCommand()
	if !g.isWoken.Load() && !g.isWoken.Swap(true) {
		g.manager.wakeProposer.Notify()
	}
}

// HasLease reports whether this replica holds the leader lease now (S3), and for every timestamp read so far
// (S24). In the global group it reports whether this replica leads.
func (g *Group) HasLease() bool {
	return int64(g.manager.readMonotonicClock()) < g.leaseExpiry.Load() &&
		int64(g.manager.config.Clock.Latest()) <= g.leaseCeiling.Load()
}

// AwaitsVoters reports whether this leader of a recovered global group must still refuse commits.
func (g *Group) AwaitsVoters() bool { return g.awaitsVoters.Load() && g.HasLease() }

// GetPublishedClosed returns, on a leader, a bound on the closed timestamps that it has sent to other
// replicas (S18). It may be ahead of the leader's own state machine.
func (g *Group) GetPublishedClosed() hlc.Timestamp { return hlc.Timestamp(g.publishedClosed.Load()) }

// WakeUrgently is Wake for a command that is not paced, because other transactions wait for its locks.
func (g *Group) WakeUrgently() {
	g.isWoken.Store(true)
	g.manager.expediteBatch()
}

// Leader returns the last known leader, or zero.
func (g *Group) Leader() clusterid.NodeID { return clusterid.NodeID(g.leaderHint.Load()) }

// LeadTime returns how far ahead of its HLC the leader of the global group must stamp an entry for
// every healthy replica to apply the next one before its own HLC passes that stamp.
func (g *Group) LeadTime() time.Duration {
	return time.Duration(g.lead.Load() + g.idleLeadExtension.Load())
}

// NoteRead records that a reader needs a recent closed timestamp from this replica, which makes the
// leader close at its fast interval.
func (g *Group) NoteRead() {
	if !g.wasRead.Load() {
		g.wasRead.Store(true)
	}
}

// NoteExportWait records that commits wait for this group's export. For the next activityRetentionDuration its
// leader then sends closed timestamps to the primary witnesses at shipping.WitnessInterval, even without writes.
func (g *Group) NoteExportWait() {
	now := g.manager.readMonotonicClock()
	if g.exportAwaitedUntil.Swap(int64(now+activityRetentionDuration)) <= int64(now) && g.HasLease() {
		g.Wake()
	}
}

func (g *Group) isGlobal() bool { return g.id == clusterid.GlobalGroup }

func (g *Group) isListedAsVoter(node clusterid.NodeID) bool {
	return slices.Contains(g.placement.Voters, node)
}

// getLeadership returns nil unless this replica is the Raft leader.
func (g *Group) getLeadership() *leadership {
	if g.member == nil || g.isStopped {
		return nil
	}
	return g.member.leadership
}

// markChanged has advance called at the end of the current event.
func (g *Group) markChanged() {
	if !g.isChanged && !g.isStopped {
		g.isChanged = true
		g.manager.changedGroups = append(g.manager.changedGroups, g)
	}
}

func (g *Group) sendControl(to clusterid.NodeID, body messageBody) {
	g.manager.send(to, controlStream, g.id, body, 0)
}

// startTask runs a user of the group's store on a new goroutine.
func (g *Group) startTask(run func()) {
	g.storeUsers.Add(1)
	g.manager.tasks.Go(func() {
		defer g.storeUsers.Done()
		run()
	})
}

// advance turns the input of an event into log records, messages and feed entries.
func (g *Group) advance() {
	if g.member != nil {
		g.member.advance()
	}
	g.raiseClosed(g.pendingClosed.PopThrough(g.entryCache.GetLastIndex()))
	if l := g.getLeadership(); l != nil {
		l.grantFollowerLeases()
	}
	if g.isEntryBatchDue && g.entryCache.GetLastIndex() >= g.entryBatchIndex || !g.pacesEntryBatches() {
		g.isEntryBatchDue = false
		g.publisher.Ship(g.pacesEntryBatches())
	}
	if g.isGlobal() {
		g.logGlobalEntries()
	}
}

// raiseClosed ignores a timestamp that is not new, or whose index the entry cache lacks.
func (g *Group) raiseClosed(closed shipping.ClosedTimestamp) {
	if closed.Timestamp > g.closed.Timestamp && closed.Index <= g.entryCache.GetLastIndex() {
		g.closed, g.advancedAt = closed, g.manager.now
		g.publishedClosed.Store(int64(closed.Timestamp))
		g.unappliedClosed.Push(closed)
		g.entryCache.SampleClosed(closed)
	}
}

func (g *Group) handleTick(t tick) {
	g.markChanged()
	if g.isFenced {
		return
	}
	if g.member == nil && g.isListedAsVoter(g.manager.config.Node) {
		g.startMember(g.manager.createLog(g.id, makeMemberID(g.manager.config.Node, drawIdentity()), nil))
	}
	if g.member != nil {
		g.member.handleTick(t)
	}
	g.mustRejoin = g.mustRejoin && g.isListedAsVoter(g.manager.config.Node) && !g.isCompleteVoter()
	g.maintainShipping(t)
	if g.isGlobal() && t.crosses(lagReportInterval) {
		g.reportLag()
		g.updateLead()
	}
}

func (g *Group) appendCommitted(data []byte) {
	if g.isGlobal() {
		g.manager.observeGlobalEntry(data)
	}
	g.entryCache.Append(data)
	g.advancedAt = g.manager.now
	g.manager.unflushedSize += len(data) + shipping.EntryOverhead
}

func (g *Group) getUnappliedSize() int { return g.entryCache.GetSizeAfter(g.appliedIndex) }

// observeLeader updates the hint from a report that leader, or an unknown node if zero, leads term.
func (g *Group) observeLeader(leader clusterid.NodeID, term uint64) {
	if term > g.leaderTerm {
		g.leadEstimator.reset()
	} else if term < g.leaderTerm || leader == 0 {
		return
	}
	// A term without a leader may vanish with its candidate, so it must not outrank reports of an earlier one.
	if leader != 0 {
		g.leaderTerm = term
	}
	g.leaderHint.Store(uint32(leader))
}

// stop makes the replica ignore all further input. storeUsers then drops to zero.
func (g *Group) stop() {
	g.isStopped = true
	g.cancel()
	g.leaseExpiry.Store(0)
	g.leaderHint.Store(0)
	g.scheduleMachine(applyInBackground)
}
