package integration

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// incrementCounters adds 1 to a row in each of partitions, after checking that all hold expected.
func incrementCounters(t *testing.T, store kv.Store, partitions []kvkey.Partition, expected int64) {
	t.Helper()
	keys, rows := make([][]byte, len(partitions)), make([]kvrow.Row, len(partitions))
	for i, partition := range partitions {
		keys[i] = kvkey.AppendIndexPrefix(nil, partition, kvkey.FirstUserKeyspace, 1)
	}
	testutil.RequireNoError(t, kv.RunTransaction(t.Context(), store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		err := txn.Get(t.Context(), keys, kv.ReadOptions{Lock: kv.LockWait}, rows)
		for i := 0; i < len(keys) && err == nil; i++ {
			if value, _ := rows[i].GetInt(1); value != expected {
				t.Errorf("the counter of partition %v is %d, expected %d", partitions[i], value, expected)
			}
			err = txn.Put(keys[i], kvrow.NewRow(nil).AppendInt(1, expected+1), kvrow.AllColumns)
		}
		return err
	}))
}

func TestCommitsSurvivePowerLossOfAllNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{ClockSkew: 20 * time.Millisecond})
		partitions := []kvkey.Partition{kvkey.LeasedGlobal, {Home: 1}, {Home: 1, Class: 2}, {Home: 2, Class: 1}, {Home: 3}}
		testutil.RequireNoError(t, cluster.GetStore(5).EnsurePartitions(t.Context(), partitions))
		nodes := cluster.ListNodes()
		for i, id := range nodes {
			incrementCounters(t, cluster.GetStore(id), partitions, int64(i))
		}
		cluster.Restart(nodes...)
		cluster.WaitUntilReady(nodes...)
		for i, id := range nodes {
			incrementCounters(t, cluster.GetStore(id), partitions, int64(len(nodes)+i))
		}
	})
}
