package replication

import (
	"slices"

	"regionsql/internal/base/codec"
)

// maxIncarnationHistoryLength bounds what a node in a restart loop adds to each envelope.
const maxIncarnationHistoryLength = 64

// processStart is a process, with the last log frame that it found.
type processStart struct {
	process  uint32
	sequence uint64
}

func (s *processStart) Code(c *codec.Codec) {
	codec.Uint(c, &s.process)
	codec.Uint(c, &s.sequence)
}

// incarnationHistoryRecord holds diskIdentity.recentStarts or unverifiedStarts, followed by the start of the process that wrote it.
type incarnationHistoryRecord struct{ starts []processStart }

func (*incarnationHistoryRecord) getKind() recordKind { return recordIncarnationHistory }

func (r *incarnationHistoryRecord) Code(c *codec.Codec) { codec.Messages(c, &r.starts) }

// addIncarnationHistoryRecord writes unverifiedStarts last, since earlier versions read only the last record.
func (m *Manager) addIncarnationHistoryRecord() {
	for _, earlierStarts := range [...][]processStart{m.recentStarts, m.unverifiedStarts} {
		starts := append(slices.Clone(earlierStarts), processStart{m.process, m.startSequence})
		m.writer.addRecord(&incarnationHistoryRecord{starts[max(0, len(starts)-maxIncarnationHistoryLength):]})
	}
}

// replayIncarnationHistory sets recentStarts to the longest record of the last process.
func (r *logReplay) replayIncarnationHistory(starts []processStart) {
	r.starts = starts
	suffixOffset := len(r.recentStarts) - len(starts)
	if suffixOffset < 0 || !slices.Equal(r.recentStarts[suffixOffset:], starts) {
		r.recentStarts = starts
	}
}

// getInheritedSequence returns the last frame of process that the sender's disk can have. A process that started from
// an older copy has reused the numbers of the lost frames (S12).
func (e *envelope) getInheritedSequence(process uint32) uint64 {
	return findInheritedSequence(e.unverifiedStarts, e.startSequence, process)
}

func findInheritedSequence(unverifiedStarts []processStart, startSequence uint64, process uint32) uint64 {
	successor := 1 + slices.IndexFunc(unverifiedStarts, func(start processStart) bool { return start.process == process })
	if successor < len(unverifiedStarts) {
		return min(unverifiedStarts[successor].sequence, startSequence)
	}
	return startSequence
}
