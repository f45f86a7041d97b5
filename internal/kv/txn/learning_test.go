package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

// getAs reads key in a statement with profile.
func (c *client) getAs(profile *kv.StatementProfile, key []byte) int64 {
	c.options.Profile = profile
	defer func() { c.options.Profile = nil }()
	return c.get(key)
}

// loseUpdate fails the transaction of loser, whose statement with profile reads key before another changes it.
func (c *testCluster) loseUpdate(loser *client, profile *kv.StatementProfile, key []byte) {
	c.Helper()
	value := loser.getAs(profile, key)
	c.begin(1).put(key, value+1).commit()
	c.expectCode(loser.tryPut(key, value+1), "40001")
	loser.Rollback()
}

// isLockedByRead reports whether a read of key in a statement with profile locks it, and ends the transaction.
func (c *testCluster) isLockedByRead(reader *client, profile *kv.StatementProfile, key []byte) bool {
	defer reader.Rollback()
	time.Sleep(time.Millisecond)
	reader.getAs(profile, key)
	return len(c.nodes[1].host.ListLocks()) > 0
}

func TestStatementLearnsToLockOnAllConnections(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key, profile := newKey(partitionA, "row"), new(kv.StatementProfile)
		c.loseUpdate(c.begin(2), profile, key)
		expectEqual(c, "locked after one conflict", c.isLockedByRead(c.begin(2), profile, key), false)
		c.loseUpdate(c.begin(2), profile, key)
		expectEqual(c, "locked after two conflicts", c.isLockedByRead(c.begin(2), profile, key), true)

		otherIndexKey := kvkey.AppendIndexPrefix(nil, partitionA, kvkey.FirstUserKeyspace, 2)
		expectEqual(c, "locked in another index", c.isLockedByRead(c.begin(2), profile, otherIndexKey), false)
		expectEqual(c, "locked by another statement",
			c.isLockedByRead(c.begin(2), new(kv.StatementProfile), key), false)
		query := &client{cluster: c, Txn: c.nodes[2].gateway.NewSession().Begin(kv.TxnOptions{ReadOnly: true})}
		expectEqual(c, "locked in a read-only transaction", c.isLockedByRead(query, profile, key), false)

		// Contention keeps the profile alive, and nobody fails.
		for range 3 {
			first, second := c.begin(2), c.begin(2)
			value := first.getAs(profile, key)
			committed := startOperation(func() error {
				return second.put(key, second.getAs(profile, key)+1).tryCommit()
			})
			time.Sleep(time.Millisecond)
			first.put(key, value+1).commit()
			c.expectCode(<-committed, "")
			time.Sleep(16 * time.Second)
		}
		contentionEnd := c.nodes[2].host.Clock.Now().Add(-16 * time.Second)
		expectEqual(c, "lock 599 s after the contention",
			profile.GetReadLock(kvkey.GetIndexID(key), false, contentionEnd.Add(599*time.Second)), kv.RowUpdateLock)
		expectEqual(c, "lock 601 s after the contention",
			profile.GetReadLock(kvkey.GetIndexID(key), false, contentionEnd.Add(601*time.Second)), kv.NoReadLock)
	})
}

func TestRareConflictsCauseNoLearnedLock(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key, profile := newKey(partitionA, "row"), new(kv.StatementProfile)
		c.loseUpdate(c.begin(2), profile, key)
		time.Sleep(31 * time.Second)
		c.loseUpdate(c.begin(2), profile, key)
		expectEqual(c, "locked after conflicts 31 s apart", c.isLockedByRead(c.begin(2), profile, key), false)
	})
}

func TestStatementUnlearnsLocksThatItDoesNotNeed(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key, profile := newKey(partitionA, "row"), new(kv.StatementProfile)
		c.loseUpdate(c.begin(2), profile, key)
		c.loseUpdate(c.begin(2), profile, key)
		for range 5 {
			go func() {
				reader := c.begin(2)
				reader.getAs(profile, key)
				time.Sleep(time.Millisecond)
				reader.commit()
			}()
		}
		time.Sleep(time.Second)
		expectEqual(c, "locked after readers waited for one another", c.isLockedByRead(c.begin(2), profile, key), false)
	})
}

func TestUnrelatedTransactionIsNoRetry(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key, first := newKey(partitionA, "row"), new(kv.StatementProfile)
		for _, next := range []*kv.StatementProfile{first, new(kv.StatementProfile)} {
			loser := c.begin(2)
			for range 2 {
				loser.getAs(first, newKey(partitionA, "cart"))
				c.loseUpdate(loser, new(kv.StatementProfile), key)
				loser.beginNext()
			}
			expectEqual(c, "locked after two failures", c.isLockedByRead(loser, next, key), next == first)
		}
	})
}

func TestRetryKeepsItsAge(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		// The leader finds the first cycle, and the region's detector the second.
		for _, partition := range []kvkey.Partition{partitionA, partitionB} {
			first, second := newKey(partitionA, "first"), newKey(partition, "second")
			retried := c.begin(2)
			c.loseUpdate(retried, nil, first)
			younger := c.begin(2).put(second, 1)
			retried.beginNext().put(first, 1)
			failed := startOperation(func() error {
				defer younger.Rollback()
				return younger.tryPut(first, 2)
			})
			c.expectCode(retried.tryPut(second, 2), "")
			retried.Rollback()
			c.expectCode(<-failed, "40P01")
		}
	})
}
