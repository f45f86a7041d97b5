package txn_test

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// slowClocks puts nodes 2 and 5 almost the whole bound behind the others.
var slowClocks = map[clusterid.NodeID]time.Duration{2: -45 * time.Millisecond, 5: -45 * time.Millisecond}

func TestS1FutureTimestampsStayOutOfClocks(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		done := startOperation(func() bool {
			c.begin(1).put(newKey(kvkey.LeasedGlobal, "price"), 1).commit()
			reader := c.begin(2)
			c.expectCode(reader.runStatement(func() error { return reader.RequireSnapshot(c.Context(), kv.FixedSnapshot) }), "")
			reader.get(newKey(partitionA, "row"))
			time.Sleep(10 * time.Millisecond)
			return true
		})
		for ; len(done) == 0; time.Sleep(time.Millisecond) {
			for id, node := range c.nodes {
				if lead := node.clock.Latest().Sub(node.clock.Physical()); lead > time.Millisecond {
					c.Errorf("the HLC of node %d is %v ahead of every physical clock", id, lead)
				}
			}
		}
	})
}

func TestS1ReadAtFutureTimestampIsRepeatable(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key := newKey(partitionA, "row")
		reader := c.begin(2)
		c.expectCode(reader.runStatement(func() error { return reader.RequireSnapshot(c.Context(), kv.FixedSnapshot) }), "")
		expectEqual(c, "first read", reader.get(key), absent)
		c.begin(1).put(key, 1).commit()
		expectEqual(c, "second read", reader.get(key), absent)
	})
}

func TestS3LeaderWithoutLeaseServesNothing(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key := newKey(partitionA, "row")
		c.logs[groupA].hasLease.Store(false)
		_, err := c.begin(1).tryGet(key, kv.ReadOptions{})
		c.expectCode(err, "58R01")
		c.expectCode(c.begin(1).tryPut(key, 1), "58R01")
	})
}

func TestS4LaggingReplicaDoesNotAnswer(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		key := newKey(partitionA, "row")
		for stalledCount, expectedRoundTrips := range []int{0, 0, 1} {
			c.logs[groupA].setStalled(true, []clusterid.NodeID{5, 4}[:stalledCount]...)
			c.begin(1).put(key, int64(stalledCount)).commit()
			reader := c.begin(5)
			expectEqual(c, "value", reader.get(key), int64(stalledCount))
			expectEqual(c, "cross-region round trips", reader.Stats().CrossRegionRoundTrips, expectedRoundTrips)
		}
	})
}

func TestS4ReadBelowThresholdIsRefused(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "first"), newKey(partitionA, "second")
		c.begin(1).put(first, 1).put(second, 1).commit()
		reader := c.begin(1)
		expectEqual(c, "first", reader.get(first), 1)
		// The reader's pin cannot reach the global leader.
		c.setBlocked(1, 3, true)
		time.Sleep(time.Second)
		c.begin(1).put(first, 2).put(second, 2).commit()
		time.Sleep(6 * time.Second)
		_, err := reader.tryGet(second, kv.ReadOptions{Columns: kvrow.AllColumns})
		c.expectCode(err, "40001")
	})
}

func TestS5ReadSeesCommitAboveItsClock(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		first := newKey(partitionA, "row")
		for value := range int64(10) {
			time.Sleep(33 * time.Millisecond)
			c.begin(1).put(first, value).commit()
			expectEqual(c, "value", c.read(2, first), value)
		}
	})
}

func TestS5UncertaintyUsesThePrepareTime(t *testing.T) {
	runCluster(t, map[clusterid.NodeID]time.Duration{1: 45 * time.Millisecond}, func(c *testCluster) {
		first, second := newKey(partitionA, "row"), newKey(partitionB, "row")
		// The commit timestamp comes from the fast leader of A, and reaches the leader of B late.
		// The hybrid clock of B trails that of A by 4 to 7 ms, so only a shorter commit stays above it.
		for value := range int64(30) {
			c.setRoundTrip(2, 3, []time.Duration{10, 4, 2}[value/10]*time.Millisecond)
			writer := c.begin(3).put(first, value).put(second, value)
			time.Sleep(73 * time.Millisecond)
			writer.commit()
			expectEqual(c, "value", c.read(2, second), value)
		}
	})
}

func TestS6GlobalReadsNeverGoBackInTime(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		key := newKey(kvkey.LeasedGlobal, "price")
		for _, value := range []int64{1, absent} {
			committed := startOperation(c.begin(1).put(key, value).tryCommit)
			for c.read(1, key) != value {
				time.Sleep(time.Millisecond)
			}
			expectEqual(c, "read on a slow clock", c.read(5, key), value)
			c.expectCode(<-committed, "")
		}
	})
}

func TestLongTransactionKeepsItsSnapshotAndCommits(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		quiet, busy := newKey(partitionA, "quiet"), newKey(partitionA, "busy")
		c.begin(1).put(quiet, 1).put(busy, 0).commit()
		reader, writer, loser := c.begin(2), c.begin(2), c.begin(2)
		reader.get(quiet)
		writer.scan(kv.Scan{Span: kvkey.PrefixSpan(quiet)})
		loser.get(busy)
		time.Sleep(time.Second)
		c.begin(1).put(busy, absent).commit()
		time.Sleep(20 * time.Second)
		expectEqual(c, "row deleted after the snapshot", reader.get(busy), 0)
		writer.put(newKey(partitionB, "first"), 1).commit()
		c.expectCode(loser.put(newKey(partitionB, "second"), 1).tryCommit(), "40001")
	})
}

