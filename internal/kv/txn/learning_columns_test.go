package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
)

// readExistenceAs reads no column of key, in a statement with profile.
func (c *client) readExistenceAs(profile *kv.StatementProfile, key []byte) {
	c.cluster.Helper()
	c.options.Profile = profile
	_, err := c.tryGet(key, kv.ReadOptions{Columns: kv.Existence})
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

func TestHoldsOnOtherColumnsEndAnExclusiveLearnedLock(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		key, profile := newKey(partitionA, "row"), new(kv.StatementProfile)
		c.begin(1).put(key, 100).commit()
		for range 2 {
			profile.RecordConflict(kv.GetIndexID(key), kv.RowUpdateLock, c.nodes[2].host.Clock.Now())
		}
		for range 8 {
			go func() {
				buyer := c.begin(2)
				buyer.readExistenceAs(profile, key)
				buyer.reserve(key, 1)
				time.Sleep(time.Millisecond)
				buyer.commit()
			}()
		}
		time.Sleep(time.Second)
		expectEqual(c, "learned lock", profile.GetHighestReadLock(c.nodes[2].host.Clock.Now()), kv.NoReadLock)
	})
}
