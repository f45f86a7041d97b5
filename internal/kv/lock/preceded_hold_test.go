package lock

import (
	"testing"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A local commit of the delta could land between the preceding lock's read and its replacement, and be lost.
func TestS16PrecededHoldCoversNoLocalPrepare(t *testing.T) {
	var table Table
	key, delta := []byte("stock"), kvrow.NewRow(nil).AppendInt(1, -3)
	hold := &protocol.Hold{Total: delta}
	write := &protocol.Write{Key: key, Kind: protocol.Add, Changed: kvrow.ColumnID(1).Set(), Value: delta, Hold: hold}
	buyer := table.GetOrCreateOwner(protocol.TxnID{Start: 1}, 1)
	table.SetGlobalTxn(buyer, true)
	table.AcquireEscrow(buyer, write, kvrow.NewRow(nil).AppendInt(1, 10))
	writer := table.GetOrCreateOwner(protocol.TxnID{Start: 2}, 2)
	conflict := table.AcquirePreceding(writer, key, func() bool { return true })
	if conflict != nil || !table.HoldsEscrow(buyer, write) {
		t.Fatal("the lock and the global hold are not both held")
	}

	table.SetGlobalTxn(buyer, false)
	if table.HoldsEscrow(buyer, write) {
		t.Error("the hold covers a local prepare while a lock precedes it")
	}
	table.Release(writer, protocol.NotReady)
	if !table.HoldsEscrow(buyer, write) {
		t.Error("the hold covers no prepare after the preceding lock is released")
	}
}

// A local commit of the replacement could land below the commit timestamp of the reader.
func TestS16UpgradedHoldWaitsForPrecedingSharedLock(t *testing.T) {
	key, delta, columns := []byte("stock"), kvrow.NewRow(nil).AppendInt(1, -3), kvrow.ColumnID(1).Set()
	point := kvkey.Span{Start: key}
	write := &protocol.Write{Key: key, Kind: protocol.Add, Changed: columns, Value: delta, Hold: &protocol.Hold{Total: delta}}
	for name, readSpan := range map[string]kvkey.Span{"row": point, "span": {Start: []byte("a"), End: []byte("z")}} {
		var table Table
		buyer := table.GetOrCreateOwner(protocol.TxnID{Start: 1}, 1)
		table.AcquireEscrow(buyer, write, kvrow.NewRow(nil).AppendInt(1, 10))
		table.SetGlobalTxn(buyer, true)
		reader := table.GetOrCreateOwner(protocol.TxnID{Start: 2}, 2)
		if table.Acquire(reader, readSpan, Mode{Shared: columns, IsPreceding: true}) != nil ||
			table.Acquire(buyer, point, Mode{IsExclusive: true}) != nil {
			t.Fatalf("%s: the shared lock and the upgraded hold are not both held", name)
		}

		table.SetGlobalTxn(buyer, false)
		replacement := Mode{IsExclusive: true, Changed: columns}
		if table.Acquire(buyer, point, replacement) == nil {
			t.Errorf("%s: a local prepare changes a column that another owner has share-locked", name)
		}
		table.Release(reader, protocol.NotReady)
		if table.Acquire(buyer, point, replacement) != nil {
			t.Errorf("%s: the prepare conflicts after the shared lock is released", name)
		}
	}
}
