package mvcc

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
)

func TestS35OperationRecordsAreCapturedButNotStored(t *testing.T) {
	for name, isBulk := range map[string]bool{"versions": false, "run": true} {
		table, key := openTable(t), kvkey.AppendOperationKey(nil, newKey(1), 1, kvkey.Update)
		write := protocol.Write{Key: key, Changed: kvrow.AllColumns, Value: kvrow.NewRow(nil).AppendInt(1, 7)}
		if isBulk {
			run := stageRun(table, protocol.TxnID{Start: bucketWidth}, []protocol.Write{write}, 1, bucketWidth-1)
			run.End = kvkey.PrefixSpan(key[:kvkey.IndexPrefixLength]).End
			write = protocol.Write{Key: key, Kind: protocol.Bulk, Changed: kvrow.AllColumns, Run: run}
		}
		table.Install([]protocol.Write{write}, bucketWidth, bucketWidth)
		var changes changelog.Buffer
		getMode := func(key []byte) changelog.Mode { return changelog.Demand{}.GetMode(key, nil) }
		_, err := table.CaptureChanges(&changes, changelog.Position{Timestamp: bucketWidth - 1}, bucketWidth, getMode)
		testutil.RequireNoError(t, err)
		if changes.CountBytes() == 0 {
			t.Errorf("%s: the record was not captured", name)
		}
		flushAndRewrite(t, table, bucketWidth)
		testutil.RequireNoError(t, table.store.BypassCache().Scan(storage.AllKeys, false, func(stored []byte, _ kvrow.Row, _ hlc.Timestamp) bool {
			if kvkey.IsOperationRecord(stored) {
				t.Errorf("%s: the record %x is stored", name, stored)
			}
			return true
		}))
	}
}
