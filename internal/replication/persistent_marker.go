package replication

import (
	"math"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
)

const (
	persistentMarkerInterval = time.Second
	// olderDiskSequence contradicts every copy of the disk. It is saved if no saved frame can expose an older log.
	olderDiskSequence = math.MaxUint64
)

// PersistentMarkers holds a durable frame number for each disk identity, outside the data directory. A snapshot may
// include it, and it lags the log. So it can show that a log is an older copy, but never that one is current (S12).
type PersistentMarkers interface {
	// LoadSequence returns the frame number and the process that wrote it, or zeros if none of disk is readable.
	LoadSequence(disk uint32) (process uint32, sequence uint64)
	SaveSequence(disk, process uint32, sequence uint64) error
}

// comparePersistentMarker must precede maintainPersistentMarker. A process that recentStarts omits ran on another
// copy of the disk, unless none of the last maxAncestryLength processes could save the marker.
func (m *Manager) comparePersistentMarker() {
	if m.config.PersistentMarkers == nil {
		return
	}
	process, sequence := m.config.PersistentMarkers.LoadSequence(m.disk)
	isAncestor := slices.ContainsFunc(m.recentStarts, func(start processStart) bool { return start.process == process })
	if sequence > 0 && !isAncestor || findInheritedSequence(m.recentStarts, m.startSequence, process) < sequence {
		m.isKnownOlder, m.lacksSavedFrame = true, true
	}
}

// mustKeepPersistentMarker reports whether the marker still describes the newest copy of the disk, and will expose
// this log at its next start: no member of this older copy may vote, and its ancestry has dropped no start.
func (m *Manager) mustKeepPersistentMarker() bool {
	if m.provenProcess != 0 || !m.lacksSavedFrame || len(m.unprovenStarts) >= maxAncestryLength/2 {
		return false
	}
	for _, g := range m.groups {
		if g.member != nil && g.member.isVerified {
			return false
		}
	}
	return true
}

// maintainPersistentMarker runs until the manager stops. Nothing waits for it, so its disk may stall or fill up.
func (m *Manager) maintainPersistentMarker() {
	var saved diskProgress
	hasFailed := false
	for m.lockIfRunning() {
		progress, mustKeep := m.getDiskProgress(), m.mustKeepPersistentMarker()
		if m.provenProcess == 0 && m.isKnownOlder {
			progress.sequence = olderDiskSequence
		}
		m.mu.Unlock()
		if progress != saved && !mustKeep {
			err := m.config.PersistentMarkers.SaveSequence(progress.disk, progress.process, progress.sequence)
			if err == nil {
				saved = progress
			} else if !hasFailed {
				m.config.Logger.Warn("without a persistent marker, --disk-check majority accepts an older copy "+
					"of the disk after a reboot; set XDG_STATE_HOME to a writable directory", "error", err)
			}
			hasFailed = err != nil
		}
		_ = ctxtime.Sleep(m.ctx, persistentMarkerInterval) // It fails only if the manager has stopped.
	}
}
