package replica

import (
	"reflect"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// FuzzDecodeEntry checks that no input panics, and that whatever decodes survives a round trip.
func FuzzDecodeEntry(f *testing.F) {
	txn := protocol.TxnID{Gateway: 1, Start: 2}
	hold := &protocol.Hold{Total: kv.NewRow(nil), Guards: []kv.Condition{{Terms: []kv.Term{{Column: 1, Coefficient: -1}}}}}
	writes := []protocol.Write{{Key: kv.SchemaVersionKey, Kind: protocol.Add, Hold: hold}}
	for _, seed := range []command{
		&round{PrepareRequest: protocol.PrepareRequest{Txn: txn, Writes: writes}, timestamp: 3},
		&roundCommand{PrepareRequest: protocol.PrepareRequest{Txn: txn, Mode: protocol.Parallel, Dependent: 2}, encodedLocks: []byte{0}},
		&resolveCommand{txn, 1, 4},
		&commitCommand{record: &commitRecord{txn, 5, []protocol.Participant{{Group: 2, Round: 1}}}, writes: writes},
		&report{node: 1, resolved: watermarks{2: 6}},
		&leaseCommand{[]holderID{{1, 7}}, 8},
		&announcement{txn: txn, spans: []kv.Span{kv.PrefixSpan(kv.SchemaVersionKey)}},
	} {
		entry := appendCommand(nil, seed)
		if decoded, err := decodeEntry(nil, entry); err != nil || !reflect.DeepEqual(decoded[0].command, seed) {
			f.Errorf("%+v decoded as %+v with error %v", seed, decoded, err)
		}
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		decoded, err := decodeEntry(nil, entry)
		if err != nil {
			return
		}
		var encoded []byte
		for _, proposed := range decoded {
			encoded = appendCommand(encoded, proposed.command)
		}
		if again, err := decodeEntry(nil, encoded); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Errorf("%+v decoded again as %+v with error %v", decoded, again, err)
		}
	})
}
