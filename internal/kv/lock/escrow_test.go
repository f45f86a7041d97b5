package lock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// testHold changes column 1 by delta if sign*value >= minimum.
type testHold struct {
	owner                *Owner
	delta, sign, minimum int64
}

// drawHold returns a decrement with a lower bound, or an increment with an upper bound.
func drawHold(random *rand.Rand, owner *Owner) testHold {
	drawn := testHold{owner, -1 - random.Int64N(4), 1, random.Int64N(8)}
	if random.IntN(2) == 0 {
		return testHold{owner, -drawn.delta, -1, -8 - drawn.minimum}
	}
	return drawn
}

func (h testHold) newWrite() *protocol.Write {
	delta := kvrow.NewRow(nil).AppendInt(1, h.delta)
	guard := kv.Condition{Terms: []kv.Term{{Column: 1, Coefficient: h.sign}}, Minimum: h.minimum}
	return &protocol.Write{Key: []byte("key"), Kind: protocol.Add, Changed: kvrow.ColumnID(1).Set(), Value: delta,
		Hold: &protocol.Hold{Total: delta, Guards: []kv.Condition{guard}}}
}

// countOutcomes enumerates the subsets of the other holds that may commit before holds[index].
func countOutcomes(value int64, holds []testHold, index int) (trueCount, falseCount int) {
	for subset := range 1 << len(holds) {
		outcome := value
		for other, held := range holds {
			if other != index && subset>>other&1 == 1 {
				outcome += held.delta
			}
		}
		if holds[index].sign*outcome >= holds[index].minimum {
			trueCount++
		} else {
			falseCount++
		}
	}
	return trueCount, falseCount
}

// decideNaively states S11 by enumeration. The request is the last of holds.
func decideNaively(value int64, holds []testHold) protocol.Status {
	if trueCount, _ := countOutcomes(value, holds, len(holds)-1); trueCount == 0 {
		return protocol.NoRow
	}
	for index := range holds {
		if _, falseCount := countOutcomes(value, holds, index); falseCount > 0 {
			return protocol.Blocked
		}
	}
	return protocol.OK
}

func TestS11MatchesEnumerationOfOutcomes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var table Table
	var holds []testHold
	value := int64(10)
	counts := map[protocol.Status]int{}
	for step := range 20_000 {
		if len(holds) > random.IntN(7) {
			index := random.IntN(len(holds))
			value += holds[index].delta * random.Int64N(2)
			table.Release(holds[index].owner, protocol.NotReady)
			holds = slices.Delete(holds, index, index+1)
			continue
		}
		owner := table.GetOrCreateOwner(protocol.TxnID{Start: hlc.Timestamp(step)}, 0)
		request := drawHold(random, owner)
		status, _ := table.AcquireEscrow(owner, request.newWrite(), kvrow.NewRow(nil).AppendInt(1, value))
		if expected := decideNaively(value, append(slices.Clip(holds), request)); status != expected {
			t.Fatalf("value %d, holds %+v, request %+v: got status %d, expected %d", value, holds, request, status, expected)
		}
		if counts[status]++; status == protocol.OK {
			holds = append(holds, request)
		}
	}
	if len(counts) != 3 {
		t.Errorf("the test did not reach every status: %v", counts)
	}
}

func TestEscrowLeavesNullAndHugeValuesToTheExclusivePath(t *testing.T) {
	var table Table
	request := testHold{table.GetOrCreateOwner(protocol.TxnID{}, 0), 1, 1, 0}
	for _, row := range []kvrow.Row{kvrow.NewRow(nil), kvrow.NewRow(nil).AppendInt(1, 1<<63-1)} {
		if status, _ := table.AcquireEscrow(request.owner, request.newWrite(), row); status != protocol.Inapplicable {
			t.Errorf("row %v: got status %d", row, status)
		}
	}
}

func BenchmarkEscrow(b *testing.B) {
	for _, holdCount := range []hlc.Timestamp{10, 10_000, 100_000} {
		b.Run(fmt.Sprint(int(holdCount), " holds"), func(b *testing.B) { grantAndRelease(b, holdCount) })
	}
}

func grantAndRelease(b *testing.B, holdCount hlc.Timestamp) {
	var table Table
	row, write := kvrow.NewRow(nil).AppendInt(1, 1<<40), testHold{nil, -1, 1, 1}.newWrite()
	for step := hlc.Timestamp(0); b.Loop(); step++ {
		table.AcquireEscrow(table.GetOrCreateOwner(protocol.TxnID{Start: step}, 0), write, row)
		if oldest := table.FindOwner(protocol.TxnID{Start: step - holdCount}); oldest != nil {
			table.Release(oldest, protocol.NotReady)
		}
	}
}
