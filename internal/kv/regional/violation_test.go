package regional

import (
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvrow"
)

func newLowerBound(minimum int64) []kv.Condition {
	return []kv.Condition{{Terms: []kv.Term{{Column: 1, Coefficient: 1}}, Minimum: minimum}}
}

// An increment from 7 to 8 is logged, so its client may have been acknowledged. The gateway computes the
// error from the row of a Violated response: subtracting 8 must not fail, and subtracting 9 must show -1.
func TestViolatedResponseHasNoUndecidedRow(t *testing.T) {
	for name, newOperation := range map[string]func(*testReplica) replica.Operation{
		"hold that only crosses a threshold": func(leader *testReplica) replica.Operation {
			write := newIncrement(-8, newLowerBound(8)...)
			request := &protocol.EscrowRequest{Txn: readerTxn, Write: write, Thresholds: newLowerBound(1)}
			return leader.NewEscrow(request, replicatest.Responder)
		},
		"hold": func(leader *testReplica) replica.Operation {
			request := &protocol.EscrowRequest{Txn: readerTxn, Write: newIncrement(-9, newLowerBound(9)...)}
			return leader.NewEscrow(request, replicatest.Responder)
		},
		"lock": func(leader *testReplica) replica.Operation {
			request := &protocol.ReadRequest{
				Txn: readerTxn, Keys: [][]byte{testKey}, Columns: kvrow.AllColumns, LockRows: kv.LockWait,
				Constraints: newLowerBound(9),
			}
			return leader.NewRead(request, replicatest.Responder)
		},
	} {
		leader := newLeaderWithCounter(t)
		leader.prepareIncrement(protocol.Parallel, 1, 100)
		replicatest.Replicate(t, 101, &leader.State)
		replicatest.ExpectReplies(t, &leader.State, protocol.OK)

		newOperation(leader).Resume(replicatest.WithLease(102))
		replies, _ := leader.TakeEffects(nil)
		if len(replies) > 0 && replies[0].Response.Status != protocol.Inapplicable {
			t.Errorf("%s: got status %v, expected a wait or Inapplicable", name, replies[0].Response.Status)
		}
	}
}
