package recovery

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

func makeAttemptID(number hlc.Timestamp) regional.AttemptID {
	return regional.AttemptID{Txn: protocol.TxnID{Start: number}}
}

func TestS20AttemptCommitsIfKnownToOrPreparedEverywhere(t *testing.T) {
	both, withSurvivor := []clusterid.GroupID{2, 3}, []clusterid.GroupID{2, 9}
	sources := sourceSet{
		2: {loggedThrough: 100, Summaries: attemptSummaries{
			makeAttemptID(1): {Participants: both, PreparedAt: 10},
			makeAttemptID(2): {Participants: both, PreparedAt: 20},
			makeAttemptID(3): {Participants: withSurvivor, PreparedAt: 30},
			makeAttemptID(4): {Participants: withSurvivor, PreparedAt: 40},
			makeAttemptID(5): {Participants: both, PreparedAt: 50, IsAborted: true}, // By an earlier run.
			makeAttemptID(6): {IsGlobal: true, PreparedAt: 5},
		}},
		3: {loggedThrough: 100, Summaries: attemptSummaries{
			makeAttemptID(1): {Participants: both, PreparedAt: 11},
			makeAttemptID(5): {Participants: both, PreparedAt: 51},
		}},
	}
	commits := sources.decideCommits(attemptSummaries{makeAttemptID(3): {CommittedAt: 33}})
	if expected := (regional.Outcomes{makeAttemptID(1): 11, makeAttemptID(3): 33}); !maps.Equal(commits, expected) {
		t.Errorf("the commits are %v, expected %v", commits, expected)
	}
	if through := sources.getCompleteThrough(2, commits); through != 19 {
		t.Errorf("the source is complete through %d, expected 19, just before the aborted local attempt", through)
	}
}

// Group 3 has only read, so its checkpoint can have the outcome. Group 4 has prepared at 104.
func TestS20KnownCommitAboveTheRecoveryTimestampAborts(t *testing.T) {
	id, participants := makeAttemptID(1), []clusterid.GroupID{2, 3, 4}
	known := attemptSummaries{id: {Participants: participants, CommittedAt: 104}}
	sources := sourceSet{
		2: {loggedThrough: 100, isExact: true, Summaries: attemptSummaries{id: {Participants: participants, PreparedAt: 90}}},
		3: {loggedThrough: 100, isExact: true, Summaries: known},
		4: {loggedThrough: 100, isExact: true},
	}
	commits := sources.decideCommits(known)
	if through := sources.getCompleteThrough(2, commits); len(commits) > 0 || through != 100 {
		t.Errorf("the commits are %v, complete through %d; expected none, through 100", commits, through)
	}
	if partial := sources.findPartialCommits(known); len(partial) > 0 {
		t.Errorf("the partial commits are %v, expected none", partial)
	}
}

func TestS20VoterOfAnEarlierTermKeepsItsUncommittedEntriesOut(t *testing.T) {
	var nodes nodeStates
	for i, log := range []replication.LogState{{LastTerm: 2, LeaderTerm: 2}, {LeaderTerm: 3}, {LastTerm: 3}} {
		nodes = append(nodes,
			&nodeState{ID: clusterid.NodeID(i + 1), Replicas: map[clusterid.GroupID]replicaState{2: {LogState: log}}})
	}
	ids := nodes.selectLatestVoters(2).listIDs()
	if len(ids) != 1 || ids[0] != 3 || len(nodes[:2].selectLatestVoters(2)) > 0 {
		t.Errorf("the logs of the nodes %v are applied; expected that of node 3, and none without it", ids)
	}
}

// Node 1 is the last known leader. Without it, or with three of the five logs, any entry may have been acknowledged.
func TestS20SurvivingLeaderLimitsAllLogsIfASuccessorMayBeUnknown(t *testing.T) {
	group := &topology.Group{ID: 2, Voters: []clusterid.NodeID{1, 2, 3, 4, 5}}
	var nodes nodeStates
	for i, log := range []replication.LogState{{LastTerm: 3, LedTerm: 3}, {LastTerm: 3, LedTerm: 2}, {LastTerm: 3}} {
		nodes = append(nodes, &nodeState{ID: clusterid.NodeID(i + 1), Replicas: map[clusterid.GroupID]replicaState{2: {LogState: log}}})
	}
	for _, test := range []struct{ survivors, expected nodeStates }{{nodes[:2], nil}, {nodes[1:], nodes[1:]}, {nodes, nodes}} {
		if voters := test.survivors.selectWholeLogVoters(group); !slices.Equal(voters, test.expected) {
			t.Errorf("of the survivors %v, %v apply their whole logs, expected %v", test.survivors.listIDs(), voters.listIDs(), test.expected.listIDs())
		}
	}
}

func TestS20SpanGoesToTheCopyThatAcquiredItLast(t *testing.T) {
	makeSpan := func(start, end byte) kvkey.Span { return kvkey.Span{Start: []byte{start}, End: []byte{end}} }
	// The source of group 3 has missed two moves: to group 2, and to group 9, which has its quorum. It has released [0, 1).
	sources := sourceSet{
		2: {Owned: replica.Ownership{{Span: makeSpan(2, 3), Since: 50}}},
		3: {Owned: replica.Ownership{{Span: makeSpan(1, 4)}}},
	}
	assigned := sources.assignSpans(&topology.Partition{Entries: []topology.DirectoryEntry{
		{Span: makeSpan(0, 3), Group: 3}, {Span: makeSpan(3, 4), Group: 9},
	}})
	expected := []topology.DirectoryEntry{{Span: makeSpan(0, 2), Group: 3}, {Span: makeSpan(2, 3), Group: 2}}
	if !reflect.DeepEqual(assigned, expected) {
		t.Errorf("the entries are %v, expected %v", assigned, expected)
	}
	entry := topology.DirectoryEntry{Span: makeSpan(0, 3), Group: 3}
	for loggedThrough, expected := range map[hlc.Timestamp]bool{49: true, 50: false} {
		if sources[3] = (sourceState{loggedThrough: loggedThrough}); sources.lacksMovedCommits(entry) != expected {
			t.Errorf("lacksMovedCommits is %t for a log through %d", !expected, loggedThrough)
		}
	}
}
