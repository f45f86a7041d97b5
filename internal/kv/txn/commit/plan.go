package commit

import (
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// Plan is a transaction's reads and writes, partitioned by group. Each attempt needs a new one, since
// ranges move and a replica may still hold the requests of the previous attempt.
type Plan struct {
	Participants []*Participant
	GlobalReads  []protocol.Read
	GlobalWrites []protocol.Write
	// GlobalLocks become protocol.CommitRequest.RequiredLocks.
	GlobalLocks []protocol.Read
	// After is what a global commit depends on besides its prepares (X2).
	After protocol.ExportDependencies
	// ByteCount estimates the size of all reads and writes.
	ByteCount int
}

// Participant is the part of a transaction that lies in one regional group.
type Participant struct {
	// Prepare has Group, Reads and Writes. The Machine fills in the rest.
	Prepare protocol.PrepareRequest
	Home    clusterid.RegionID
	// IsExported is set if a global commit must wait until the prepare would survive the loss of Home (X2).
	IsExported bool
	// LoggedAttempts, unless empty, lists the attempts in which statements have already logged the whole part.
	// OldestLoggedAt and NewestLoggedAt bound their prepare timestamps.
	LoggedAttempts                 []protocol.Participant
	OldestLoggedAt, NewestLoggedAt hlc.Timestamp
	// IsLeaderReachable is needed only with LoggedAttempts.
	IsLeaderReachable bool

	// needsOutcome is that of the response to a local prepare.
	needsOutcome bool
}

// FindParticipant returns the participant in group, or nil.
func (p *Plan) FindParticipant(group clusterid.GroupID) *Participant {
	for _, participant := range p.Participants {
		if participant.Prepare.Group == group {
			return participant
		}
	}
	return nil
}
