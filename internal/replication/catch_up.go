package replication

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv"
)

// After a partition, all replicas of a region ask for their backlogs at once. At full speed those would queue
// ahead of heartbeats and commits. So a replica in another region that is behind receives the log at
// minCatchUpFactor times its growth, plus a surplus. The surplus rises while nothing queues on the way to the
// replica. A queue suspends and halves it. journal/design/catch-up.md has the measurements.
const (
	minCatchUpFactor      = 2
	initialSurplusPerTick = 8 << 10
	minSurplusPerTick     = 1 << 10
	// The surplus doubles in about three round trips, so a probe reports a queue while that is short.
	surplusRiseDivisor = 16
	// maxCatchUpQueueDelay is a tenth of the time after which a neighbour counts as unreachable.
	maxCatchUpQueueDelay = 40 * time.Millisecond
	// maxSavedTickCount bounds unused credit. A catch-up starts with that much.
	maxSavedTickCount = 4
	// catchUpRetention is how long a catch-up outlasts its last request, and its probes the last lack of credit.
	catchUpRetention = time.Second
	// minBacklogEntryCount is 3 s of a busy global log. Appends clear fewer entries within as long.
	minBacklogEntryCount = uint64(3 * time.Second / globalCloseInterval)
)

// catchUp paces the entries and snapshots that a group sends to one replica.
type catchUp struct {
	surplusPerTick int
	// credit is in bytes. One message may overdraw it.
	credit int
	// feedOffset is the end of the feed at the last tick.
	feedOffset             int
	expiresAt, probesUntil time.Duration
	// clearAt is the latest time at which the path is known to have had no queue.
	clearAt     atomic.Int64
	isCongested bool
}

// requestCatchUpCredit returns how many bytes of backlog may be sent to node now, if it is positive. The caller
// passes what it sends to spendCatchUpCredit.
func (g *Group) requestCatchUpCredit(node kv.NodeID) int {
	m := g.manager
	if m.isInLocalRegion(node) {
		return maxBatchSize
	}
	c := g.catchUps[node]
	if c == nil {
		c = &catchUp{
			surplusPerTick: initialSurplusPerTick, credit: maxSavedTickCount * initialSurplusPerTick,
			feedOffset: g.feed.getEndOffset(),
		}
		c.clearAt.Store(int64(m.now))
		g.catchUps[node] = c
	}
	c.expiresAt = m.now + catchUpRetention
	if c.credit <= 0 {
		c.probesUntil = c.expiresAt
	}
	return c.credit
}

func (g *Group) spendCatchUpCredit(node kv.NodeID, byteCount int) {
	if c := g.catchUps[node]; c != nil {
		c.credit -= byteCount
	}
}

// awaitCatchUpCredit waits for credit and spends it. The caller does not hold Manager.mu.
func (g *Group) awaitCatchUpCredit(node kv.NodeID, byteCount int) (err error) {
	g.manager.lock()
	defer g.manager.mu.Unlock()
	for err == nil && g.requestCatchUpCredit(node) <= 0 {
		g.callUnlocked(func() { err = ctxtime.Sleep(g.ctx, tickInterval) })
	}
	g.spendCatchUpCredit(node, byteCount)
	return err
}

// maybeWithholdAppend adds message to f.withheld if it continues that, or begins with committed entries.
func (l *leadership) maybeWithholdAppend(f *follower, message *raftpb.Message) bool {
	withheldCount := uint64(len(f.withheld.Entries))
	if withheldCount > 0 && message.Index == f.withheld.Index+withheldCount {
		f.withheld.Entries, f.withheld.Commit = append(f.withheld.Entries, message.Entries...), message.Commit
		return true
	}
	f.withheld = raftpb.Message{}
	if len(message.Entries) == 0 || message.Index >= l.member.log.committedIndex {
		return false
	}
	f.withheld = *message
	f.withheld.Entries = slices.Clone(message.Entries)
	return true
}

// sendWithheldAppend sends as many of the entries of f.withheld as the credit allows.
func (l *leadership) sendWithheldAppend(f *follower) {
	node := getNode(f.withheld.To)
	for len(f.withheld.Entries) > 0 {
		credit := min(l.group.requestCatchUpCredit(node), maxBatchSize)
		if credit <= 0 {
			return
		}
		part := f.withheld
		count, size := 0, 0
		for count < len(part.Entries) && size < credit {
			size += part.Entries[count].Size()
			count++
		}
		part.Entries, f.withheld.Entries = part.Entries[:count], part.Entries[count:]
		f.withheld.Index, f.withheld.LogTerm = part.Entries[count-1].Index, part.Entries[count-1].Term
		l.group.spendCatchUpCredit(node, size)
		l.member.send(&raftMessage{Message: part})
	}
	f.withheld.Entries = nil
}

// updateBacklog sets hasBacklog if a paced append is far behind the leader's commit index. The leader has the busiest
// link, so another replica fills the feed sooner. It continues until the appends catch up, or the feed would stall.
func (m *member) updateBacklog(message *raftMessage) {
	switch lastIndex := m.log.getLastIndex(); {
	case message.Commit <= lastIndex || m.manager.isInLocalRegion(getNode(message.From)):
		m.hasBacklog = false
	case message.Commit > lastIndex+minBacklogEntryCount:
		m.hasBacklog = true
	}
}

// paceCatchUps runs once per tick.
func (g *Group) paceCatchUps() {
	now, feedOffset := g.manager.now, g.feed.getEndOffset()
	for node, c := range g.catchUps {
		switch {
		case now >= c.expiresAt:
			delete(g.catchUps, node)
		case now < c.probesUntil:
			g.adaptSurplus(node, c)
		default:
			c.isCongested = false
			c.clearAt.Store(int64(now))
		}
		addedCredit := minCatchUpFactor * max(feedOffset-c.feedOffset, 0) // A snapshot resets the offsets.
		if !c.isCongested {
			addedCredit += c.surplusPerTick
		}
		c.credit = min(c.credit, maxSavedTickCount*c.surplusPerTick) + max(addedCredit, minSurplusPerTick)
		c.feedOffset = feedOffset
	}
}

func (g *Group) adaptSurplus(node kv.NodeID, c *catchUp) {
	now, network := g.manager.now, g.manager.config.Transport
	wasCongested := c.isCongested
	// The probe that followed the last timely one is overdue.
	c.isCongested = now > time.Duration(c.clearAt.Load())+tickInterval+network.RoundTrip(node)+maxCatchUpQueueDelay
	if !c.isCongested {
		c.surplusPerTick += c.surplusPerTick / surplusRiseDivisor
	} else if !wasCongested {
		c.surplusPerTick = max(c.surplusPerTick/2, minSurplusPerTick)
	}
	network.ProbeQueueDelay(node, func(delay time.Duration) {
		if delay <= maxCatchUpQueueDelay {
			c.clearAt.Store(int64(now))
		}
	})
}
