package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var laterReadKey = newKey(partitionA, "later")

// beginFollowerBlock starts a block on the follower, whose first statement is known to precede writes.
func (c *testCluster) beginFollowerBlock() *client {
	block := c.beginWithProfile(follower, new(kv.StatementProfile))
	trainPredictor(&block.options.Profile.BeginsWriter)
	block.options.Locks = kv.LocksAfterHolds
	return block
}

// beginAboveUnknownCommit returns a block whose snapshot lies above the commit of write, which the follower lacks.
// The scripted log does not wait for the lease's holder, so that commit acts as a concurrent one.
func (c *testCluster) beginAboveUnknownCommit(write func(*client)) *client {
	c.logs[groupA].grantLease()
	c.logs[groupA].setStalled(true, follower)
	writer := c.begin(1)
	write(writer)
	writer.commit()
	time.Sleep(time.Millisecond)
	return c.beginFollowerBlock()
}

// readBelowUnknownCommit also reads leasedKey at the follower, which then catches up.
func (c *testCluster) readBelowUnknownCommit(write func(*client)) *client {
	c.Helper()
	block := c.beginAboveUnknownCommit(write)
	expectEqual(c, "duration", measureDuration(func() { expectEqual(c, "value", block.get(leasedKey), 1) }), 0)
	c.logs[groupA].setStalled(false, follower)
	block.requireLocks()
	return block
}

func TestS26BlockReadsAtAFollowerOnlyIfEarlierOnesHaveWritten(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		block := c.beginWithProfile(follower, new(kv.StatementProfile))
		runBlock := func(writes bool) (isServedByFollower bool) {
			c.logs[groupA].grantLease()
			block.options.Locks = kv.LocksAfterHolds
			duration := measureDuration(func() { block.beginNext().get(leasedKey) })
			if block.requireLocks(); writes {
				block.put(newKey(partitionB, "order"), 1)
			}
			block.commit()
			return duration == 0
		}
		for range kv.MinPredictorHits {
			expectEqual(c, "served by the follower before the training", runBlock(true), false)
		}
		expectEqual(c, "served by the follower", runBlock(false), true)
		expectEqual(c, "served by the follower after a block without writes", runBlock(true), false)
	})
}

func TestS26BlockSeesOneSnapshotAfterAFollowerRead(t *testing.T) {
	changeBoth := func(writer *client) { writer.put(leasedKey, 2).put(laterReadKey, 5) }
	changeLater := func(writer *client) { writer.put(laterReadKey, 5) }
	for name, observeLaterRow := range map[string]func(*client) (isSeen bool, err error){
		"read": func(block *client) (bool, error) {
			value, err := block.tryGet(laterReadKey, kv.ReadOptions{Columns: kvrow.AllColumns})
			return value == 5, err
		},
		"locking read": func(block *client) (bool, error) {
			value, err := block.tryGet(laterReadKey, kv.ReadOptions{Columns: kvrow.AllColumns, Lock: kv.LockWait})
			return value == 5, err
		},
		"hold after another buyer": func(block *client) (bool, error) {
			block.cluster.commitReservation(laterReadKey, 1)
			result, err := block.tryReserve(laterReadKey, 1)
			return result == kv.EscrowApplied, err
		},
		"hold": func(block *client) (bool, error) {
			result, err := block.tryReserve(laterReadKey, 1)
			return result == kv.EscrowApplied, err
		},
	} {
		for _, pause := range []time.Duration{0, 3 * protocol.FlushDelay} {
			t.Run(name+" after "+pause.String(), func(t *testing.T) {
				runFollowerCluster(t, func(c *testCluster) {
					block := c.readBelowUnknownCommit(changeBoth)
					time.Sleep(pause)
					_, err := observeLaterRow(block)
					c.expectCode(err, "40001")
					block.Rollback()
					expectEqual(c, "confidence after the conflict", block.options.Profile.BeginsWriter.IsConfident(), false)
				})
				runFollowerCluster(t, func(c *testCluster) {
					block := c.readBelowUnknownCommit(changeLater)
					time.Sleep(pause)
					isSeen, err := observeLaterRow(block)
					c.expectCode(err, "")
					expectEqual(c, "the later row is seen", isSeen, true)
					block.put(newKey(partitionB, "order"), 1).commit()
				})
			})
		}
	}
}

func TestS26HoldIsNotDeferredOnARowThatChangedAboveAFollowerRead(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		block := c.readBelowUnknownCommit(func(writer *client) { writer.put(leasedKey, 2).put(laterReadKey, deepStock) })
		trainPredictor(&block.options.Profile.UncontendedHolds)
		c.logs[groupA].grantLease()
		time.Sleep(zoneRoundTrip)
		_, err := block.tryReserve(laterReadKey, 1)
		c.expectCode(err, "40001")
	})
}

func TestS26CommitValidatesAFollowerReadFromItsLease(t *testing.T) {
	for name, beforeCommit := range map[string]func(*client){
		"at once":       func(*client) {},
		"after a flush": func(*client) { time.Sleep(3 * protocol.FlushDelay) },
		"bulk":          (*client).spillWrites,
	} {
		for changedKey, expectedCode := range map[string]string{string(leasedKey): "40001", string(laterReadKey): ""} {
			t.Run(name+" "+expectedCode, func(t *testing.T) {
				runFollowerCluster(t, func(c *testCluster) {
					block := c.readBelowUnknownCommit(func(writer *client) { writer.put([]byte(changedKey), 2) })
					beforeCommit(block.put(newKey(partitionB, "order"), 1))
					c.expectCode(block.tryCommit(), expectedCode)
				})
			})
		}
	}
}

func TestS26KeptPageOfAFollowerIsValidatedFromItsLease(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		span, unleasedKey := kvkey.Span{Start: newKey(partitionA, "lb"), End: newKey(partitionA, "m")}, newKey(partitionB, "later")
		block := c.beginAboveUnknownCommit(func(writer *client) { writer.put(newKey(partitionA, "lost"), 2).put(unleasedKey, 5) })
		trainPredictor(&block.options.Profile.RepeatedScan)
		attemptCount, scans := 0, make([]kv.Scan, 1)
		c.expectCode(block.runStatement(func() error {
			attemptCount, scans[0] = attemptCount+1, kv.Scan{Span: span}
			if _, err := block.GetSchemaVersion(c.Context()); err != nil {
				return err
			}
			if err := block.Scan(c.Context(), scans, kv.ReadOptions{}); err != nil {
				return err
			}
			return block.Get(c.Context(), [][]byte{unleasedKey}, kv.ReadOptions{}, make([]kvrow.Row, 1))
		}), "")
		expectEqual(c, "attempt count", attemptCount, 2)
		expectEqual(c, "row count after the restart", len(scans[0].Pairs), 2)
	})
}
