package replication

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
)

// proposer drains the state machines of all led groups in rounds, so that their entries share one log
// write and one envelope per peer.
type proposer struct {
	manager *Manager
	batches []drainedBatch
}

type drainedBatch struct {
	leadership *leadership
	isClosing  bool
	data       []byte
	closed     hlc.Timestamp
}

func (m *Manager) runProposer() {
	p := proposer{manager: m}
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var deadline time.Duration
	for m.lockIfRunning() {
		p.runRound()
		// Resetting a timer can cost a system call, so an unchanged deadline keeps its timer.
		if next := p.getNextRoundTime(); next != deadline {
			deadline = next
			timer.Reset(deadline - m.now)
		}
		m.dispatchAndUnlock(applyInline)
		select {
		case <-m.wakeProposer:
		case <-timer.C:
			deadline = -1
		case <-m.ctx.Done():
		}
	}
}

// getDrainTime returns when g is next due for a drain, if it is serving. Its commands wait until nextRoundAt.
func (g *Group) getDrainTime(nextRoundAt time.Duration) (time.Duration, bool) {
	l := g.machineLeadership
	if l == nil || l != g.getLeadership() || l.phase != phaseServing || g.isDrainBlocked {
		return 0, false
	}
	if !g.isWoken.Load() {
		return l.nextCloseAt, true
	}
	return min(l.nextCloseAt, max(nextRoundAt, l.nextProposalAt)), true
}

func (p *proposer) getNextRoundTime() time.Duration {
	next := p.manager.grid.getNextTick(p.manager.now, time.Hour)
	for _, g := range p.manager.groups {
		if drainAt, ok := g.getDrainTime(p.manager.pacer.nextRoundAt); ok {
			next = min(next, drainAt)
		}
	}
	return next
}

// runRound does nothing before a round is due. One that a close interval forces takes along the commands
// that wait for the pacer.
func (p *proposer) runRound() {
	m := p.manager
	if m.hasUrgentCommand.Swap(false) {
		m.pacer.nextRoundAt = m.now
	}
	if p.getNextRoundTime() > m.now {
		return
	}
	pacerBefore := m.pacer
	for _, g := range m.groups {
		if drainAt, ok := g.getDrainTime(m.now); ok && drainAt <= m.now {
			p.claimForDrain(g)
		}
	}
	if len(p.batches) == 0 {
		return
	}
	if m.hasNewCommand.Swap(false) {
		m.pacer.recordRound(m.now)
	}
	m.mu.Unlock()
	for i := range p.batches {
		p.batches[i].drain()
	}
	m.lock()
	p.discardStaleWakes(pacerBefore)
	for _, batch := range p.batches {
		g := batch.leadership.group
		batch.leadership.isDrainInProgress = false
		if batch.leadership == g.getLeadership() {
			batch.leadership.propose(batch.data, batch.closed)
			g.isShipmentDue = g.isShipmentDue || batch.isClosing
			g.markChanged()
		}
		g.releaseMachine()
	}
	clear(p.batches)
	p.batches = p.batches[:0]
}

// discardStaleWakes corrects the pacer for a Wake that raced with the taking of its own command. It would
// count as a second writer, and so delay a single one for 100 ms.
func (p *proposer) discardStaleWakes(pacerBefore pacer) {
	m := p.manager
	if !slices.ContainsFunc(p.batches, func(batch drainedBatch) bool { return len(batch.data) > 0 }) {
		m.pacer = pacerBefore
	}
	wasWoken := m.hasNewCommand.Swap(false)
	if !wasWoken {
		return
	}
	for _, g := range m.groups {
		if g.isWoken.Load() {
			m.hasNewCommand.Store(true)
		}
	}
}

func (p *proposer) claimForDrain(g *Group) {
	m, l := p.manager, g.machineLeadership
	if g.isClaimed {
		g.isDrainBlocked = true
		return
	}
	if l.uncommittedSize > maxUncommittedSize || m.writer.isBacklogged() {
		l.nextCloseAt, l.nextProposalAt = m.now+readCloseInterval, m.now+readCloseInterval
		return
	}
	g.claimMachine()
	l.isDrainInProgress = true
	isClosing := l.nextCloseAt <= m.now
	p.batches = append(p.batches, drainedBatch{leadership: l, isClosing: isClosing})
	if g.isWoken.Load() {
		g.activeUntil = m.now + activityRetentionDuration
		if !g.isGlobal() && l.uncommittedSize > 0 {
			m.pacer.recordOverlap(m.now)
		}
	}
	switch {
	case g.isGlobal() && m.now >= g.activeUntil:
		l.nextCloseAt = m.grid.getNextTick(m.now, idleCloseInterval)
		g.idleLeadExtension.Store(int64(idleCloseInterval - globalCloseInterval))
	case g.isGlobal(): // every entry closes
		l.nextCloseAt = m.grid.getNextTick(m.now, globalCloseInterval)
		if len(m.topology.Regions) > 1 {
			l.nextProposalAt = l.nextCloseAt
			if !g.isWoken.Load() { // An occasional command does not wait for a whole interval.
				l.nextProposalAt = m.grid.getNextTick(m.now, globalCloseInterval/2)
			}
		}
	default:
		interval := g.getCloseInterval()
		l.nextCloseAt = m.grid.getNextTick(m.now, interval)
		if interval < idleCloseInterval {
			m.config.Clock.RequestTightBounds()
		}
	}
}

func (b *drainedBatch) drain() {
	g := b.leadership.group
	g.isWoken.Store(false)
	b.data, b.closed = g.machine.TakeProposals()
	g.idleLeadExtension.Store(0)
	if !g.HasLease() {
		b.closed = 0 // S3: a successor may already be writing below it
	}
	if g.isGlobal() && len(b.data) > 0 {
		b.data = appendDrainTimestamp(b.data, g.manager.config.Clock.Now())
	}
}
