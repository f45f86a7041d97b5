package lock

import (
	"math/rand/v2"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// grantGlobalHolds returns those of six random requests that a row with value can grant.
func grantGlobalHolds(table *Table, random *rand.Rand, value int64) (holds []testHold) {
	for index := range 6 {
		request := drawHold(random, table.GetOrCreateOwner(protocol.TxnID{Start: hlc.Timestamp(1 + index)}, 0))
		table.SetGlobalTxn(request.owner, true)
		if status, _ := table.AcquireEscrow(request.owner, request.newWrite(), kvrow.NewRow(nil).AppendInt(1, value)); status == protocol.OK {
			holds = append(holds, request)
		}
	}
	return holds
}

func TestS16ReplacementMatchesEnumerationOfOutcomes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	counts := map[bool]int{}
	for range 5000 {
		var table Table
		holds, replacement := grantGlobalHolds(&table, random, 8), random.Int64N(20)
		writer := table.GetOrCreateOwner(protocol.TxnID{}, 0)
		write := &protocol.Write{Key: []byte("key"), Value: kvrow.NewRow(nil).AppendInt(1, replacement)}
		if table.AcquirePreceding(writer, write.Key, func() bool { return true }) != nil {
			t.Fatalf("the lock waits for the global holds %+v", holds)
		}
		expected := true
		for index := range holds {
			_, falseCount := countOutcomes(replacement, holds, index)
			expected = expected && falseCount == 0
		}
		if counts[expected]++; table.AllowsReplacement(writer, write) != expected {
			t.Fatalf("replacement %d under holds %+v: expected %t", replacement, holds, expected)
		}
	}
	if len(counts) != 2 {
		t.Errorf("the test did not reach both answers: %v", counts)
	}
}

func TestS16EffectiveHoldsCountAsUndecided(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	for range 5000 {
		var table Table
		const settledValue = 8
		holds, value := grantGlobalHolds(&table, random, settledValue), int64(settledValue)
		for _, committed := range holds[:1+random.IntN(len(holds))] {
			value += committed.delta
			table.MarkEffective(committed.owner, []protocol.Write{*committed.newWrite()})
			// A late copy of one of its requests must not make the hold a global one again.
			table.SetGlobalTxn(committed.owner, true)
		}
		request := drawHold(random, table.GetOrCreateOwner(protocol.TxnID{}, 0))
		if table.AcquirePreceding(request.owner, []byte("key"), func() bool { return true }) == nil {
			t.Fatal("a lock preceded an effective hold")
		}
		status, _ := table.AcquireEscrow(request.owner, request.newWrite(), kvrow.NewRow(nil).AppendInt(1, value))
		if expected := decideNaively(settledValue, append(holds, request)); status != expected {
			t.Fatalf("holds %+v, request %+v: got status %d, expected %d", holds, request, status, expected)
		}
	}
}
