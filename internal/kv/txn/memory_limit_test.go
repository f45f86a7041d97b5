package txn_test

import (
	"runtime/debug"
	"strings"
	"testing"

	"regionsql/internal/base/memory"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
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
		c.expectCode(lockRepeatedly(10), "") // The transaction becomes a bulk one.
		defer c.exhaustMemory()()
		c.expectCode(lockRepeatedly(400), "53200")
	})
}

func TestBufferedWritesObeyTheMemoryLimit(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		writer := c.begin(3)
		defer writer.Rollback()
		row := kvrow.NewRow(nil).AppendBytes(1, make([]byte, 4000))
		writeRows := func(count int) (err error) {
			for number := 0; number < count && err == nil; number++ {
				err = writer.Put(newNumberedKey(partitionA, number), row, kvrow.AllColumns)
			}
			return err
		}
		defer c.exhaustMemory()()
		c.expectCode(writeRows(10), "")
		c.expectCode(writeRows(400), "53200")
	})
}

// exhaustMemory reserves the whole memory limit until the call of restore.
func (c *testCluster) exhaustMemory() (restore func()) {
	const limitBytes = 1 << 40
	previousLimit := debug.SetMemoryLimit(4 * limitBytes)
	c.expectCode(memory.Reserve(limitBytes), "")
	debug.SetMemoryLimit(limitBytes)
	return func() {
		memory.Release(limitBytes)
		debug.SetMemoryLimit(previousLimit)
	}
}
