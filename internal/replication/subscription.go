package replication

import (
	"time"

	"regionsql/internal/clusterid"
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

func (h *shippingHost) SendShipment(to clusterid.NodeID, group clusterid.GroupID, outgoing shipping.Shipment) {
	h.manager.send(to, logStream, group, &shipment{outgoing}, outgoing.GetDataSize())
}

func (h *shippingHost) SendSubscription(to clusterid.NodeID, group clusterid.GroupID, request shipping.Subscription) {
	h.manager.send(to, controlStream, group, &subscription{request}, 0)
}

// shippingState is a replica's part in log shipping. It is guarded by Manager.mu.
type shippingState struct {
	publisher  shipping.Publisher
	subscriber shipping.Subscriber
	pacer      shipping.Pacer

	// While isShipmentDue is set, a regional leader ships once its feed reaches shipmentIndex.
	isShipmentDue bool
	shipmentIndex uint64
	// activeUntil follows a write, and readUntil a fresh read on this replica or on one that it feeds.
	activeUntil, readUntil time.Duration
	// fedByWitnessUntil follows a shipment to this node's witness that has left the replica current.
	fedByWitnessUntil time.Duration
	// shippedClosed is the highest closed timestamp of any shipment, whether or not the feed has reached it.
	shippedClosed hlc.Timestamp
}

func (g *Group) initializeShipping() {
	host := g.manager.getShippingHost()
	g.pacer = shipping.Pacer{Host: host, Feed: &g.feed}
	g.publisher = shipping.Publisher{
		Host: host, Group: g.id, Feed: &g.feed, Pacer: &g.pacer,
		GetHeader: g.getShipmentHeader, GetInterval: g.getShipmentInterval,
	}
	g.subscriber = shipping.Subscriber{
		Host: host, Node: g.manager.config.Node, Group: g.id, GetLastIndex: g.feed.GetLastIndex, HasReaders: g.hasReaders,
	}
}

func (g *Group) getShipmentHeader() shipping.Header {
	return shipping.Header{
		Closed: g.closed, Leader: g.Leader(), LeaderTerm: g.leaderTerm,
		CommittedIndex: max(g.feed.GetLastIndex(), g.shippedCommittedIndex), CommittedTerm: g.committedTerm,
	}
}

func (g *Group) getShipmentInterval(hasReaders, isWitness bool) time.Duration {
	switch now := g.manager.now; {
	case hasReaders && now < g.activeUntil && g.manager.config.IsBusy():
		return busyReadCloseInterval
	case hasReaders:
		return readCloseInterval
	case now < g.activeUntil || isWitness && int64(now) < g.exportAwaitedUntil.Load():
		return writeCloseInterval
	}
	return idleCloseInterval
}

// scheduleShipment lets a shipment wait for the entry at index, so that it carries the newest closed timestamp. If the
// previous one still waits, both leave at once with the entries that have committed.
func (g *Group) scheduleShipment(index uint64) {
	if g.isShipmentDue {
		index = 0
	}
	g.isShipmentDue, g.shipmentIndex = true, index
}

// pacesShipments is true of a regional leader. The input of any other replica is already paced.
func (g *Group) pacesShipments() bool { return !g.isGlobal() && g.getLeadership() != nil }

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

func (g *Group) maintainSources(t tick) {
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
	case g.receivesAppends() || g.isFedByWitness() || g.isApplyPaused() && g.isFeedFull():
		return 0
	case g.isGlobal() || len(g.subscriber.LocalRelays) > 0: // a paused relay must not stall the replicas behind it
		return 2
	default:
		return 1
	}
}

// receivesAppends reports whether this is a member whose feed a leader extends.
func (g *Group) receivesAppends() bool {
	return g.member != nil && g.manager.now < g.member.contactUntil && !g.member.isCatchingUp()
}

func (g *Group) isFedByWitness() bool { return g.manager.now < g.fedByWitnessUntil }

func (g *Group) isFeedFull() bool {
	return !g.hasMemoryForEntries() || g.getUnappliedSize() > maxPausedUnappliedSize && g.isApplyPaused()
}

// handleShipment accepts entries from any replica, since they are committed. That includes those for this node's
// witness, so that a current replica needs no subscription of its own.
func (g *Group) handleShipment(from clusterid.NodeID, incoming *shipping.Shipment) {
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
	lastIndex := g.feed.GetLastIndex()
	if incoming.PreviousIndex <= lastIndex && !g.hasSpaceForShipment(incoming) {
		g.startSnapshotFetch(from) // It omits deleted rows, and can replace the old ones.
		return
	}
	g.appendShipped(incoming)
	switch {
	case !incoming.IsForWitness:
		if g.subscriber.RecordShipment(from, incoming, lastIndex) {
			g.fetchDroppedEntries(from, incoming.BaseIndex)
		}
	case isCurrent && from == incoming.Leader && g.feed.GetLastIndex() >= incoming.CommittedIndex:
		g.fedByWitnessUntil = m.now + shipping.StallTimeout + m.config.Transport.RoundTrip(from)
	}
}

// appendShipped drops the entries if memory is short. That leaves a gap, which a rewind fills.
func (g *Group) appendShipped(incoming *shipping.Shipment) {
	g.pendingClosed.Push(incoming.Closed)
	if !g.isFeedFull() {
		for _, data := range incoming.GetEntriesAfter(g.feed.GetLastIndex()) {
			g.appendCommitted(data)
		}
	}
	g.raiseClosed(incoming.EarlierClosed)
}
