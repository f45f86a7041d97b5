package replication

import "regionsql/internal/kv"

// Writes are admitted by the free space of the running voters. A member that was down or cut off therefore checks
// that the committed entries it has missed fit its disk. If they do not, it ends up with a snapshot (snapshot_space.go).

// maxUncheckedBacklogBytes may use all of the reserve, so that a full node still restarts and applies deletions.
const maxUncheckedBacklogBytes = 4 << 20

// needsFlushForRestart reports whether the store has entries of a global non-voter that a crash would turn into a
// backlog for which the disk may have no space. Such a replica has no log, and restarts from the last flush.
func (m *Manager) needsFlushForRestart() bool {
	const minFlushedBytes = maxUncheckedBacklogBytes / 2
	m.lock()
	g, unflushedBytes := m.groups[kv.GlobalGroup], uint64(m.unflushedSize)
	hasBacklog := g != nil && g.member == nil && g.feed.getSizeAfter(g.durableIndex) >= minFlushedBytes
	m.mu.Unlock()
	if !hasBacklog || m.config.MeasureDisk == nil {
		return false
	}
	// Compactions wait in the last quarter of the reserve, so further flushes there would hasten a write stall.
	freeBytes, reservedBytes := m.config.MeasureDisk()
	if freeBytes >= reservedBytes || freeBytes < reservedBytes/4+unflushedBytes {
		return false
	}
	// The checkpoint lags the feed, and a flush keeps only the entries through it.
	state, err := g.store.LoadState()
	m.lock()
	defer m.mu.Unlock()
	return err == nil && g.feed.getOffset(state.Index)-g.feed.getOffset(g.durableIndex) >= minFlushedBytes
}

// hasSpaceForAppend reports whether the disk fits the entries of message. Uncommitted entries always fit.
// It records a refusal in refusedCommitIndex.
func (m *member) hasSpaceForAppend(message *raftMessage) bool {
	batchBytes := 0
	for i := range message.Entries {
		batchBytes += len(message.Entries[i].Data)
	}
	hasSpace := m.manager.hasSpaceForBacklog(message.Index, message.Commit, len(message.Entries), batchBytes)
	if !hasSpace {
		m.refusedCommitIndex = message.Commit
	}
	return hasSpace
}

// isLaggingVoter reports whether this voter needs a snapshot, or lacks committed entries for which it had no space.
// It answers heartbeats, but the group cannot rely on it to acknowledge new entries.
func (m *member) isLaggingVoter() bool {
	return m.log.hasVoter(m.id) && (m.isCatchingUp() || m.log.committedIndex < m.refusedCommitIndex)
}

// hasSpaceForShipment is true for a read replica of a regional group, which a node drops from a full disk.
func (g *Group) hasSpaceForShipment(incoming *shipment) bool {
	if g.member == nil && !g.isGlobal() {
		return true
	}
	batchBytes := 0
	for _, data := range incoming.entries {
		batchBytes += len(data)
	}
	committedIndex := incoming.committedIndex
	if g.member != nil {
		committedIndex = max(committedIndex, g.member.offeredBase)
	}
	isSizeKnown := incoming.backlogBytes > 0 && committedIndex == incoming.committedIndex
	if isSizeKnown && incoming.backlogBytes <= maxUncheckedBacklogBytes {
		return true
	}
	return g.manager.hasSpaceForBacklog(incoming.previousIndex, committedIndex, len(incoming.entries), batchBytes)
}

// hasSpaceForBacklog reports whether a replica may take a batch of entryCount entries after previousIndex. The size
// of the backlog through committedIndex is extrapolated from batchBytes.
func (m *Manager) hasSpaceForBacklog(previousIndex, committedIndex uint64, entryCount, batchBytes int) bool {
	if m.config.MeasureDisk == nil || entryCount == 0 || committedIndex <= previousIndex ||
		(committedIndex-previousIndex)*uint64(batchBytes/entryCount) <= maxUncheckedBacklogBytes {
		return true
	}
	unwrittenBytes := 2*batchBytes + len(m.writer.pending) // An entry goes to both the log and the store.
	for _, g := range m.groups {
		unwrittenBytes += g.feed.getSizeAfter(g.durableIndex)
	}
	freeBytes, reservedBytes := m.config.MeasureDisk()
	return reservedBytes == 0 || freeBytes >= reservedBytes/importReserveDivisor+uint64(unwrittenBytes)
}
