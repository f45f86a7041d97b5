package replication

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
)

// publisher ships a replica's feed to its subscribers.
type publisher struct {
	subscribers   []*subscriberCursor
	isShipmentDue bool
	// activeUntil follows a write, and readUntil a fresh read on this replica or on one that it feeds.
	activeUntil, readUntil time.Duration
}

// subscriberCursor is a source's state about one subscriber.
type subscriberCursor struct {
	node              kv.NodeID
	expiresAt         time.Duration
	acknowledgedIndex uint64
	sentIndex         uint64
	sentClosed        hlc.Timestamp
	sentLeader        kv.NodeID
	// readUntil follows a report of fresh reads on the subscriber or on a replica that it feeds.
	readUntil time.Duration
	// shippedAt is when a regional leader last shipped to it.
	shippedAt time.Duration
	// wasShipped is cleared by each renewal. A renewal that finds it clear gets an empty shipment,
	// which reveals a lost one.
	wasShipped bool
	// hasCaughtUp is set once sentIndex has reached the end of the feed. Until then shipments are paced.
	hasCaughtUp bool
}

func (g *Group) handleSubscription(from kv.NodeID, request *subscription) {
	isSender := func(cursor *subscriberCursor) bool { return cursor.node == from }
	if request.action == actionCancel {
		g.subscribers = slices.DeleteFunc(g.subscribers, isSender)
		return
	}
	index := slices.IndexFunc(g.subscribers, isSender)
	if index < 0 {
		index, g.subscribers = len(g.subscribers), append(g.subscribers, &subscriberCursor{node: from})
	}
	cursor, now := g.subscribers[index], g.manager.now
	if request.action == actionRewind {
		*cursor = subscriberCursor{node: from}
	}
	cursor.expiresAt, cursor.acknowledgedIndex = now+subscriptionTimeout, request.lastIndex
	cursor.sentIndex = max(cursor.sentIndex, request.lastIndex)
	if request.hasReaders {
		g.recordSubscriberRead(cursor)
	}
	if !cursor.wasShipped {
		g.sendShipment(cursor)
	}
	cursor.wasShipped = false
}

// recordSubscriberRead extends readUntil. A relay passes the first read on to its own sources at once.
func (g *Group) recordSubscriberRead(cursor *subscriberCursor) {
	now := g.manager.now
	hadReaders := now < g.readUntil
	cursor.readUntil = now + 2*subscriptionRenewalInterval
	g.readUntil = max(g.readUntil, cursor.readUntil)
	if !hadReaders {
		for _, s := range g.sources {
			g.sendSubscription(s, actionRenew)
		}
	}
}

func (g *Group) expireSubscribers() {
	g.subscribers = slices.DeleteFunc(g.subscribers, func(cursor *subscriberCursor) bool {
		return g.manager.now >= cursor.expiresAt
	})
}

// getCloseInterval returns the shortest interval that a subscriber of this regional leader needs.
func (g *Group) getCloseInterval() time.Duration {
	interval := idleCloseInterval
	for _, cursor := range g.subscribers {
		interval = min(interval, g.getShipmentInterval(cursor))
	}
	return interval
}

func (g *Group) getShipmentInterval(cursor *subscriberCursor) time.Duration {
	switch now := g.manager.now; {
	case now < cursor.readUntil:
		return readCloseInterval
	case now < g.activeUntil:
		return writeCloseInterval
	}
	return idleCloseInterval
}

// pacesShipments is true of a regional leader. The input of any other replica is already paced.
func (g *Group) pacesShipments() bool { return !g.isGlobal() && g.getLeadership() != nil }

func (g *Group) shipToSubscribers() {
	now := g.manager.now
	g.isShipmentDue = false
	for _, cursor := range g.subscribers {
		if g.pacesShipments() && now < g.manager.grid.getNextTick(cursor.shippedAt, g.getShipmentInterval(cursor)) {
			continue
		}
		cursor.shippedAt = now
		for g.getShippableSize(cursor) > 0 {
			g.sendShipment(cursor)
		}
		if cursor.sentLeader != g.Leader() ||
			cursor.sentClosed < g.closed.timestamp && cursor.sentIndex >= g.closed.index {
			g.sendShipment(cursor)
		}
	}
}

// getShippableSize returns the size of the next batch of entries, if it is positive.
func (g *Group) getShippableSize(cursor *subscriberCursor) int {
	switch {
	case cursor.sentIndex < g.feed.base || cursor.sentIndex >= g.feed.getLastIndex():
		return 0
	case g.feed.getOffset(cursor.sentIndex)-g.feed.getOffset(cursor.acknowledgedIndex) >= maxUnacknowledgedSize:
		return 0
	case cursor.hasCaughtUp:
		return maxBatchSize
	}
	return min(g.requestCatchUpCredit(cursor.node), maxBatchSize)
}

func (g *Group) sendShipment(cursor *subscriberCursor) {
	outgoing := &shipment{
		previousIndex: cursor.sentIndex, isTrimmed: cursor.sentIndex < g.feed.base,
		closed: g.closed, leader: g.Leader(), leaderTerm: g.leaderTerm,
		committedIndex: max(g.feed.getLastIndex(), g.shippedCommittedIndex),
	}
	dataSize := 0
	batchSize := g.getShippableSize(cursor)
	if batchSize > 0 {
		if outgoing.committedIndex == g.feed.getLastIndex() {
			outgoing.backlogBytes = uint64(g.feed.getDataSizeAfter(cursor.sentIndex))
		}
		entries := g.feed.getBatchAfter(cursor.sentIndex, batchSize)
		outgoing.entries = make([][]byte, len(entries))
		for i, entry := range entries {
			outgoing.entries[i] = entry.data
			dataSize += len(entry.data)
		}
		cursor.sentIndex += uint64(len(entries))
	}
	if !cursor.hasCaughtUp {
		g.spendCatchUpCredit(cursor.node, dataSize)
		cursor.hasCaughtUp = cursor.sentIndex >= g.feed.getLastIndex()
	}
	cursor.sentClosed, cursor.sentLeader, cursor.wasShipped = g.closed.timestamp, outgoing.leader, true
	g.manager.send(cursor.node, logStream, g.id, outgoing, dataSize)
}
