package lock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// TestConflictsMatchLinearSearch checks the mode counts and the interval tree against Describe.
func TestConflictsMatchLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	var table Table
	for range 20_000 {
		owner := table.GetOrCreateOwner(protocol.TxnID{Start: hlc.Timestamp(random.IntN(10))}, 0)
		start := byte(random.IntN(60))
		span, columns := kv.Span{Start: []byte{start}}, kv.ColumnSet(1+random.IntN(7))
		mode := Mode{Shared: columns}
		switch random.IntN(6) {
		case 0:
			table.Release(owner, protocol.NotReady, 0)
			continue
		case 3, 4:
			mode = Mode{IsExclusive: true, Changed: columns &^ 1}
		}
		if random.IntN(3) == 0 {
			span.End = []byte{start + 1 + byte(random.IntN(9))}
		}
		expectsConflict := slices.ContainsFunc(table.Describe(), func(held Description) bool {
			return held.Txn != owner.Txn && held.Span.Overlaps(span) && held.Mode.conflictsWith(mode)
		})
		conflict := table.Acquire(owner, span, mode)
		if (conflict != nil) != expectsConflict {
			t.Fatalf("%v on %v with %v held: got conflict %v", mode, span, table.Describe(), conflict)
		}
	}
	for owner := range table.Owners {
		table.Release(owner, protocol.NotReady, 0)
	}
	if table.rows.Len() > 0 || table.spans.root != nil {
		t.Error("locks remain after all owners were released")
	}
}

type testRequest struct {
	table     *Table
	owner     *Owner
	mode      Mode
	waiter    Waiter
	isGranted bool
}

func (r *testRequest) Cancel(protocol.Status) {}

func (r *testRequest) resume(now hlc.Timestamp) {
	r.table.GetOrCreateOwner(r.owner.Txn, now)
	conflict := r.table.Acquire(r.owner, kv.Span{Start: []byte("key")}, r.mode)
	if r.isGranted = conflict == nil; !r.isGranted {
		r.table.Wait(&r.waiter, r.owner, conflict, r)
	}
}

func resumeWaiters(table *Table, now hlc.Timestamp) {
	for continuation := range table.TakeResumable(now) {
		continuation.(interface{ resume(hlc.Timestamp) }).resume(now)
	}
}

func TestBypassIsBounded(t *testing.T) {
	now := hlc.Timestamp(time.Hour)
	var table Table
	var requests []*testRequest
	request := func(mode Mode) {
		owner := table.GetOrCreateOwner(protocol.TxnID{Start: hlc.Timestamp(len(requests))}, now)
		requests = append(requests, &testRequest{table: &table, owner: owner, mode: mode})
		requests[len(requests)-1].resume(now)
	}
	expectGrants := func(expected ...bool) {
		t.Helper()
		resumeWaiters(&table, now)
		for index, sent := range requests {
			if sent.isGranted != expected[index] {
				t.Errorf("request %d: granted is %t", index, sent.isGranted)
			}
		}
	}
	request(Mode{Shared: 1})
	request(Mode{IsExclusive: true, Changed: 1})
	request(Mode{Shared: 1})
	now = now.Add(maxBypass)
	request(Mode{Shared: 1})
	expectGrants(true, false, true, false)
	table.Release(requests[0].owner, protocol.NotReady, now)
	table.Release(requests[2].owner, protocol.NotReady, now)
	expectGrants(true, true, true, false)
	table.Release(requests[1].owner, protocol.NotReady, now)
	expectGrants(true, true, true, true)
}