func TestBoundedStaleRead(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		key := newKey(partitionA, "row")
		c.begin(1).put(key, 1).commit()
		time.Sleep(time.Second)
		c.logs[groupA].setStalled(true, 4, 5)
		stalledAt := time.Now()
		c.begin(1).put(key, 2).commit()
		time.Sleep(time.Second)

		reader := c.begin(5)
		reader.options.MaxStaleness = 5 * time.Second
		expectEqual(c, "wait", measureDuration(func() { expectEqual(c, "value within the bound", reader.get(key), 1) }), 0)
		if lag := stalledAt.Sub(reader.ReadTimestamp().Time()); lag < 0 || lag > wanRoundTrip {
			c.Errorf("the read timestamp is %v before the stall", lag)
		}
		c.expectCode(reader.tryPut(newKey(partitionW, "derived"), 1), "40001")

		reader = c.begin(5)
		reader.options.MaxStaleness = time.Second
		expectEqual(c, "value beyond the bound", reader.get(key), 2)
	})
}

// The second read goes to a replica that has not seen the change which the first read returned.
func TestS4StaleStatementRereadsWhenItsSnapshotStepsBack(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		keys := [][]byte{newKey(partitionA, "first"), newKey(partitionA, "second")}
		c.begin(1).put(keys[0], 1).put(keys[1], 1).commit()
		time.Sleep(time.Second)
		c.logs[groupA].setStalled(true, 5)
		c.begin(1).put(keys[0], 2).put(keys[1], 2).commit()
		time.Sleep(time.Second)

		reader, rows := c.begin(5), make([]kvrow.Row, len(keys))
		reader.options.MaxStaleness = 5 * time.Second
		c.setReadReplicas(groupA, 4)
		c.expectCode(reader.runStatement(func() (err error) {
			for i := 0; i < len(keys) && err == nil; i++ {
				err = reader.Get(c.Context(), keys[i:i+1], kv.ReadOptions{Columns: valueColumn.Set()}, rows[i:i+1])
				c.setReadReplicas(groupA, 5)
			}
			return err
		}), "")
		expectEqual(c, "first row, given the second", getValue(rows[0]), getValue(rows[1]))
	})
}

func TestScanMergesOwnWrites(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key := func(index int) []byte { return newKey(partitionA, fmt.Sprint(index)) }
		c.begin(1).put(key(1), 10).put(key(3), 30).put(key(5), 50).commit()
		writer := c.begin(2).put(key(2), 20).put(key(3), absent).put(key(6), 60)
		writer.reserve(key(5), 1)
		savepoint := writer.Savepoint()
		writer.put(key(2), 21).put(key(4), 40).RollbackTo(savepoint)
		for limit := range 4 {
			scan := kv.Scan{Span: kvkey.PrefixSpan(newKey(partitionA, "")), Limit: limit}
			expectEqual(c, "forward", fmt.Sprint(writer.scan(scan)), "[10 20 49 60]")
			scan.Reverse = true
			expectEqual(c, "reverse", fmt.Sprint(writer.scan(scan)), "[60 49 20 10]")
		}
	})
}

func TestClearIndex(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		for _, partition := range []kvkey.Partition{partitionA, kvkey.LeasedGlobal} {
			key := newKey(partition, "row")
			c.begin(1).put(key, 1).commit()
			c.expectCode(c.nodes[5].gateway.ClearIndex(c.Context(), newKey(partition, "")), "")
			time.Sleep(5 * time.Second)
			expectEqual(c, "cleared row", c.read(4, key), absent)
		}
	})
}

// The reader's clock is the fastest and the leader's the slowest, but each has a neighbour at the other extreme.
func TestS4RemoteReadIsFreshWithoutWaitingOutSkew(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		for value := range int64(10) {
			key := newKey([]kvkey.Partition{partitionA, partitionB}[value%2], "row")
			time.Sleep(133 * time.Millisecond)
			c.begin(1).put(key, value).commit()
			wait := measureDuration(func() { expectEqual(c, "value", c.read(4, key), value) })
			if limit := wanRoundTrip/2 + maxOffset/2; value > 1 && wait > limit {
				c.Errorf("read %d took %v, expected at most %v", value, wait, limit)
			}
		}
	})
}

func TestS5ReaderMovesItsSnapshotOnlyToTheUncertaintyLimit(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "row"), newKey(partitionB, "row")
		reader := c.begin(3)
		expectEqual(c, "first row", reader.get(first), absent)
		time.Sleep(maxOffset / 5)
		c.begin(3).put(second, 1).commit()
		time.Sleep(300 * time.Millisecond)
		c.begin(1).put(first, 1).commit()
		time.Sleep(maxOffset / 5)
		expectEqual(c, "second row", reader.get(second), 1)
	})
}
