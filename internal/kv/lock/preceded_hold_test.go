package lock

import (
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// A local commit of the delta could land between the preceding lock's read and its replacement, and be lost.
func TestS16PrecededHoldCoversNoLocalPrepare(t *testing.T) {
	var table Table
	key, delta := []byte("stock"), kv.NewRow(nil).AppendInt(1, -3)
	hold := &protocol.Hold{Total: delta}
	write := &protocol.Write{Key: key, Kind: protocol.Add, Changed: kv.ColumnID(1).Set(), Value: delta, Hold: hold}
	buyer := table.GetOrCreateOwner(protocol.TxnID{Start: 1}, 1)
	table.SetGlobalTxn(buyer, true)
	table.AcquireEscrow(buyer, write, kv.NewRow(nil).AppendInt(1, 10))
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
