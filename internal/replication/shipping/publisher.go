package shipping

import (
	"math"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// Publisher ships a replica's feed to its subscribers. The caller sets the exported fields before any call.
type Publisher struct {
	Host       Host
	Group      clusterid.GroupID
	EntryCache *EntryCache
	Pacer      *Pacer
	// GetHeader returns the current state of the replica. Its closed timestamp has an index in EntryCache.
	GetHeader func() Header
	// GetInterval returns the time between the paced entry batches to one subscriber.
	GetInterval func(Recipient) time.Duration

	cursors []*cursor
}

// Recipient describes a subscriber to Publisher.GetInterval.
type Recipient struct {
	Node       clusterid.NodeID
	HasReaders bool
	// IsPrimaryWitness is set for a witness whose reports are expected to determine the frontier.
	IsPrimaryWitness bool
}

// cursor is a publisher's state about one subscriber.
type cursor struct {
	node              clusterid.NodeID
	isWitness         bool
	isBackupWitness   bool
	expiresAt         time.Duration
	acknowledgedIndex uint64
	sentIndex         uint64
	sentClosed        hlc.Timestamp
	sentLeader        clusterid.NodeID
	// readUntil follows a report of fresh reads on the subscriber or on a replica that it feeds.
	readUntil time.Duration
	// shippedAt is when Ship last served it.
	shippedAt time.Duration
	// wasShipped is cleared by each renewal. A renewal that finds it clear gets an empty entry batch,
	// which reveals a lost one.
	wasShipped bool
	// hasCaughtUp is set once sentIndex has reached the end of the entry cache. Until then Pacer limits the entry batches.
	hasCaughtUp bool
}

// ReaderRetention is how long a report of readers counts.
const ReaderRetention = 2 * RenewalInterval

// HandleSubscription applies request to the cursor of its sender.
func (p *Publisher) HandleSubscription(from clusterid.NodeID, request *Subscription) {
	isSender := func(c *cursor) bool { return c.node == from && c.isWitness == request.IsForWitness }
	if request.Action != ActionRenew {
		p.cursors = slices.DeleteFunc(p.cursors, isSender)
	}
	if request.Action == ActionCancel {
		return
	}
	index := slices.IndexFunc(p.cursors, isSender)
	if index < 0 {
		index, p.cursors = len(p.cursors), append(p.cursors, &cursor{node: from, isWitness: request.IsForWitness})
	}
	c, now := p.cursors[index], p.Host.GetTime()
	c.expiresAt, c.acknowledgedIndex = now+subscriptionTimeout, request.LastIndex
	c.sentIndex = max(c.sentIndex, request.LastIndex)
	if request.HasReaders {
		c.readUntil = now + ReaderRetention
	}
	if !c.wasShipped {
		p.sendEntryBatch(c, p.GetHeader(), false)
	}
	c.wasShipped = false
}

// ExpireSubscribers drops those that have not renewed their subscriptions.
func (p *Publisher) ExpireSubscribers() {
	p.cursors = slices.DeleteFunc(p.cursors, func(c *cursor) bool { return p.Host.GetTime() >= c.expiresAt })
}

// DropSubscribers ends all subscriptions.
func (p *Publisher) DropSubscribers() { p.cursors = nil }

// RetainSubscribers ends the subscriptions of the nodes for which isRetained is false.
func (p *Publisher) RetainSubscribers(isRetained func(clusterid.NodeID) bool) {
	p.cursors = slices.DeleteFunc(p.cursors, func(c *cursor) bool { return !isRetained(c.node) })
}

// ListSubscribers may repeat a node.
func (p *Publisher) ListSubscribers() (nodes []clusterid.NodeID) {
	for _, c := range p.cursors {
		nodes = append(nodes, c.node)
	}
	return nodes
}

// GetAcknowledgedIndex returns the highest index that all subscribers have. A subscriber below the base of the entry cache
// is fetching a snapshot or older entries, and will resume from this feed.
func (p *Publisher) GetAcknowledgedIndex() uint64 {
	index := uint64(math.MaxUint64)
	for _, c := range p.cursors {
		index = min(index, c.acknowledgedIndex)
	}
	return index
}

// GetShortestInterval returns the shortest interval that a subscriber needs, up to limit.
func (p *Publisher) GetShortestInterval(limit time.Duration) time.Duration {
	for _, c := range p.cursors {
		limit = min(limit, p.getCursorInterval(c))
	}
	return limit
}

func (p *Publisher) getCursorInterval(c *cursor) time.Duration {
	return p.GetInterval(Recipient{
		Node: c.node, HasReaders: p.Host.GetTime() < c.readUntil, IsPrimaryWitness: c.isWitness && !c.isBackupWitness,
	})
}

// CountReaders returns the number of subscriptions that report readers.
func (p *Publisher) CountReaders() (count int) {
	now := p.Host.GetTime()
	for _, c := range p.cursors {
		if now < c.readUntil {
			count++
		}
	}
	return count
}

// ListCurrentWitnesses returns the witnesses that have caught up.
func (p *Publisher) ListCurrentWitnesses() (nodes []clusterid.NodeID) {
	for _, c := range p.cursors {
		if c.isWitness && c.hasCaughtUp {
			nodes = append(nodes, c.node)
		}
	}
	return nodes
}

// SetBackupWitnesses makes every other witness a primary one.
func (p *Publisher) SetBackupWitnesses(nodes []clusterid.NodeID) {
	for _, c := range p.cursors {
		c.isBackupWitness = c.isWitness && slices.Contains(nodes, c.node)
	}
}

// isDue reports whether the interval of c has ended, or enough entries wait to justify a message.
func (p *Publisher) isDue(c *cursor) bool {
	return p.Host.GetTime() >= p.Host.GetNextTick(c.shippedAt, p.getCursorInterval(c)) ||
		c.hasCaughtUp && p.EntryCache.GetSizeAfter(c.sentIndex) >= maxUnshippedSize
}

// Ship sends each subscriber what it lacks. With isPaced it skips those that are not due.
func (p *Publisher) Ship(isPaced bool) {
	if len(p.cursors) == 0 {
		return
	}
	now, header := p.Host.GetTime(), p.GetHeader()
	for _, c := range p.cursors {
		if isPaced && !p.isDue(c) {
			continue
		}
		// The readers of a witness's node raise the rate of its entry batches, but not that of its syncs.
		isDeferred := isPaced && c.isWitness && (c.isBackupWitness || now < p.Host.GetNextTick(c.shippedAt, WitnessInterval))
		c.shippedAt = now
		for p.getShippableSize(c) > 0 {
			p.sendEntryBatch(c, header, isDeferred)
		}
		if c.sentLeader != header.Leader || c.sentClosed < header.Closed.Timestamp && c.sentIndex >= header.Closed.Index {
			p.sendEntryBatch(c, header, isDeferred)
		}
	}
}

// getShippableSize returns the size of the next batch of entries, if it is positive.
func (p *Publisher) getShippableSize(c *cursor) int {
	switch {
	case c.sentIndex < p.EntryCache.base || c.sentIndex >= p.EntryCache.GetLastIndex():
		return 0
	case p.EntryCache.GetOffset(c.sentIndex)-p.EntryCache.GetOffset(c.acknowledgedIndex) >= maxUnacknowledgedSize:
		return 0
	case c.hasCaughtUp:
		return MaxBatchSize
	}
	return min(p.Pacer.RequestCredit(c.node), MaxBatchSize)
}

func (p *Publisher) sendEntryBatch(c *cursor, header Header, isDeferred bool) {
	outgoing := EntryBatch{
		Header: header, PreviousIndex: c.sentIndex, BaseIndex: p.EntryCache.base, IsForWitness: c.isWitness, IsDeferred: isDeferred,
	}
	if batchSize := p.getShippableSize(c); batchSize > 0 {
		if header.CommittedIndex == p.EntryCache.GetLastIndex() {
			outgoing.BacklogBytes = uint64(p.EntryCache.getDataSizeAfter(c.sentIndex))
		}
		outgoing.Entries = p.EntryCache.ListDataAfter(c.sentIndex, batchSize)
		if c.sentIndex = outgoing.GetLastIndex(); c.sentIndex < header.Closed.Index {
			outgoing.EarlierClosed = p.EntryCache.FindClosed(c.sentIndex)
		}
	}
	if !c.hasCaughtUp {
		p.Pacer.SpendCredit(c.node, outgoing.GetDataSize())
		c.hasCaughtUp = c.sentIndex >= p.EntryCache.GetLastIndex()
	}
	c.sentClosed, c.sentLeader, c.wasShipped = header.Closed.Timestamp, header.Leader, true
	p.Host.SendEntryBatch(c.node, p.Group, outgoing)
}
