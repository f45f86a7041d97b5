package storage

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/testutil"
)

func TestMiddleKeyDividesOnlyLargeSpans(t *testing.T) {
	const tableCount = 20
	engine, value := openEngine(t, Options{}), make([]byte, minDividedBytes/8)
	batch := engine.Group(1).NewBatch()
	for number := range tableCount {
		rand.NewChaCha8([32]byte{}).Read(value)
		batch.Put(makeKey(number), 1, kvrow.NewRow(nil).AppendBytes(1, value))
		batch.EndTable()
	}
	testutil.RequireNoError(t, batch.Ingest(0))
	span := kvkey.Span{Start: makeKey(4), End: makeKey(16)}
	if key := engine.FindMiddleKey(1, span); !bytes.Equal(key, makeKey(10)) {
		t.Errorf("got the key %q, expected %q", key, makeKey(10))
	}
	if small, absent := engine.FindMiddleKey(1, kvkey.Span{Start: makeKey(4), End: makeKey(8)}), engine.FindMiddleKey(2, span); small != nil || absent != nil {
		t.Errorf("got the keys %q for a small span and %q for an empty group, expected none", small, absent)
	}
}
