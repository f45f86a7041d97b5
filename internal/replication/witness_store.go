package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication/witness"
	"regionsql/internal/storage/wal"
)

const (
	// maxWitnessSegmentSize is below wal.DefaultSegmentSize because even an idle node has two such files.
	maxWitnessSegmentSize = 4 << 20
	// The quota is this fraction of the space outside the disk's reserve. The files can take four times the quota.
	witnessQuotaDivisor = 8
	// minWitnessQuota exceeds what a working standby has not flushed. maxWitnessQuota bounds the replay at a start.
	minWitnessQuota = 2 * maxUnflushedSize
	maxWitnessQuota = 2 << 30
)

// DescribeWitnessedLogs returns the synced logs of regional groups that this node holds as a witness, or as a
// former one.
func (m *Manager) DescribeWitnessedLogs() map[clusterid.GroupID]witness.LogState {
	states := m.witnessStore.Describe()
	delete(states, clusterid.GlobalGroup)
	return states
}

// ReadWitnessedLog is witness.Store.Read for a regional group. It waits for the disk.
func (m *Manager) ReadWitnessedLog(group clusterid.GroupID, firstIndex uint64, maxBytes int) ([][]byte, error) {
	entries, _, err := m.witnessStore.Read(group, firstIndex, maxBytes)
	return entries, err
}

// GetWitnessStatistics includes the global log.
func (m *Manager) GetWitnessStatistics() witness.Statistics { return m.witnessStore.GetStatistics() }

// openWitnessStore sets a corrupt store aside. Its entries are committed, so other nodes have them.
func (m *Manager) openWitnessStore() (err error) {
	options := witness.Options{OnSync: m.handleWitnessSync, RecordSequence: m.config.WitnessMarker.sequence.Store, Log: wal.Options{
		Scheduler: m.config.Scheduler, FS: m.config.FS, Directory: m.config.WitnessDirectory,
		SegmentSize: min(cmp.Or(m.config.SegmentSize, wal.DefaultSegmentSize), maxWitnessSegmentSize),
	}}
	if m.witnessStore, err = witness.Open(options); !errors.Is(err, wal.ErrCorrupt) {
		return err
	}
	if err := m.setAside(options.Log.Directory, "the witnessed logs are corrupt; this node starts them again", err); err != nil {
		return err
	}
	m.witnessStore, err = witness.Open(options)
	return err
}

func (m *Manager) runWitnessWriter() {
	if err := m.witnessStore.RunWriter(); err != nil {
		m.fail(fmt.Errorf("append to the witnessed logs: %w", err))
	}
}

func (m *Manager) handleWitnessSync(synced []witness.Progress) {
	synced = slices.DeleteFunc(synced, func(progress witness.Progress) bool {
		if progress.Group == clusterid.GlobalGroup {
			m.handleGlobalSync(progress.LastIndex)
		}
		return progress.Closed == 0
	})
	if len(synced) > 0 && m.config.OnWitnessSync != nil && m.mayReportAsWitness() {
		m.config.OnWitnessSync(synced)
	}
}

func (m *Manager) compactWitnessStore() error {
	m.lock()
	if g := m.groups[clusterid.GlobalGroup]; g != nil {
		m.witnessStore.SetCheckpoints(g.id, g.durableIndex)
	}
	m.mu.Unlock()
	return m.witnessStore.Compact(m.getWitnessQuota)
}

// getWitnessQuota returns the quota of a store that has usedBytes of entries.
func (m *Manager) getWitnessQuota(usedBytes int) int {
	if m.config.MeasureDisk == nil {
		return maxWitnessQuota
	}
	freeBytes, reservedBytes := m.config.MeasureDisk()
	if freeBytes < reservedBytes/2 {
		return 1 // minWitnessQuota could exhaust the disk, and stop the node.
	}
	availableBytes := min(freeBytes-min(freeBytes, reservedBytes), witnessQuotaDivisor*maxWitnessQuota)
	return min(max((int(availableBytes)+usedBytes)/witnessQuotaDivisor, minWitnessQuota), maxWitnessQuota)
}
