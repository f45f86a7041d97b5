package regional

import (
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kv/replica/replicatest"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func FuzzDecodeEntry(f *testing.F) {
	txn := protocol.TxnID{Gateway: 1, Start: 2}
	guard := kv.Condition{Terms: []kv.Term{{Column: 1, Coefficient: -1}}}
	hold := &protocol.Hold{Total: kvrow.NewRow(nil), Guards: []kv.Condition{guard}}
	writes := []protocol.Write{{Key: kvkey.SchemaVersionKey, Kind: protocol.Add, Hold: hold}}
	parallel := protocol.PrepareRequest{Txn: txn, Mode: protocol.Parallel, Dependent: 2}
	replicatest.FuzzEntries(f, new(Machine),
		&attempt{PrepareRequest: protocol.PrepareRequest{Txn: txn, Writes: writes}, timestamp: 3},
		&prepareCommand{PrepareRequest: parallel, encodedLocks: []byte{0}},
		&resolveCommand{txn, 1, 4},
		&recordCommand{kind: replica.KindRecord, record: protocol.CommitRecord{Txn: txn, Timestamp: 4}},
		&recordCommand{replica.KindRecordWithWrites, protocol.CommitRecord{Txn: txn, Timestamp: 4}, []byte{1}, 3},
	)
}
