package replication

import "regionsql/internal/replication/shipping"

// Writes are admitted by the free space of the running voters. A member that was down or cut off therefore checks
// that the committed entries it has missed fit its disk. If they do not, it ends up with a snapshot (snapshot_space.go).

// maxUncheckedBacklogBytes may use all of the reserve, so that a full node still restarts and applies deletions.
const maxUncheckedBacklogBytes = 4 << 20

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

// hasSpaceForEntryBatch is true for a read replica of a regional group, which a node drops from a full disk.
func (g *Group) hasSpaceForEntryBatch(incoming *shipping.EntryBatch) bool {
	if g.member == nil && !g.isGlobal() {
		return true
	}
	committedIndex := incoming.CommittedIndex
	if g.member != nil {
		committedIndex = max(committedIndex, g.member.offeredBase)
	}
	isSizeKnown := incoming.BacklogBytes > 0 && committedIndex == incoming.CommittedIndex
	if isSizeKnown && incoming.BacklogBytes <= maxUncheckedBacklogBytes {
		return true
	}
	return g.manager.hasSpaceForBacklog(incoming.PreviousIndex, committedIndex, len(incoming.Entries), incoming.GetDataSize())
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
		unwrittenBytes += g.entryCache.GetSizeAfter(g.durableIndex)
	}
	freeBytes, reservedBytes := m.config.MeasureDisk()
	return reservedBytes == 0 || freeBytes >= reservedBytes/importReserveDivisor+uint64(unwrittenBytes)
}
