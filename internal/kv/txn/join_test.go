package txn_test

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/base/arena"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var indexEntryKey = newKey(partitionA, "entry")

func useRecipeAsKey(buffer, recipe []byte, _ kv.Pair) ([]byte, error) {
	return append(buffer, recipe...), nil
}

// scanAndJoin scans indexEntryKey, and announces a read of joinedKey.
func (c *client) scanAndJoin(joinedKey []byte, memory *arena.Arena[byte]) error {
	options := kv.ReadOptions{Join: &kv.IndexJoin{KeyRecipe: joinedKey, Columns: valueColumn.Set()}, Memory: memory}
	return c.Scan(c.cluster.Context(), []kv.Scan{{Span: kvkey.PrefixSpan(indexEntryKey)}}, options)
}

// queryAfterJoin reads keys in turn in one statement, after a scan that announces the first.
func (c *client) queryAfterJoin(pause time.Duration, keys ...[]byte) string {
	c.cluster.Helper()
	rows := make([]kvrow.Row, len(keys))
	options := kv.ReadOptions{Columns: valueColumn.Set(), Memory: new(arena.Arena[byte])}
	c.cluster.expectCode(c.runStatement(func() error {
		err := c.scanAndJoin(keys[0], options.Memory)
		for i := 0; i < len(keys) && err == nil; i++ {
			err = c.Get(c.cluster.Context(), keys[i:i+1], options, rows[i:])
			time.Sleep(pause)
		}
		return err
	}), "")
	var values []int64
	for _, row := range rows {
		values = append(values, getValue(row))
	}
	return fmt.Sprint(values)
}

func TestJoinedReadNeedsNoCallAndItsRowsOutliveLaterReplies(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		joined, second, third := newKey(partitionA, "joined"), newKey(partitionA, "2"), newKey(partitionA, "3")
		c.begin(1).put(indexEntryKey, 0).put(joined, 1).put(second, 2).put(third, 3).commit()
		const roundTrip = 2 * time.Millisecond
		c.setRoundTrip(1, 2, roundTrip)
		time.Sleep(time.Second)
		elapsed := measureDuration(func() {
			expectEqual(c, "values", c.beginQuery(2).queryAfterJoin(0, joined, second, third), "[1 2 3]")
		})
		expectEqual(c, "duration", elapsed, 3*roundTrip)
	})
}

func TestS5JoinedReadSeesCommitAboveItsClock(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		joined := newKey(partitionA, "joined")
		c.begin(1).put(indexEntryKey, 0).put(joined, 1).commit()
		for peer := range c.nodes {
			c.setRoundTrip(2, peer, 2*maxOffset)
		}
		time.Sleep(time.Second)
		c.begin(1).put(joined, 2).commit()
		expectEqual(c, "values", c.begin(2).queryAfterJoin(0, joined), "[2]")
	})
}

func TestS18JoinedReadReportsASkippedPrepare(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		c.begin(1).put(indexEntryKey, 0).commit()
		c.commitSlowly(c.begin(1).put(skippedKey, 1).put(laterKey, 1), 20*time.Millisecond)
		expectEqual(c, "values", c.beginQuery(2).queryAfterJoin(100*time.Millisecond, skippedKey, laterKey), "[1 1]")
	})
}

func TestJoinedReadIsNotUsedByALaterStatement(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		joined := newKey(partitionA, "joined")
		c.begin(1).put(indexEntryKey, 0).put(joined, 1).commit()
		const roundTrip = 2 * time.Millisecond
		c.setRoundTrip(1, 2, roundTrip)
		time.Sleep(time.Second)
		reader := c.begin(2)
		c.expectCode(reader.runStatement(func() error { return reader.scanAndJoin(joined, nil) }), "")
		elapsed := measureDuration(func() { expectEqual(c, "values", reader.query(nil, joined), "[1]") })
		expectEqual(c, "duration", elapsed, roundTrip)
	})
}
