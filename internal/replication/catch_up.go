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
// ahead of heartbeats and commits. So a replica in another region that is behind receives the log as fast as
// that grows, plus a surplus. The surplus rises while nothing queues on the way to the replica, and falls
// otherwise. journal/catch-up.md has the measurements.
const (
	initialSurplusPerTick = 8 << 10
	minSurplusPerTick     = 1 << 10
	// The surplus doubles in two or three round trips, so a probe reports a queue while that is short.
	surplusRiseDivisor = 10
	// maxCatchUpQueueDelay is a tenth of the time after which a neighbour counts as unreachable.
	maxCatchUpQueueDelay = 40 * time.Millisecond
	// maxSavedTickCount bounds unused credit. A catch-up starts with that much.
	maxSavedTickCount = 4
	// catchUpRetention is how long a catch-up outlasts its last request.
	catchUpRetention = time.Second
)

// catchUp paces the entries and snapshots that a group sends to one replica.
type catchUp struct {
	surplusPerTick int
	// credit is in bytes. One message may overdraw it.
	credit int
	// feedOffset is the end of the feed at the last tick.
	feedOffset             int
	requestedAt, refusedAt time.Duration
	// excessiveSurplus is zero unless the latest probe met a queue. It is then the surplus when that was sent.
	excessiveSurplus atomic.Int64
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
		g.catchUps[node] = c
	}
	c.requestedAt = m.now
	if c.credit <= 0 {
		c.refusedAt = m.now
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

// paceCatchUps runs once per tick.
func (g *Group) paceCatchUps() {
	now, feedOffset := g.manager.now, g.feed.getEndOffset()
	for node, c := range g.catchUps {
		if now >= c.requestedAt+catchUpRetention {
			delete(g.catchUps, node)
			continue
		}
		if now < c.refusedAt+catchUpRetention {
			g.adaptSurplus(node, c)
		}
		growth := max(feedOffset-c.feedOffset, 0) // A snapshot resets the offsets.
		c.credit = min(c.credit+c.surplusPerTick, maxSavedTickCount*c.surplusPerTick) + growth
		c.feedOffset = feedOffset
	}
}

func (g *Group) adaptSurplus(node kv.NodeID, c *catchUp) {
	surplus := c.surplusPerTick + c.surplusPerTick/surplusRiseDivisor
	if excessive := int(c.excessiveSurplus.Load()); excessive != 0 {
		surplus = max(min(c.surplusPerTick, excessive/2), minSurplusPerTick)
	}
	c.surplusPerTick = surplus
	g.manager.config.Transport.ProbeQueueDelay(node, func(delay time.Duration) {
		if delay > maxCatchUpQueueDelay {
			c.excessiveSurplus.Store(int64(surplus))
		} else {
			c.excessiveSurplus.Store(0)
		}
	})
}
