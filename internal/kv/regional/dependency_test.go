package regional

import (
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvrow"
)

// origin is a time at which timestamp zero is settled.
const origin = hlc.Timestamp(10 * replicatest.MaxOffset)

// assignmentScript runs transactions, named by numbers, that add 1 to column 1 and assign their number
// to column 2 of one row. Its times are relative to origin.
type assignmentScript struct {
	*testing.T
	*testReplica
}

func newAssignmentScript(t *testing.T) assignmentScript {
	s := assignmentScript{t, newTestLeader(t)}
	s.prepareWrite(protocol.OnePhase, 10)
	s.replicate(0)
	return s
}

func getTxnID(number int) protocol.TxnID {
	return protocol.TxnID{Gateway: 2, Start: hlc.Timestamp(number)}
}

func (s assignmentScript) replicate(now hlc.Timestamp) {
	replicatest.Replicate(s.T, origin+now, &s.State)
	s.expectReplies(protocol.OK)
}

func (s assignmentScript) expectReplies(expected ...protocol.Status) {
	s.Helper()
	replicatest.ExpectReplies(s.T, &s.State, expected...)
}

func newDeltaWrite(delta kvrow.Row, guards ...kv.Condition) protocol.Write {
	added, assigned := delta.GetDeltaColumns()
	hold := &protocol.Hold{Total: delta, Guards: guards}
	return protocol.Write{Key: testKey, Kind: protocol.Add, Changed: added | assigned, Value: delta, Hold: hold}
}

func (s assignmentScript) prepareAssignment(number int, mode protocol.PrepareMode, now hlc.Timestamp) {
	s.proposeAssignment(number, mode, nil, now)
	s.replicate(now)
}

func (s assignmentScript) proposeAssignment(
	number int, mode protocol.PrepareMode, participants []clusterid.GroupID, now hlc.Timestamp,
) {
	delta := kvrow.NewRow(nil).AppendInt(1, 1).AppendAssignment(2, kvrow.NewRow(nil).AppendInt(2, int64(number)))
	request := &protocol.PrepareRequest{
		Txn: getTxnID(number), Attempt: 1, Mode: mode, ValidThrough: origin + 1000, Participants: participants,
		Writes: []protocol.Write{newDeltaWrite(delta)},
	}
	s.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(origin + now))
}

func (s assignmentScript) reportCommit(number int, commitTimestamp, now hlc.Timestamp, releasesLocks bool) {
	request := &protocol.DependencyRequest{
		Txn: getTxnID(number), Attempt: 1, CommitTimestamp: origin + commitTimestamp, ReleasesLocks: releasesLocks,
	}
	s.AwaitDependencies(request, replicatest.Responder, replicatest.WithLease(origin+now))
}

func (s assignmentScript) expectLocks(number int, expected bool) {
	s.Helper()
	if hasLocks := s.Leader.Locks.FindOwner(getTxnID(number)) != nil; hasLocks != expected {
		s.Errorf("transaction %d has locks: %v, expected %v", number, hasLocks, expected)
	}
}

func TestS17AssignmentWaitsForTheLocksOfThePreviousOne(t *testing.T) {
	s := newAssignmentScript(t)
	s.prepareAssignment(1, protocol.Parallel, 100)
	s.prepareAssignment(2, protocol.Parallel, 105)
	s.reportCommit(1, 110, 120, true)
	s.expectReplies()
	s.reportCommit(2, 105, 130, false)
	s.expectReplies(protocol.OK)
	s.expectLocks(1, true)
	s.Finish(&protocol.Finish{Txn: getTxnID(2), Attempt: 1, CommitTimestamp: origin + 105}, origin+140)
	s.expectReplies(protocol.OK)
	s.expectLocks(1, false)
}

func TestS17EqualTimestampsDoNotWaitForEachOther(t *testing.T) {
	s := newAssignmentScript(t)
	s.prepareAssignment(2, protocol.Parallel, 100)
	s.prepareAssignment(1, protocol.Parallel, 105)
	s.reportCommit(2, 110, 120, true)
	s.reportCommit(1, 110, 130, true)
	s.expectReplies(protocol.OK, protocol.OK)
	probe := mvcc.Probe{Timestamp: origin + 110}
	if value, _ := s.readCommitted([][]byte{testKey}, 0, new(mvcc.Fetched), &probe).GetInt(2); value != 2 {
		t.Errorf("the column has the value of transaction %d, expected that of 2", value)
	}
}

func TestS17AssignmentWaitsUntilAGlobalOneIsSettled(t *testing.T) {
	s := newAssignmentScript(t)
	s.prepareAssignment(1, protocol.Global, 100)
	s.prepareAssignment(2, protocol.Parallel, 300)
	s.node.GlobalDecided.Timestamp = origin + 150
	s.reportCommit(2, 300, 310, true)
	s.expectReplies(protocol.Blocked)

	participants := []protocol.Participant{{Group: testGroup.ID, Attempt: 1}}
	s.LearnCommit(&protocol.CommitRecord{Txn: getTxnID(1), Timestamp: origin + 200, Participants: participants})
	s.node.GlobalDecided.Timestamp = hlc.MaxTimestamp
	s.reportCommit(2, 300, 320, true)
	s.expectReplies(protocol.Blocked)
	s.reportCommit(2, 300, hlc.Timestamp(200).Add(replicatest.MaxOffset), true)
	s.expectReplies(protocol.Blocked)
	s.reportCommit(2, 300, hlc.Timestamp(200).Add(protocol.GetCommitWait(replicatest.MaxOffset)), true)
	s.expectReplies(protocol.OK)
}

