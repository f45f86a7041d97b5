package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// No request fails during the statement's first wait, which is for a local commit that one of its groups has yet to log.
func TestUnavailableTimeoutCountsTheWaitForACommitInDoubt(t *testing.T) {
	const timeout, doubtDuration, tolerance = 5 * time.Second, 3 * time.Second, 300 * time.Millisecond
	runCluster(t, nil, func(c *testCluster) {
		pending, unreachable := newKey(partitionA, "row"), newKey(partitionW, "row")
		c.isolate(4)
		c.isolate(5)
		c.logs[groupW].setStalled(true, 1, 2, 3)
		time.Sleep(timeout)
		writer := c.begin(3).put(pending, 1).put(newKey(partitionB, "row"), 1)
		c.logs[groupB].setHoldsCommits(true)
		time.AfterFunc(doubtDuration, func() { c.logs[groupB].setHoldsCommits(false) })
		committed := startOperation(writer.tryCommit)
		time.Sleep(10 * time.Millisecond)

		reader, start := c.begin(2), time.Now()
		reader.options.UnavailableTimeout = timeout
		rows, options := make([]kvrow.Row, 1), kv.ReadOptions{Columns: valueColumn.Set()}
		c.expectCode(reader.runStatement(func() error {
			if err := reader.Get(c.Context(), [][]byte{pending}, options, rows); err != nil {
				return err
			}
			expectEqual(c, "row after the first wait", getValue(rows[0]), 1)
			return reader.Get(c.Context(), [][]byte{unreachable}, options, rows)
		}), "58R01")
		if elapsed := time.Since(start); (elapsed - timeout).Abs() > tolerance {
			t.Errorf("the statement was refused after %v, expected %v", elapsed, timeout)
		}
		c.expectCode(<-committed, "")
	})
}
