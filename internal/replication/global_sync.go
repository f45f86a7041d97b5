package replication

import (
	"errors"
	"math"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/replication/witness"
)

// Every node syncs a committed entry of the global group to its witness.Store before it applies that entry, and applies
// it again after a restart (X4). So the longest log among the survivors of a lost majority has every entry that any of
// them has acted on. Voters do so too: their Raft logs sync no commit index, and lack what a subscription has delivered.

// globalLogSync is zero on the replicas of regional groups.
type globalLogSync struct {
	// The store has accepted the entries through loggedIndex, and synced those through syncedIndex. After a snapshot
	// both are below appliedIndex.
	loggedIndex, syncedIndex uint64
}

// logGlobalEntries passes the new entries of the entry cache to the store. If that refuses, the next event tries again.
func (g *Group) logGlobalEntries() {
	for g.loggedIndex = max(g.loggedIndex, g.appliedIndex); g.loggedIndex < g.entryCache.GetLastIndex(); {
		entries := g.entryCache.ListDataAfter(g.loggedIndex, maxBatchSize)
		update := witness.Update{PreviousIndex: g.loggedIndex, Entries: entries, CommittedTerm: g.committedTerm}
		if !g.manager.witnessStore.Append(g.id, update) {
			return
		}
		g.loggedIndex += uint64(len(entries))
	}
}

func (g *Group) hasUnsyncedEntries() bool {
	return g.isGlobal() && g.getApplicableIndex() < g.entryCache.GetLastIndex()
}

func (m *Manager) handleGlobalSync(lastIndex uint64) {
	if !m.lockIfRunning() {
		return
	}
	if g := m.groups[clusterid.GlobalGroup]; g != nil {
		g.syncedIndex = min(lastIndex, g.loggedIndex)
		g.markChanged()
	}
	m.dispatchAndUnlock(applyInline)
}

// readGlobalEntries returns the synced entries that continue the checkpoint at index.
func (m *Manager) readGlobalEntries(index uint64) (shipping.EntryBatch, error) {
	entries, _, err := m.witnessStore.Read(clusterid.GlobalGroup, index+1, math.MaxInt)
	if errors.Is(err, witness.ErrNotRetained) {
		err = nil
	}
	return shipping.EntryBatch{PreviousIndex: index, Entries: entries}, err
}

// restoreGlobalEntries extends the entry cache of a starting replica. log is nil unless that is a member.
func (g *Group) restoreGlobalEntries(synced *shipping.EntryBatch, log *raftLog) {
	// An operator may have started an only voter without the damaged end of its log. It will reuse those indexes.
	if log != nil && log.isOnlyVoter() && log.getLastIndex() < synced.GetLastIndex() {
		synced.Entries = nil
	}
	if store := g.manager.witnessStore; store.GetAcceptedRange(g.id).LastIndex > synced.GetLastIndex() {
		store.Drop(g.id) // It would take the entries before its end for duplicates.
	} else {
		g.loggedIndex, g.syncedIndex = synced.GetLastIndex(), synced.GetLastIndex()
	}
	g.appendStoredEntries(synced)
}

// appendStoredEntries extends the entry cache by entries from this node's disk, if they continue it.
func (g *Group) appendStoredEntries(stored *shipping.EntryBatch) {
	for _, data := range stored.GetEntriesAfter(g.entryCache.GetLastIndex()) {
		if clock := g.manager.config.Clock; g.isGlobal() && inferCeiling(data) > clock.Physical() {
			clock.SetFloor(inferCeiling(data))
		}
		g.appendCommitted(data)
	}
}

// dropGlobalEntries waits for the disk, so that no entry of an earlier log can follow the next snapshot (S21).
func (m *Manager) dropGlobalEntries() error {
	m.witnessStore.Drop(clusterid.GlobalGroup)
	select {
	case <-m.witnessStore.StartSync():
		return nil
	case <-m.ctx.Done():
		return ErrStopped
	}
}