// commitGlobally logs delta as a global attempt, and commits it at commitTimestamp.
func (s assignmentScript) commitGlobally(number int, delta kvrow.Row, commitTimestamp hlc.Timestamp, hasSingleHold bool) {
	txn, now := getTxnID(number), hlc.Timestamp(100+number)
	writes := []protocol.Write{newDeltaWrite(delta)}
	request := &protocol.PrepareRequest{Txn: txn, Attempt: 1, Mode: protocol.Global, Writes: writes}
	s.NewPrepare(request, replicatest.Responder).Resume(replicatest.WithLease(origin + now))
	s.replicate(now)
	s.Finish(&protocol.Finish{Txn: txn, KeepLocks: true, HasSingleHold: hasSingleHold}, origin+now)
	participants := []protocol.Participant{{Group: testGroup.ID, Attempt: 1}}
	s.LearnCommit(&protocol.CommitRecord{Txn: txn, Timestamp: origin + commitTimestamp, Participants: participants})
	s.node.GlobalDecided.Timestamp = hlc.MaxTimestamp
}

func TestS17AssignmentSkipsOnlyASingleGlobalHoldOnItsOwnColumns(t *testing.T) {
	sameColumns := kvrow.NewRow(nil).AppendInt(1, 1).AppendAssignment(2, nil)
	furtherColumn := kvrow.NewRow(nil).AppendInt(1, 1).AppendAssignment(2, nil).AppendAssignment(3, nil)
	for name, test := range map[string]struct {
		delta                kvrow.Row
		followsAnotherCommit bool
		expected             protocol.Status
	}{
		"same columns":         {sameColumns, false, protocol.OK},
		"further column":       {furtherColumn, false, protocol.Blocked},
		"after another commit": {sameColumns, true, protocol.Blocked},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAssignmentScript(t)
			if test.followsAnotherCommit {
				s.commitGlobally(1, sameColumns, 200, false)
			}
			s.commitGlobally(2, test.delta, 210, true)
			s.prepareAssignment(3, protocol.Parallel, 300)
			s.reportCommit(3, 300, 310, true)
			s.expectReplies(test.expected)
		})
	}
}

func TestS17CommitKeepsItsLocksUntilItIsSettled(t *testing.T) {
	for name, commit := range map[string]func(assignmentScript){
		"notice": func(s assignmentScript) {
			notice := protocol.Finish{Txn: getTxnID(1), Attempt: 1, CommitTimestamp: origin + 100, KeepLocks: true}
			s.Finish(&notice, origin+110)
		},
		"new leadership": func(s assignmentScript) {
			s.reportCommit(1, 100, 105, false)
			s.expectReplies(protocol.OK)
			s.StopLeading()
			s.StartLeading(origin + 110)
		},
		"recovery": func(s assignmentScript) {
			s.FinishQuery(s.QueryOverdue(hlc.MaxTimestamp)[0], origin+100, true, replicatest.WithLease(origin+110))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newAssignmentScript(t)
			s.prepareAssignment(1, protocol.Parallel, 100)
			commit(s)
			// This guard relies on the commit's increment of 7.
			guard := kv.Condition{Terms: []kv.Term{{Column: 1, Coefficient: 1}}, Minimum: 8}
			write := newDeltaWrite(kvrow.NewRow(nil).AppendInt(1, -8), guard)
			request := &protocol.EscrowRequest{Txn: getTxnID(2), Write: write}
			s.NewEscrow(request, replicatest.Responder).Resume(replicatest.WithLease(origin + 120))
			s.expectReplies()
			s.Tick(replicatest.WithLease((origin + 100).Add(protocol.GetCommitWait(replicatest.MaxOffset))))
			s.expectLocks(1, false)
		})
	}
}

func TestS17LoneParticipantReportsACommitOnlyWithoutDependencies(t *testing.T) {
	s := newAssignmentScript(t)
	alone := []clusterid.GroupID{testGroup.ID}
	s.proposeAssignment(1, protocol.Parallel, alone, 100)
	s.proposeAssignment(2, protocol.Parallel, nil, 101)
	s.proposeAssignment(3, protocol.Parallel, alone, 102)
	replicatest.Replicate(t, origin+110, &s.State)
	s.expectReplies(protocol.Committed, protocol.OK, protocol.OK)
	s.expectLocks(3, true)
	s.Finish(&protocol.Finish{Txn: getTxnID(2), Attempt: 1}, origin+120)
	s.expectLocks(3, false)
}
