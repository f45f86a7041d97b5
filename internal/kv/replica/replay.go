package replica

import (
	"slices"

	"regionsql/internal/hlc"
)

// WriteCommand is a Command that has its timestamp from the leader's clock. These timestamps increase along the log.
type WriteCommand interface {
	Command
	GetTimestamp() hlc.Timestamp
}

func (m *clearCommand) GetTimestamp() hlc.Timestamp { return m.timestamp }
func (m *stageCommand) GetTimestamp() hlc.Timestamp { return m.timestamp }

// DeleteCommands removes the commands for which isDeleted returns true. It calls isDeleted once for each, in order.
func (e *Entry) DeleteCommands(isDeleted func(Command) bool) {
	e.proposals = slices.DeleteFunc(e.proposals, func(proposal Proposal) bool { return isDeleted(proposal.Command) })
}
