package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

func TestCommitWithoutWritesVerifiesRequiredLocks(t *testing.T) {
	lockers := map[string]func(worker *client, key []byte) error{
		"get": func(worker *client, key []byte) error {
			_, err := worker.tryGet(key, kv.ReadOptions{Lock: kv.LockWait})
			return err
		},
		"scan":        func(worker *client, key []byte) error { return worker.tryLockIndex(key, kv.LockWait) },
		"skip locked": func(worker *client, key []byte) error { return worker.tryLockIndex(key, kv.LockSkipLocked) },
	}
	for name, lockRow := range lockers {
		for group, partition := range map[clusterid.GroupID]kvkey.Partition{groupA: partitionA, clusterid.GlobalGroup: kvkey.UnleasedGlobal} {
			t.Run(name, func(t *testing.T) {
				runCluster(t, nil, func(c *testCluster) {
					job := newKey(partition, "job")
					c.begin(3).put(job, 1).commit()
					worker := c.begin(4)
					worker.requireLocks()
					c.expectCode(lockRow(worker, job), "")
					c.begin(3).put(newKey(partition, "new job"), 1).commit()
					time.Sleep(10 * time.Second)
					worker.commit()

					worker.beginNext().requireLocks()
					time.Sleep(wanRoundTrip)
					c.expectCode(lockRow(worker, job), "")
					c.logs[group].changeLeader(2)
					c.begin(3).put(job, 2).commit()
					c.expectCode(worker.tryCommit(), "40001")
				})
			})
		}
	}
}

// tryLockIndex locks the first page of the index of key.
func (c *client) tryLockIndex(key []byte, policy kv.LockPolicy) error {
	return c.runStatement(func() error {
		scans := []kv.Scan{{Span: kvkey.PrefixSpan(key[:kvkey.IndexPrefixLength])}}
		return c.Scan(c.cluster.Context(), scans, kv.ReadOptions{Lock: policy})
	})
}
