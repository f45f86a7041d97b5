package txn_test

import (
	"runtime/debug"
	"strings"
	"testing"

	"regionsql/internal/base/memory"
	"regionsql/internal/kv"
)

func TestRequiredLocksObeyTheMemoryLimit(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		job := newKey(partitionA, strings.Repeat("j", 4000))
		c.begin(3).put(job, 1).commit()
		worker := c.begin(3)
		defer worker.Rollback()
		worker.requireLocks()
		lockRepeatedly := func(count int) (err error) {
			for i := 0; i < count && err == nil; i++ {
				err = worker.tryLockIndex(job, kv.LockSkipLocked)
			}
			return err
		}
		c.expectCode(lockRepeatedly(10), "") // The transaction becomes a bulk one, and reserves its buffers.
		const limitBytes = 1 << 40
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(4 * limitBytes))
		c.expectCode(memory.Reserve(limitBytes), "")
		defer memory.Release(limitBytes)
		debug.SetMemoryLimit(limitBytes)
		c.expectCode(lockRepeatedly(400), "53200")
	})
}
