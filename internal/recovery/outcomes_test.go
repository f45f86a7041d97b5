package recovery

import (
	"maps"
	"reflect"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

func makeAttemptID(number hlc.Timestamp) regional.AttemptID {
	return regional.AttemptID{Txn: protocol.TxnID{Start: number}}
}

func newSource(closed hlc.Timestamp, summaries attemptSummaries) *sourceState {
	rows := host.RowState{LoggedThrough: closed, Closed: closed, Flushed: closed}
	return &sourceState{RowState: rows, attemptState: attemptState{Summaries: summaries}}
}

func TestS20AttemptCommitsIfKnownToOrPreparedEverywhere(t *testing.T) {
	both, withSurvivor := []kv.GroupID{2, 3}, []kv.GroupID{2, 9}
	sources := sourceSet{
		2: newSource(100, attemptSummaries{
			makeAttemptID(1): {Participants: both, PreparedAt: 10},
			makeAttemptID(2): {Participants: both, PreparedAt: 20},
			makeAttemptID(3): {Participants: withSurvivor, PreparedAt: 30},
			makeAttemptID(4): {Participants: withSurvivor, PreparedAt: 40},
		}),
		3: newSource(100, attemptSummaries{makeAttemptID(1): {Participants: both, PreparedAt: 11}}),
	}
	commits := sources.decideCommits(attemptSummaries{makeAttemptID(3): {CommittedAt: 33}})
	if expected := (regional.Outcomes{makeAttemptID(1): 11, makeAttemptID(3): 33}); !maps.Equal(commits, expected) {
		t.Errorf("the commits are %v, expected %v", commits, expected)
	}
	aborted := newSource(100,
		attemptSummaries{makeAttemptID(1): {PreparedAt: 20}, makeAttemptID(2): {PreparedAt: 5, IsGlobal: true}})
	if through := aborted.getCompleteThrough(); through != 19 {
		t.Errorf("the source is complete through %d, expected 19, just before the aborted local attempt", through)
	}
}

func TestS20RollbackUndoesNothingThatASurvivorApplied(t *testing.T) {
	globalID, keepsAll := makeAttemptID(2), recoveryPoint{Timestamp: hlc.MaxTimestamp}
	addGlobal := func(summary regional.AttemptSummary) func(*sourceState) {
		summary.IsGlobal, summary.CommittedAt = true, 400
		return func(s *sourceState) { s.Summaries[globalID] = summary }
	}
	for name, test := range map[string]struct {
		change   func(ahead *sourceState)
		expected recoveryPoint
	}{
		"only local commits": {func(*sourceState) {}, recoveryPoint{Timestamp: 100}},
		"earlier global prepare": {addGlobal(regional.AttemptSummary{PreparedAt: 90}),
			recoveryPoint{Timestamp: 100, Replayed: []regional.AttemptID{globalID}}},
		"later global prepare":   {addGlobal(regional.AttemptSummary{PreparedAt: 110}), keepsAll},
		"bulk commit":            {addGlobal(regional.AttemptSummary{PreparedAt: 90, IsBulk: true}), keepsAll},
		"resolved global commit": {func(s *sourceState) { s.LastGlobalCommit = 105 }, keepsAll},
		"pending commit of lost groups": {
			addGlobal(regional.AttemptSummary{PreparedAt: 110, WrittenGroups: []kv.GroupID{3}}), recoveryPoint{Timestamp: 100}},
		"pending commit with a survivor": {
			addGlobal(regional.AttemptSummary{PreparedAt: 110, WrittenGroups: []kv.GroupID{3, 9}}), keepsAll},
		"substitute": {func(s *sourceState) {
			s.Pins, s.otherCopies = nil, map[kv.NodeID]*sourceState{7: newSource(100, nil)}
		}, recoveryPoint{Timestamp: 100, Substitutes: map[kv.GroupID]kv.NodeID{3: 7}}},
		"substitute that lags or is undecided": {func(s *sourceState) {
			s.Pins, s.otherCopies = nil, map[kv.NodeID]*sourceState{
				7: newSource(99, nil), 8: newSource(100, attemptSummaries{globalID: {PreparedAt: 90}}),
			}
		}, keepsAll},
		"substitute that ends before a restart of the source": {func(s *sourceState) {
			s.Pins, s.LoadedThrough, s.otherCopies = nil, 120, map[kv.NodeID]*sourceState{7: newSource(100, nil)}
		}, keepsAll},
		"no pin":     {func(s *sourceState) { s.Pins = nil }, keepsAll},
		"later move": {func(s *sourceState) { s.Owned = replica.Ownership{{Since: 105}} }, keepsAll},
		"commit with a survivor": {func(s *sourceState) {
			s.Summaries[globalID] = regional.AttemptSummary{Participants: []kv.GroupID{3, 9}, CommittedAt: 115}
		}, keepsAll},
	} {
		commits := attemptSummaries{makeAttemptID(1): {Participants: []kv.GroupID{2, 3}, CommittedAt: 110}}
		sources := sourceSet{2: newSource(100, nil), 3: newSource(120, maps.Clone(commits)), 4: nil}
		sources[3].Pins = []hlc.Timestamp{100}
		test.change(sources[3])
		point, partialCount := sources.chooseRecoveryPoint(commits)
		if !reflect.DeepEqual(point, test.expected) || (partialCount == 1) != (point.Timestamp == hlc.MaxTimestamp) {
			t.Errorf("%s: the point is %+v with %d partial commits, expected %+v", name, point, partialCount,
				test.expected)
		}
	}
}

func TestS20VoterOfAnEarlierTermKeepsItsUncommittedEntriesOut(t *testing.T) {
	var nodes survey
	for i, log := range []replication.LogState{{LastTerm: 2, LeaderTerm: 2}, {LeaderTerm: 3}, {LastTerm: 3}} {
		nodes = append(nodes,
			&nodeState{ID: kv.NodeID(i + 1), Replicas: map[kv.GroupID]replicaState{2: {LogState: log}}})
	}
	ids := nodes.selectLatestVoters(2).listIDs()
	if len(ids) != 1 || ids[0] != 3 || len(nodes[:2].selectLatestVoters(2)) > 0 {
		t.Errorf("the logs of the nodes %v are applied; expected that of node 3, and none without it", ids)
	}
}

func TestS20SpanGoesToTheCopyThatAcquiredItLast(t *testing.T) {
	makeSpan := func(start, end byte) kv.Span { return kv.Span{Start: []byte{start}, End: []byte{end}} }
	makeReplica := func(owned ...replica.OwnedSpan) replicaState {
		return replicaState{RowState: host.RowState{LoggedThrough: 1, Owned: owned}}
	}
	// The copy of group 3 has missed two moves: to group 2, and to group 9, which has its quorum.
	plan := RegionPlan{groups: []kv.GroupID{2, 3}, nodes: survey{{Replicas: map[kv.GroupID]replicaState{
		2: makeReplica(replica.OwnedSpan{Span: makeSpan(2, 3), Since: 50}),
		3: makeReplica(replica.OwnedSpan{Span: makeSpan(1, 4)}),
	}}}}
	assigned := plan.assignSpans(&topology.Partition{Entries: []topology.DirectoryEntry{
		{Span: makeSpan(1, 3), Group: 3}, {Span: makeSpan(3, 4), Group: 9},
	}})
	expected := []topology.DirectoryEntry{{Span: makeSpan(1, 2), Group: 3}, {Span: makeSpan(2, 3), Group: 2}}
	if !reflect.DeepEqual(assigned, expected) {
		t.Errorf("the entries are %v, expected %v", assigned, expected)
	}
}

// The target, group 3, accepted writes of the span after the end of its copy.
func TestS20ReleasedSpanIsCompleteOnlyThroughItsRelease(t *testing.T) {
	span := kv.Span{Start: []byte{1}, End: []byte{2}}
	view := new(topology.Topology).Merge(
		&topology.Node{ID: 1, State: topology.Active}, &topology.Group{ID: 2}, &topology.Group{ID: 3},
		&topology.Partition{Entries: []topology.DirectoryEntry{{Span: span, Group: 3}}})
	for group, released := range map[kv.GroupID]replica.OwnedSpan{2: {Span: span, Since: 70}, 3: {}} {
		plan := RegionPlan{groups: []kv.GroupID{2, 3}, nodes: survey{{ID: 1, Replicas: map[kv.GroupID]replicaState{
			2: {RowState: host.RowState{LoggedThrough: 100, Released: released}},
			3: {RowState: host.RowState{LoggedThrough: 60}},
		}}}}
		plan.chooseSources(view)
		if plan.Entries[0].Group != group || len(plan.Parts) != 1 || plan.Parts[0].CompleteThrough != released.Since {
			t.Errorf("the plan has %v from %v, expected group %d through %d",
				plan.Entries, plan.Parts, group, released.Since)
		}
	}
}

// The first run had no copy of group 3.
func TestS20RepeatedRecoveryKeepsAnAbortOfItsFirstRun(t *testing.T) {
	both := []kv.GroupID{2, 3}
	sources := sourceSet{
		2: newSource(100, attemptSummaries{makeAttemptID(1): {Participants: both, PreparedAt: 10, IsAborted: true}}),
		3: newSource(100, attemptSummaries{makeAttemptID(1): {Participants: both, PreparedAt: 11}}),
	}
	if commits := sources.decideCommits(nil); len(commits) > 0 {
		t.Errorf("the commits are %v, expected none", commits)
	}
}

func TestS20FilledRowsReplaceThoseOfAnOlderPartOfAMove(t *testing.T) {
	view := new(topology.Topology).Merge(&topology.Node{ID: 1, State: topology.Active}, &topology.Group{ID: 2},
		&topology.Partition{Entries: []topology.DirectoryEntry{{Span: kv.PrefixSpan([]byte{1}), Group: 2}}})
	plan := RegionPlan{groups: []kv.GroupID{2}, nodes: survey{{ID: 1, Replicas: map[kv.GroupID]replicaState{
		2: {RowState: host.RowState{LoggedThrough: 60}},
	}}}}
	plan.chooseSources(view)
	importer := Importer{replacedAt: map[string]hlc.Timestamp{"earlier": 50, "later": 70}}
	if replaced := importer.findReplacedIndexes(plan.Parts[0]); !maps.Equal(replaced, map[string]bool{"later": true}) {
		t.Errorf("the replaced indexes are %v, expected only the later one", replaced)
	}
}

// Group 2 ends at 100 and lacks a bulk commit at 300. Only the second copy of group 3 has the versions of 100.
func TestS20RollbackUsesAnOlderCopyOnlyIfTheSourceCannotRemoveTheBulkCommit(t *testing.T) {
	for name, test := range map[string]struct{ flushed, completeFrom, expected hlc.Timestamp }{
		"the source has the versions":      {200, 1, 299},
		"the source lacks the versions":    {300, 1, 100},
		"the source has forgotten commits": {200, 150, 100},
	} {
		lagging, source := newSource(100, nil), newSource(400, nil)
		lagging.Closed, source.Flushed = 0, test.flushed
		source.LastRebuildableCommits = map[kv.GroupID]hlc.Timestamp{2: 300, 3: 300}
		source.Shared.CompleteFrom = test.completeFrom
		source.otherCopies = map[kv.NodeID]*sourceState{4: newSource(100, nil)}
		point, _ := sourceSet{2: lagging, 3: source}.chooseRecoveryPoint(nil)
		if point.Timestamp != test.expected {
			t.Errorf("if %s, the rollback goes to %d, expected %d", name, point.Timestamp, test.expected)
		}
	}
}

// Group 2 is closed at 100 and lacks a commit at 300.
func TestS20RollbackGoesToTheClosedTimestampOnlyIfAnEarlierCommitMayBePartial(t *testing.T) {
	addSharedCommit := func(s *sourceState, committedAt hlc.Timestamp) {
		s.LastRebuildableCommits = map[kv.GroupID]hlc.Timestamp{2: committedAt, 3: committedAt}
		s.Shared.Commits = map[regional.AttemptID]regional.SharedCommit{
			makeAttemptID(2): {Participants: []protocol.Participant{{Group: 2}, {Group: 3}}, CommittedAt: committedAt},
		}
	}
	for name, test := range map[string]struct {
		change   func(ahead *sourceState)
		expected hlc.Timestamp
	}{
		"every commit is listed":    {func(*sourceState) {}, 299},
		"no versions":               {func(s *sourceState) { s.Flushed = 300 }, 100},
		"restart after a flush":     {func(s *sourceState) { s.LoadedThrough = 150 }, 100},
		"expired outcome":           {func(s *sourceState) { s.LastDroppedCommits = map[kv.GroupID]hlc.Timestamp{2: 150} }, 100},
		"expired unrelated outcome": {func(s *sourceState) { s.LastDroppedCommits = map[kv.GroupID]hlc.Timestamp{3: 150} }, 299},
		"earlier bulk commit":       {func(s *sourceState) { addSharedCommit(s, 250) }, 249},
		"later bulk commit":         {func(s *sourceState) { addSharedCommit(s, 350) }, 299},
		"unlisted bulk commits":     {func(s *sourceState) { addSharedCommit(s, 350); s.Shared.CompleteFrom = 150 }, 100},
	} {
		commits := attemptSummaries{makeAttemptID(1): {Participants: []kv.GroupID{2, 3}, CommittedAt: 300}}
		ahead := newSource(400, maps.Clone(commits))
		ahead.Flushed, ahead.Pins, ahead.Shared.CompleteFrom = 200, []hlc.Timestamp{100}, 1
		test.change(ahead)
		point, partialCount := sourceSet{2: newSource(100, nil), 3: ahead}.chooseRecoveryPoint(commits)
		if point.Timestamp != test.expected || partialCount != 0 {
			t.Errorf("%s: the rollback goes to %d with %d partial commits, expected %d with none",
				name, point.Timestamp, partialCount, test.expected)
		}
	}
}
