package txn_test

import (
	"fmt"
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// readExistenceAs reads no column of key, in a statement with profile.
func (c *client) readExistenceAs(profile *kv.StatementProfile, key []byte) {
	c.cluster.Helper()
	c.options.Profile = profile
	_, err := c.tryGet(key, kv.ReadOptions{Columns: kvrow.Existence})
	c.cluster.expectCode(err, "")
	c.options.Profile = nil
}

func TestHoldOnOtherColumnsCausesNoExclusiveLearnedLock(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key, profile := newKey(partitionA, "row"), new(kv.StatementProfile)
		c.begin(1).put(key, 100).commit()
		for range 2 {
			buyer := c.begin(2)
			buyer.readExistenceAs(profile, key)
			c.begin(1).put(key, absent).commit()
			c.begin(1).put(key, 100).commit()
			err := buyer.runStatement(func() error {
				_, err := buyer.Add(c.Context(), &kv.Escrow{Key: key, Delta: newRow(-1)})
				return err
			})
			if err == nil {
				err = buyer.tryCommit()
			}
			c.expectCode(err, "40001")
			buyer.Rollback()
		}
		expectEqual(c, "learned lock", profile.GetHighestReadLock(c.nodes[2].host.Clock.Now()), kv.SharedReadLock)
	})
}

// newLockingProfile returns a profile that has just learned lock for the index of key.
func (c *testCluster) newLockingProfile(key []byte, lock kv.ReadLock) *kv.StatementProfile {
	profile := new(kv.StatementProfile)
	for range 2 {
		profile.RecordConflict(kvkey.GetIndexID(key), lock, c.nodes[2].host.Clock.Now())
	}
	return profile
}

// findLockAfterContention runs eight overlapping transactions, which read listKeys in a locking statement and
// then call write with the first. It returns the lock that the statement takes afterwards.
func (c *testCluster) findLockAfterContention(
	listKeys func(index int) [][]byte, columns kvrow.ColumnSet, write func(writer *client, key []byte),
) kv.ReadLock {
	profile := c.newLockingProfile(listKeys(0)[0], kv.RowUpdateLock)
	for index := range 8 {
		go func() {
			writer, read := c.begin(2), listKeys(index)
			writer.BeginStatement(kv.StatementOptions{Profile: profile})
			c.expectCode(writer.Get(c.Context(), read, kv.ReadOptions{Columns: columns}, make([]kvrow.Row, len(read))), "")
			write(writer, read[0])
			time.Sleep(time.Millisecond)
			writer.commit()
		}()
	}
	time.Sleep(time.Second)
	return profile.GetHighestReadLock(c.nodes[2].host.Clock.Now())
}

func TestChangesOfOtherColumnsEndAnExclusiveLearnedLock(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key := newKey(partitionA, "row")
		c.begin(1).put(key, 100).commit()
		listKeys := func(int) [][]byte { return [][]byte{key} }
		afterHolds := c.findLockAfterContention(listKeys, kvrow.Existence, func(writer *client, key []byte) {
			writer.reserve(key, 1)
		})
		expectEqual(c, "learned lock after holds", afterHolds, kv.NoReadLock)
		afterUpdates := c.findLockAfterContention(listKeys, kvrow.Existence, func(writer *client, key []byte) {
			writer.update(key, writer.lock(key)-1)
		})
		expectEqual(c, "learned lock after exclusive updates", afterUpdates, kv.NoReadLock)
	})
}

// Each transaction changes its own row, and waits only for a row that all read and none changes.
func TestWaitsForUnchangedRowsEndALearnedLock(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		time.Sleep(time.Second)
		listKeys := func(index int) [][]byte {
			return [][]byte{newKey(partitionA, fmt.Sprint("account", index)), newKey(partitionA, "settings")}
		}
		learned := c.findLockAfterContention(listKeys, kvrow.AllColumns, func(writer *client, key []byte) {
			writer.put(key, 1)
		})
		expectEqual(c, "learned lock", learned, kv.NoReadLock)
	})
}

func TestFailuresUnderALearnedLockDoNotRenewIt(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key := newKey(partitionA, "row")
		c.begin(1).put(key, 100).commit()
		profile, learnedAt := c.newLockingProfile(key, kv.RowUpdateLock), c.nodes[2].host.Clock.Now()
		time.Sleep(2 * time.Second)
		// The lock precedes a hold, which then commits first.
		buyer, writer := c.begin(4), c.begin(2)
		buyer.reserve(key, 1)
		writer.getAs(profile, key)
		other := newKey(partitionA, "other")
		buyer.put(other, 1).commit()
		c.expectCode(writer.tryPut(other, 2), "40001")
		writer.Rollback()
		expectEqual(c, "lock after 601 s", profile.GetHighestReadLock(learnedAt.Add(601*time.Second)), kv.NoReadLock)
	})
}
