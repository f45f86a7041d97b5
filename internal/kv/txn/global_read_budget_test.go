package txn_test

import (
	"strings"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

func TestRecordedGlobalReadsKeepACommitLocal(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		writer := c.begin(1).put(newKey(partitionA, "row"), 1)
		key := newKey(kvkey.UnleasedGlobal, strings.Repeat("x", 8000))
		for range 1000 {
			if !writer.Txn.(kv.GlobalReadRecorder).TryRecordGlobalRead(key, writer.ReadTimestamp()) {
				c.Fatal("the read was not recorded")
			}
		}
		writer.put(newKey(partitionA, "other"), 1)
		expectEqual(c, "kind of commit", writer.PredictCommit(), kv.LocalCommit)
	})
}
