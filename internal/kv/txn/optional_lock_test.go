package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
)

// beginWithProfile returns an interactive transaction, all of whose statements have profile.
func (c *testCluster) beginWithProfile(node clusterid.NodeID, profile *kv.StatementProfile) *client {
	started := c.beginInteractive(node)
	started.options.Profile = profile
	return started
}

// runWithLearnedLock runs test with two rows of 100 units, and a profile that locks them.
func runWithLearnedLock(t *testing.T, test func(c *testCluster, first, second []byte, profile *kv.StatementProfile)) {
	runCluster(t, nil, func(c *testCluster) {
		first, second := newKey(partitionA, "first"), newKey(partitionA, "second")
		c.begin(1).put(first, 100).put(second, 100).commit()
		test(c, first, second, c.newLockingProfile(first, kv.RowUpdateLock))
	})
}

func TestReaderKeepsItsSnapshotDespiteALearnedLock(t *testing.T) {
	runWithLearnedLock(t, func(c *testCluster, first, second []byte, profile *kv.StatementProfile) {
		reader := c.begin(2)
		reader.get(first)
		c.begin(1).put(first, 99).put(second, 101).commit()
		expectEqual(c, "second row at the snapshot", reader.getAs(profile, second), 100)
		c.expectCode(reader.put(newKey(partitionA, "sum"), 200).tryCommit(), "40001")
	})
}

func TestReadersSurviveADeadlockOfLearnedLocks(t *testing.T) {
	runWithLearnedLock(t, func(c *testCluster, first, second []byte, profile *kv.StatementProfile) {
		older, younger := c.beginWithProfile(2, profile), c.beginWithProfile(2, profile)
		older.get(first)
		younger.get(second)
		olderValue := startOperation(func() int64 { return older.get(second) })
		expectEqual(c, "the victim's value", younger.get(first), 100)
		expectEqual(c, "the winner's value", <-olderValue, 100)
		older.commit()
		younger.commit()
	})
}

func TestAbandonedLockIsNotReused(t *testing.T) {
	runWithLearnedLock(t, func(c *testCluster, first, second []byte, profile *kv.StatementProfile) {
		reader, writer := c.beginWithProfile(2, profile), c.begin(1).put(second, 0)
		reader.options.LockTimeout = 10 * time.Millisecond
		reader.get(first)
		expectEqual(c, "second row after the lock timeout", reader.get(second), 100)
		writer.put(first, 0)
		c.expectCode(reader.tryPut(first, 1), "55P03")
		reader.Rollback()
		writer.commit()
	})
}

func TestReaderThatPrecededHoldsMayReadOtherRegions(t *testing.T) {
	runWithLearnedLock(t, func(c *testCluster, first, _ []byte, profile *kv.StatementProfile) {
		buyer, reader := c.begin(4), c.beginWithProfile(2, profile)
		buyer.reserve(first, 1)
		reader.get(first)
		expectEqual(c, "remote row", reader.get(newKey(partitionW, "remote")), absent)
		reader.commit()
		buyer.commit()
	})
}

func TestLearnedUpdateLockAdmitsPlainHolds(t *testing.T) {
	runWithLearnedLock(t, func(c *testCluster, stock, _ []byte, _ *kv.StatementProfile) {
		profile := c.newLockingProfile(stock, kv.HoldUpdateLock)
		c.exceedBudget(stock)
		for _, node := range []clusterid.NodeID{2, 4} {
			buyer := c.beginWithProfile(node, profile)
			buyer.reserve(stock, 1)
			wait := measureDuration(func() {
				select {
				case err := <-c.startBuyers(stock, 1)[0]:
					c.expectCode(err, "")
				case <-time.After(time.Second):
					c.Fatal("a plain buyer waits for the update lock")
				}
			})
			expectEqual(c, "virtual time of a plain buyer", wait, 0)
			buyer.put(newKey(partitionW, "order"), int64(node)).commit()
		}
		expectEqual(c, "stock", c.read(1, stock), 90)
	})
}

func TestHoldsSurviveADeadlockOfLearnedUpdateLocks(t *testing.T) {
	runWithLearnedLock(t, func(c *testCluster, first, second []byte, _ *kv.StatementProfile) {
		profile := c.newLockingProfile(first, kv.HoldUpdateLock)
		older, younger := c.beginWithProfile(2, profile), c.beginWithProfile(2, profile)
		older.reserve(first, 1)
		younger.reserve(second, 1)
		committed := startOperation(func() error {
			older.reserve(second, 1)
			return older.tryCommit()
		})
		younger.reserve(first, 1)
		younger.commit()
		c.expectCode(<-committed, "")
		expectEqual(c, "units left", c.read(1, first)+c.read(1, second), 196)
	})
}

func TestReusedLearnedLockIsNoLongerOptional(t *testing.T) {
	runWithLearnedLock(t, func(c *testCluster, first, second []byte, profile *kv.StatementProfile) {
		holder, writer := c.beginWithProfile(2, profile), c.begin(1).put(second, 0)
		holder.options.LockTimeout, writer.options.LockTimeout = 10*time.Millisecond, time.Second
		holder.get(first)
		holder.requireLocks()
		holder.lock(first)
		_, err := holder.tryGet(second, kv.ReadOptions{Columns: valueColumn.Set()})
		time.Sleep(time.Millisecond) // The request is withdrawn.
		c.expectCode(writer.tryPut(first, 0), "55P03")
		c.expectCode(err, "55P03")
		holder.commit()
		writer.commit()
	})
}
