package replication

import (
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/transport"
)

// This file connects a replica to package shipping.

// shippingHost implements shipping.Host. Its callers hold Manager.mu.
type shippingHost struct {
	*transport.Transport
	manager *Manager
}

func (m *Manager) getShippingHost() shipping.Host { return &shippingHost{m.config.Transport, m} }

func (h *shippingHost) GetTime() time.Duration { return h.manager.now }

func (h *shippingHost) GetNextTick(after, interval time.Duration) time.Duration {
	return h.manager.grid.getNextTick(after, interval)
}

func (h *shippingHost) IsInLocalRegion(node clusterid.NodeID) bool {
	return h.manager.isInLocalRegion(node)
}

func (h *shippingHost) SendEntryBatch(to clusterid.NodeID, group clusterid.GroupID, outgoing shipping.EntryBatch) {
	outgoing.IsDeferred = outgoing.IsDeferred && h.manager.topology.IsVersionActive(clusterversion.Version6)
	h.manager.send(to, logStream, group, &entryBatch{outgoing}, outgoing.GetDataSize())
}

func (h *shippingHost) SendSubscription(to clusterid.NodeID, group clusterid.GroupID, request shipping.Subscription) {
	h.manager.send(to, controlStream, group, &subscription{request}, 0)
}

// shippingState is a replica's part in log shipping. It is guarded by Manager.mu.
type shippingState struct {
	publisher  shipping.Publisher
	subscriber shipping.Subscriber
	pacer      shipping.Pacer

	// While isEntryBatchDue is set, a regional leader ships once its entry cache reaches entryBatchIndex.
	isEntryBatchDue bool
	entryBatchIndex uint64
	// activeUntil follows a write, and readUntil a fresh read on this replica or on one that it feeds.
	activeUntil, readUntil time.Duration
	// fedByWitnessUntil follows an entry batch to this node's witness that has left the replica current.
	fedByWitnessUntil time.Duration
	// shippedClosed is the highest closed timestamp of any entry batch, whether or not the entry cache has reached it.
	shippedClosed hlc.Timestamp
}

func (g *Group) initializeShipping() {
	host := g.manager.getShippingHost()
	g.pacer = shipping.Pacer{Host: host, EntryCache: &g.entryCache}
	g.publisher = shipping.Publisher{
		Host: host, Group: g.id, EntryCache: &g.entryCache, Pacer: &g.pacer,
		GetHeader: g.getEntryBatchHeader, GetInterval: g.getEntryBatchInterval,
	}
	g.subscriber = shipping.Subscriber{
		Host: host, Node: g.manager.config.Node, Group: g.id, GetLastIndex: g.entryCache.GetLastIndex, HasReaders: g.hasReaders,
	}
}

func (g *Group) getEntryBatchHeader() shipping.Header {
	return shipping.Header{
		Closed: g.closed, Leader: g.Leader(), LeaderTerm: g.leaderTerm,
		CommittedIndex: max(g.entryCache.GetLastIndex(), g.shippedCommittedIndex), CommittedTerm: g.committedTerm,
	}
}

func (g *Group) getEntryBatchInterval(to shipping.Recipient) time.Duration {
	now := g.manager.now
	isActive := now < g.activeUntil
	switch {
	case to.HasReaders && (isActive && g.manager.config.IsBusy() || g.publisher.CountReaders() > maxFastReaderCount):
		return busyReadCloseInterval
	case to.HasReaders:
		return readCloseInterval
	case to.IsPrimaryWitness && (isActive || int64(now) < g.exportAwaitedUntil.Load()):
		return shipping.WitnessInterval
	case isActive && (!g.placement.IsExportedTo(to.Node) || slices.Contains(g.placement.ReadReplicas, to.Node)):
		return writeCloseInterval
	}
	return idleCloseInterval
}

// scheduleEntryBatch lets an entry batch wait for the entry at index, so that it carries the newest closed timestamp. If the
// previous one still waits, both leave at once with the entries that have committed.
func (g *Group) scheduleEntryBatch(index uint64) {
	if g.isEntryBatchDue {
		index = 0
	}
	g.isEntryBatchDue, g.entryBatchIndex = true, index
}

// pacesEntryBatches is true of a regional leader. The input of any other replica is already paced.
func (g *Group) pacesEntryBatches() bool { return !g.isGlobal() && g.getLeadership() != nil }

func (g *Group) hasReaders() bool { return g.manager.now < g.readUntil }

// handleSubscription passes the first report of readers on to this replica's own sources at once.
func (g *Group) handleSubscription(from clusterid.NodeID, request *shipping.Subscription) {
	if !g.mayShipTo(from) {
		return
	}
	g.publisher.HandleSubscription(from, request)
	if request.HasReaders && request.Action != shipping.ActionCancel {
		g.extendReadPeriod(shipping.ReaderRetention)
	}
}

