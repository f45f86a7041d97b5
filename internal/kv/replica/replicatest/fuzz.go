// Package replicatest holds what the tests of the state machines share.
package replicatest

import (
	"reflect"
	"testing"

	"regionsql/internal/kv/replica"
)

// FuzzEntries checks that no log entry makes machine's decoder panic, and that seeds and whatever else
// decodes survive a round trip.
func FuzzEntries(f *testing.F, machine replica.Machine, seeds ...replica.Command) {
	for _, seed := range seeds {
		entry := replica.EncodeCommand(nil, seed)
		decoded, err := replica.DecodeCommands(machine, nil, entry)
		if err != nil || !reflect.DeepEqual(decoded[0].Command, seed) {
			f.Errorf("%+v decoded as %+v with error %v", seed, decoded, err)
		}
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		decoded, err := replica.DecodeCommands(machine, nil, entry)
		if err != nil {
			return
		}
		var encoded []byte
		for _, proposal := range decoded {
			encoded = replica.EncodeCommand(encoded, proposal.Command)
		}
		again, err := replica.DecodeCommands(machine, nil, encoded)
		if err != nil || !reflect.DeepEqual(again, decoded) {
			t.Errorf("%+v decoded again as %+v with error %v", decoded, again, err)
		}
	})
}
