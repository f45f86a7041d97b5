package replication

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"regionsql/internal/storage/wal"
)

const (
	maintenanceInterval = 200 * time.Millisecond
	// The engine also flushes by itself, so its durable indexes are polled.
	durableIndexInterval = 2 * time.Second
	// The engine is flushed after this many committed bytes or this much time, which bounds the log
	// that memory holds and that a restart replays.
	maxUnflushedSize     = 64 << 20
	maxUnflushedDuration = time.Minute
	// minRoutineFlushInterval is enough for a flush in the background. A log that grows faster must wait for them.
	minRoutineFlushInterval = 10 * time.Second
	// It is also flushed for a read replica that has received nothing for longer than a failover takes.
	stoppedGroupTimeout = 3 * time.Second
	// A Raft log keeps flushed entries for one to two compactionIntervals, up to maxRetainedLogSize,
	// for followers that are briefly behind.
	compactionInterval = 10 * time.Second
	maxRetainedLogSize = 16 << 20
	// A leader keeps the entries that a follower lacks for this long, so that a restart needs no snapshot.
	maxFollowerWait = time.Minute
	// A node serves no SQL until it has the global log, and that snapshot may have to cross the WAN.
	maxGlobalFollowerWait = 10 * time.Minute
	// retainedEntryCacheSize is shared by the entry caches of all groups, for entries that are already flushed. It
	// lets a restarted replica resume without a snapshot.
	retainedEntryCacheSize = 64 << 20
	// maxPinnedEntryCacheSize bounds what one entry cache keeps for a replica that is catching up.
	maxPinnedEntryCacheSize = 256 << 20
	// A Raft log that cannot be compacted, such as one without a quorum, is written again once it retains more
	// than maxPinnedSegmentCount files of the shared log, and minRewriteGain times its own size.
	maxPinnedSegmentCount = 32
	minRewriteGain        = 8
)

// runMaintenance does the periodic work that waits for the disk.
func (m *Manager) runMaintenance() {
	var previous, flushedAt time.Duration
	m.repeat(maintenanceInterval, func() {
		current := tick{previous, m.readMonotonicClock(), m.grid}
		previous = current.now
		var err error
		switch m.takeFlushRequest(current.now - flushedAt) {
		case routineFlush:
			flushedAt = current.now
			_, err = m.config.Engine.StartFlush()
		case urgentFlush:
			flushedAt, err = current.now, m.config.Engine.Flush()
		}
		if flushedAt == current.now || current.crosses(durableIndexInterval) {
			m.refreshDurableIndexes()
		}
		if err = errors.Join(err, m.compactLogs(current), m.writer.log.PrepareSpare(), m.compactWitnessStore(),
			m.destroyUnneededGroups()); err != nil {
			m.fail(fmt.Errorf("log maintenance: %w", err))
		}
	})
}

// flushUrgency is ordered. An urgent flush takes half a processor, on every replica at once, and delays requests.
type flushUrgency uint8

const (
	noFlush flushUrgency = iota
	routineFlush
	urgentFlush
)

// takeFlushRequest returns how the caller must flush the engine.
func (m *Manager) takeFlushRequest(sinceFlush time.Duration) (urgency flushUrgency) {
	m.lock()
	defer m.mu.Unlock()
	if m.unflushedSize >= maxUnflushedSize {
		urgency = max(urgency, routineFlush)
		if sinceFlush < minRoutineFlushInterval {
			urgency = urgentFlush
		}
	}
	for _, g := range m.groups {
		urgency = max(urgency, g.getFlushUrgency(sinceFlush))
	}
	if urgency != noFlush {
		m.unflushedSize = 0
	}
	if urgency == urgentFlush {
		for _, g := range m.groups {
			g.flushedWriteSequence = g.store.GetWriteSequence()
		}
	}
	return urgency
}

func (g *Group) getFlushUrgency(sinceFlush time.Duration) flushUrgency {
	coveredIndex := g.entryCache.SkipEmptyEntries(g.durableIndex)
	hasUnsavedCopy := g.mayBeLastCopy() && g.store.GetWriteSequence() != g.flushedWriteSequence
	awaitsLeaderBase := g.member != nil && coveredIndex < g.member.offeredBase && g.member.offeredBase <= g.appliedIndex
	switch {
	case sinceFlush >= time.Second && (hasUnsavedCopy || awaitsLeaderBase):
		return urgentFlush
	case sinceFlush >= maxUnflushedDuration && coveredIndex < g.appliedIndex:
		return routineFlush
	}
	return noFlush
}

// mayBeLastCopy reports whether this is a read replica, which has no log, of a group that has stopped (S20).
func (g *Group) mayBeLastCopy() bool {
	return g.member == nil && g.manager.now >= g.advancedAt+stoppedGroupTimeout
}

