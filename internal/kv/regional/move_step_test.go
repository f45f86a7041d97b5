package regional

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica/replicatest"
)

// The previous owner of a span may have deleted a row, of which the move brings no version.
func TestS4ReadAfterMoveReportsChangesOfThePreviousOwner(t *testing.T) {
	const changesSince, acquiredAt, readAt hlc.Timestamp = 100, 200, 300
	leader, span := newTestLeader(t), testGroup.Partition.RoutingSpan()
	leader.Owned = nil
	acquisition := &protocol.MoveRequest{
		Step: protocol.MoveAcquire, Position: protocol.MovePosition{Move: 1, Time: hlc.MaxTimestamp}, Span: span, ChangesSince: changesSince,
	}
	leader.ProposeMoveStep(acquisition, nil, nil, replicatest.Responder, replicatest.WithLease(acquiredAt))
	replicatest.Replicate(t, acquiredAt, &leader.State)
	leader.StopLeading()
	leader.node.Closed.Timestamp = readAt

	response := leader.readRow(readAt).Response
	if response == nil || response.Status != protocol.OK || response.Rows[0] != nil || response.LastChange != changesSince {
		t.Errorf("got %+v, expected no row and the last change at %d", response, changesSince)
	}
}
