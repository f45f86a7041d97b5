package shipping

import (
	"sync/atomic"
	"time"

	"regionsql/internal/clusterid"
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
	// TickInterval is the time between two calls to Pacer.HandleTick.
	TickInterval = 50 * time.Millisecond
)

// Pacer limits the backlogs that one replica sends to other regions. The caller sets the exported fields.
type Pacer struct {
	Host       Host
	EntryCache *EntryCache

	catchUps map[clusterid.NodeID]*catchUp
}

// catchUp paces the entries and snapshots that a group sends to one replica.
type catchUp struct {
	surplusPerTick int
	// credit is in bytes. One message may overdraw it.
	credit int
	// entryCacheOffset is the end of the entry cache at the last tick.
	entryCacheOffset       int
	expiresAt, probesUntil time.Duration
	// clearAt is the latest time at which the path is known to have had no queue.
	clearAt     atomic.Int64
	isCongested bool
}

// RequestCredit returns how many bytes of backlog may be sent to node now, if it is positive. The caller
// passes what it sends to SpendCredit.
func (p *Pacer) RequestCredit(node clusterid.NodeID) int {
	if p.Host.IsInLocalRegion(node) {
		return MaxBatchSize
	}
	c := p.catchUps[node]
	if c == nil {
		c = &catchUp{
			surplusPerTick: initialSurplusPerTick, credit: maxSavedTickCount * initialSurplusPerTick,
			entryCacheOffset: p.EntryCache.getEndOffset(),
		}
		c.clearAt.Store(int64(p.Host.GetTime()))
		if p.catchUps == nil {
			p.catchUps = map[clusterid.NodeID]*catchUp{}
		}
		p.catchUps[node] = c
	}
	c.expiresAt = p.Host.GetTime() + catchUpRetention
	if c.credit <= 0 {
		c.probesUntil = c.expiresAt
	}
	return c.credit
}

// SpendCredit records that byteCount bytes of backlog were sent to node.
func (p *Pacer) SpendCredit(node clusterid.NodeID, byteCount int) {
	if c := p.catchUps[node]; c != nil {
		c.credit -= byteCount
	}
}

// HandleTick runs once per tick.
func (p *Pacer) HandleTick() {
	now, entryCacheOffset := p.Host.GetTime(), p.EntryCache.getEndOffset()
	for node, c := range p.catchUps {
		switch {
		case now >= c.expiresAt:
			delete(p.catchUps, node)
		case now < c.probesUntil:
			p.adaptSurplus(node, c)
		default:
			c.isCongested = false
			c.clearAt.Store(int64(now))
		}
		addedCredit := minCatchUpFactor * max(entryCacheOffset-c.entryCacheOffset, 0) // A snapshot resets the offsets.
		if !c.isCongested {
			addedCredit += c.surplusPerTick
		}
		c.credit = min(c.credit, maxSavedTickCount*c.surplusPerTick) + max(addedCredit, minSurplusPerTick)
		c.entryCacheOffset = entryCacheOffset
	}
}

func (p *Pacer) adaptSurplus(node clusterid.NodeID, c *catchUp) {
	now := p.Host.GetTime()
	wasCongested := c.isCongested
	// The probe that followed the last timely one is overdue.
	c.isCongested = now > time.Duration(c.clearAt.Load())+TickInterval+p.Host.RoundTrip(node)+maxCatchUpQueueDelay
	if !c.isCongested {
		c.surplusPerTick += c.surplusPerTick / surplusRiseDivisor
	} else if !wasCongested {
		c.surplusPerTick = max(c.surplusPerTick/2, minSurplusPerTick)
	}
	p.Host.ProbeQueueDelay(node, func(delay time.Duration) {
		if delay <= maxCatchUpQueueDelay {
			c.clearAt.Store(int64(now))
		}
	})
}
