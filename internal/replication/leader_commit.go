package replication

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
)

// Raft needs no durable commit index, but a recovery does (S20). A leader has acknowledged no entry beyond its commit
// index, and a successor that no survivor knows of may have reported those entries as aborted.

// leaderCommitRecord states that the member has led term, and committed an entry of it. It raises the member's commit
// index to commitIndex, and is repeated before each truncation.
type leaderCommitRecord struct {
	group       clusterid.GroupID
	term        uint64
	commitIndex uint64
}

func (*leaderCommitRecord) getKind() recordKind { return recordLeaderCommit }

func (r *leaderCommitRecord) Code(c *codec.Codec) {
	codec.Uint(c, &r.group)
	codec.Uint(c, &r.term)
	codec.Uint(c, &r.commitIndex)
}

func (m *Manager) addLeaderCommitRecord(log *raftLog) {
	if log.ledTerm != 0 {
		log.savedCommitIndex = log.hardState.Commit
		m.writer.addRecord(&leaderCommitRecord{log.group, log.ledTerm, log.savedCommitIndex})
	}
}

// recordLedTerm follows the commit of an entry of the leader's own term. The first such commit precedes every proposal.
func (m *member) recordLedTerm(term uint64) {
	if m.log.ledTerm != term && m.manager.topology.IsVersionActive(clusterversion.Version6) {
		m.log.ledTerm = term
		m.manager.addLeaderCommitRecord(m.log)
	}
}

// saveCommitIndex runs at each tick. Each entriesRecord has the commit index too, so it starts a write only for an index
// that was already committed at the previous tick.
func (m *member) saveCommitIndex() {
	log, dueIndex := m.log, m.previousCommitIndex
	if m.previousCommitIndex = log.hardState.Commit; m.manager.writer.hasWork() {
		dueIndex = log.hardState.Commit
	}
	if log.savedCommitIndex < dueIndex && log.ledTerm == log.getEnd().term {
		m.manager.addLeaderCommitRecord(log)
	}
}
