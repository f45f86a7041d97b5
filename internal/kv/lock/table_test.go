package lock

import (
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/base/keylist"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// TestConflictsMatchLinearSearch checks the mode counts and the interval tree against Describe.
func TestConflictsMatchLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	var table Table
	for range 20_000 {
		owner := table.GetOrCreateOwner(protocol.TxnID{Start: hlc.Timestamp(random.IntN(10))}, 0)
		start := byte(random.IntN(60))
		span, columns := kvkey.Span{Start: []byte{start}}, kvrow.ColumnSet(1+random.IntN(7))
		mode := Mode{Shared: columns}
		switch random.IntN(6) {
		case 0:
			table.Release(owner, protocol.NotReady)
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
		table.Release(owner, protocol.NotReady)
	}
	_, hasRows := table.rows.FindFloor(keylist.Position{Key: []byte{0xFF}})
	if hasRows || table.spans.root != nil {
		t.Error("locks remain after all owners were released")
	}
}

func TestUncontendedRowLocksAllocateNothing(t *testing.T) {
	var table Table
	keys := [][]byte{[]byte("a"), []byte("b"), []byte("c"), []byte("d")}
	// An empty tree would allocate its root each time.
	table.Acquire(table.GetOrCreateOwner(protocol.TxnID{}, 0), kvkey.Span{Start: keys[0]}, Mode{Shared: 1})
	delta, stock := kvrow.NewRow(nil).AppendInt(1, -1), kvrow.NewRow(nil).AppendInt(1, 5)
	guards := []kv.Condition{{Terms: []kv.Term{{Column: 1, Coefficient: 1}}, Minimum: 1}}
	hold := &protocol.Hold{Total: delta, Guards: guards}
	write := &protocol.Write{Key: []byte("e"), Changed: 2, Value: delta, Hold: hold}
	allocationCount := testing.AllocsPerRun(100, func() {
		owner := table.GetOrCreateOwner(protocol.TxnID{Start: 1}, 0)
		for _, key := range keys {
			if table.Acquire(owner, kvkey.Span{Start: key}, Mode{IsExclusive: true, Changed: 2}) != nil {
				t.Fatalf("the lock on %s has to wait", key)
			}
		}
		if status, _ := table.AcquireEscrow(owner, write, stock); status != protocol.OK {
			t.Fatalf("the hold got status %d", status)
		}
		table.Release(owner, protocol.NotReady)
	})
	if allocationCount != 0 {
		t.Errorf("a transaction made %v allocations", allocationCount)
	}
}
