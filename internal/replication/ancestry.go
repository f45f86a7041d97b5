package replication

import (
	"slices"

	"regionsql/internal/base/codec"
)

// maxAncestryLength bounds what a node in a restart loop adds to each envelope.
const maxAncestryLength = 64

// processStart is a process, with the last log frame that it found.
type processStart struct {
	process  uint32
	sequence uint64
}

func (s *processStart) Code(c *codec.Codec) {
	codec.Uint(c, &s.process)
	codec.Uint(c, &s.sequence)
}

// ancestryRecord holds diskIdentity.recentStarts or unprovenStarts, followed by the start of the process that wrote it.
type ancestryRecord struct{ starts []processStart }

func (*ancestryRecord) getKind() recordKind { return recordAncestry }

func (r *ancestryRecord) Code(c *codec.Codec) { codec.Messages(c, &r.starts) }

// addAncestryRecord writes unprovenStarts last, since earlier versions read only the last record.
func (m *Manager) addAncestryRecord() {
	for _, earlierStarts := range [...][]processStart{m.recentStarts, m.unprovenStarts} {
		starts := append(slices.Clone(earlierStarts), processStart{m.process, m.startSequence})
		m.writer.addRecord(&ancestryRecord{starts[max(0, len(starts)-maxAncestryLength):]})
	}
}

// replayAncestry sets recentStarts to the longest record of the last process.
func (r *recovery) replayAncestry(starts []processStart) {
	r.starts = starts
	suffixOffset := len(r.recentStarts) - len(starts)
	if suffixOffset < 0 || !slices.Equal(r.recentStarts[suffixOffset:], starts) {
		r.recentStarts = starts
	}
}

// getInheritedSequence returns the last frame of process that the sender's disk can have. A process that started from
// an older copy has reused the numbers of the lost frames (S12).
func (e *envelope) getInheritedSequence(process uint32) uint64 {
	return findInheritedSequence(e.unprovenStarts, e.startSequence, process)
}

func findInheritedSequence(unprovenStarts []processStart, startSequence uint64, process uint32) uint64 {
	successor := 1 + slices.IndexFunc(unprovenStarts, func(start processStart) bool { return start.process == process })
	if successor < len(unprovenStarts) {
		return min(unprovenStarts[successor].sequence, startSequence)
	}
	return startSequence
}