func (m *Manager) refreshDurableIndexes() {
	m.lock()
	groups := slices.Collect(maps.Values(m.groups))
	m.mu.Unlock()
	for _, g := range groups {
		index := g.store.DurableIndex()
		m.lock()
		// The state machine can checkpoint entries before the call that applies them has returned.
		g.durableIndex = max(g.durableIndex, min(index, g.appliedIndex))
		m.mu.Unlock()
	}
}

// compactLogs drops the entries that the engine has flushed, from memory and then from the disk.
func (m *Manager) compactLogs(t tick) error {
	if !m.lockIfRunning() {
		return nil
	}
	logs := make([]*raftLog, 0, len(m.groups))
	for _, g := range m.groups {
		g.compact(t)
		if g.member != nil {
			logs = append(logs, g.member.log)
		}
	}
	for _, log := range m.unstartedLogs {
		logs = append(logs, log)
	}
	firstNeeded := m.writer.pendingSequence
	for _, log := range logs {
		firstNeeded = min(firstNeeded, m.releaseOldFrames(log))
	}
	if !m.writer.log.CanTruncate(firstNeeded) {
		m.mu.Unlock()
		return nil
	}
	// Everything but the entries is written again, since its last record may be in a truncated segment.
	m.addDiskRecord()
	m.addCeilingRecord()
	for _, p := range m.peers {
		m.addObservationRecords(p)
	}
	for _, log := range logs {
		m.writer.addRecord(log.getBaseRecord())
		m.addLeaderCommitRecord(log)
	}
	if err := m.syncAndUnlock(); err != nil {
		return err
	}
	return m.writer.log.Truncate(firstNeeded)
}

// releaseOldFrames returns the first frame that log needs once the pending frame is durable.
func (m *Manager) releaseOldFrames(log *raftLog) uint64 {
	w := &m.writer
	firstNeeded := log.updateMarks(w.pendingSequence)
	segmentCount, pinnedSize := w.log.MeasureFrom(firstNeeded)
	if segmentCount <= maxPinnedSegmentCount {
		return firstNeeded
	}
	entries, size := log.getAllEntries()
	if size > pinnedSize/minRewriteGain || len(w.pending)+size > wal.MaxPayloadSize/2 {
		return firstNeeded
	}
	m.writeEntries(log, entries)
	log.marks = []logMark{{log.base.Index, log.requiredSequence}}
	return log.requiredSequence
}

func (g *Group) compact(t tick) {
	pinnedIndex := min(g.durableIndex, g.publisher.GetAcknowledgedIndex())
	if g.member != nil {
		pinnedIndex = min(pinnedIndex, g.member.compactLog(t))
	}
	g.entryCache.Trim(pinnedIndex, retainedEntryCacheSize/len(g.manager.groups))
	g.entryCache.Trim(g.durableIndex, maxPinnedEntryCacheSize)
}

// compactLog returns the index through which entries are flushed and no follower is awaited.
func (m *member) compactLog(t tick) uint64 {
	g, now := m.group, m.manager.now
	index := g.entryCache.SkipEmptyEntries(g.durableIndex)
	if m.isRemoved {
		return index // a restart must replay the removal
	}
	flushedSize := g.entryCache.GetOffset(index) - g.entryCache.GetOffset(m.log.base.Index)
	if matched := m.getLowestMatchedIndex(); matched >= index {
		m.followersMatchedAt = now
	} else if now < m.followersMatchedAt+g.getMaxFollowerWait() && flushedSize < maxPinnedEntryCacheSize/2 {
		index = matched
	}
	if m.log.base.Index < g.entryCache.GetBase() || flushedSize > maxRetainedLogSize {
		m.log.compact(index, g.durableIndex)
	} else if t.crosses(compactionInterval) {
		m.log.compact(min(index, m.compactionIndex), g.durableIndex)
		m.compactionIndex = m.log.committedIndex
	}
	return index
}

func (g *Group) getMaxFollowerWait() time.Duration {
	if g.isGlobal() {
		return maxGlobalFollowerWait
	}
	return maxFollowerWait
}

// getLowestMatchedIndex returns the progress of the slowest member. A follower does not know that, and sets no
// limit, unless it may have to supply a global voter after the next election.
func (m *member) getLowestMatchedIndex() uint64 {
	lowest := uint64(math.MaxUint64)
	if m.leadership != nil {
		m.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			lowest = min(lowest, progress.Match)
		})
	} else if m.group.isGlobal() && m.mayHaveLaggingVoter() {
		lowest = 0
	}
	return lowest
}

func (m *member) mayHaveLaggingVoter() bool {
	isUnreachable := func(voter uint64) bool {
		return voter != m.id && !m.manager.config.Transport.IsReachable(getNode(voter))
	}
	return m.node.BasicStatus().Lead == raft.None || slices.ContainsFunc(m.log.getVoters(), isUnreachable)
}
