package replication

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
)

// voterReport is what a node knows of a group's voters. A member with a suspect disk merges the reports of others,
// since it may have lost membership changes. Each list has a version, and only the newest counts: an older list may
// name a removed node, which never answers (journal/bugs/reboot-awaits-removed-voter.md).
type voterReport struct {
	// committedVoters is the configuration at the committed entry committedEnd. It is empty without a Raft log.
	committedEnd    logEnd
	committedVoters []clusterid.NodeID
	// listedVoters is topology.Group.Voters at placementVersion. A removed voter keeps no other record of its successors.
	placementVersion uint64
	listedVoters     []clusterid.NodeID
}

func (r *voterReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.committedEnd.term)
	codec.Uint(c, &r.committedEnd.index)
	codec.Slice(c, &r.committedVoters, codec.Uint)
	codec.Uint(c, &r.placementVersion)
	codec.Slice(c, &r.listedVoters, codec.Uint)
}

// merge keeps the newer version of each list.
func (r *voterReport) merge(other voterReport) {
	if r.committedEnd.isBefore(other.committedEnd) {
		r.committedEnd, r.committedVoters = other.committedEnd, other.committedVoters
	}
	if r.placementVersion < other.placementVersion || r.placementVersion == 0 && len(r.listedVoters) == 0 {
		r.placementVersion, r.listedVoters = other.placementVersion, other.listedVoters
	}
}

// reportVoters includes the committed membership changes that no member has applied yet, as in an unstarted log.
func (l *raftLog) reportVoters() voterReport {
	voters, index := slices.Clone(l.getVoters()), max(l.committedIndex, l.hardState.Commit)
	if index > l.committedIndex {
		entries, err := l.Entries(l.committedIndex+1, index+1, math.MaxUint64)
		assertNoError(err)
		for _, entry := range entries {
			if entry.Type == raftpb.EntryConfChange {
				voters = applyVoterChange(voters, entry.Data)
			}
		}
	}
	term, err := l.Term(index)
	assertNoError(err)
	report := voterReport{committedEnd: logEnd{term, index}}
	for _, voter := range voters {
		report.committedVoters = append(report.committedVoters, getNode(voter))
	}
	return report
}

func applyVoterChange(voters []uint64, encodedChange []byte) []uint64 {
	var change raftpb.ConfChange
	assertNoError(change.Unmarshal(encodedChange))
	voters = slices.DeleteFunc(voters, func(voter uint64) bool { return voter == change.NodeID })
	if change.Type == raftpb.ConfChangeAddNode {
		voters = append(voters, change.NodeID)
	}
	return voters
}
