package lock

import (
	"encoding/binary"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A bulk insert of scattered keys locks rows, and then one span for each batch. If each span visited all rows or
// all earlier spans, this test would take 10^10 steps.
func TestOverlappingSpansOfOneOwnerShareOneLock(t *testing.T) {
	const rowCount, spanCount = 100_000, 100_000
	encodeKey := func(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }
	var table Table
	owner, mode := table.GetOrCreateOwner(protocol.TxnID{Start: 1}, 0), Mode{IsExclusive: true}
	for i := range rowCount {
		table.Acquire(owner, kvkey.Span{Start: encodeKey(spanCount + i)}, mode)
	}
	for i := 1; i <= spanCount; i++ {
		span := kvkey.Span{Start: encodeKey(spanCount - i), End: encodeKey(spanCount + rowCount + i)}
		conflict := table.Acquire(owner, span, mode)
		if conflict != nil || len(owner.spans) != 1 {
			t.Fatalf("span %d: got conflict %v and %d span locks, expected none and 1", i, conflict, len(owner.spans))
		}
	}
	const end = rowCount + 2*spanCount
	other := table.GetOrCreateOwner(protocol.TxnID{Start: 2}, 0)
	for number, expected := range map[int]bool{0: true, end - 1: true, end: false} {
		if isLocked := table.IsLockedAgainst(other, kvkey.Span{Start: encodeKey(number)}, mode, ""); isLocked != expected {
			t.Errorf("key %d: got locked = %v, expected %v", number, isLocked, expected)
		}
	}
}

func TestS16PrecedingSpanLockImpliesNoOtherLock(t *testing.T) {
	key, span := []byte("b"), kvkey.Span{Start: []byte("a"), End: []byte("c")}
	shared, preceding := Mode{Shared: 2}, Mode{Shared: 2, IsPreceding: true}
	for name, precedeHold := range map[string]func(*Table, *Owner){
		"preceding span": func(table *Table, reader *Owner) { table.Acquire(reader, span, preceding) },
		"preceding row": func(table *Table, reader *Owner) {
			table.AcquirePreceding(reader, key, func() bool { return true })
			table.Acquire(reader, span, shared)
		},
		"restored span": func(table *Table, reader *Owner) {
			table.Restore(reader, []protocol.Read{{Span: span, Columns: shared.Shared}}, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var table Table
			buyer := table.GetOrCreateOwner(protocol.TxnID{Start: 1}, 0)
			reader := table.GetOrCreateOwner(protocol.TxnID{Start: 2}, 0)
			delta := kvrow.NewRow(nil).AppendInt(1, -1)
			write := protocol.Write{Key: key, Kind: protocol.Add, Changed: 2, Value: delta}
			write.Hold = &protocol.Hold{Total: delta}
			table.SetGlobalTxn(buyer, true)
			table.AcquireEscrow(buyer, &write, kvrow.NewRow(nil).AppendInt(1, 5))
			precedeHold(&table, reader)
			if len(reader.spans) != 1 || !reader.spans[0].span.Contains(key) {
				t.Fatalf("got locks %v, expected a span lock beside the hold", table.Describe())
			}
			table.MarkEffective(buyer, []protocol.Write{write})
			for _, mode := range []Mode{shared, preceding} {
				conflict := table.Acquire(reader, span, mode)
				if conflict == nil {
					t.Errorf("%+v was granted beside a hold that has taken effect", mode)
				}
			}
		})
	}
}

func TestInsertsOfAscendingKeysDoNotStarveASpanLock(t *testing.T) {
	var table Table
	span, shared := kvkey.Span{Start: []byte("a"), End: []byte("z")}, Mode{Shared: kvrow.AllColumns}
	newOwner := func(number int) *Owner {
		return table.GetOrCreateOwner(protocol.TxnID{Gateway: clusterid.NodeID(number)}, 0)
	}
	tryInsert := func(owner *Owner, key string) bool {
		return table.Acquire(owner, kvkey.Span{Start: []byte(key)}, Mode{IsExclusive: true, Changed: kvrow.AllColumns}) == nil
	}
	scanner, first, second, third := newOwner(1), newOwner(2), newOwner(3), newOwner(4)
	tryInsert(first, "b")
	if table.Acquire(scanner, span, shared) == nil {
		t.Fatal("the span lock did not wait for the first insert")
	}
	if !tryInsert(first, "c") || !tryInsert(second, "d") {
		t.Fatal("an insert above the awaited key had to wait for the first wait of the span lock")
	}
	table.Release(first, protocol.OK)
	if table.Acquire(scanner, span, shared) == nil {
		t.Fatal("the span lock did not wait for the second insert")
	}
	if tryInsert(third, "e") {
		t.Error("a third insert passed the span lock")
	}
	table.Release(second, protocol.OK)
	if table.Acquire(scanner, span, shared) != nil {
		t.Error("the span lock still waits")
	}
}
