package replication

import (
	"math"
	"time"

	"regionsql/internal/base/ctxtime"
)

const (
	persistentMarkerInterval = time.Second
	// olderDiskSequence is saved while diskIdentity.isKnownOlder applies, since the log reuses the lost frames' numbers.
	olderDiskSequence = math.MaxUint64
)

// PersistentMarkers holds a durable frame number for each disk identity, outside the data directory. A snapshot may
// include it, and it lags the log. So it can show that a log is an older copy, but never that one is current (S12).
type PersistentMarkers interface {
	// LoadSequence returns zero if no sequence of disk is readable.
	LoadSequence(disk uint32) uint64
	SaveSequence(disk uint32, sequence uint64) error
}

// comparePersistentMarker must precede maintainPersistentMarker.
func (m *Manager) comparePersistentMarker() {
	if markers := m.config.PersistentMarkers; markers != nil && markers.LoadSequence(m.disk) > m.startSequence {
		m.isKnownOlder = true
	}
}

// maintainPersistentMarker runs until the manager stops. Nothing waits for it, so its disk may stall or fill up.
func (m *Manager) maintainPersistentMarker() {
	var saved diskProgress
	hasFailed := false
	for m.lockIfRunning() {
		progress := m.getDiskProgress()
		if m.provenProcess == 0 && m.isKnownOlder {
			progress.sequence = olderDiskSequence
		}
		m.mu.Unlock()
		if progress != saved {
			err := m.config.PersistentMarkers.SaveSequence(progress.disk, progress.sequence)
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