func (g *Group) extendReadPeriod(duration time.Duration) {
	hadReaders := g.hasReaders()
	if g.readUntil = max(g.readUntil, g.manager.now+duration); hadReaders {
		return
	}
	g.subscriber.Renew()
	if w := g.manager.witnesses[g.id]; w != nil {
		w.subscriber.Renew()
	}
}

// maintainShipping runs once per tick.
func (g *Group) maintainShipping(t tick) {
	g.publisher.ExpireSubscribers()
	g.pacer.HandleTick()
	if g.pacesEntryBatches() && t.crosses(heartbeatInterval) {
		g.publisher.SetBackupWitnesses(g.chooseBackupWitnesses())
	}
	if g.wasRead.Swap(false) {
		g.extendReadPeriod(activityRetentionDuration)
	}
	g.subscriber.Maintain(shipping.Demand{
		PathCount: g.getPathCount(), Leader: g.Leader(), ExcludesLeader: g.receivesAppends(),
		IsRenewalDue: t.crosses(shipping.RenewalInterval),
	})
}

// getPathCount returns how many working subscriptions the replica needs.
func (g *Group) getPathCount() int {
	switch m := g.member; {
	case m != nil && m.leadership != nil:
		return 0
	case g.receivesAppends() && m.hasBacklog:
		return 1
	case g.receivesAppends() && g.isGlobal() && !g.isListedAsVoter(g.manager.config.Node):
		return 1 // The appends end without notice when this voter is removed, and its node's commits need the log.
	case g.receivesAppends() || g.isFedByWitness() || g.isApplyPaused() && g.isEntryCacheFull():
		return 0
	case g.isGlobal() || len(g.subscriber.LocalRelays) > 0: // a paused relay must not stall the replicas behind it
		return 2
	default:
		return 1
	}
}

// receivesAppends reports whether this is a member whose entry cache a leader extends.
func (g *Group) receivesAppends() bool {
	return g.member != nil && g.manager.now < g.member.contactUntil && !g.member.isCatchingUp()
}

func (g *Group) isFedByWitness() bool { return g.manager.now < g.fedByWitnessUntil }

func (g *Group) isEntryCacheFull() bool {
	return !g.hasMemoryForEntries() || g.getUnappliedSize() > maxPausedUnappliedSize && g.isApplyPaused()
}

// handleEntryBatch accepts entries from any replica, since they are committed. That includes those for this node's
// witness, so that a current replica needs no subscription of its own.
func (g *Group) handleEntryBatch(from clusterid.NodeID, incoming *shipping.EntryBatch) {
	m := g.manager
	if incoming.Leader != m.config.Node {
		g.observeLeader(incoming.Leader, incoming.LeaderTerm)
	}
	if g.getLeadership() != nil {
		return // a state machine that leads takes every entry for its own, and these may be a successor's
	}
	isCurrent := incoming.Closed.Timestamp >= g.shippedClosed && incoming.GetLastIndex() >= incoming.CommittedIndex
	g.shippedClosed = max(g.shippedClosed, incoming.Closed.Timestamp)
	g.shippedCommittedIndex = max(g.shippedCommittedIndex, incoming.CommittedIndex)
	g.committedTerm = max(g.committedTerm, incoming.CommittedTerm)
	lastIndex := g.entryCache.GetLastIndex()
	if incoming.PreviousIndex <= lastIndex && !g.hasSpaceForEntryBatch(incoming) {
		g.startSnapshotFetch(from) // It omits deleted rows, and can replace the old ones.
		return
	}
	g.appendShipped(incoming)
	switch {
	case !incoming.IsForWitness:
		if g.subscriber.RecordEntryBatch(from, incoming, lastIndex) {
			g.fetchDroppedEntries(from, incoming.BaseIndex)
		}
	case isCurrent && from == incoming.Leader && g.entryCache.GetLastIndex() >= incoming.CommittedIndex:
		g.fedByWitnessUntil = m.now + shipping.StallTimeout + m.config.Transport.RoundTrip(from)
	}
}

// appendShipped drops the entries if memory is short. That leaves a gap, which a rewind fills.
func (g *Group) appendShipped(incoming *shipping.EntryBatch) {
	g.pendingClosed.Push(incoming.Closed)
	if !g.isEntryCacheFull() {
		for _, data := range incoming.GetEntriesAfter(g.entryCache.GetLastIndex()) {
			g.appendCommitted(data)
		}
	}
	g.raiseClosed(incoming.EarlierClosed)
}
