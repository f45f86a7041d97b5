package storage

import (
	"encoding/binary"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

func TestDestroyFreesTheFilesDespiteAnotherGroupsSnapshot(t *testing.T) {
	engine, err := Open(Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	makeKey := func(number uint64) []byte {
		return binary.BigEndian.AppendUint64(make([]byte, kvkey.IndexPrefixLength), number)
	}
	for _, id := range []clusterid.GroupID{2, 3} {
		batch := engine.Group(id).NewBatch()
		for number := range uint64(1000) {
			batch.Put(makeKey(number), 1, make([]byte, 1000))
		}
		if err := batch.Commit(); err != nil {
			t.Fatal(err)
		}
		if err := engine.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	snapshot := engine.Group(3).NewSnapshot()
	defer snapshot.Close()
	if err := engine.Group(2).Destroy(); err != nil {
		t.Fatal(err)
	}
	byteCount, err := engine.Group(2).EstimateBytes(kvkey.Span{Start: makeKey(0), End: makeKey(1000)})
	if err != nil || byteCount != 0 {
		t.Errorf("the destroyed group takes %d bytes with error %v, expected 0", byteCount, err)
	}
	if row, _, err := snapshot.Get(makeKey(0)); err != nil || len(row) != 1000 {
		t.Errorf("the other group's row has %d bytes with error %v, expected 1000", len(row), err)
	}
}
