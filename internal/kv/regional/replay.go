package regional

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/replica"
)

func (a *attempt) GetTimestamp() hlc.Timestamp        { return a.timestamp }
func (p *prepareCommand) GetTimestamp() hlc.Timestamp { return p.timestamp }
func (s *moveCommand) GetTimestamp() hlc.Timestamp    { return s.timestamp }

// ReplayEntry applies the commands of the next log entry that take effect at or below through. It returns the
// timestamp of the entry's last replica.WriteCommand, or zero. Once that exceeds through, the replay is complete.
//
// An attempt that commits above through stays pending. With through = 100:
//
//	prepare a at 90, prepare b at 95, commit a at 98   applied
//	commit b at 104                                    omitted: another participant prepared b at 104
//	prepare c at 106                                   omitted, and ends the replay
func (m *Machine) ReplayEntry(data []byte, through hlc.Timestamp) (lastWriteAt hlc.Timestamp, _ error) {
	entry, err := m.DecodeEntry(data)
	if err != nil {
		return 0, err
	}
	entry.DeleteCommands(func(command replica.Command) bool {
		switch command := command.(type) {
		case replica.WriteCommand:
			lastWriteAt = command.GetTimestamp()
			return lastWriteAt > through
		case *resolveCommand:
			return command.commitTimestamp > through
		}
		return false
	})
	m.ApplyEntry(entry, m.AppliedIndex+1, 0)
	return lastWriteAt, nil
}

// GetLastWriteTimestamp returns the timestamp of the last applied prepare or move step, also of one that precedes the
// loaded checkpoint. It only reads.
func (m *Machine) GetLastWriteTimestamp() hlc.Timestamp {
	last := max(m.outcomes.lastPrepare, m.lastMoveStepAt)
	// A checkpoint has the timestamp of a release as its position, and that of an acquisition in the owned span.
	if m.lastMoveStep.Time != hlc.MaxTimestamp {
		last = max(last, m.lastMoveStep.Time)
	}
	for _, owned := range m.Owned {
		last = max(last, owned.Since)
	}
	return last
}
