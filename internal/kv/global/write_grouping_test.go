package global

import (
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
)

func TestContestedWritesStartInGroups(t *testing.T) {
	// With the clock bound of 50 ms, the groups are 1,000 ms apart.
	const leadTime, millisecond = 225 * time.Millisecond, hlc.Timestamp(time.Millisecond)
	leader := newTestLeader(t)
	startWrite(leader, 1, 100)
	logEntry(t, leader, 101)
	logEntry(t, leader, 200)
	failed := &protocol.CommitRequest{Txn: testTxn, OldestPrepare: 100}
	for _, span := range []kv.Span{
		{Start: newLeasedKey(1)}, {Start: newLeasedKey(2)}, {Start: newLeasedKey(5), End: newLeasedKey(7)},
	} {
		failed.Reads = append(failed.Reads, protocol.Read{Span: span, Columns: kv.AllColumns, Timestamp: 50})
	}
	leader.NewCommit(failed, nil, replicatest.Responder).Resume(replicatest.WithLease(300))
	replicatest.ExpectReplies(t, &leader.State, protocol.OK, protocol.Conflict)

	for _, step := range []struct {
		description                    string
		id                             byte
		startMS, arrivalMS, expectedMS hlc.Timestamp
		hasParticipant                 bool
	}{
		{"the first write starts a group at once", 1, 2000, 2000, 2000, false},
		{"a row that no failed transaction read does not wait", 3, 2100, 2100, 2100, false},
		{"another row of the failed transaction waits for the next group", 2, 2200, 2200, 3000, false},
		{"a row of a range that it read joins that group", 6, 2900, 2900, 3000, false},
		{"a holder of regional locks does not wait", 2, 3100, 3100, 3100, true},
		{"a transaction waits only until its age is the interval", 2, 2500, 3300, 3550, false},
		{"an older one does not wait", 2, 1000, 3400, 3400, false},
		{"a write after a whole interval does not wait", 1, 9900, 9900, 9900, false},
		{"the failure is forgotten", 2, 10100, 10100, 10100, false},
	} {
		request := newWriteRequest(step.id, step.startMS*millisecond)
		if step.hasParticipant {
			request.Participants = []protocol.Participant{{Group: participantGroup, Attempt: 1}}
		}
		arrival := step.arrivalMS * millisecond
		start := arrival.Add(leader.ScheduleCommit(request, leadTime, arrival))
		if start != step.expectedMS*millisecond {
			t.Errorf("%s: it starts at %d ms, expected %d", step.description, start/millisecond, step.expectedMS)
		}
	}
}
