package regional

import (
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvrow"
)

// ListEntryWrites describes the log entry with data, to which the result refers. It needs no mutex.
func (m *Machine) ListEntryWrites(data []byte) (entry replica.EntryWrites) {
	proposals, err := replica.DecodeCommands(m, make([]replica.Proposal, 0, 32), data)
	entry.Writes, entry.IsUnbounded = make([]replica.WrittenSpan, 0, 2*len(proposals)), err != nil
	for _, proposal := range proposals {
		switch command := proposal.Command.(type) {
		case *resolveCommand:
			// Its attempt is an intent, or is in an earlier unapplied entry.
		case *prepareCommand:
			for i := range command.Writes {
				write := &command.Writes[i]
				if write.Kind == protocol.Bulk {
					write.Changed = kvrow.AllColumns
				}
				entry.Writes = append(entry.Writes, replica.WrittenSpan{Span: write.GetSpan(), Changed: write.Changed, Delta: write.GetDelta()})
			}
			m.pool.release((*attempt)(command))
		default:
			entry.IsUnbounded = true
		}
	}
	return entry
}
