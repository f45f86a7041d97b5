package lock

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

func TestYoungerScansStopOvertakingAnOldWriter(t *testing.T) {
	const writerStart = hlc.Timestamp(10)
	var table Table
	expectScan := func(start, now hlc.Timestamp, expectsGrant bool) {
		t.Helper()
		owner := table.GetOrCreateOwner(protocol.TxnID{Start: start}, now)
		conflict := table.Acquire(owner, kv.Span{Start: []byte("a"), End: []byte("z")}, Mode{Shared: 1})
		if (conflict == nil) != expectsGrant {
			t.Errorf("scan that started at %d: granted is %t", start, conflict == nil)
		}
	}
	expectScan(writerStart+1, writerStart+1, true)
	writer := &testRequest{table: &table, mode: Mode{IsExclusive: true, Changed: 1},
		owner: table.GetOrCreateOwner(protocol.TxnID{Start: writerStart}, writerStart)}
	writer.resume(writerStart + 1)

	expectScan(writerStart+2, writerStart+2, true)
	expectScan(writerStart+3, writerStart.Add(maxBypass), false)
	expectScan(writerStart+2, writerStart.Add(maxBypass), true)
	expectScan(writerStart-1, writerStart.Add(maxBypass), true)
}
