package replication

import (
	"errors"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/storage/wal"
)

func FuzzEnvelope(f *testing.F) {
	seed := envelope{sender: diskProgress{1, 2, 3}}
	for _, body := range []messageBody{
		&raftMessage{Message: raftpb.Message{Type: raftpb.MsgApp, Index: 4, Entries: []raftpb.Entry{{Term: 2, Data: []byte("entry")}}}},
		&raftMessage{Message: raftpb.Message{Type: raftpb.MsgSnap, Snapshot: &raftpb.Snapshot{}}},
		&entryBatch{shipping.EntryBatch{Entries: [][]byte{nil, []byte("entry")}}}, &copyStateRequest{}, &copyState{},
		&subscription{}, &membershipProbe{}, &removal{}, &lagReport{}, &diskCheckResult{}, &commitNotice{},
	} {
		seed.messages = append(seed.messages, message{body.getKind(), regionalGroup, body})
	}
	f.Add(codec.Append(nil, &seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second envelope
		if codec.Decode(data, &first) != nil {
			return
		}
		if err := codec.Decode(codec.Append(nil, &first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v, error %v", first, second, err)
		}
	})
}

func FuzzLogRecords(f *testing.F) {
	var seed logWriter
	for _, r := range []record{
		&diskRecord{node: 1, disk: 7},
		&baseRecord{group: regionalGroup, member: 1, base: raftpb.SnapshotMetadata{Index: 1, Term: 1}},
		&entriesRecord{group: regionalGroup, previousIndex: 1, entries: make([]raftpb.Entry, 3)},
		&entriesRecord{group: regionalGroup, hardState: raftpb.HardState{Commit: 3}, previousIndex: 2, entries: make([]raftpb.Entry, 1)},
		&progressRecord{node: 2}, &discardRecord{3},
	} {
		seed.addRecord(r)
	}
	f.Add(seed.pending)
	f.Fuzz(func(t *testing.T, frame []byte) {
		r := newLogReplay()
		err := r.replayFrame(wal.Position{}, frame)
		if err == nil {
			_, err = r.buildLogs()
		}
		if err != nil && !errors.Is(err, wal.ErrCorrupt) {
			t.Errorf("error %v is not wal.ErrCorrupt", err)
		}
	})
}
